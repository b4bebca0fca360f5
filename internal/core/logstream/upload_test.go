package logstream

import (
	"context"
	"testing"
	"time"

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

func TestFlushIsDividedUnlessOneConnectionIsKnownToCarryIt(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct {
		latency       time.Duration
		flushBytes    int64
		expectedCount int
	}{
		{100 * time.Millisecond, 16 * mebibyte, 1},
		{time.Second, 7 * mebibyte, 4},
		{time.Second, 30 * mebibyte, maxPendingSegments / 2},
		{3 * time.Second, mebibyte * 3 / 2, 1},
	} {
		writer := NewWriter(WriterConfig{}, nil)
		writer.recordPut(2*mebibyte, test.latency)
		if count := writer.CountSegments(test.flushBytes, 16*mebibyte); count != test.expectedCount {
			t.Errorf("%+v: got %d segments", test, count)
		}
	}
}
