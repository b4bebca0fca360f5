package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestKilledRollbackCommandKeepsItsConflicts(t *testing.T) {
	const accountCount = 3000
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4, NodeArguments: frequentCheckpoints})
	f.importLines(accountCount, func(name string) string { return formatImportLine(name, "k", "good") })
	at := formatTime(f.findTimeOfLastWrite())
	f.importLines(accountCount, func(name string) string { return formatImportLine(name, "k", "bad") })
	arguments := []string{"rollback", "--all", "--at", at}

	// The command cannot end, because nothing reads its output.
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	defer writer.Close()
	go writer.Write(make([]byte, 1<<20)) //nolint:errcheck // It fills the pipe, and fails when that is closed.
	command := f.newClientCommand(arguments...)
	command.Stdout = writer
	requireSuccess(t, command.Start())
	clustertest.WaitUntil(t, func() error {
		if !strings.Contains(f.runCommand("", "export", "--all").expectSuccess(), "good") {
			return os.ErrNotExist
		}
		return nil
	})
	live := formatImportLine("000001", "k", "live") + formatImportLine("other", "k", "live")
	f.runCommand(live+formatDeleteLine("000002", "k"), "import", "-").expectSuccess()
	requireSuccess(t, command.Process.Kill())
	waitForExitCode(t, command)
	f.restartAllNodes()

	// A run for some of the accounts has the same start, and does not end the rollback of all.
	f.runCommand("000003\n", "rollback", "--accounts=-", "--at", at).expectSuccess()
	for range 2 {
		result := f.runCommand("", arguments...)
		result.expectFailure("conflict: 2 records")
		result.expectFailure("resuming the unfinished rollback")
	}
	f.expectValues("000001", map[string]string{"k": "live"})
	f.expectValues("000002", nil)
	f.expectValues("other", map[string]string{"k": "live"})
	if count := strings.Count(f.runCommand("", "export", "--all").expectSuccess(), "good"); count != accountCount-2 {
		t.Errorf("%d records are restored, expected %d", count, accountCount-2)
	}

	requireSuccess(t, os.RemoveAll(f.getStateHome()))
	f.runCommand("", arguments...).expectSuccess()
	f.expectValues("000001", map[string]string{"k": "good"})
	if entries, err := os.ReadDir(filepath.Join(f.getStateHome(), "qshard")); err != nil || len(entries) > 0 {
		t.Errorf("a finished rollback has left %v, with the error %v", entries, err)
	}
}

func TestRollbackWithUnusableStateDirectory(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	arguments := []string{"rollback", "--all", "--at", formatTime(time.Now())}
	f.runCommand("", "put", "alice", "c", "k", "bad").expectSuccess()
	requireSuccess(t, os.WriteFile(f.getStateHome(), nil, 0o600))
	f.runCommand("", append(arguments, "--state-directory", f.getStateHome())...).
		expectFailureWithoutOutput("not a directory")
	result := f.runCommand("", arguments...)
	result.expectOutput("delete\talice\tc\tk\n")
	if !strings.Contains(result.errorOutput, "cannot be resumed") {
		t.Errorf("the command printed %q, expected a warning", result.errorOutput)
	}
}

func TestRollbackOverHTTPResumesFromItsStart(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	path := "/v1/accounts/alice/rollback?at=" + formatTime(time.Now())
	f.runCommand("", "put", "alice", "c", "bad", "1").expectSuccess()
	response, err := http.Post(f.Nodes[1].HTTPURL+path+"&dry_run=true", "", nil)
	requireSuccess(t, err)
	readResponse(t, response)
	start := response.Header.Get("Qshard-Rollback-Start")
	f.runCommand("", "put", "alice", "c", "new", "1").expectSuccess()

	other := "other"
	for index := 0; f.getPlacement(other).Shard == f.getPlacement("alice").Shard; index++ {
		other = fmt.Sprint("other", index)
	}
	for _, refused := range []string{
		path + "&start=", path + "&start=1-1.", path + "&start=x" + start, path + "&start=1-1." + start,
		path + "&start=" + start[:len(start)-1], strings.Replace(path, "alice", other, 1) + "&start=" + start,
	} {
		if statusCode, body := f.postOnce(refused, nil); statusCode != http.StatusBadRequest {
			t.Errorf("%s gave %d %s, expected 400", refused, statusCode, body)
		}
	}
	for range 2 {
		if statusCode, body := f.postOnce(path+"&start="+start, nil); statusCode != http.StatusConflict {
			t.Errorf("the resumed rollback gave %d %s, expected a conflict", statusCode, body)
		}
	}
	f.expectValues("alice", map[string]string{"new": "1"})
}

// The loss leaves the shard's log shorter than it was at the start, so that new writes reuse the indexes before that.
func TestRollbackResumesAfterLoss(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	ctx, options := clustertest.NewContext(t), client.RollbackOptions{At: time.Now()}
	f.runCommand("", "put", "alice", "c", "bad", "1").expectSuccess()
	f.waitUntilFlushed(1)
	f.setBucketSettings(`{"put_latency_ms": [60000, 60000]}`)
	for index := range 50 {
		_, err := f.client.Put(ctx, "alice", "c", fmt.Sprint("lost", index), nil)
		requireSuccess(t, err)
	}
	options.SaveStart = func(start string) error {
		options.Start = start
		return nil
	}
	_, err := f.client.BeginRollback(ctx, options)
	requireSuccess(t, err)
	f.cutPower(func() { f.setBucketSettings(`{"put_latency_ms": [2, 10]}`) })
	f.runCommand("", "put", "alice", "c", "new", "1").expectSuccess()

	rollback, err := f.client.BeginRollback(ctx, options)
	requireSuccess(t, err)
	for account, err := range rollback.ChangedAccounts(ctx) {
		requireSuccess(t, err)
		_, err = rollback.Apply(ctx, account)
		requireSuccess(t, err)
	}
	requireSuccess(t, rollback.CheckLosses(ctx))
	f.expectValues("alice", map[string]string{"new": "1"})

	// This run finds nothing to write, but relies on the writes of the one before.
	rollback, err = f.client.BeginRollback(ctx, options)
	requireSuccess(t, err)
	_, err = rollback.Apply(ctx, "alice")
	requireSuccess(t, err)
	f.cutPower(func() {})
	if err := rollback.CheckLosses(ctx); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the check for losses gave %v, expected outcome_unknown", err)
	}
}

// Another branch of the history can have the same positions, so no job may take those of its state for its own.
func TestSavedPositionsDoNotApplyToEarlierCopyOfBucket(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 1, Directory: t.TempDir()}
	bucketDirectory, copyDirectory := filepath.Join(config.Directory, "bucket"), filepath.Join(config.Directory, "copy")
	f := newFixture(t, clustertest.Start(t, config))
	ctx, state, options := clustertest.NewContext(t), new(bytes.Buffer), client.RollbackOptions{At: time.Now()}
	f.runCommand("", "put", "alice", "c", "bad", "1").expectSuccess()
	requireSuccess(t, f.Stop())
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(bucketDirectory)))

	f = newFixture(t, clustertest.Start(t, config))
	backfill, err := f.client.BeginBackfill(ctx, client.BackfillOptions{Since: options.At, State: state})
	requireSuccess(t, err)
	_, err = backfill.Write(ctx,
		client.Write{Account: "bob", Operations: []client.Operation{{Collection: "c", Key: "k"}}})
	if err != nil || state.Len() != stateEntryBytes {
		t.Errorf("a write in a timeline gave %v and a state of %d bytes, expected only its header", err, state.Len())
	}
	options.DryRun, options.SaveStart = true, func(start string) error {
		options.Start = start
		return nil
	}
	// The start outlasts a cold start.
	for range 2 {
		_, err = f.client.RollBackAccount(ctx, "alice", options)
		requireSuccess(t, errors.Join(err, f.Stop()))
		f = newFixture(t, clustertest.Start(t, config))
	}
	requireSuccess(t, errors.Join(f.Stop(), os.RemoveAll(bucketDirectory), os.Rename(copyDirectory, bucketDirectory)))

	config.NodeArguments = []string{"--ignore-last-map"}
	f = newFixture(t, clustertest.Start(t, config))
	if _, err := f.client.RollBackAccount(ctx, "alice", options); !errors.Is(err, client.ErrCursorExpired) {
		t.Errorf("the resumed rollback gave %v, expected cursor_expired", err)
	}
}
