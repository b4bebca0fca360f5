package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestNodeExitsIfBucketDeniesPresignedPuts(t *testing.T) {
	t.Parallel()
	target, err := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	requireSuccess(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("X-Amz-Signature") {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	node := newCommand(t, clustertest.GetBinary(t), "node", "--id=n0", "--rack=r0", "--feed=f0", "--shards=1",
		"--bucket=s3://qshard/cluster", "--bucket-endpoint="+proxy.URL, "--cache-dir="+t.TempDir(),
		"--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0")
	// A node that passes its checks would run for ever.
	stop := context.AfterFunc(clustertest.NewContext(t), func() { _ = node.Process.Kill() })
	defer stop()
	runToEnd(t, node).expectFailure("must also allow presigned PUTs")
}
