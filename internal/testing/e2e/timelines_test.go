package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// highRevision has an epoch that the clock reaches in 2043.
const highRevision = "400000000000000000000001"

// restoreWithSlowClocks restores the backup in from, and starts it with clocks that are a day behind the restore's.
// The epoch of such a start depends on no clock.
func (f *fixture) restoreWithSlowClocks(from, to string) *fixture {
	f.runCommand("", "restore", "--from", from, "--from-endpoint", f.Bucket.URL, "--to", to,
		"--above-revision", highRevision).expectSuccess()
	ctx, store := clustertest.NewContext(f.t), f.openStore(to)
	object, err := store.Get(ctx, clustermap.Key, bucket.Range{})
	requireSuccess(f.t, err)
	m, err := clustermap.Decode(object.Data)
	requireSuccess(f.t, err)
	m.EpochTimeMs += (24 * time.Hour).Milliseconds()
	_, err = store.Put(ctx, clustermap.Key, clustermap.Encode(m), object.ETag)
	requireSuccess(f.t, err)
	return f.startRestored(to)
}

func (f *fixture) backUp(url, to string) {
	f.runCommand("", "backup", "--bucket", url, "--bucket-endpoint", f.Bucket.URL, "--to", to).expectSuccess()
}

func (f *fixture) putForRevision(value string) string {
	return strings.TrimSpace(f.runCommand("", "put", "alice", "c", "k", value).expectSuccess())
}

func (f *fixture) expectHTTPStatus(method, headerName, revision string, expected int) {
	f.t.Helper()
	location := formatRecordURL(f.GetEndpoints()[0], "alice", "c", "k")
	request, err := http.NewRequestWithContext(clustertest.NewContext(f.t), method, location, nil)
	requireSuccess(f.t, err)
	request.Header.Set(headerName, `"`+revision+`"`)
	statusCode, _, body := clustertest.SendWithRetries(f.t, http.DefaultTransport, request)
	if statusCode != expected || method == http.MethodGet && statusCode == http.StatusOK && body != "current" {
		f.t.Errorf("%s with %s: %s gave %d %q, expected %d", method, headerName, revision, statusCode, body, expected)
	}
}

func TestRevisionOfAnotherTimelineMatchesNothing(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	const backupURL, currentURL = "s3://qshard/backup", "s3://qshard/current"
	f.backUp(f.Bucket.Location, backupURL)
	stale := f.restoreWithSlowClocks(backupURL, "s3://qshard/discarded").putForRevision("discarded")
	current := f.restoreWithSlowClocks(backupURL, currentURL)
	revision := current.putForRevision("current")
	position := revision[:len(highRevision)]
	if !strings.HasPrefix(stale, position) || stale == revision || revision <= highRevision {
		t.Fatalf("the revisions are %s and %s, expected one position above %s", stale, revision, highRevision)
	}

	ctx := clustertest.NewContext(t)
	stored, isChanged, err := current.client.GetIfChanged(ctx, "alice", "c", "k", client.Revision(stale))
	if err != nil || !isChanged || string(stored.Value) != "current" || string(stored.Revision) != revision {
		t.Errorf("GetIfChanged gave %+v, %t and %v, expected the current record", stored, isChanged, err)
	}
	deletion := client.Write{Account: "alice", DeleteAccount: true, IfAccountRevision: client.Revision(stale)}
	if _, err := current.client.Write(ctx, deletion); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("the deletion gave %v, expected condition_failed", err)
	}
	current.runCommand("", "put", "alice", "c", "k", "v", "--if-revision", stale).expectFailure("condition_failed")
	current.expectHTTPStatus(http.MethodPut, "If-Match", stale, http.StatusPreconditionFailed)
	current.expectHTTPStatus(http.MethodGet, "If-Match", stale, http.StatusPreconditionFailed)
	current.expectHTTPStatus(http.MethodGet, "If-None-Match", stale, http.StatusOK)
	// A client of minor version 1 has stored only the position.
	for _, known := range []string{revision, position} {
		current.expectHTTPStatus(http.MethodGet, "If-None-Match", known, http.StatusNotModified)
	}

	// The revision outlasts a further backup, its restore and that cluster's cold start.
	requireSuccess(t, current.Stop())
	f.backUp(currentURL, backupURL+"-2")
	moved := f.restoreWithSlowClocks(backupURL+"-2", "s3://qshard/moved")
	for _, arguments := range [][]string{{"list", "alice", "c"}, {"accounts", "--json"}} {
		output := moved.runCommand("", arguments...).expectSuccess()
		if !strings.Contains(output, revision) {
			t.Errorf("%v printed %q, expected the revision %s", arguments, output, revision)
		}
	}
	moved.runCommand("", "put", "alice", "c", "k", "v", "--if-revision", stale).expectFailure("condition_failed")
	moved.runCommand("", "put", "alice", "c", "k", "v", "--if-revision", revision).expectSuccess()
}

func TestEarlierCopyOfBucketReusesNoRevision(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 8, Directory: t.TempDir()}
	config.NodeArguments = []string{"--ignore-last-map"}
	bucketDirectory, copyDirectory := filepath.Join(config.Directory, "bucket"), filepath.Join(config.Directory, "copy")
	var staleRevisions [32]client.Revision
	// runCluster starts the cluster, calls visit for each account, and stops the cluster.
	runCluster := func(visit func(index int, write func(ifRevision client.Revision) (client.Revision, error))) {
		cluster := clustertest.Start(t, config)
		c := newClient(t, cluster.GetEndpoints())
		for index := range staleRevisions {
			visit(index, func(ifRevision client.Revision) (client.Revision, error) {
				return c.Write(clustertest.NewContext(t), client.Write{
					Account: fmt.Sprint("account-", index),
					Operations: []client.Operation{
						{Collection: "posts", Key: "1", Value: []byte("text"), IfRevision: ifRevision},
					},
				})
			})
		}
		requireSuccess(t, errors.Join(c.Close(), cluster.Stop()))
	}

	runCluster(func(_ int, write func(client.Revision) (client.Revision, error)) {
		_, err := write("")
		requireSuccess(t, err)
	})
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(bucketDirectory)))
	runCluster(func(index int, write func(client.Revision) (client.Revision, error)) {
		var err error
		staleRevisions[index], err = write("")
		requireSuccess(t, err)
	})
	requireSuccess(t, errors.Join(os.RemoveAll(bucketDirectory), os.Rename(copyDirectory, bucketDirectory)))
	runCluster(func(index int, write func(client.Revision) (client.Revision, error)) {
		revision, err := write("")
		requireSuccess(t, err)
		_, err = write(staleRevisions[index])
		if revision <= staleRevisions[index] || !errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("revision %s follows %s, and a write on the latter gave %v", revision, staleRevisions[index], err)
		}
	})
}

func TestCursorBeyondEarlierCopyOfBucketExpires(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 2, Directory: t.TempDir()}
	config.NodeArguments = []string{"--ignore-last-map"}
	bucketDirectory, copyDirectory := filepath.Join(config.Directory, "bucket"), filepath.Join(config.Directory, "copy")
	readChanges := []string{"changes", "--cursor-file", filepath.Join(config.Directory, "cursor")}
	requireSuccess(t, clustertest.Start(t, config).Stop())
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(bucketDirectory)))

	f := newFixture(t, clustertest.Start(t, config))
	f.importLines(200, func(name string) string { return formatImportLine(name, "k", "v") })
	f.runCommand("", readChanges...).expectSuccess()
	requireSuccess(t, errors.Join(f.Stop(), os.RemoveAll(bucketDirectory), os.Rename(copyDirectory, bucketDirectory)))

	f = newFixture(t, clustertest.Start(t, config))
	f.runCommand("", "put", "alice", "c", "k", "at a reused index").expectSuccess()
	f.runCommand("", readChanges...).expectFailure("cursor_expired")
	f.importLines(1000, func(name string) string { return formatImportLine(name, "k", "beyond the cursor") })
	f.runCommand("", readChanges...).expectFailure("cursor_expired")

	// A cursor of this history outlasts a cold start.
	readChanges[2] += "-new"
	f.runCommand("", readChanges...).expectOutput("")
	requireSuccess(t, f.Stop())
	f = newFixture(t, clustertest.Start(t, config))
	f.runCommand("", "put", "alice", "c", "k", "after the cold start").expectSuccess()
	output := f.runCommand("", readChanges...).expectSuccess()
	if strings.Count(output, "\n") != 1 || !strings.Contains(output, "after the cold start") {
		t.Errorf("the changes are %q, expected the one write", output)
	}
}
