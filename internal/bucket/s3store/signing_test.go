package s3store_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

func TestUploadOutlastsItsExpiryOnlyIfThatIsRenewed(t *testing.T) {
	const bodyBytes = 64 << 20
	for _, isRenewed := range []bool{false, true} {
		var expiryMs atomic.Int64
		receivedBytes := make(chan int64, 8)
		store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				// The first byte asks for the body, which then waits in the socket until the signature has expired.
				firstBytes, _ := io.CopyN(io.Discard, r.Body, 1)
				time.Sleep(3 * time.Second)
				if isRenewed {
					expiryMs.Add(time.Hour.Milliseconds())
				}
				restBytes, _ := io.Copy(io.Discard, r.Body)
				receivedBytes <- firstBytes + restBytes
			}
			w.Header().Set("ETag", `"1"`)
		})
		if _, err := store.Get(t.Context(), "date", bucket.Range{}); err != nil {
			t.Fatal(err)
		}
		expiryMs.Store(store.GetTimeMs() + 2000)
		ctx := bucket.WithExpiry(bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint),
			func(context.Context) (int64, error) { return expiryMs.Load(), nil })
		_, err := store.Put(ctx, "key", make([]byte, bodyBytes), "")
		if isComplete := <-receivedBytes == bodyBytes; isComplete != isRenewed || err == nil != isRenewed {
			t.Errorf("with isRenewed %t, the body is complete: %t; the error is %v", isRenewed, isComplete, err)
		}
		if err != nil && strings.Contains(err.Error(), "X-Amz-Signature") {
			t.Errorf("the error %q has the signature", err)
		}
	}
}
