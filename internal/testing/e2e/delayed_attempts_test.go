package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// keyedRequest is a request whose attempts share an Idempotency-Key. A node cannot tell a first attempt that was
// delayed from one that is sent later, so the tests just send it again.
type keyedRequest struct {
	f                  *fixture
	method, path, body string
	key                string
	attemptCount       int
}

// sendKeyed sends the first attempt to arrive, which must succeed.
func (f *fixture) sendKeyed(method, path, body string) *keyedRequest {
	f.t.Helper()
	r := &keyedRequest{f: f, method: method, path: path, body: body, key: client.NewRequestID().String()}
	r.expectAttempt("^200")
	return r
}

// expectAttempt uses another node each time.
func (r *keyedRequest) expectAttempt(pattern string) {
	r.f.t.Helper()
	var statusCode int
	var reply string
	clustertest.WaitUntil(r.f.t, func() error {
		r.attemptCount++
		request, err := http.NewRequestWithContext(r.f.t.Context(), r.method,
			r.f.Nodes[r.attemptCount%len(r.f.Nodes)].HTTPURL+r.path, strings.NewReader(r.body))
		requireSuccess(r.f.t, err)
		request.Header.Set("Idempotency-Key", r.key)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(r.f.t, err)
		if statusCode, reply = readResponse(r.f.t, response); clustertest.IsTransientStatus(statusCode) {
			return fmt.Errorf("%s %s gave %d %s", r.method, r.path, statusCode, reply)
		}
		return nil
	})
	if actual := fmt.Sprint(statusCode, " ", reply); !regexp.MustCompile(pattern).MatchString(actual) {
		r.f.t.Fatalf("%s %s gave %.500s, expected %s", r.method, r.path, actual, pattern)
	}
}

func formatPuts(value string, count int) string {
	puts := make([]string, count)
	for index := range puts {
		puts[index] = fmt.Sprintf(`{"op":"put","collection":"c","key":"%d","value":%q}`, index, value)
	}
	return `{"operations":[` + strings.Join(puts, ",") + "]}"
}

var backfillBodies = []string{
	formatPuts("one", 1), formatPuts("chunks", 1001), `{"operations":[{"op":"delete","collection":"c","key":"0"}]}`,
	`{"delete_account":true}`,
}

func TestDelayedAttemptsOfBackfillChangeNothing(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	ctx := clustertest.NewContext(t)
	since := url.QueryEscape(formatTime(time.Now()))
	// A user's write makes a backfill delete the account record by record. It precedes none, one or both requests.
	for userWriteIndex := range 3 {
		for firstIndex, first := range backfillBodies {
			for laterIndex, later := range backfillBodies {
				account := fmt.Sprint("account", userWriteIndex, firstIndex, laterIndex)
				path := "/v1/accounts/" + account + "/backfill?since=" + since
				f.sendKeyed(http.MethodPost, path, formatPuts("base", 2))
				var requests []*keyedRequest
				for index, body := range []string{first, later, formatPuts("last", laterIndex%2)} {
					if index == userWriteIndex && index < 2 {
						_, err := f.client.Put(ctx, account, "c", "user", nil)
						requireSuccess(t, err)
					}
					if body != formatPuts("", 0) {
						requests = append(requests, f.sendKeyed(http.MethodPost, path, body))
					}
				}
				expected, _ := f.client.GetAccountRevision(ctx, account)
				requests[0].expectAttempt("^200")
				if actual, _ := f.client.GetAccountRevision(ctx, account); actual != expected {
					t.Errorf("the delayed attempt moved %s from revision %q to %q", account, expected, actual)
				}
			}
		}
	}
}

// failFirstWrite uses up the first ID of a backfill's write chain, as an attempt does that races with a user's write.
func (r *keyedRequest) failFirstWrite(account string, since time.Time) {
	key, err := client.ParseRequestID(r.key)
	requireSuccess(r.f.t, err)
	id := record.RequestID(key).Derive("backfill", fmt.Sprint(since.UnixMicro()), r.body).
		Derive(account, "0", "0")
	_, err = r.f.client.Write(clustertest.NewContext(r.f.t), client.Write{
		Account: account, ID: client.RequestID(id),
		Operations: []client.Operation{{Collection: "c", Key: "absent", IfExists: true}},
	})
	requireError(r.f.t, err, client.ErrConditionFailed)
}

func TestBackfillIsNotRepeatedAfterAFailedConditionAndASwitchover(t *testing.T) {
	source, standby := startPair(t)
	ctx, since := clustertest.NewContext(t), time.Now().Truncate(time.Millisecond)
	requests := map[string]*keyedRequest{}
	for _, hasUserWrite := range []bool{false, true} {
		for index, body := range backfillBodies {
			account := fmt.Sprint("account", hasUserWrite, index)
			path := "/v1/accounts/" + account + "/backfill?since=" + url.QueryEscape(formatTime(since))
			source.sendKeyed(http.MethodPost, path, formatPuts("base", 2))
			if hasUserWrite {
				_, err := source.client.Put(ctx, account, "c", "user", nil)
				requireSuccess(t, err)
			}
			requests[account] = &keyedRequest{
				f: source, method: http.MethodPost, path: path, body: body, key: client.NewRequestID().String(),
			}
			requests[account].failFirstWrite(account, since)
			requests[account].expectAttempt("^200")
			source.sendKeyed(http.MethodPost, path, formatPuts("later", 2))
		}
	}
	standby.switchOverWhenReady()
	for account, request := range requests {
		expected, err := standby.client.GetAccountRevision(ctx, account)
		requireSuccess(t, err)
		// A standby that has read a shard's tables refuses the IDs of their time.
		request.f = standby
		request.expectAttempt("^200|request_expired")
		if actual, err := standby.client.GetAccountRevision(ctx, account); actual != expected {
			t.Errorf("the repeat moved %s from revision %q to %q, with error %v", account, expected, actual, err)
		}
	}
}

func TestDifferentBackfillUnderUsedKeyIsApplied(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	request := f.sendKeyed(http.MethodPost, "/v1/accounts/alice/backfill?since="+formatTime(time.Now().UTC()),
		`{"operations":[{"op":"put","collection":"c","key":"k","value":"first"}]}`)
	request.body = strings.Replace(request.body, "first", "second", 1)
	request.expectAttempt("^200")
	f.expectValues("alice", map[string]string{"k": "second"})
}

// collidingAccounts have the same record.HashAccount.
var collidingAccounts = [2]string{"colliding-name-a", "b0031320T23sKfbb"}

func TestAccountsWithEqualHashesCanUseOneRequestID(t *testing.T) {
	if record.HashAccount([]byte(collidingAccounts[0])) != record.HashAccount([]byte(collidingAccounts[1])) {
		t.Fatalf("the hashes of %q differ", collidingAccounts)
	}
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	since := url.QueryEscape(formatTime(time.Now()))
	backfill := keyedRequest{
		f: f, method: http.MethodPost, body: formatPuts("v", 1), key: client.NewRequestID().String(),
	}
	for _, account := range collidingAccounts {
		backfill.path = "/v1/accounts/" + account + "/backfill?since=" + since
		backfill.expectAttempt("^200")
		f.expectValues(account, map[string]string{"0": "v"})
	}

	write := client.Write{
		Account: collidingAccounts[0], ID: client.NewRequestID(),
		Operations: []client.Operation{{Collection: "c", Key: "k"}},
	}
	_, err := f.client.Write(clustertest.NewContext(t), write)
	requireSuccess(t, err)
	write.Account = collidingAccounts[1]
	_, err = f.client.Write(clustertest.NewContext(t), write)
	knownbug.ExpectFailure(t, "request-id-matches-other-account", "already used for a different write", err)
}

func TestDelayedAttemptsOfGroupRequestsChangeNothing(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	const path = "/v1/groups/search"
	ctx := clustertest.NewContext(t)
	deletionOfAbsent := f.sendKeyed(http.MethodDelete, path, "")
	creatingPoll := f.sendKeyed(http.MethodPost, path+"/poll", "")
	laterPoll := f.sendKeyed(http.MethodPost, path+"/poll", "")
	deletion := f.sendKeyed(http.MethodDelete, path, "")
	for _, poll := range []*keyedRequest{creatingPoll, laterPoll} {
		poll.expectAttempt("^200")
		f.expectReply(http.MethodGet, path+"?timeout=1m", "", "^404")
	}

	f.sendKeyed(http.MethodPost, path+"/poll", "")
	leaseChange := func() string {
		_, err := f.client.Put(ctx, "alice", "c", "k", nil)
		requireSuccess(t, err)
		page, err := f.client.PollGroup(ctx, "search", client.GroupOptions{Wait: time.Minute, LeaseDuration: time.Hour})
		requireSuccess(t, err)
		return `{"lease":"` + page.Lease + `"}`
	}
	commit := f.sendKeyed(http.MethodPost, path+"/commit", leaseChange())
	f.sendKeyed(http.MethodPost, path+"/commit", leaseChange())
	for _, request := range []*keyedRequest{deletionOfAbsent, deletion, commit} {
		request.expectAttempt("^200")
		f.expectReply(http.MethodGet, path+"?timeout=1m", "", "^200")
	}
	commit.key = client.NewRequestID().String()
	commit.expectAttempt("^412")
	commit.expectAttempt("^412")
}

func TestDelayedAttemptsOfOperatorRequestsChangeNothing(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 4, ShardCount: 2})
	f.waitUntilReady()
	id := f.Nodes[3].ID
	path := "/v1/nodes/" + id
	undrainOfUndrained := f.sendKeyed(http.MethodPost, path+"/undrain", "")
	drain := f.sendKeyed(http.MethodPost, path+"/drain", "")
	drainOfDrained := f.sendKeyed(http.MethodPost, path+"/drain", "")
	undrain := f.sendKeyed(http.MethodPost, path+"/undrain", "")
	change := f.sendKeyed(http.MethodPost, "/v1/settings", `{"history-retention":"5h"}`)
	f.sendKeyed(http.MethodPost, "/v1/settings", `{"history-retention":"6h"}`)

	for _, request := range []*keyedRequest{drain, drainOfDrained, change} {
		request.expectAttempt("^200")
	}
	f.waitForNode(id, func(node status.Node) bool { return node.State == status.NodeUp })
	f.expectReply(http.MethodGet, "/v1/settings?timeout=1m", "", `"history-retention":"6h`)

	f.sendKeyed(http.MethodPost, path+"/drain", "")
	undrainOfUndrained.expectAttempt("^200")
	undrain.expectAttempt("^200")
	f.waitForNode(id, func(node status.Node) bool { return node.State == status.NodeDrained })
}

func TestDelayedDeclarationOfDeathSparesALaterProcess(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 4, ShardCount: 2})
	id := f.Nodes[3].ID
	path := "/v1/nodes/" + id + "/declare-dead?timeout=1m&force=true&"
	f.signalNode(id, syscall.SIGKILL)
	f.waitForNode(id, isDown)
	var selection struct {
		Processes string `json:"processes"`
	}
	dryRun := f.expectReply(http.MethodPost, path+"dry_run=true", "", "^200")
	requireSuccess(t, json.Unmarshal([]byte(dryRun), &selection))
	f.expectReply(http.MethodPost, path+"processes=", "", "^400.*expected that of a dry run")
	path += "processes=" + selection.Processes
	for range 2 {
		f.expectReply(http.MethodPost, path, "", "^200.*"+selection.Processes)
	}

	requireSuccess(t, f.Restart(3))
	f.waitForNode(id, func(node status.Node) bool { return node.State == status.NodeUp })
	f.signalNode(id, syscall.SIGSTOP)
	f.waitForNode(id, isDown)
	f.expectReply(http.MethodPost, path, "", "^400.*dead already")
	f.signalNode(id, syscall.SIGCONT)
	f.waitForNode(id, func(node status.Node) bool { return node.State == status.NodeUp })
}
