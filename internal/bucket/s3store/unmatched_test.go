package s3store_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

// A status request waits for such a PUT of every node.
func TestHedgedPutThatCannotMatchEndsAtFirstRefusal(t *testing.T) {
	var requestCount atomic.Int64
	refusalTimes := make(chan time.Time, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if requestCount.Add(1) != 2 {
			<-r.Context().Done()
			return
		}
		refusalTimes <- time.Now()
		writeError(w, http.StatusPreconditionFailed, "PreconditionFailed")
	}))
	t.Cleanup(server.Close)
	const tail = 2 * time.Second
	store := servertest.OpenStore(t, s3store.Config{URL: "s3://qshard", Endpoint: server.URL, MinTailLatency: tail})
	_, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityMap), "key", []byte("v"), bucket.UnmatchedETag)
	if !errors.Is(err, bucket.ErrPreconditionFailed) {
		t.Fatalf("the error is %v, expected bucket.ErrPreconditionFailed", err)
	}
	if delay := time.Since(<-refusalTimes); delay >= tail {
		t.Errorf("the PUT ended %v after the refusal of its hedge", delay)
	}
}
