package s3store_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/task"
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

// openProxiedStore has a proxy whose dates are dateLag behind the clock of the stand-in.
func openProxiedStore(t *testing.T, dateLag time.Duration) *s3store.Store {
	target, _ := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Header.Set("Date", time.Now().Add(-dateLag).UTC().Format(http.TimeFormat))
		return nil
	}
	store := openMock(t, proxy.ServeHTTP)
	if _, err := store.Get(t.Context(), "date", bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
		t.Fatal(err)
	}
	return store
}

func TestRenewedPutSucceedsBehindProxyWithLateClock(t *testing.T) {
	store := openProxiedStore(t, 10*time.Minute)
	ctx := bucket.WithExpiry(t.Context(), func(context.Context) (int64, error) {
		return store.GetTimeMs() + (3 * time.Minute).Milliseconds(), nil
	})
	client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 4}
	if err := client.Create(ctx, "key", []byte("data")); err != nil {
		t.Error(err)
	}
	if timeMs, nowMs := store.GetTimeMs(), time.Now().UnixMilli(); timeMs > nowMs {
		t.Errorf("the time is %d ms, expected a lower bound of %d", timeMs, nowMs)
	}
}

func TestCheckPresignedPutsNamesTheCause(t *testing.T) {
	if err := openProxiedStore(t, time.Minute).CheckPresignedPuts(t.Context()); err != nil {
		t.Error(err)
	}
	expectTransient(t, openProxiedStore(t, time.Hour).CheckPresignedPuts(t.Context()), "ahead of the Date")

	denying := openMock(t, func(w http.ResponseWriter, _ *http.Request) {
		writeError(w, http.StatusForbidden, "AccessDenied")
	})
	_, _ = denying.Get(t.Context(), "date", bucket.Range{}) // An error has a date too.
	expectTransient(t, denying.CheckPresignedPuts(t.Context()), "must also allow presigned PUTs")
	if timeMs, nowMs := denying.GetTimeMs(), time.Now().UnixMilli(); timeMs > nowMs {
		t.Errorf("after a denial the time is %d ms, expected a lower bound of %d", timeMs, nowMs)
	}
}
