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

// startConditionDroppingProxy returns the URL of a proxy for storeURL that drops the conditions while isFaulty is set.
func startConditionDroppingProxy(t *testing.T, storeURL string, isFaulty *atomic.Bool) string {
	target, err := url.Parse(storeURL)
	requireSuccess(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isFaulty.Load() {
			r.Header.Del("If-Match")
			r.Header.Del("If-None-Match")
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestBackupAndRestoreRefuseDestinationThatIgnoresConditions(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	var ignoresConditions atomic.Bool
	endpoint := startConditionDroppingProxy(t, f.Bucket.URL, &ignoresConditions)
	for _, arguments := range [][]string{
		{"backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL, "--to", "s3://qshard/backup"},
		{"restore", "--from", "s3://qshard/backup", "--from-endpoint", f.Bucket.URL, "--to", restoredURL},
	} {
		destination := f.openStore(arguments[len(arguments)-1])
		arguments = append(arguments, "--to-endpoint", endpoint)
		ignoresConditions.Store(true)
		f.runCommand("", arguments...).expectFailure("accepted a PUT")
		objects, err := destination.List(t.Context(), "")
		requireSuccess(t, err)
		for _, object := range objects {
			if !strings.HasPrefix(object.Key, "probe/") {
				t.Errorf("the refused %s has stored %s", arguments[0], object.Key)
			}
		}
		ignoresConditions.Store(false)
		f.runCommand("", arguments...).expectSuccess()
	}
}

func TestWritesAreRefusedWhileStoreIgnoresConditions(t *testing.T) {
	standIn := servertest.Start(t, bucketserver.Config{InMemory: true})
	var ignoresConditions atomic.Bool
	endpoint := startConditionDroppingProxy(t, standIn.URL, &ignoresConditions)
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 3, BucketEndpoint: endpoint,
		Environment: []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_EC2_METADATA_DISABLED=true"},
	})
	_, err := f.client.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte("saved"))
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
