package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// expectReply matches the status and the body of a request against pattern, and returns the body.
func (f *fixture) expectReply(method, path, body, pattern string) string {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Nodes[0].HTTPURL+path, strings.NewReader(body))
	requireSuccess(f.t, err)
	response, err := http.DefaultClient.Do(request)
	requireSuccess(f.t, err)
	statusCode, reply := readResponse(f.t, response)
	if actual := fmt.Sprintf("%d %s", statusCode, reply); !regexp.MustCompile(pattern).MatchString(actual) {
		f.t.Errorf("%s %s gave %.500s, expected %s", method, path, actual, pattern)
	}
	return reply
}

func TestExpiryThroughHTTPAndCommands(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3})
	const records, writes = "/v1/accounts/alice/records/c", "/v1/accounts/alice/writes?timeout=1m"
	const expiry = `"expires_at":"\d{4}-\d\d-\d\dT[\d:]{8}\.\d{3}Z"`
	start := time.Now()
	f.expectReply("PUT", records+"/long?expires_in=24h&timeout=1m", "v", "^200")
	f.runCommand("", "put", "--expires-in=1ms", "alice", "c", "short", "v").expectSuccess()
	f.runCommand("", "add", "--expires-in=1h", "alice", "c", "n", "1").expectOutput("1\n")
	f.runCommand("", "add", "--expires-in=1ms", "alice", "c", "n", "1").expectOutput("2\n")
	for _, value := range []string{"0s", "-1s", "1", ""} {
		f.expectReply("PUT", records+"/k?expires_in="+value, "v", "^400 .*positive duration")
	}
	for operation, pattern := range map[string]string{
		`"op":"put","value":"","expires_in":"999999h"`:                                "^400 .*100 years",
		`"op":"delete","expires_in":"1s"`:                                             "^400 .*stores no record",
		`"op":"put","value":"","expires_at":"tomorrow"`:                               "^400 .*RFC 3339",
		`"op":"put","value":"","expires_in":"1s","expires_at":"2099-01-01T00:00:00Z"`: "^400 .*both",
		`"op":"put","value":"","expires_at":"2001-01-01T00:00:00Z"`:                   "^200",
	} {
		f.expectReply("POST", writes, `{"operations":[{"collection":"c","key":"k",`+operation+`}]}`, pattern)
	}
	// The sweep deletes the record that nobody reads, and consumers learn of it.
	ctx := clustertest.NewContext(t)
	options := client.ChangeOptions{Since: start.Add(-time.Second), Wait: time.Second}
	for isDeleted := false; !isDeleted; {
		page, err := f.client.ReadChanges(ctx, options)
		requireSuccess(t, err)
		options = client.ChangeOptions{Cursor: page.Cursor, Wait: time.Second}
		for _, change := range page.Changes {
			operation := change.Operations[0]
			isDeleted = isDeleted || operation.Delete && operation.Key == "short"
			if !operation.Delete && operation.ExpiresAt.IsZero() {
				t.Errorf("the change %+v lacks its expiry", operation)
			}
		}
	}
	f.expectReply("GET", records, "", `^200 [^}]*"long"[^}]*`+expiry+`},[^}]*"n"[^}]*`+expiry+`}]}`)
	exported := f.runCommand("", "export", "alice").expectSuccess()
	copied := strings.ReplaceAll(exported, "alice", "bob")
	const expired = `{"account":"bob","collection":"c","key":"old","value":"","expires_at":"2001-01-01T00:00:00Z"}`
	f.runCommand(copied+expired, "import", "-").expectSuccess()
	f.runCommand("", "export", "bob").expectOutput(copied)
	f.runCommand(strings.Replace(expired, "expires_at", "expires_in", 1), "import", "-").expectFailure("not supported")
}

func (f *fixture) exportExpiries(ctx context.Context, account string) map[string]time.Time {
	f.t.Helper()
	expiries := map[string]time.Time{}
	for found, err := range f.client.Export(ctx, account) {
		requireSuccess(f.t, err)
		expiries[found.Key] = found.ExpiresAt
	}
	return expiries
}

func TestRollbackAndRestoreKeepExpiryAndReviveNothing(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	ctx := clustertest.NewContext(t)
	write := func(operations ...client.Operation) {
		_, err := f.client.Write(ctx, client.Write{Account: "alice", Operations: operations})
		requireSuccess(t, err)
	}
	const shortLifetime = 3 * time.Second
	write(client.Operation{Collection: "c", Key: "long", ExpiresIn: time.Hour},
		client.Operation{Collection: "c", Key: "short", ExpiresIn: shortLifetime})
	writtenAt, expected := time.Now(), f.exportExpiries(ctx, "alice")["long"]
	// Only the expiry of this record differs.
	write(client.Operation{Collection: "c", Key: "long"})
	for err := error(nil); !errors.Is(err, client.ErrNotFound); time.Sleep(100 * time.Millisecond) {
		requireSuccess(t, err)
		_, err = f.client.Get(ctx, "alice", "c", "short")
	}
	f.expectReply("POST", "/v1/accounts/alice/rollback?timeout=1m&at="+writtenAt.UTC().Format(time.RFC3339Nano), "",
		"^200")
	f.waitForFlush()
	for _, cluster := range []*fixture{f, f.startRestoredCopy()} {
		if actual := cluster.exportExpiries(ctx, "alice"); len(actual) != 1 || !actual["long"].Equal(expected) {
			t.Errorf("the expiries are %v, expected only %v for the key long", actual, expected)
		}
	}
}

// writeExpired returns once the records that it has put are due. Their deletes may or may not be logged then.
func (f *fixture) writeExpired(ctx context.Context, account string, keys ...string) {
	f.t.Helper()
	write := client.Write{Account: account}
	for _, key := range keys {
		write.Operations = append(write.Operations,
			client.Operation{Collection: "c", Key: key, ExpiresIn: time.Millisecond})
	}
	_, err := f.client.Write(ctx, write)
	requireSuccess(f.t, err)
	// The first key shows the owner's time, and its expiry logs no delete of the others.
	for err == nil {
		_, err = f.client.Get(ctx, account, "c", keys[0])
	}
	if !errors.Is(err, client.ErrNotFound) {
		f.t.Fatal(err)
	}
}

func TestRollbackReplacesExpiredRecordsThatAwaitTheirDelete(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	ctx := clustertest.NewContext(t)
	_, err := f.client.Put(ctx, "alice", "c", "old", []byte("good"))
	requireSuccess(t, err)
	at := time.Now()
	time.Sleep(10 * time.Millisecond)
	f.writeExpired(ctx, "alice", "clock", "old", "new")
	result, err := f.client.RollBackAccount(ctx, "alice", client.RollbackOptions{At: at})
	requireSuccess(t, err)
	if result.Restored.Count != 1 || result.Deleted.Count+result.Conflicts.Count != 0 {
		t.Errorf("the rollback gave %+v, expected only one restored record", result)
	}
	f.expectValues("alice", map[string]string{"old": "good"})
}

func TestAtomicReadsSeeOneRevisionOfBusyAccounts(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3, NodeArguments: []string{"--checkpoint-age=1s"}})
	ctx, stop := context.WithCancel(clustertest.NewContext(t))
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var lines []string
	for _, account := range []string{"alice", "bob"} {
		write := client.Write{Account: account}
		for index := range 20 {
			write.Operations = append(write.Operations,
				client.Operation{Collection: "c", Key: fmt.Sprint(index), Add: &client.Addition{Delta: 1}})
			lines = append(lines, fmt.Sprintf(`{"account":%q,"collection":"c","key":"%d"}`, account, index))
		}
		_, err := f.client.Write(ctx, write)
		requireSuccess(t, err)
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = f.client.Write(ctx, write) // It fails at the end.
			}
		})
	}
	lines = append(lines, lines[0])
	type result struct {
		Revision        string `json:"revision"`
		AccountRevision string `json:"account_revision"`
	}
	expectAtomic := func(text string) {
		var reply struct{ Results []result }
		requireSuccess(t, json.Unmarshal([]byte(text), &reply))
		for index, line := range lines {
			first := reply.Results[0]
			if strings.Contains(line, "bob") {
				first = reply.Results[20]
			}
			if actual := reply.Results[index]; actual != first || actual.Revision != actual.AccountRevision ||
				actual.Revision == "" {
				t.Fatalf("result %d has %+v, and the first of its account %+v", index, actual, first)
			}
		}
	}
	for range 100 {
		expectAtomic(f.expectReply("POST", "/v1/reads",
			`{"atomic":true,"reads":[`+strings.Join(lines, ",")+"]}", "^200"))
	}
	output := f.runCommand(strings.Join(lines, "\n"), "read", "--atomic", "-").expectSuccess()
	expectAtomic(`{"results":[` + strings.ReplaceAll(strings.TrimSpace(output), "\n", ",") + "]}")
	f.expectReply("POST", "/v1/reads", `{"atomic":true,"reads":[{"account":"bob","collection":"c","key":"absent"},
		{"account":"bob","collection":""},{"account":"bob","collection":"c","limit":1},
		{"account":"x","collection":"c"}]}`,
		`"not_found"[^}]*"account_revision".*"invalid_argument".*"cursor":"0","account_revision".*{"records":\[]}`)
}

// runOnLargeAndSmallNodes requires the same results of both. Large nodes fit a few of the largest results at once, or
// thousands of waits. Small ones refuse some attempts instead, which the callers repeat.
func runOnLargeAndSmallNodes(t *testing.T, config devcluster.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	t.Run("large", func(t *testing.T) {
		large := config
		large.MemoryLimitBytes = 4 << 30
		test(t, startFixture(t, large))
	})
	t.Run("small", func(t *testing.T) {
		f := startFixture(t, config)
		f.refusals.BeginFault()
		test(t, f)
	})
}

func TestLargeAtomicReads(t *testing.T) {
	runOnLargeAndSmallNodes(t, devcluster.Config{NodeCount: 3, RackCount: 3}, checkLargeAtomicReads)
}

func checkLargeAtomicReads(t *testing.T, f *fixture) {
	newBody := func(accounts string) string {
		var reads []string
		for _, account := range accounts {
			reads = append(reads, fmt.Sprintf(`{"account":"%c","collection":"c","key":"k"}`, account))
		}
		return `{"atomic":true,"reads":[` + strings.Join(reads, ",") + "]}"
	}
	for _, account := range "abcd" {
		_, err := f.client.Put(clustertest.NewContext(t), string(account), "c", "k", []byte(strings.Repeat("v", 1<<20)))
		requireSuccess(t, err)
	}
	for accounts, expected := range map[string][2]int{"aaaabbbbccccdddd": {16, 0}, "aaaaaab": {1, 6}} {
		reply := f.expectReply("POST", "/v1/reads?timeout=1m", newBody(accounts), "^200")
		if actual := [2]int{strings.Count(reply, `"value"`), strings.Count(reply, "too_large")}; actual != expected {
			t.Errorf("the reads of %s gave %v values and refusals, expected %v", accounts, actual, expected)
		}
	}
}

func TestWaitingReadsOutlastFailover(t *testing.T) {
	runOnLargeAndSmallNodes(t, devcluster.Config{}, checkWaitingReadsOutlastFailover)
}

func checkWaitingReadsOutlastFailover(t *testing.T, f *fixture) {
	ctx := clustertest.NewContext(t)
	// The gateway must outlive the owner.
	account := "alice"
	for f.getPlacement(account).Owner == f.Nodes[0].ID {
		account += "a"
	}
	path := "/v1/accounts/" + account
	f.expectReply("GET", path+"?wait=10ms", "", "^404")
	before, err := f.client.Put(ctx, account, "c", "k", nil)
	requireSuccess(t, err)
	f.expectReply("GET", path+"?wait=10ms&after="+string(before), "", "^200 .*"+string(before))
	f.expectReply("GET", path+"?after=1", "", "^400 .*revision")
	f.expectReply("GET", path+"?wait=soon", "", "^400 .*duration")
	f.runCommand("", "revision", account).expectOutput(string(before) + "\n")

	const waiterCount = 2000
	revisions := make(chan string, waiterCount+2)
	for range waiterCount {
		go func() {
			revision, err := f.client.WaitForAccount(ctx, account, before, time.Hour)
			revisions <- fmt.Sprint(revision, err)
		}()
	}
	go func() { revisions <- f.expectReply("GET", path+"?wait=1m&after="+string(before), "", "^200") }()
	go func() {
		revisions <- f.runCommand("", "revision", "--wait=1h", "--after", string(before), account).expectSuccess()
	}()
	time.Sleep(time.Second)
	f.signalNode(f.getPlacement(account).Owner, syscall.SIGKILL)
	after, err := f.client.Put(ctx, account, "c", "k", nil)
	requireSuccess(t, err)
	for range cap(revisions) {
		if actual := <-revisions; !strings.Contains(actual, string(after)) {
			t.Errorf("a wait gave %s, expected %s", actual, after)
		}
	}
}
