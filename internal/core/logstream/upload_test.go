package logstream

import (
	"context"
	"slices"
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

func TestDeliveriesAreReportedInOrderWhilePutsAreInTime(t *testing.T) {
	f := newFixture(t)
	var reported []int
	for index := range 3 {
		f.writer.Submit(Batch{OnFlushed: func() {}, OnDelivered: func() { reported = append(reported, index) }})
	}
	deliver := func(index int, expected ...int) {
		t.Helper()
		f.writer.pending[index].upload.IsDelivered.Store(true)
		if f.writer.ReportDeliveries(); !slices.Equal(reported, expected) {
			t.Errorf("after the delivery of segment %d, %v are reported, expected %v", index, reported, expected)
		}
	}
	deliver(1)
	deliver(0, 0, 1)
	f.writer.RecordLatency(FlushDeadline)
	deliver(2, 0, 1)
}

func TestOnlySlowConnectionsDivideFlush(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct {
		sampleBytes, bytesPerSecond, flushBytes int64
		expectedCount                           int
	}{
		{mebibyte, 90 * mebibyte, 16 * mebibyte, 1},
		{mebibyte, 2 * mebibyte, 3 * mebibyte, 4},
		{mebibyte, 2 * mebibyte, 30 * mebibyte, maxPendingSegments / 2},
		{mebibyte, 1000, mebibyte / 4, 1},
		{1000, 1000, 16 * mebibyte, 1},
	} {
		writer := NewWriter(WriterConfig{SegmentBytes: 16 * mebibyte}, nil)
		writer.recordSpeed(test.sampleBytes, test.bytesPerSecond)
		if count := writer.CountSegments(test.flushBytes); count != test.expectedCount {
			t.Errorf("%+v: got %d segments", test, count)
		}
	}
}
