package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

const stateEntryBytes = 16

func TestResumedImportAppliesLinesBehindItsUnansweredAccountDeletion(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1, NodeArguments: frequentCheckpoints})
	stateFile, since := filepath.Join(t.TempDir(), "state"), formatTime(time.Now())
	arguments := []string{"import", "--keep-changes-since", since, "--state-file", stateFile, "-"}
	formatDeletion := func(account string) string {
		return formatImportLine(account, "old", "1") + formatAccountDeletionLine(account)
	}
	f.runCommand(formatDeletion("alice")+formatDeletion("bob")+formatDeletion("carol"), arguments...).expectSuccess()
	requireSuccess(t, os.Truncate(stateFile, stateEntryBytes))
	// A user deletes bob, and a backfill with another time deletes dave.
	f.runCommand(formatDeletion("dave"), "import", "--keep-changes-since", formatTime(time.Now()), "-").expectSuccess()
	deletion, err := f.client.DeleteAccount(clustertest.NewContext(t), "bob")
	requireSuccess(t, err)

	resumeImport := func(account string) {
		for _, name := range []string{account, "bob", "dave"} {
			f.runCommand(formatDeletion(name)+formatImportLine(name, "new", "2"), arguments...).expectSuccess()
		}
		f.expectValues(account, map[string]string{"new": "2"})
		f.expectValues("bob", nil)
		f.expectValues("dave", nil)
	}
	resumeImport("alice")
	// Only the history then has the deletions.
	f.waitUntilErased("bob", deletion)
	f.restartAllNodes()
	f.runCommand("", "export", "carol").expectFailure("not_found")
	changes := f.runCommand("", "changes", "--since", since).expectSuccess()
	if strings.Count(changes, "account_deleted") < 4 || strings.Contains(changes, record.BackfillMarkerCollection) {
		t.Errorf("the changes are %s, expected the deletions of 4 accounts and no marker", changes)
	}
	resumeImport("carol")
}

func TestResumedImportAppliesLinesBehindItsUnansweredWrites(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1, NodeArguments: frequentCheckpoints})
	put, remove, stateFile := formatImportLine, formatDeleteLine, filepath.Join(t.TempDir(), "state")
	arguments := []string{"import", "--keep-changes-since", formatTime(time.Now()), "--state-file", stateFile, "-"}
	unanswered := put("alice", "k", "1") + remove("alice", "absent") + put("alice", "edited", "1") +
		put("bob", "k", "1") + put("carol", "k", "1")
	f.runCommand(unanswered, arguments...).expectSuccess()
	requireSuccess(t, os.Truncate(stateFile, stateEntryBytes))
	// The import's write of dave never arrived, and a user made an equal one.
	live := put("alice", "edited", "live") + put("carol", "new", "live") + put("dave", "k", "1")
	f.runCommand(live, "import", "-").expectSuccess()
	f.runCommand(put("erin", "k", "1"), "import", "--keep-changes-since", formatTime(time.Now()), "-").expectSuccess()
	f.waitUntilStreamsAreTrimmed(f.openStore(devcluster.DefaultBucketURL))
	f.restartAllNodes()

	f.runCommand(put("alice", "k", "2")+put("alice", "absent", "2")+put("alice", "edited", "2")+
		formatAccountDeletionLine("bob")+formatAccountDeletionLine("carol")+
		put("dave", "k", "2")+put("erin", "k", "2"), arguments...).expectSuccess()
	f.expectValues("alice", map[string]string{"k": "2", "absent": "2", "edited": "live"})
	f.runCommand("", "export", "bob").expectFailure("not_found")
	f.expectValues("carol", map[string]string{"new": "live"})
	f.expectValues("dave", map[string]string{"k": "1"})
	f.expectValues("erin", map[string]string{"k": "1"})
}

// The change stream has only flushed writes, so a read of it would outlast the timeout.
func TestResumedImportKeepsEditWithoutChangeStream(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	stateFile := filepath.Join(t.TempDir(), "state")
	arguments := []string{"import", "--keep-changes-since", formatTime(time.Now()), "--state-file", stateFile, "-"}
	f.runCommand(formatImportLine("alice", "k", "1"), arguments...).expectSuccess()
	// A kill before the reply ends the state before the write's position, which starts with shard 0.
	state, err := os.ReadFile(stateFile)
	requireSuccess(t, err)
	sizeBytes := stateEntryBytes
	for state[sizeBytes] != 0 {
		sizeBytes += stateEntryBytes
	}
	requireSuccess(t, os.Truncate(stateFile, int64(sizeBytes)))

	f.setBucketSettings(`{"put_latency_ms": [8000, 8000]}`)
	defer f.setBucketSettings(`{"put_latency_ms": [2, 10]}`)
	f.runCommand(formatImportLine("alice", "edited", "live"), "import", "-").expectSuccess()
	f.runCommand(formatImportLine("alice", "edited", "1"), append(arguments, "--timeout=5s")...).expectSuccess()
	f.expectValues("alice", map[string]string{"k": "1", "edited": "live"})
}

func TestBackfillOverwritesMoreThanAPageOfUnrecordedWrites(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	ctx, options := clustertest.NewContext(t), client.BackfillOptions{Since: time.Now()}
	backfill, err := f.client.BeginBackfill(ctx, options)
	requireSuccess(t, err)
	operations, expected := make([]client.Operation, record.MaxPageLimit+100), map[string]string{}
	for index := range operations {
		operations[index] = client.Operation{Collection: "c", Key: strconv.Itoa(index), Value: []byte("1")}
		_, err := backfill.Write(ctx, client.Write{Account: "alice", Operations: operations[index : index+1]})
		requireSuccess(t, err)
		expected[operations[index].Key] = "1"
	}
	operations = operations[:record.MaxV4OperationCount]
	for index := range operations {
		operations[index].Value, expected[operations[index].Key] = []byte("2"), "2"
	}
	backfill, err = f.client.BeginBackfill(ctx, options)
	requireSuccess(t, err)
	_, err = backfill.Write(ctx, client.Write{Account: "alice", Operations: operations})
	requireSuccess(t, err)
	f.expectValues("alice", expected)

	lastIndex := len(operations) - 1
	_, err = f.client.Delete(ctx, "alice", "c", operations[lastIndex].Key)
	requireSuccess(t, err)
	result, err := backfill.Write(ctx, client.Write{Account: "alice", Operations: operations})
	if err != nil || !slices.Equal(result.KeptIndexes, []int{lastIndex}) {
		t.Errorf("got the kept indexes %v and %v, expected only %d", result.KeptIndexes, err, lastIndex)
	}
}

func TestImportFailsAfterALossReport(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	path := filepath.Join(t.TempDir(), "input")
	requireSuccess(t, syscall.Mkfifo(path, 0o600))
	input, err := os.OpenFile(path, os.O_RDWR, 0)
	requireSuccess(t, err)
	defer input.Close()
	results := make(chan commandResult, 1)
	go func() { results <- f.runCommand("", "import", path) }()
	_, err = input.WriteString(formatImportLine("alice", "k", "1"))
	requireSuccess(t, err)
	ctx := clustertest.NewContext(t)
	clustertest.WaitUntil(t, func() error {
		_, err := f.client.Get(ctx, "alice", "c", "k")
		return err
	})

	f.cutPower(func() {})
	requireSuccess(t, input.Close())
	result := <-results
	result.expectFailure("has reported a loss")
	result.expectFailure("resume from line 1)")
}

// cutPower kills all nodes at once, calls whileDown, restarts them, and waits for a further loss report.
func (f *fixture) cutPower(whileDown func()) {
	t, ctx, reportCount := f.t, clustertest.NewContext(f.t), len(f.getStatus().LossReports)
	defer f.refusals.BeginFault()()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for index := range f.Nodes {
			requireSuccess(t, f.Signal(index, signal))
		}
	}
	whileDown()
	for index := range f.Nodes {
		_ = f.WaitForExit(ctx, index) // The error names the signal.
		requireSuccess(t, f.Restart(index))
	}
	clustertest.WaitUntil(t, func() error {
		if report, err := f.client.GetStatus(ctx); err != nil || len(report.LossReports) == reportCount {
			return errors.Join(errors.New("status has no further loss report"), err)
		}
		return nil
	})
}

func TestBackfillFailsAfterLossOfKeptChange(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	ctx := clustertest.NewContext(t)
	backfill, err := f.client.BeginBackfill(ctx, client.BackfillOptions{Since: time.Now()})
	requireSuccess(t, err)
	f.setBucketSettings(`{"put_latency_ms": [60000, 60000]}`)
	_, err = f.client.Put(ctx, "alice", "c", "k", []byte("live"))
	requireSuccess(t, err)
	_, err = backfill.Write(ctx,
		client.Write{Account: "alice", Operations: []client.Operation{{Collection: "c", Key: "k"}}})
	requireSuccess(t, err)
	f.cutPower(func() { f.setBucketSettings(`{"put_latency_ms": [2, 10]}`) })
	if err := backfill.CheckLosses(ctx); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the check for losses gave %v, expected outcome_unknown", err)
	}
}
