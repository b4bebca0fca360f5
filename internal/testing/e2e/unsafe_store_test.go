package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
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
	f := startFixtureBehindProxy(t, endpoint, nil)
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

func ignoreExit(*devcluster.ExitError) {}

func startFixtureBehindProxy(t *testing.T, endpoint string, onExit func(*devcluster.ExitError)) *fixture {
	return startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 3, BucketEndpoint: endpoint, OnExit: onExit,
		Environment: []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_EC2_METADATA_DISABLED=true"},
	})
}

func (f *fixture) countInLog(nodeIndex int, text string) int {
	log, err := os.ReadFile(f.Nodes[nodeIndex].LogFile)
	requireSuccess(f.t, err)
	return strings.Count(string(log), text)
}

func TestRestartOnStoreThatIgnoresConditionsNeverJoins(t *testing.T) {
	var ignoresConditions atomic.Bool
	standIn := servertest.Start(t, bucketserver.Config{InMemory: true})
	f := startFixtureBehindProxy(t, startConditionDroppingProxy(t, standIn.URL, &ignoresConditions), ignoreExit)
	defer f.refusals.BeginFault()()
	ignoresConditions.Store(true)
	requireSuccess(t, f.Restart(0))
	err := f.WaitForExit(clustertest.NewContext(t), 0)
	if err == nil || f.countInLog(0, "accepted a PUT") == 0 || f.countInLog(0, "node started") != 1 {
		t.Errorf("the node ended with %v after %d starts, expected a refused second start",
			err, f.countInLog(0, "node started"))
	}
}

func TestRestartOverlapsSecondRoundOfProbeAndEndsWithItsFailure(t *testing.T) {
	target, err := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	requireSuccess(t, err)
	var holdsProbeListing atomic.Bool
	release := make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !holdsProbeListing.Load() || !strings.HasSuffix(r.URL.Query().Get("prefix"), "probe/") {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		select {
		case <-release:
			_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(proxy.Close)
	f := startFixtureBehindProxy(t, proxy.URL, ignoreExit)
	defer f.refusals.BeginFault()()
	holdsProbeListing.Store(true)
	requireSuccess(t, f.Restart(0))
	clustertest.WaitUntil(t, func() error {
		if count := f.countInLog(0, "node started"); count != 2 {
			return fmt.Errorf("the node has started %d times, expected 2", count)
		}
		return nil
	})
	close(release)
	if err := f.WaitForExit(clustertest.NewContext(t), 0); err == nil || f.countInLog(0, "does not list key") == 0 {
		t.Errorf("the node ended with %v, expected the failure of its probe", err)
	}
}
