package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestRunbookRebuildKeepsDeletionsOfIntactShards(t *testing.T) {
	checkRunbookRebuild(t, "alice", "")
}

// The operator corrects the escaped name, which is first in its list and starts like a byte order mark.
func TestRunbookRebuildKeepsNameWithByteOrderMark(t *testing.T) {
	checkRunbookRebuild(t, "\ufeffalice", "sed -i 's/\\\\ufeff/\ufeff/' damaged.txt")
}

// checkRunbookRebuild runs correction before the runbook's last command.
func checkRunbookRebuild(t *testing.T, damagedAccount, correction string) {
	const backupURL, rebuiltURL = "s3://qshard/backup", "s3://qshard/rebuilt"
	runbook, err := os.ReadFile("../../../docs/runbook.md")
	requireSuccess(t, err)
	script := regexp.MustCompile("(?s)### Rebuild a damaged cluster.*?```sh\n(.*?)```").FindSubmatch(runbook)[1]
	script = bytes.Replace(script, []byte("\nfill_destination\n"), []byte("\n"+correction+"\nfill_destination\n"), 1)

	config := backupSourceConfig
	config.NodeArguments = []string{"--checkpoint-age=1s"}
	old := startFixture(t, config)
	ctx, store := clustertest.NewContext(t), old.openStore(devcluster.DefaultBucketURL)
	input := formatImportLine(damagedAccount, "1", "a") +
		formatImportLine("bob", "1", "b") + formatImportLine("bob", "2", "c")
	old.runCommand(input+formatImportLine("carol", "1", "d"), "import", "-").expectSuccess()
	// These accounts exist without records. Only the backup has the first, and only the old cluster the second.
	shard := record.SelectShard(record.HashAccount([]byte(damagedAccount)), config.ShardCount)
	findName := func(name string, isDamaged bool) string {
		for (record.SelectShard(record.HashAccount([]byte(name)), config.ShardCount) == shard) != isDamaged {
			name += "x"
		}
		return name
	}
	emptyAccounts := []string{findName("empty", true), findName(`empty "\&`, false)}
	old.runCommand("", "delete", emptyAccounts[0], "c", "1").expectSuccess()
	old.waitForFlush()
	old.waitUntilStreamsAreTrimmed(store)
	old.runCommand("", "backup", "--bucket", devcluster.DefaultBucketURL, "--bucket-endpoint", old.Bucket.URL,
		"--to", backupURL).expectSuccess()
	for _, url := range []string{restoredURL, rebuiltURL} {
		old.runCommand("", "restore", "--from", backupURL, "--from-endpoint", old.Bucket.URL,
			"--to", url).expectSuccess()
	}
	old.runCommand("", "delete-account", "carol").expectSuccess()
	old.runCommand("", "delete", emptyAccounts[1], "c", "1").expectSuccess()
	old.runCommand(formatImportLine("dave", "1", "e"), "import", "-").expectSuccess()
	oldRecord, err := old.client.Get(ctx, "bob", "c", "2")
	requireSuccess(t, err)
	old.runCommand("", "delete", "bob", "c", "1").expectSuccess()
	for index, node := range old.Nodes {
		old.signalNode(node.ID, syscall.SIGTERM)
		requireSuccess(t, old.WaitForExit(ctx, index))
	}
	old.refusals.BeginFault() // The shard's reads fail until the end of the test.
	requireSuccess(t, store.Delete(ctx, []string{manifest.GetObjectKey(shard)}))
	for index := range old.Nodes {
		requireSuccess(t, old.Restart(index))
	}
	clustertest.WaitUntil(t, func() error {
		report, err := old.client.GetStatus(ctx)
		if len(report.Failures) == 0 {
			return errors.Join(err, errors.New("status names no damage"))
		}
		return nil
	})

	staging := old.startRestored(restoredURL)
	rebuilt := old.startRestored(rebuiltURL)
	// The commands whose arguments match the pattern FAILING print nothing, as in an outage.
	const faultWrapper = `qshard() {
		[[ $* != $FAILING ]] || { echo 'qshard: unavailable: injected' >&2; return 1; }
		command qshard "$@"
	}
	`
	runScript := func(destination *fixture, environment ...string) commandResult {
		command := newCommand(t, "bash", "-c", faultWrapper+string(script))
		command.Env = append(command.Env, environment...)
		command.Dir = t.TempDir()
		command.Env = append(command.Env, "PATH="+filepath.Dir(old.Nodes[0].Argv[0])+":"+os.Getenv("PATH"),
			"OLD="+old.GetEndpoints()[0], "STAGING="+staging.GetEndpoints()[0], "NEW="+destination.GetEndpoints()[1])
		return runToEnd(t, command)
	}
	empty := newFixture(t, clustertest.Start(t, devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 1}))
	empty.waitUntilHealthy()
	runScript(empty).expectFailure("would reuse revisions")
	empty.expectValues("bob", nil)
	runScript(old).expectFailure("three different clusters")
	runScript(staging).expectFailure("three different clusters")
	for _, source := range []*fixture{old, staging} {
		for _, format := range []string{
			"export --endpoint %s *", "accounts --endpoint %s", "accounts --endpoint %s --json",
		} {
			pattern := fmt.Sprintf(format, source.GetEndpoints()[0])
			runScript(rebuilt, "FAILING="+pattern).expectFailure("unavailable: injected")
		}
	}
	runScript(rebuilt).expectSuccess()
	staging.runCommand(formatImportLine("bob", "smoke", "x"), "import", "-").expectSuccess()
	result := runScript(rebuilt)
	result.expectSuccess()
	if expected := "created since the backup are lost"; !strings.Contains(result.errorOutput, expected) {
		t.Errorf("the standard error is %q, expected %q", result.errorOutput, expected)
	}
	rebuilt.expectValues(damagedAccount, map[string]string{"1": "a"})
	rebuilt.expectValues("bob", map[string]string{"2": "c"})
	rebuilt.expectValues("carol", map[string]string{})
	rebuilt.expectValues("dave", map[string]string{"1": "e"})
	names := strings.Split(strings.Trim(rebuilt.runCommand("", "accounts").expectSuccess(), "\n"), "\n")
	expectedNames := slices.Concat(emptyAccounts, []string{damagedAccount, "bob", "dave"})
	slices.Sort(names)
	slices.Sort(expectedNames)
	if !slices.Equal(names, expectedNames) {
		t.Errorf("the accounts are %q, expected %q", names, expectedNames)
	}
	rebuiltRecord, err := rebuilt.client.Get(ctx, "bob", "c", "2")
	if err != nil || rebuiltRecord.Revision <= oldRecord.Revision {
		t.Errorf("got revision %s and %v, expected one above %s", rebuiltRecord.Revision, err, oldRecord.Revision)
	}
}
