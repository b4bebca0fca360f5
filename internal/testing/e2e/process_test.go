package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// objectSet maps keys to contents.
type objectSet map[string][]byte

func (f *fixture) openStoreAt(endpoint string) bucket.Store {
	return servertest.OpenStore(f.t, s3store.Config{URL: f.Bucket.Location, Endpoint: endpoint})
}

func downloadObjects(t *testing.T, store bucket.Store) objectSet {
	t.Helper()
	listed, err := store.List(t.Context(), "")
	requireSuccess(t, err)
	objects := objectSet{}
	for _, info := range listed {
		if object, err := store.Get(t.Context(), info.Key, bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
			requireSuccess(t, err)
			objects[info.Key] = object.Data
		}
	}
	return objects
}

// uploadMissing stores the map last.
func (objects objectSet) uploadMissing(t *testing.T, store bucket.Store) {
	t.Helper()
	for _, isMap := range []bool{false, true} {
		for key, data := range objects {
			if isMap != (key == clustermap.Key) {
				continue
			}
			if _, err := store.Put(t.Context(), key, data, ""); !errors.Is(err, bucket.ErrPreconditionFailed) {
				requireSuccess(t, err)
			}
		}
	}
}

func TestNodesOnCopyOfBucketLeaveOriginalAlone(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 8})
	w := f.startWorkload()
	other := servertest.Start(t, bucketserver.Config{InMemory: true})
	downloadObjects(t, f.openStoreAt(f.Bucket.URL)).uploadMissing(t, f.openStoreAt(other.URL))
	for _, id := range []string{"copy", f.Nodes[0].ID} {
		runToEnd(t, newCommand(t, append(slices.Clone(f.Nodes[0].Argv), "--id", id, "--bucket-endpoint", other.URL,
			"--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0", "--cache-dir", "none")...)).expectFailure(
			"of which this node's bucket is a copy")
	}
	w.waitForProgress()
	f.waitUntilReady()
	if nodes := f.getStatus().Nodes; len(nodes) != len(f.Nodes) {
		t.Errorf("the original cluster has the nodes %+v", nodes)
	}
}

func TestEmptiedBucketRefusesWritesUntilItIsRestored(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 3})
	store := f.openStoreAt(f.Bucket.URL)
	acknowledged := map[string]client.Revision{}
	putAll := func() (errs []error) {
		for index := range 12 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			account := fmt.Sprint("account-", index)
			revision, err := f.client.Put(ctx, account, "posts", "1", nil)
			cancel()
			if err == nil {
				acknowledged[account] = revision
			}
			errs = append(errs, err)
		}
		return errs
	}
	objects := downloadObjects(t, store)
	endFault := f.refusals.BeginFault()
	requireSuccess(t, store.Delete(t.Context(), slices.Collect(maps.Keys(objects))))

	clustertest.WaitUntil(t, func() error {
		for _, err := range putAll() {
			if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "object map: it is missing") {
				return fmt.Errorf("a write was not refused for the map: %w", err)
			}
		}
		return nil
	})

	// The status names the copy from which to restore the map.
	var copyKey string
	clustertest.WaitUntil(t, func() error {
		problems := fmt.Sprintf("%+v", f.getStatus().Problems)
		copyKey = regexp.MustCompile(clustermap.NumberedKeyPrefix + `\w+/\d+`).FindString(problems)
		if copyKey == "" {
			return fmt.Errorf("no problem names a copy of the map: %s", problems)
		}
		return nil
	})
	objects[clustermap.Key] = downloadObjects(t, store)[copyKey]
	objects.uploadMissing(t, store)
	endFault()
	_, err := f.client.Put(clustertest.NewContext(t), "other", "posts", "1", nil)
	requireSuccess(t, err)
	f.waitUntilReady()
	for account, revision := range acknowledged {
		stored, err := f.client.Get(clustertest.NewContext(t), account, "posts", "1")
		if err != nil || stored.Revision < revision {
			t.Errorf("%s has revision %s, %v; expected at least %s", account, stored.Revision, err, revision)
		}
	}
}

func TestNodeDoesNotReplaceMemberOfOlderPeerProtocol(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 3})
	performHandshake := func(hello wire.Hello) (wire.Welcome, error) {
		connection, err := net.Dial("tcp", f.Nodes[0].Address)
		requireSuccess(t, err)
		defer connection.Close()
		return wire.PerformHandshake(connection, hello)
	}
	oldWelcome, err := performHandshake(wire.Hello{})
	requireSuccess(t, err)
	if _, err := performHandshake(wire.Hello{ClusterID: oldWelcome.ClusterID, Incarnation: 1}); err == nil ||
		!strings.Contains(err.Error(), "peer protocol version 0") {
		t.Errorf("an old peer got %v", err)
	}

	for index := range f.Nodes {
		requireSuccess(t, f.Signal(index, syscall.SIGKILL))
		_ = f.WaitForExit(t.Context(), index)
	}
	listener, err := net.Listen("tcp", f.Nodes[0].Address)
	requireSuccess(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = errors.Join(wire.ReadHandshake(connection, wire.FrameHello, new(wire.Hello)),
				wire.WriteHandshake(connection, wire.FrameWelcome, oldWelcome), connection.Close())
		}
	}()
	runToEnd(t, newCommand(t, f.Nodes[1].Argv...)).expectFailure(
		"stop all nodes before starting any of the new release")
}

func TestNodeOutlivesItsStandardError(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 3})
	reader, writer, err := os.Pipe()
	requireSuccess(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	node := newCommand(t, append(slices.Clone(f.Nodes[0].Argv),
		"--id", "detached", "--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0", "--cache-dir", "none")...)
	node.Stderr = writer
	requireSuccess(t, node.Start())
	f.waitForNode("detached", func(client.NodeStatus) bool { return true })
	requireSuccess(t, errors.Join(node.Process.Signal(syscall.SIGHUP), node.Process.Signal(syscall.SIGTERM)))
	if waitForExitCode(t, node) != 0 {
		t.Errorf("the node ended with %v", node.ProcessState)
	}
}

func TestReplacedBucketKeySavesUnflushedWrite(t *testing.T) {
	standInURL, err := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	requireSuccess(t, err)
	var isFirstKeyRevoked, wasFlushRejected atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signature := r.Header.Get("Authorization") + "Credential=" + r.URL.Query().Get("X-Amz-Credential")
		if isFirstKeyRevoked.Load() && strings.Contains(signature, "Credential=first/") {
			wasFlushRejected.CompareAndSwap(false, r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/log/"))
			w.WriteHeader(http.StatusForbidden)
			return
		}
		httputil.NewSingleHostReverseProxy(standInURL).ServeHTTP(w, r)
	}))
	t.Cleanup(store.Close)
	path := filepath.Join(t.TempDir(), "credentials")
	writeKey := func(keyID string) {
		requireSuccess(t,
			os.WriteFile(path, []byte("[default]\naws_secret_access_key = secret\naws_access_key_id = "+keyID), 0o600))
	}
	writeKey("first")
	f := startFixture(
		t, devcluster.Config{NodeCount: 3, ShardCount: 3, BucketEndpoint: store.URL, Environment: []string{
			"AWS_SHARED_CREDENTIALS_FILE=" + path, "AWS_CONFIG_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
			"AWS_ACCESS_KEY_ID=", "AWS_PROFILE=", "AWS_WEB_IDENTITY_TOKEN_FILE=",
		}})

	endFault := f.refusals.BeginFault()
	isFirstKeyRevoked.Store(true)
	_, err = f.client.Put(clustertest.NewContext(t), "alice", "posts", "1", nil)
	requireSuccess(t, err)
	clustertest.WaitUntil(t, func() error {
		if !wasFlushRejected.Load() {
			return errors.New("no flush was rejected")
		}
		return nil
	})
	writeKey("second")
	endFault()
	f.waitUntilFlushed(1)
}
