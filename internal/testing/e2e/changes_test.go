package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

const beforeAllWrites = "2000-01-01T00:00:00Z"

// accountLogs has, for each account, the revision and the value of each write in order.
type accountLogs map[string][]string

func (logs accountLogs) addWrite(account string, revision client.Revision, value string) {
	logs[account] = append(logs[account], string(revision)+" "+value)
}

// addLines takes the output of `qshard changes`.
func (logs accountLogs) addLines(t *testing.T, output string) accountLogs {
	t.Helper()
	for line := range strings.Lines(output) {
		var change struct {
			Kind, Account string
			Revision      client.Revision
			Operations    []struct{ Value string }
		}
		requireSuccess(t, json.Unmarshal([]byte(line), &change))
		logs.addWrite(change.Account, change.Revision,
			append(change.Operations, struct{ Value string }{change.Kind})[0].Value)
	}
	return logs
}

func (logs accountLogs) expectEqual(t *testing.T, expected accountLogs) {
	t.Helper()
	if !maps.EqualFunc(logs, expected, slices.Equal) {
		t.Fatalf("the changes are\n%.2000v\nexpected\n%.2000v", fmt.Sprint(logs), fmt.Sprint(expected))
	}
}

func TestStreamIsExactAcrossFailoverCheckpointsAndColdStart(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=1s"}})
	expected, resumed, cursorFile := accountLogs{}, accountLogs{}, filepath.Join(t.TempDir(), "cursor")
	writeRound := func(round int) {
		for index := range 120 {
			account, value := fmt.Sprint("user", index%40), fmt.Sprint(round, ".", index)
			revision, err := f.client.Put(clustertest.NewContext(t), account, "c", fmt.Sprint(index%7), []byte(value))
			requireSuccess(t, err)
			expected.addWrite(account, revision, value)
		}
	}
	resume := func() {
		resumed.addLines(t, f.runCommand("", "changes", "--cursor-file", cursorFile).expectSuccess()).expectEqual(t,
			expected)
	}
	resume()
	writeRound(0)
	f.runCommand("", "put", "--if-absent", "user0", "c", "0", "refused").expectFailure("condition_failed")
	resume()
	writeRound(1)
	failedNode := f.getPlacement("user0").Owner
	f.signalNode(failedNode, syscall.SIGKILL)
	writeRound(2)
	resume()
	requireSuccess(t, f.Restart(f.FindNode(failedNode)))
	f.waitUntilReady()
	writeRound(3)
	f.restartAllNodes()
	writeRound(4)
	resume()

	revision := client.Revision(strings.TrimSpace(f.runCommand("", "delete-account", "user1").expectSuccess()))
	expected["user1"] = nil
	expected.addWrite("user1", revision, "account_deleted")
	partitioned := accountLogs{}
	for _, partition := range []string{"0", "1", "2"} {
		partitioned.addLines(t, f.runCommand("", "changes", "--since", beforeAllWrites,
			"--partition", partition, "--partition-count=3").expectSuccess())
	}
	partitioned.expectEqual(t, expected)
}

// restartAllNodes is a clean stop and a cold start.
func (f *fixture) restartAllNodes() {
	for index := range f.Nodes {
		requireSuccess(f.t, f.Signal(index, syscall.SIGTERM))
	}
	for index := range f.Nodes {
		requireSuccess(f.t, f.WaitForExit(clustertest.NewContext(f.t), index))
	}
	for index := range f.Nodes {
		requireSuccess(f.t, f.Restart(index))
	}
	f.waitUntilReady()
}

func TestChangesOverHTTP(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	var reply struct {
		Changes []json.RawMessage
		Cursor  string
	}
	post := func(body string) int {
		statusCode, _, text := f.sendOverHTTP(http.MethodPost, "/v1/changes", body)
		requireSuccess(t, json.Unmarshal([]byte(text), &reply))
		return statusCode
	}
	f.runCommand("", "put", "alice", "posts", "0", "before the cursor").expectSuccess()
	if statusCode := post(""); statusCode != http.StatusOK || len(reply.Changes) > 0 {
		t.Fatalf("opening gave %d with %s", statusCode, reply.Changes)
	}
	firstCursor := reply.Cursor
	revision, err := f.client.Write(clustertest.NewContext(t),
		client.Write{Account: "alice", Operations: []client.Operation{
			{Collection: "posts", Key: "1", Value: []byte{0xff}, IfAbsent: true},
			{Collection: "posts", Key: "0", Delete: true},
		}})
	requireSuccess(t, err)
	post(fmt.Sprintf(`{"cursor":%q,"wait":"1m"}`, firstCursor))
	prefix := fmt.Sprintf(`[{"kind":"write","account":"alice","revision":%q,"time":"`, revision)
	const suffix = `Z","operations":[{"op":"delete","collection":"posts","key":"0"},` +
		`{"op":"put","collection":"posts","key":"1","value_base64":"/w=="}]}]`
	if text := fmt.Sprintf("%s", reply.Changes); !strings.HasPrefix(text, prefix) || !strings.HasSuffix(text, suffix) {
		t.Errorf("the changes are %s", text)
	}
	for _, body := range []string{
		`{"cursor":""}`, `{"cursor":"AAAA"}`, `{"since":"yesterday"}`, `{"limit":0}`,
		`{"wait":"-1s"}`, `{"partition":1}`, `{"partition_count":33}`,
		`{"snice":null}`, fmt.Sprintf(`{"cursor":%q,"partition_count":2}`, firstCursor),
	} {
		if statusCode := post(body); statusCode != http.StatusBadRequest {
			t.Errorf("%.100s gave %d, expected 400", body, statusCode)
		}
	}
}

func TestPartitionZeroRefusesCursorOfOtherPartition(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	for partition, expectedStatus := range []int{http.StatusOK, http.StatusBadRequest} {
		page, err := f.client.ReadChanges(clustertest.NewContext(t),
			client.ChangeOptions{Partition: partition, PartitionCount: 2})
		requireSuccess(t, err)
		body := fmt.Sprintf(`{"cursor":%q,"partition":0}`, page.Cursor)
		if statusCode, _, text := f.sendOverHTTP(http.MethodPost, "/v1/changes", body); statusCode != expectedStatus {
			t.Errorf("the cursor of partition %d gave %d, expected %d: %s", partition, statusCode, expectedStatus, text)
		}
		path := filepath.Join(t.TempDir(), "cursor")
		requireSuccess(t, os.WriteFile(path, []byte(page.Cursor), 0o600))
		f.runCommand("", "changes", "--cursor-file", path).expectSuccess()
		if result := f.runCommand("", "changes", "--cursor-file", path, "--partition=0"); partition == 0 {
			result.expectSuccess()
		} else {
			result.expectFailure("belongs to partition 1 of 2, not to partition 0 of 2")
		}
	}
}

func TestExpiredChangesAreGone(t *testing.T) {
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 8, NodeArguments: []string{"--history-retention=8s", "--checkpoint-age=1s"},
	})
	var opened struct{ Cursor string }
	_, _, text := f.sendOverHTTP(http.MethodPost, "/v1/changes", "")
	requireSuccess(t, json.Unmarshal([]byte(text), &opened))
	f.runCommand("", "put", "alice", "posts", "0", "after the cursor").expectSuccess()
	for _, body := range []string{fmt.Sprintf(`{"cursor":%q}`, opened.Cursor), `{"since":"` + beforeAllWrites + `"}`} {
		clustertest.WaitUntil(t, func() error {
			if statusCode, _, _ := f.sendOverHTTP(http.MethodPost, "/v1/changes", body); statusCode != http.StatusGone {
				return fmt.Errorf("%.100s gave %d, expected 410", body, statusCode)
			}
			return nil
		})
	}
}

// findTimeOfLastWrite uses the cluster's clock, which may differ from that of the test.
func (f *fixture) findTimeOfLastWrite() (last time.Time) {
	for page, err := range f.client.CatchUpChanges(clustertest.NewContext(f.t),
		client.ChangeOptions{Since: time.Unix(1, 0)}, clustertest.Timeout) {
		requireSuccess(f.t, err)
		for _, change := range page.Changes {
			last = time.UnixMicro(max(last.UnixMicro(), change.Time.UnixMicro()))
		}
	}
	return last.UTC()
}

func TestRollbackRestoresPastState(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=1s"}})
	var good, damage strings.Builder
	for index := range 2500 {
		account, key := []string{"large", fmt.Sprint("user", index%20)}[index/2400], fmt.Sprintf("%04d", index)
		good.WriteString(formatImportLine(account, key, "good"))
		damage.WriteString([]string{
			formatImportLine(account, key, "bad"), formatImportLine(account, key+"x", "new"),
			formatImportLine(account, key, "good"),
			fmt.Sprintf(`{"did":%q,"commit":{"operation":"delete","collection":"c","rkey":%q}}`+"\n", account, key),
		}[index/3%4])
	}
	f.runCommand(good.String(), "import", "-").expectSuccess()
	at := f.findTimeOfLastWrite().Format(time.RFC3339Nano)
	goodExport := f.runCommand("", "export", "--all").expectSuccess()
	f.runCommand(damage.String(), "import", "-").expectSuccess()
	badExport := f.runCommand("", "export", "--all").expectSuccess()
	f.restartAllNodes()

	f.runCommand("", "export", "--all", "--at", at).expectOutput(goodExport)
	plan := f.runCommand("", "rollback", "--all", "--at", at, "--dry-run").expectSuccess()
	for line, isExpected := range map[string]bool{
		"restore\tlarge\tc\t0000\n": true, "delete\tlarge\tc\t0003x\n": true, "\t0006\n": false,
		"restore\tlarge\tc\t0009\n": true,
	} {
		if strings.Contains(plan, line) != isExpected {
			t.Errorf("the plan has %q: %t", line, !isExpected)
		}
	}
	f.runCommand("", "export", "--all").expectOutput(badExport)

	statusCode, _, body := f.sendOverHTTP(http.MethodPost, "/v1/accounts/user0/rollback?at="+at, "")
	if statusCode != http.StatusOK {
		t.Errorf("the rollback over HTTP gave %d %s", statusCode, body)
	}
	f.runCommand("user0\r\n", "rollback", "--accounts=-", "--at", at).expectOutput("")
	f.runCommand("user1\nnobody\n", "rollback", "--accounts=-", "--at", at).expectFailure(`"nobody" does not exist`)
	f.runCommand("", "rollback", "--all", "--at", at).expectSuccess()
	f.runCommand("", "export", "--all").expectOutput(goodExport)
	f.runCommand("", "rollback", "--all", "--at", at).expectOutput("")
}

func TestRollbackKeepsAndReportsRacingWrites(t *testing.T) {
	f, ctx := startFixture(t, devcluster.Config{}), clustertest.NewContext(t)
	const keyCount = 60
	writeKey := func(key int, value string) {
		operation := client.Operation{Collection: "c", Key: fmt.Sprint(key), Value: []byte(value), Delete: value == ""}
		_, err := f.client.Write(ctx, client.Write{Account: "alice", Operations: []client.Operation{operation}})
		if err != nil {
			t.Error(err)
		}
	}
	for key := range keyCount {
		writeKey(key, "good")
	}
	at := f.findTimeOfLastWrite()
	for key := range keyCount {
		writeKey(key, []string{"bad", ""}[key%2])
	}
	rollback, err := f.client.BeginRollback(ctx, client.RollbackOptions{At: at})
	requireSuccess(t, err)
	expectedValues := []string{"racing", "", "good"}
	race := func(firstKey, endKey int) {
		for key := firstKey; key < endKey; key++ {
			if value := expectedValues[key%3]; value != "good" {
				writeKey(key, value)
			}
		}
	}
	race(0, 6)
	var racer sync.WaitGroup
	racer.Go(func() { race(6, keyCount) })
	result, err := rollback.Apply(ctx, "alice")
	racer.Wait()
	if err != nil || result.Conflicts.Count < 4 || result.Conflicts.Count+result.Restored.Count != keyCount {
		t.Errorf("the result is %+v with error %v", result, err)
	}
	for key := range keyCount {
		stored, err := f.client.Get(ctx, "alice", "c", fmt.Sprint(key))
		expected := expectedValues[key%3]
		if string(stored.Value) != expected || errors.Is(err, client.ErrNotFound) != (expected == "") {
			t.Errorf("key %d has %q with error %v, expected %q", key, stored.Value, err, expected)
		}
	}
}

func TestWaitErasedOutlastsTheBytes(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=2s", "--erasure-delay=4s"}})
	// Compression leaves random bytes as they are.
	secret := make([]byte, 64<<10)
	_, _ = rand.Read(secret)
	hasSecret := func() (isFound bool) {
		requireSuccess(t, filepath.WalkDir(filepath.Join(filepath.Dir(f.Nodes[0].LogFile), "..", "bucket"),
			func(path string, _ fs.DirEntry, _ error) error {
				content, _ := os.ReadFile(path)
				isFound = isFound || bytes.Contains(content, secret[1000:1032])
				return nil
			}))
		return isFound
	}
	f.runCommand(string(secret), "put", "alice", "c", "k", "-").expectSuccess()
	clustertest.WaitUntil(t, func() error {
		if !hasSecret() {
			return errors.New("the bucket lacks the record")
		}
		return nil
	})
	f.runCommand("", "delete-account", "alice", "--if-revision", strings.Repeat("f", 24)).expectFailure(
		"condition_failed")
	revision := strings.TrimSpace(f.runCommand("", "delete-account", "alice", "--wait-erased").expectSuccess())
	if hasSecret() {
		t.Error("the bucket still has the record")
	}
	_, _, body := f.sendOverHTTP(http.MethodGet, "/v1/accounts/alice/erasure?revision="+revision, "")
	if body != `{"erased":true,"not_covered":["absent_nodes","object_versions","backups","standbys"]}`+"\n" {
		t.Errorf("the erasure's state is %s", body)
	}
}

// waitForStalledShardCount waits until every shard serves or waits, and a caught-up page counts those that wait.
func (f *fixture) waitForStalledShardCount(endpoint string, hasWaitingShards bool) {
	f.t.Helper()
	// A wrong count is a failure after this long with settled shards, and not only after clustertest.Timeout.
	const timeout = 30 * time.Second
	var deadline time.Time
	clustertest.WaitUntil(f.t, func() error {
		shards := f.getStatus().Shards
		if shards.Serving+shards.Waiting != shards.Total || (shards.Waiting > 0) != hasWaitingShards {
			deadline = time.Time{}
			return fmt.Errorf("the shards are %+v", shards)
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		request, err := http.NewRequestWithContext(clustertest.NewContext(f.t), http.MethodPost,
			endpoint+"/v1/changes", strings.NewReader(fmt.Sprintf(`{"since":%q}`, beforeAllWrites)))
		requireSuccess(f.t, err)
		statusCode, _, body := clustertest.SendWithRetries(f.t, http.DefaultTransport, request)
		var page struct {
			HasMore           bool `json:"has_more"`
			StalledShardCount int  `json:"stalled_shard_count"`
		}
		requireSuccess(f.t, json.Unmarshal([]byte(body), &page))
		if statusCode != http.StatusOK || page.HasMore || page.StalledShardCount != shards.Waiting {
			err = fmt.Errorf("the reply is %d %s, expected %d stalled shards", statusCode, body, shards.Waiting)
			if time.Now().After(deadline) {
				f.t.Fatal(err)
			}
		}
		return err
	})
}

// With the quorum policy, a shard waits once its owner and a follower are silent.
func TestStalledShardCountEqualsWaitingShards(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--commit-policy=quorum"}})
	shard := f.getPlacement("alice")
	replicas := []int{f.FindNode(shard.Owner), f.FindNode(shard.Followers[0])}
	endpoint := f.Nodes[f.FindNode(shard.Followers[1])].HTTPURL
	f.waitForStalledShardCount(endpoint, false)
	endFault := f.refusals.BeginFault()
	defer endFault()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, index := range replicas {
			requireSuccess(t, f.Signal(index, signal))
		}
		f.waitForStalledShardCount(endpoint, signal == syscall.SIGSTOP)
	}
}
