package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestResumedImportWritesAfterItsUnrecordedAccountDeletion(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	stateFile := filepath.Join(t.TempDir(), "state")
	arguments := []string{"import", "--keep-changes-since", formatTime(time.Now()), "--state-file", stateFile, "-"}
	f.runCommand(formatImportLine("alice", "old", "1"), arguments...).expectSuccess()
	state, err := os.ReadFile(stateFile)
	requireSuccess(t, err)
	deletion := formatAccountDeletionLine("alice")
	f.runCommand(deletion, arguments...).expectSuccess()
	// A kill before the deletion's reply leaves this state.
	requireSuccess(t, os.Truncate(stateFile, int64(len(state))))

	f.runCommand(deletion+formatImportLine("alice", "new", "2"), arguments...).expectSuccess()
	if _, err = f.client.Get(clustertest.NewContext(t), "alice", "c", "new"); errors.Is(err, client.ErrNotFound) {
		err = fmt.Errorf("the line after the deletion was skipped: %w", err)
	}
	knownbug.ExpectFailure(t, "resumed-import-skips-account", "was skipped", err)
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
	if result.exitCode == 0 {
		err = errors.New("the import succeeded after a loss report")
	} else {
		result.expectFailure("outcome_unknown")
	}
	knownbug.ExpectFailure(t, "import-succeeds-after-loss", "succeeded after a loss", err)
}
