package bucket_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

func TestUploadIdleTimeoutIsShortOnlyForKnownServers(t *testing.T) {
	expectTimeout := func(name string, store *s3store.Store, expected time.Duration) {
		_, _ = store.Get(t.Context(), "absent", bucket.Range{})
		if timeout := store.GetUploadIdleTimeout(); timeout != expected {
			t.Errorf("the timeout of %q is %v, expected %v", name, timeout, expected)
		}
	}
	for name, expected := range map[string]time.Duration{
		"AmazonS3": 20 * time.Second, "Ceph Object Gateway": 2 * time.Minute, "": 2 * time.Minute,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Server", name)
			w.WriteHeader(http.StatusNotFound)
		}))
		expectTimeout(name, servertest.OpenStore(t, s3store.Config{URL: "s3://qshard", Endpoint: server.URL}), expected)
		server.Close()
	}
	standIn := servertest.Start(t, bucketserver.Config{InMemory: true})
	expectTimeout("the stand-in", standIn.OpenStore("test"), 20*time.Second)
}
