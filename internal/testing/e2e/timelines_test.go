package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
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
