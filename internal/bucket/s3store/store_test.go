package s3store_test

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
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

func openMock(t *testing.T, handler http.HandlerFunc) *s3store.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return servertest.OpenStore(t, s3store.Config{URL: "s3://qshard", Endpoint: server.URL})
}

func writeError(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	if code != "" {
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
}

func expectTransient(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || errors.Is(err, bucket.ErrNotFound) ||
		errors.Is(err, bucket.ErrPreconditionFailed) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the error is %v, expected a transient one with %q", err, expectedText)
	}
}

func TestArchivedObjectIsNamedAndNotRetried(t *testing.T) {
	var requestCount atomic.Int64
	store := openMock(t, func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writeError(w, http.StatusForbidden, "InvalidObjectState")
	})
	client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 5}
	_, err := client.Get(t.Context(), "key", bucket.Range{})
	if !errors.Is(err, bucket.ErrArchived) || strings.Contains(err.Error(), "credentials") || requestCount.Load() != 1 {
		t.Errorf("%d requests gave %v, expected one and bucket.ErrArchived", requestCount.Load(), err)
	}
}

func TestErrorsThatSayNothingAboutTheObject(t *testing.T) {
	for _, test := range []struct {
		status             int
		code, expectedText string
	}{
		{http.StatusNotFound, "NoSuchBucket", "s3://qshard does not exist"},
		{http.StatusNotFound, "", "404"},
		{http.StatusForbidden, "AccessDenied", "s3:ListBucket"},
		{http.StatusMovedPermanently, "PermanentRedirect", "AWS_REGION"},
		{http.StatusConflict, "ConditionalRequestConflict", "409"},
		{http.StatusInternalServerError, "InternalError", "500"},
		{http.StatusForbidden, "RequestTimeTooSkewed", "clock"},
	} {
		store := openMock(t, func(w http.ResponseWriter, _ *http.Request) { writeError(w, test.status, test.code) })
		_, getErr := store.Get(t.Context(), "key", bucket.Range{})
		_, putErr := store.Put(t.Context(), "key", []byte("data"), `"etag"`)
		_, listErr := store.List(t.Context(), "")
		for _, err := range []error{getErr, putErr, listErr, store.Delete(t.Context(), []string{"key"})} {
			expectTransient(t, err, test.expectedText)
		}
		if counts := store.GetCounts(); counts != (s3store.Counts{Put: 1, Get: 1, List: 1, Delete: 1, Failed: 4}) {
			t.Errorf("%s: counts are %+v, expected one failed attempt of each kind", test.code, counts)
		}
	}
}

// S3 refuses a batch delete without a checksum, and a PUT without a length. The stand-in accepts both.
func TestWritesCarryLengthAndChecksum(t *testing.T) {
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength <= 0 || r.Header.Get("X-Amz-Checksum-Crc32") == "" {
			t.Errorf("%s has length %d and headers %v, expected a length and a CRC-32",
				r.Method, r.ContentLength, r.Header)
		}
		w.Header().Set("ETag", `"etag"`)
		if r.Method == http.MethodPost {
			fmt.Fprint(w, "<DeleteResult><Deleted><Key>key</Key></Deleted></DeleteResult>")
		}
	})
	_, err := store.Put(t.Context(), "key", []byte("data"), "")
	if err := errors.Join(err, store.Delete(t.Context(), []string{"key"})); err != nil {
		t.Error(err)
	}
}

func TestGetRefusesAWrongBody(t *testing.T) {
	for expectedText, headers := range map[string]http.Header{
		"unexpected EOF":    {"Content-Range": {"bytes 5-14/20"}, "Content-Length": {"10"}},
		"expected offset 5": {"Content-Length": {"4"}},
		"no Content-Length": {"Content-Range": {"bytes 5-14/20"}, "Transfer-Encoding": {"chunked"}},
	} {
		store := openMock(t, func(w http.ResponseWriter, _ *http.Request) {
			for name, values := range headers {
				w.Header()[name] = values
			}
			fmt.Fprint(w, "data")
		})
		_, err := store.Get(t.Context(), "key", bucket.Range{Offset: 5, Length: 10})
		expectTransient(t, err, expectedText)
	}
}

func TestListFollowsEveryPage(t *testing.T) {
	formatPage := func(nextToken string, keys ...string) string {
		text := fmt.Sprintf("<IsTruncated>%v</IsTruncated><NextContinuationToken>%s</NextContinuationToken>",
			nextToken != "", nextToken)
		for _, key := range keys {
			text += "<Contents><Key>" + key + "</Key><Size>1</Size></Contents>"
		}
		return "<ListBucketResult>" + text + "</ListBucketResult>"
	}
	list := func(pages map[string]string) ([]bucket.ObjectInfo, error) {
		return openMock(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, pages[r.URL.Query().Get("continuation-token")])
		}).List(t.Context(), "")
	}
	if objects, err := list(map[string]string{"": formatPage("1", "a"), "1": formatPage("2"),
		"2": formatPage("", "b")}); err != nil ||
		len(objects) != 2 {
		t.Errorf("List = %v, %v; expected both keys around the empty page", objects, err)
	}
	for expectedText, secondPage := range map[string]string{
		"no IsTruncated": "", "no new continuation token": formatPage("1"),
		"out of order": formatPage("", "a"), "deserialization failed": formatPage("", "c", "d")[:150],
	} {
		_, err := list(map[string]string{"": formatPage("1", "b"), "1": secondPage})
		expectTransient(t, err, expectedText)
	}
}

func TestDeleteRetriesOnlyTheFailedKeys(t *testing.T) {
	server := servertest.Start(t, bucketserver.Config{InMemory: true})
	store := server.OpenStore("n0")
	var keys []string
	for index := range 30 {
		keys = append(keys, fmt.Sprint("key", index))
		server.Expect(http.StatusOK, http.MethodPut, "/qshard/"+keys[index], "")
	}
	server.Configure(`{"delete_key_error_ratio": 1}`)
	expectTransient(t, store.Delete(t.Context(), keys), "key0: InternalError")
	server.Configure(`{"delete_key_error_ratio": 0, "put_limit_per_s": 25}`)
	if err := store.Delete(t.Context(), keys); err != nil || server.GetStats().Objects != 0 {
		t.Errorf("Delete: %v, with %d objects left", err, server.GetStats().Objects)
	}
}

func TestThrottledLargePutIsRetriedWithoutSendingItsBody(t *testing.T) {
	var requestCount atomic.Int64
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) <= 3 {
			writeError(w, http.StatusServiceUnavailable, "SlowDown")
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"etag"`)
	})
	_, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityFlush), "key", make([]byte, 16<<20), "")
	if counts := store.GetCounts(); err != nil || counts.Throttled != 3 || counts.Failed != 0 {
		t.Errorf("Put: %v with %+v, expected success after three 503s", err, counts)
	}
}

// The body is larger than the socket's buffers, so it takes many partial writes.
func TestLargePutArrivesIntact(t *testing.T) {
	data := make([]byte, 24<<20+1)
	_, _ = rand.Read(data)
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		digest := sha256.New()
		receivedBytes, err := io.Copy(digest, r.Body)
		if err != nil || [sha256.Size]byte(digest.Sum(nil)) != sha256.Sum256(data) {
			t.Errorf("received %d bytes with the error %v, expected the %d that were put",
				receivedBytes, err, len(data))
		}
		w.Header().Set("ETag", `"1"`)
	})
	// This priority is never hedged. A hedge that wins cancels the other attempt in the middle of its body.
	if _, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint), "key", data, ""); err != nil {
		t.Error(err)
	}
}

// TestPutReleasesItsData needs the race detector, which reports a read that overlaps clear.
func TestPutReleasesItsData(t *testing.T) {
	data := make([]byte, 16<<20)
	for _, isCancelled := range []bool{false, true, false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.CopyN(io.Discard, r.Body, 1)
			if isCancelled {
				cancel()
			}
			writeError(w, http.StatusInternalServerError, "InternalError")
		})
		_, err := store.Put(ctx, "key", data, "")
		clear(data)
		expectTransient(t, err, "")
		cancel()
	}
}

func TestCheckRequirementsRefusesAnUnsafeBucket(t *testing.T) {
	for expectedText, rewrite := range map[string]func(*http.Request){
		"accepted a PUT with If-None-Match: * on an existing key": func(r *http.Request) {
			r.Header.Del("If-None-Match")
		},
		"accepted a PUT with an If-Match of another ETag": func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "-refusing") {
				r.Header.Del("If-Match")
			}
		},
		"accepted a PUT with an If-Match on an absent key": func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "-absent") {
				r.Header.Del("If-Match")
			}
		},
		"refused a PUT with If-Match with the current ETag": func(r *http.Request) {
			if r.Header.Get("If-Match") != "" {
				r.Header.Set("If-Match", `"other"`)
			}
		},
	} {
		server := servertest.Start(t, bucketserver.Config{InMemory: true})
		target, _ := url.Parse(server.URL)
		proxy := httputil.NewSingleHostReverseProxy(target)
		store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
			rewrite(r)
			proxy.ServeHTTP(w, r)
		})
		expectTransient(t, store.CheckRequirements(t.Context()), expectedText)
	}
}

func TestCheckRequirementsToleratesTransientErrors(t *testing.T) {
	server := servertest.Start(t, bucketserver.Config{InMemory: true})
	store := server.OpenStore("n0")
	if stats := server.GetStats(); stats != (bucketserver.Stats{}) {
		t.Errorf("Open made requests: %+v", stats)
	}
	server.Configure(
		`{"put_error_ratio": 0.15, "put_lost_response_ratio": 0.15, ` +
			`"put_conflict_ratio": 0.15, "get_error_ratio": 0.15}`)
	for range 3 {
		if err := store.CheckRequirements(t.Context()); err != nil {
			t.Error(err)
		}
	}
	if stats := server.GetStats(); stats.Objects != 0 {
		t.Errorf("the probe left %d objects", stats.Objects)
	}
	missing := servertest.OpenStore(t, s3store.Config{URL: "s3://missing", Endpoint: server.URL})
	expectTransient(t, missing.CheckRequirements(t.Context()), "s3://missing does not exist")
}

func TestOpenSelectsCredentialsForLoopback(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for accessKeyID, expected := range map[string]string{
		"": "Credential=qshard/", "from-environment": "Credential=from-environment/",
	} {
		t.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.Contains(r.Header.Get("Authorization"), expected) {
				t.Errorf("Authorization is %q, expected %q", r.Header.Get("Authorization"), expected)
			}
			writeError(w, http.StatusNotFound, "NoSuchKey")
		}))
		t.Cleanup(server.Close)
		store, err := s3store.Open(t.Context(), s3store.Config{URL: "s3://qshard", Endpoint: server.URL})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := store.Get(t.Context(), "key", bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("Get: %v, expected ErrNotFound", err)
		}
	}
}

func TestOpenRefusesBadConfigurations(t *testing.T) {
	for _, config := range []s3store.Config{
		{URL: "qshard"}, {URL: "s3://"}, {URL: "s3://key:secret@qshard"},
		{URL: "s3://qshard", Endpoint: "127.0.0.1:1"}, {URL: "s3://qshard", Endpoint: "http://key:secret@127.0.0.1:1"},
	} {
		if _, err := s3store.Open(t.Context(), config); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("Open(%+v): %v, expected an error without the secret", config, err)
		}
	}
}

func TestListResumesAtThePageThatFailed(t *testing.T) {
	const pageCount = 5
	var requestCount atomic.Int64
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			writeError(w, http.StatusInternalServerError, "InternalError")
			return
		}
		index, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><Contents><Key>%d</Key></Contents>"+
			"<NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", index+1 < pageCount, index, index+1)
	})
	if objects, err := store.List(t.Context(), ""); err != nil || len(objects) != pageCount {
		t.Errorf("List = %v, %v; expected %d objects", objects, err, pageCount)
	}
}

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
