package logstream

import (
	"context"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

// slowLinkStore reports each upload as late, and calls whileSending before it ends.
type slowLinkStore struct {
	bucket.Store
	whileSending func()
}

func (s slowLinkStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if monitor := bucket.GetUploadMonitor(ctx); monitor != nil {
		monitor.IsLate.Store(true)
	}
	s.whileSending()
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestLateUploadRefusesWritesUntilItIsStored(t *testing.T) {
	f, wasTooSlow := newFixture(t), false
	f.writer.config.Stream.Client.Store = slowLinkStore{f.store, func() { wasTooSlow = f.writer.IsTooSlow() }}
	f.flush(0)
	if !wasTooSlow || f.writer.IsTooSlow() {
		t.Errorf("IsTooSlow is %v during the upload and %v after it, expected true and false",
			wasTooSlow, f.writer.IsTooSlow())
	}
}
