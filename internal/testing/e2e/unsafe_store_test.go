package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestWritesAreRefusedWhileStoreIgnoresConditions(t *testing.T) {
	standInURL, err := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	requireSuccess(t, err)
	var ignoresConditions atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ignoresConditions.Load() {
			r.Header.Del("If-Match")
			r.Header.Del("If-None-Match")
		}
		httputil.NewSingleHostReverseProxy(standInURL).ServeHTTP(w, r)
	}))
	t.Cleanup(store.Close)
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 3, BucketEndpoint: store.URL,
		Environment: []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_EC2_METADATA_DISABLED=true"},
	})
	_, err = f.client.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte("saved"))
	requireSuccess(t, err)

	endFault := f.refusals.BeginFault()
	ignoresConditions.Store(true)
	clustertest.WaitUntil(t, func() error {
		report, nodes := f.getStatus(), map[string]bool{}
		for _, failure := range report.Failures {
			if failure.RefusesWrites && strings.Contains(failure.Message, "accepted a PUT") {
				nodes[failure.Node] = true
			}
		}
		if report.Ready || len(nodes) < 3 {
			return fmt.Errorf("ready is %t with the failures %+v, expected one on each node",
				report.Ready, report.Failures)
		}
		return nil
	})
	f.runCommand("", "put", "--timeout=2s", "alice", "posts", "2", "refused").expectFailure("accepted a PUT")
	f.runCommand("", "get", "alice", "posts", "1").expectOutput("saved")

	ignoresConditions.Store(false)
	f.waitUntilReady()
	endFault()
	f.runCommand("", "get", "alice", "posts", "2").expectFailure("not_found")
	_, err = f.client.Put(clustertest.NewContext(t), "alice", "posts", "3", nil)
	requireSuccess(t, err)
}
