package e2e

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// serverVersion says which writes an application server also sends to qshard.
type serverVersion struct{ sendsPuts, sendsDeletes bool }

// migratingApplication has the records of the account "alice".
type migratingApplication struct {
	*fixture
	oldStore map[string]string
	version  serverVersion
	keyCount int
}

// writeRecord deletes the record if value is empty.
func (a *migratingApplication) writeRecord(server serverVersion, key, value string) {
	line, isSent := formatImportLine("alice", key, value), server.sendsPuts
	a.oldStore[key] = value
	if value == "" {
		line, isSent = formatDeleteLine("alice", key), server.sendsDeletes
		delete(a.oldStore, key)
	}
	if isSent {
		a.runCommand(line, "import", "-").expectSuccess()
	}
}

// rollOutVersion creates records through servers of each version, and edits or deletes them through the other.
func (a *migratingApplication) rollOutVersion(next serverVersion) {
	for _, servers := range [][2]serverVersion{{a.version, next}, {next, a.version}} {
		for _, secondValue := range []string{"edited", ""} {
			a.keyCount++
			a.writeRecord(servers[0], fmt.Sprint(a.keyCount), "created")
			a.writeRecord(servers[1], fmt.Sprint(a.keyCount), secondValue)
		}
	}
	a.version = next
}

// The order of the actions comes from the document.
func TestDocumentedMigrationKeepsWritesDuringRollouts(t *testing.T) {
	document, err := os.ReadFile("../../../docs/migration.md")
	requireSuccess(t, err)
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	application := &migratingApplication{fixture: f, oldStore: map[string]string{"0": "created"}}
	var since string
	var dump strings.Builder
	for _, step := range regexp.MustCompile(`(?m)^\d+\. .*(\n+ .*)*`).FindAllString(string(document), -1) {
		switch step := strings.ToLower(step); {
		case strings.Contains(step, "send every"):
			application.rollOutVersion(serverVersion{
				sendsPuts:    application.version.sendsPuts || strings.Contains(step, "every put"),
				sendsDeletes: application.version.sendsDeletes || strings.Contains(step, "delete"),
			})
		case strings.Contains(step, "since=$(date"):
			time.Sleep(time.Second)
			since = formatTime(time.Now())
			time.Sleep(time.Second)
		case strings.Contains(step, "dump the old store"):
			for key, value := range application.oldStore {
				dump.WriteString(formatImportLine("alice", key, value))
			}
			application.writeRecord(application.version, "0", "edited after the dump")
		case strings.Contains(step, "qshard import"):
			f.runCommand(dump.String(), "import", "--keep-changes-since", since, "-").expectSuccess()
		}
	}
	f.expectValues("alice", application.oldStore)
}

func TestBackfillTellsItsDeletionsFromOthersThatReuseTheirIndexes(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	ctx := clustertest.NewContext(t)
	options := client.BackfillOptions{Since: time.Now(), State: new(bytes.Buffer)}
	backfill, err := f.client.BeginBackfill(ctx, options)
	requireSuccess(t, err)
	deleteAccount := func(account string) {
		_, err := backfill.Write(ctx, client.Write{Account: account, DeleteAccount: true})
		requireSuccess(t, err)
	}
	deleteAccount("recreated")
	f.findTimeOfLastWrite() // This waits for the flush.

	endFault := f.refusals.BeginFault()
	f.setBucketSettings(`{"put_error_ratio": 1}`)
	for index := range 20 {
		deleteAccount(fmt.Sprint("lost", index))
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range f.Nodes {
			f.signalNode(node.ID, signal)
		}
	}
	f.setBucketSettings(`{"put_error_ratio": 0}`)
	for index := range f.Nodes {
		_ = f.WaitForExit(ctx, index)
		requireSuccess(t, f.Restart(index))
	}
	f.waitUntilReady()
	endFault()

	_, err = f.client.DeleteAccount(ctx, "deleted")
	requireSuccess(t, err)
	backfill, err = f.client.BeginBackfill(ctx, options)
	requireSuccess(t, err)
	for account, expected := range map[string]map[string]string{"deleted": nil, "recreated": {"k": "old"}} {
		put := client.Operation{Collection: "c", Key: "k", Value: []byte("old")}
		_, err = backfill.Write(ctx, client.Write{Account: account, Operations: []client.Operation{put}})
		requireSuccess(t, err)
		f.expectValues(account, expected)
	}
}
