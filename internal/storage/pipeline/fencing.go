package pipeline

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
)

// fencedStore uploads one table. An outage can outlast a failover and an erasure, whose accounts the table would
// store again. So once this upload or the node's latest one has failed, each PUT follows a check of the ownership.
type fencedStore struct {
	bucket.Store
	pipeline *Pipeline
	// cancel ends the retries of the PUT, because the check has its own.
	cancel    context.CancelFunc
	hasFailed bool
}

// Put implements bucket.Store.
func (s *fencedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	resources := s.pipeline.Resources
	if s.hasFailed || resources.hasFailedUpload.Load() {
		if err := s.pipeline.Destination.CheckOwnership(ctx); err != nil {
			s.cancel()
			return "", err
		}
	}
	etag, err := s.Store.Put(ctx, key, data, expectedETag)
	s.hasFailed = err != nil
	resources.hasFailedUpload.Store(s.hasFailed)
	return etag, err
}

// uploadTable is task code.
func (p *Pipeline) uploadTable(ctx context.Context, output *tableOutput) error {
	ctx, cancel := context.WithCancel(bucket.WithPriority(ctx, p.getPriority()))
	defer cancel()
	client := p.Resources.Client.WithMaxAttempts(bucket.JobAttemptCount)
	client.Store = &fencedStore{Store: client.Store, pipeline: p, cancel: cancel}
	return client.Create(ctx, output.ID.ObjectKey(), output.object)
}
