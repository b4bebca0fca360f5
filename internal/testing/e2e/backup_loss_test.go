package e2e

import (
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestRestoreReportsLossOnlyAfterCrashOfAllNodes(t *testing.T) {
	for name, test := range map[string]struct {
		signal        syscall.Signal
		expectedCount int
	}{
		"idle cluster": {},
		"clean stop":   {signal: syscall.SIGTERM},
		"crash":        {signal: syscall.SIGKILL, expectedCount: backupSourceConfig.ShardCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, backupSourceConfig)
			var written appendLog
			f.appendRecords(&written, 1)
			f.waitForFlush()
			if test.signal != 0 {
				f.refusals.BeginFault()
				for index := range backupSourceConfig.NodeCount {
					requireSuccess(t, f.Signal(index, test.signal))
				}
				for index := range backupSourceConfig.NodeCount {
					_ = f.WaitForExit(clustertest.NewContext(t), index) // It reports SIGKILL as an error.
				}
			}
			f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
				"--to", "s3://qshard/backup").expectSuccess()
			f.runCommand("", "restore", "--from", "s3://qshard/backup", "--from-endpoint", f.Bucket.URL,
				"--to", restoredURL).expectSuccess()
			restored := newFixture(t, clustertest.Start(t, devcluster.Config{
				NodeCount: 3, RackCount: 3, ShardCount: backupSourceConfig.ShardCount,
				NodeArguments: []string{"--bucket", restoredURL, "--bucket-endpoint", f.Bucket.URL},
			}))
			restored.checkPrefixes(&written, &written)
			if reports := restored.getStatus().LossReports; len(reports) != test.expectedCount {
				t.Errorf("the loss reports are %+v, expected %d", reports, test.expectedCount)
			}
		})
	}
}
