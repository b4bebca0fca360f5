package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestResumedImportReportsLinesBehindItsUnansweredAccountDeletion(t *testing.T) {
	const stateEntryBytes = 16
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	stateFile := filepath.Join(t.TempDir(), "state")
	arguments := []string{"import", "--keep-changes-since", formatTime(time.Now()), "--state-file", stateFile, "-"}
	formatDeletion := func(account string) string {
		return formatImportLine(account, "old", "1") + formatAccountDeletionLine(account)
	}
	f.runCommand(formatDeletion("bob"), arguments...).expectSuccess()
	_, err := f.client.DeleteAccount(clustertest.NewContext(t), "bob")
	requireSuccess(t, err)
	f.runCommand(formatDeletion("alice"), arguments...).expectSuccess()
	// A kill before the deletion's reply leaves out its position and its closing mark.
	state, err := os.Stat(stateFile)
	requireSuccess(t, err)
	requireSuccess(t, os.Truncate(stateFile, state.Size()-2*stateEntryBytes))

	// The later deletion of bob is certainly a user's, and lines before a deletion do not matter.
	input := formatDeletion("bob") + formatImportLine("bob", "new", "2") + formatDeletion("alice")
	f.runCommand(input, arguments...).expectSuccess()
	input += formatImportLine("alice", "new", "2")
	f.runCommand(input, arguments...).expectFailure(`accounts ["alice"] were skipped`)
}

func TestResumedImportReportsLinesBehindItsUnansweredPut(t *testing.T) {
	const stateEntryBytes = 16
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	stateFile := filepath.Join(t.TempDir(), "state")
	arguments := []string{"import", "--keep-changes-since", formatTime(time.Now()), "--state-file", stateFile, "-"}
	unanswered := formatImportLine("alice", "k", "1") + formatDeleteLine("alice", "absent")
	f.runCommand(unanswered, arguments...).expectSuccess()
	// A kill before the reply ends the state before the write's position, which starts with shard 0.
	state, err := os.ReadFile(stateFile)
	requireSuccess(t, err)
	sizeBytes := stateEntryBytes
	for state[sizeBytes] != 0 {
		sizeBytes += stateEntryBytes
	}
	requireSuccess(t, os.Truncate(stateFile, int64(sizeBytes)))
	f.runCommand(formatImportLine("alice", "edited", "live"), "import", "-").expectSuccess()

	// Repeated lines change nothing, and the edit is certainly a user's.
	f.runCommand(unanswered+formatImportLine("alice", "edited", "old"), arguments...).expectSuccess()
	for _, line := range []string{formatImportLine("alice", "k", "2"), formatAccountDeletionLine("alice")} {
		f.runCommand(unanswered+line, arguments...).expectFailure(`accounts ["alice"] were skipped`)
	}
	// The last line for each record decides, also across batches.
	differing := formatImportLine("alice", "k", "0") + strings.Repeat(formatDeleteLine("alice", "other"), 200)
	deletion := formatAccountDeletionLine("alice")
	for _, earlier := range []string{differing, deletion, differing + deletion} {
		f.runCommand(earlier+unanswered, arguments...).expectSuccess()
		otherRecords := formatDeleteLine("alice", "absent") + formatImportLine("alice", "edited", "old")
		f.runCommand(earlier+otherRecords, arguments...).expectFailure(`accounts ["alice"] were skipped`)
	}
	f.expectValues("alice", map[string]string{"k": "1", "edited": "live"})

	if _, err = f.client.Get(clustertest.NewContext(t), "alice", "c", "k"); err == nil {
		err = errors.New("the record of the deleted account remains")
	}
	knownbug.ExpectFailure(t, "resumed-import-keeps-deleted-account", "remains", err)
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

	endFault := f.refusals.BeginFault()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for index := range f.Nodes {
			requireSuccess(t, f.Signal(index, signal))
		}
	}
	for index := range f.Nodes {
		_ = f.WaitForExit(ctx, index) // The error names the signal.
		requireSuccess(t, f.Restart(index))
	}
	clustertest.WaitUntil(t, func() error {
		if report, err := f.client.GetStatus(ctx); err != nil || len(report.LossReports) == 0 {
			return errors.Join(errors.New("status has no loss report"), err)
		}
		return nil
	})
	endFault()

	requireSuccess(t, input.Close())
	result := <-results
	result.expectFailure("has reported a loss")
	result.expectFailure("resume from line 1)")
}
