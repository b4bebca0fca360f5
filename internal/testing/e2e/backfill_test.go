package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/cli/importer"
)

// shortIdleTimeout saves 19 s of the wait for an erasure, in tests that hold no PUT.
const shortIdleTimeout = "--bucket-idle-timeout=1s"

var frequentCheckpoints = []string{"--checkpoint-age=1s", "--erasure-delay=4s", shortIdleTimeout}

func formatAccountDeletionLine(account string) string {
	return fmt.Sprintf(`{"did":%q,"kind":"account","account":{"active":false,"status":"deleted"}}`+"\n", account)
}

func (f *fixture) expectValues(account string, expected map[string]string) {
	f.t.Helper()
	actual := map[string]string{}
	for stored, err := range f.client.Records(clustertest.NewContext(f.t), account, "c", client.ListOptions{}) {
		requireSuccess(f.t, err)
		actual[stored.Key] = string(stored.Value)
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(expected)) {
		if actual[key] != expected[key] {
			f.t.Errorf("key %s of account %s has %q, expected %q", key, account, actual[key], expected[key])
		}
	}
}

func TestBackfillWithAnInvalidLastOperationAppliesNothing(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	var body strings.Builder
	for index := range 2500 {
		fmt.Fprintf(&body, `{"op":"put","collection":"c","key":"%d","value":"v"},`, index)
	}
	f.expectReply("POST", "/v1/accounts/alice/backfill?timeout=1m&since="+time.Now().UTC().Format(time.RFC3339),
		`{"operations":[`+body.String()+`{"op":"put","collection":"c","key":"","value":""}]}`, "^400 .*key is empty")
	f.expectReply("GET", "/v1/accounts/alice?timeout=1m", "", "^404")
}

func TestImportKeepsChangesSince(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2, NodeArguments: frequentCheckpoints})
	put, remove := formatImportLine, formatDeleteLine
	f.runCommand(put("alice", "before", "stale")+put("alice", "same", "live"), "import", "-").expectSuccess()
	since := formatTime(f.findTimeOfLastWrite())
	f.runCommand(put("alice", "edited", "live")+put("alice", "same", "live")+remove("alice", "deleted")+
		put("carol", "new", "live")+remove("carol", "deleted"), "import", "-").expectSuccess()
	deletion, err := f.client.DeleteAccount(clustertest.NewContext(t), "bob")
	requireSuccess(t, err)
	f.waitUntilErased("bob", deletion)
	f.restartAllNodes()

	stateFile := filepath.Join(t.TempDir(), "state")
	expectCounts := func(input string, expected importer.Counts) {
		t.Helper()
		var counts importer.Counts
		result := f.runCommand(input, "import", "--json", "--keep-changes-since", since, "--state-file", stateFile, "-")
		requireSuccess(t, json.Unmarshal([]byte(result.expectSuccess()), &counts))
		if counts != expected {
			t.Errorf("the counts are %+v, expected %+v", counts, expected)
		}
	}
	expectCounts(put("alice", "before", "1")+put("alice", "same", "1")+put("alice", "edited", "1")+
		remove("alice", "edited")+put("alice", "deleted", "1")+put("alice", "twice", "1")+put("alice", "gone", "1")+
		put("bob", "k", "1")+put("carol", "old", "1")+put("dave", "old", "1"),
		importer.Counts{Put: 5, Skipped: 5, Kept: 5})
	expectCounts(put("alice", "twice", "2")+remove("alice", "gone")+
		formatAccountDeletionLine("carol")+put("carol", "deleted", "2")+
		formatAccountDeletionLine("dave")+put("dave", "new", "2"),
		importer.Counts{Put: 2, Deleted: 1, AccountsDeleted: 1, Skipped: 2, Kept: 2})
	f.expectValues("alice", map[string]string{"before": "1", "same": "live", "edited": "live", "twice": "2"})
	f.expectValues("bob", nil)
	f.expectValues("carol", map[string]string{"new": "live"})
	f.expectValues("dave", map[string]string{"new": "2"})

	for offset, cause := range map[time.Duration]string{
		-100 * time.Hour: "cursor_expired", time.Hour: "in the future", 0: "with this time",
	} {
		f.runCommand(put("erin", "k", "1"), "import", "--state-file", stateFile,
			"--keep-changes-since", formatTime(time.Now().Add(offset)), "-").expectFailure(cause)
	}
	f.expectValues("erin", nil)
}

// Whichever of a live write and a backfill's write of a key comes first, the live one must remain.
func TestBackfillLosesEveryRace(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2, NodeArguments: frequentCheckpoints})
	ctx, random := clustertest.NewContext(t), rand.New(rand.NewPCG(1, 1))
	backfill, err := f.client.BeginBackfill(ctx, client.BackfillOptions{Since: time.Now()})
	requireSuccess(t, err)
	expected := map[string]string{}
	for range 600 {
		old := client.Write{Account: "alice"}
		for range 5 {
			key := fmt.Sprint(random.Uint64())
			old.Operations = append(old.Operations, client.Operation{Collection: "c", Key: key, Value: []byte("old")})
			expected[key] = "old"
		}
		live := client.Operation{Collection: "c", Key: old.Operations[0].Key, Delete: random.IntN(2) == 0}
		delete(expected, live.Key)
		if !live.Delete {
			live.Value, expected[live.Key] = []byte("live"), "live"
		}
		var racer sync.WaitGroup
		var liveErr error
		racer.Go(func() {
			_, liveErr = f.client.Write(ctx, client.Write{Account: "alice", Operations: []client.Operation{live}})
		})
		_, err := backfill.Write(ctx, old)
		racer.Wait()
		requireSuccess(t, errors.Join(err, liveErr))
	}
	f.expectValues("alice", expected)
}

func TestBackfillResumesFromTornStateAndEndsWithRetention(t *testing.T) {
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 2, NodeArguments: []string{"--history-retention=15s"},
	})
	ctx, state := clustertest.NewContext(t), new(bytes.Buffer)
	options := client.BackfillOptions{Since: time.Now(), State: state}
	write := client.Write{Account: "alice", Operations: []client.Operation{{Collection: "c", Key: "k"}}}
	var backfill *client.Backfill
	for _, value := range []string{"first", "second"} {
		var err error
		backfill, err = f.client.BeginBackfill(ctx, options)
		requireSuccess(t, err)
		write.Operations[0].Value = []byte(value)
		_, err = backfill.Write(ctx, write)
		requireSuccess(t, err)
		state.WriteString("torn")
	}
	f.expectValues("alice", map[string]string{"k": "second"})
	clustertest.WaitUntil(t, func() error {
		_, err := backfill.Write(ctx, write)
		if !errors.Is(err, client.ErrCursorExpired) {
			return errors.Join(errors.New("the backfill goes on"), err)
		}
		return nil
	})
}

// The keys of the last import lie so far apart among its earlier ones that each gets a query of its own.
func TestImportOfScatteredKeysKeepsChanges(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	put, since := formatImportLine, formatTime(time.Now())
	backfill := []string{
		"import", "--keep-changes-since", since, "--state-file", filepath.Join(t.TempDir(), "state"), "-",
	}
	expected, first, second := map[string]string{}, new(bytes.Buffer), new(bytes.Buffer)
	for index := range 5000 {
		key := fmt.Sprintf("%04d", index)
		first.WriteString(put("alice", key, "1"))
		expected[key] = "1"
		if index%100 == 0 {
			second.WriteString(put("alice", key, "2"))
			expected[key] = "2"
		}
	}
	f.runCommand(first.String(), backfill...).expectSuccess()
	f.runCommand(put("alice", "3000", "live")+formatDeleteLine("alice", "4000"), "import", "-").expectSuccess()
	f.runCommand(second.String(), backfill...).expectSuccess()
	expected["3000"] = "live"
	delete(expected, "4000")
	f.expectValues("alice", expected)
}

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
	document, err := os.ReadFile("../../../docs/applications/migration.md")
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
