package controller

import (
	"context"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

// bufferRecordingStore records the address of each PUT's data.
type bufferRecordingStore struct {
	bucket.Store
	buffers map[*byte]bool
}

func (s bufferRecordingStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	s.buffers[&data[0]] = true
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestRequestsOfFailoverShareOneEncoding(t *testing.T) {
	f := newSwapFixture(t)
	store := bufferRecordingStore{&f.store, map[*byte]bool{}}
	f.config.Bucket.Store = store
	f.deliverReports(ownerSuspected, 2)
	f.tasks.RunTask(0)
	for range urgentCommitCount {
		f.runSwap(0)
	}
	f.expectFailover(2)
	if len(store.buffers) != 1 {
		t.Errorf("the swaps and proposals wrote %d buffers, expected 1", len(store.buffers))
	}
}
