package s3store_test

import (
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

// openWithIfMatch returns a store whose If-Match headers pass through translate. An empty result removes the header.
func openWithIfMatch(t *testing.T, translate func(etag string, isQuoted bool) string) *s3store.Store {
	target, _ := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	return openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if etag := r.Header.Get("If-Match"); etag != "" {
			r.Header.Set("If-Match", translate(etag, strings.HasPrefix(etag, `"`)))
		}
		proxy.ServeHTTP(w, r)
	})
}

// expectSwaps begins with a refusal, as a command that runs no probe can.
func expectSwaps(t *testing.T, store *s3store.Store, firstData string) {
	t.Helper()
	first, err := store.Put(t.Context(), "key", []byte(firstData), "")
	if err != nil {
		t.Fatal(err)
	}
	for index, step := range []struct {
		key, etag string
		expected  error
	}{
		{"key", `"other"`, bucket.ErrPreconditionFailed},
		{"absent", first, bucket.ErrPreconditionFailed},
		{"key", first, nil},
		{"key", first, bucket.ErrPreconditionFailed},
	} {
		if _, err := store.Put(t.Context(), step.key, []byte{byte(index)}, step.etag); !errors.Is(err, step.expected) {
			t.Fatalf("step %d gave %v, expected %v", index, err, step.expected)
		}
	}
}

func TestStoreThatMatchesOnlyBareETags(t *testing.T) {
	matchBare := func(etag string, isQuoted bool) string {
		if isQuoted {
			return bucket.UnmatchedETag
		}
		return `"` + etag + `"`
	}
	for _, firstData := range []string{"first", ""} {
		expectSwaps(t, openWithIfMatch(t, matchBare), firstData)
	}
	if err := openWithIfMatch(t, matchBare).CheckRequirements(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestStoreThatMatchesQuotedETagsGetsNoBareOne(t *testing.T) {
	expectSwaps(t, openWithIfMatch(t, func(etag string, isQuoted bool) string {
		if !isQuoted {
			t.Errorf("If-Match is %s, expected quotes", etag)
		}
		return etag
	}), "first")
}

func TestProbeRefusesStoreThatIgnoresBareETags(t *testing.T) {
	store := openWithIfMatch(t, func(_ string, isQuoted bool) string {
		if isQuoted {
			return bucket.UnmatchedETag
		}
		return ""
	})
	if err := store.CheckRequirements(t.Context()); err == nil || !strings.Contains(err.Error(), "accepted a PUT") {
		t.Errorf("the probe gave %v, expected a refusal of the store", err)
	}
}

// R2 and GCS answer 429 to a second write of one key within a second.
func TestLimitOfOneKeySlowsNoOtherKey(t *testing.T) {
	for _, code := range []string{"TooManyRequests", "ServiceUnavailable", "SlowDown"} {
		t.Run(code, func(t *testing.T) { checkLimitOfOneKey(t, code) })
	}
}

func checkLimitOfOneKey(t *testing.T, code string) {
	var refusedCount atomic.Int64
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/hot") && refusedCount.Add(1) <= 4 {
			writeError(w, http.StatusTooManyRequests, code)
			return
		}
		w.Header().Set("ETag", `"etag"`)
	})
	ctx, startTime := bucket.WithPriority(t.Context(), bucket.PriorityCompaction), time.Now()
	if _, err := store.Put(ctx, "hot", nil, `"etag"`); err != nil || time.Since(startTime) < 100*time.Millisecond {
		t.Fatalf("the PUT gave %v after %v, expected success after a backoff", err, time.Since(startTime))
	}
	if rate := store.GetWriteRate(bucket.PriorityCompaction); rate < 1e9 {
		t.Errorf("other keys are limited to %.1f requests a second", rate)
	}
}

// The controller sends several copies of an urgent update at once, of which all but one meet the limit of the key.
func TestOnly429OfLoneCreationLowersRate(t *testing.T) {
	for _, copyCount := range []int64{1, 3} {
		var requestCount atomic.Int64
		haveArrived := make(chan struct{})
		store := openMock(t, func(w http.ResponseWriter, _ *http.Request) {
			number := requestCount.Add(1)
			if number == copyCount {
				close(haveArrived)
			}
			if <-haveArrived; number <= copyCount {
				writeError(w, http.StatusTooManyRequests, "ServiceUnavailable")
				return
			}
			w.Header().Set("ETag", `"etag"`)
		})
		var puts sync.WaitGroup
		for range copyCount {
			puts.Go(func() {
				ctx := bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint)
				if _, err := store.Put(ctx, "maps/2", nil, ""); err != nil {
					t.Error(err)
				}
			})
		}
		puts.Wait()
		rate := store.GetWriteRate(bucket.PriorityCompaction)
		if isLimited := rate < 1e9; isLimited != (copyCount == 1) {
			t.Errorf("after %d copies of a PUT the rate is %.1f a second", copyCount, rate)
		}
	}
}

func TestThrottledCreationFailsItsConditionOnlyIfObjectExists(t *testing.T) {
	results := map[string]error{"seal": bucket.ErrPreconditionFailed, "absent": nil, "probe/seal": nil}
	for key, expected := range results {
		var putCount atomic.Int64
		store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/seal"):
				_, _ = w.Write([]byte{1})
			case r.Method == http.MethodGet:
				writeError(w, http.StatusNotFound, "NoSuchKey")
			case putCount.Add(1) == 1 || expected != nil:
				writeError(w, http.StatusTooManyRequests, "SlowDown")
			default:
				w.Header().Set("ETag", `"etag"`)
			}
		})
		_, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityMap), key, nil, "")
		if !errors.Is(err, expected) {
			t.Errorf("the creation of %s gave %v, expected %v", key, err, expected)
		}
	}
}
