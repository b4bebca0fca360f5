package node

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
)

// probedStore delays each PUT that replaces an object until the probe has shown that the store enforces its condition.
type probedStore struct {
	bucket.Store
	probePassed <-chan struct{}
}

func (s probedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if expectedETag != "" {
		select {
		case <-s.probePassed:
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func (n *node) watchStore(ctx context.Context) func() {
	n.store.WatchRequirements(ctx, bucket.RepairCheckInterval)
	return nil
}
