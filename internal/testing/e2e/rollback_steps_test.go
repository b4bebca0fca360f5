package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

func (f *fixture) putMany(account string, count int, value []byte) {
	write := client.Write{Account: account}
	for index := range count {
		write.Operations = append(write.Operations,
			client.Operation{Collection: "c", Key: fmt.Sprint(index), Value: value})
	}
	_, err := f.client.Write(clustertest.NewContext(f.t), write)
	requireSuccess(f.t, err)
}

// This is what a client sees whose node has died between a write and its reply.
func TestRepeatedRollbackStepReportsItsRecordsAndWritesOnce(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.putMany("alice", 2, []byte("good"))
	at := time.Now().UTC().Format(time.RFC3339Nano)
	f.putMany("alice", 3, []byte("bad"))
	_, err := f.client.Delete(clustertest.NewContext(t), "alice", "c", "0")
	requireSuccess(t, err)
	post := func(path, body string, expectedStatus int) (line, state string) {
		t.Helper()
		statusCode, _, text := f.sendOverHTTP(http.MethodPost, "/v1/accounts/"+path, body)
		if statusCode != expectedStatus {
			t.Fatalf("%s gave %d and %.300s, expected %d", path, statusCode, text, expectedStatus)
		}
		line, state, _ = strings.Cut(text, "\n")
		return line, state
	}
	_, state := post("alice/rollback/start?at="+at, "", http.StatusOK)
	_, state = post("alice/rollback/step", state, http.StatusOK)
	post("bob/rollback/step", state, http.StatusBadRequest)
	post("alice/rollback/step", state[1:], http.StatusBadRequest)
	first, _ := post("alice/rollback/step", state, http.StatusOK)
	_, err = f.client.Put(clustertest.NewContext(t), "alice", "c", "1", []byte("later"))
	requireSuccess(t, err)
	repeated, next := post("alice/rollback/step", state, http.StatusOK)
	var result client.RollbackResult
	requireSuccess(t, json.Unmarshal([]byte(repeated), &result))
	if repeated != first || next != "" || result.Restored.Count != 2 || result.Deleted.Count != 1 {
		t.Errorf("the step gave %s, and its repeat %s and the state %q; expected 2 restored and 1 deleted", first,
			repeated, next)
	}
	f.runCommand("", "get", "alice", "c", "1").expectOutput("later")
}

func TestRollbackCountsAreExactWhileItsNodesAreKilledAndPaused(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 5})
	const accountCount, recordCount = 8, 5000
	for index := range accountCount {
		f.putMany(fmt.Sprint("user", index), recordCount, []byte("good"))
	}
	options := client.RollbackOptions{At: time.Now(), StepTimeout: clustertest.Timeout}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for index := range accountCount {
			f.putMany(fmt.Sprint("user", index), recordCount, []byte("bad"))
		}
		ctx, owner := clustertest.NewContext(t), f.getPlacement("user0").Owner
		before, err := f.client.GetAccountRevision(ctx, "user0")
		requireSuccess(t, err)
		rollback, err := f.client.BeginRollback(ctx, options)
		requireSuccess(t, err)
		var workers sync.WaitGroup
		for index := range accountCount {
			workers.Go(func() {
				result, err := rollback.Apply(ctx, fmt.Sprint("user", index))
				if err != nil || result.Restored.Count != recordCount || result.Conflicts.Count > 0 {
					t.Errorf("after %v, %d records were restored and %d in conflict, with the error %v",
						signal, result.Restored.Count, result.Conflicts.Count, err)
				}
			})
		}
		for current := before; current == before && err == nil; {
			current, err = f.client.GetAccountRevision(ctx, "user0")
		}
		f.signalNode(owner, signal)
		workers.Wait()
		if signal == syscall.SIGKILL {
			requireSuccess(t, f.Restart(f.FindNode(owner)))
		} else {
			f.signalNode(owner, syscall.SIGCONT)
		}
		f.waitUntilReady()
		output := f.runCommand("", "export", "--all").expectSuccess()
		if strings.Count(output, `"good"`) != accountCount*recordCount {
			t.Fatalf("after %v, %d records are good", signal, strings.Count(output, `"good"`))
		}
	}
}

func TestLargestRollbackStepFitsSmallNode(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, NodeArguments: []string{"--memory-limit=256MiB"}})
	write := client.Write{Account: "alice"}
	for index := range record.MaxV4OperationCount {
		write.Operations = append(write.Operations, client.Operation{
			Collection: strings.Repeat(`"`, record.MaxCollectionBytes),
			Key:        fmt.Sprintf("%s%03d", strings.Repeat(`"`, 509), index),
			Value:      make([]byte, record.MaxWriteValueBytes/record.MaxV4OperationCount),
		})
	}
	ctx := clustertest.NewContext(t)
	_, err := f.client.Write(ctx, write)
	requireSuccess(t, err)
	at := time.Now()
	for index := range write.Operations {
		write.Operations[index].Value = nil
	}
	_, err = f.client.Write(ctx, write)
	requireSuccess(t, err)
	result, err := f.client.RollBackAccount(ctx, "alice", client.RollbackOptions{At: at})
	if err != nil || result.Restored.Count != record.MaxV4OperationCount {
		t.Errorf("%d records were restored, with the error %v", result.Restored.Count, err)
	}
}

func TestBackfillOverHTTPKeepsLiveChangesAndRecognizesItsOwn(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	since := time.Now().UTC().Format(time.RFC3339Nano)
	f.putMany("alice", 1, []byte("live"))
	newPuts := func(value string) string {
		return fmt.Sprintf(`{"operations":[{"op":"put","collection":"c","key":"1","value":%q},`+
			`{"op":"put","collection":"c","key":"0","value":%[1]q}]}`, value)
	}
	for _, test := range []struct{ path, body, expected string }{
		{"alice/backfill?since=" + since, newPuts("first"), `{"kept_indexes":[1],"account_kept":false}`},
		{"alice/backfill?since=" + since, `{"delete_account":true}`, `{"kept_indexes":[],"account_kept":true}`},
		{"alice/backfill?since=" + since, newPuts("second"), `{"kept_indexes":[1],"account_kept":false}`},
		{"bob/backfill?since=" + since, `{"delete_account":true}`, `{"kept_indexes":[],"account_kept":false}`},
		{"bob/backfill?since=" + since, newPuts("second"), `{"kept_indexes":[],"account_kept":false}`},
		{"bob/backfill", newPuts("refused"), "invalid_argument"},
		{"bob/backfill?since=2200-01-01T00:00:00Z", newPuts("refused"), "invalid_argument"},
		{"bob/backfill?since=" + beforeAllWrites, newPuts("refused"), "cursor_expired"},
		{"bob/backfill?since=" + since, `{}`, "invalid_argument"},
		{"bob/backfill?since=" + since, `{"operations":[{"op":"add","collection":"c","key":"n","delta":1}]}`,
			"invalid_argument"},
	} {
		_, _, text := f.sendOverHTTP(http.MethodPost, "/v1/accounts/"+test.path, test.body)
		if !strings.Contains(text, test.expected) {
			t.Errorf("%s with %s gave %s, expected %s", test.path, test.body, text, test.expected)
		}
	}
	f.runCommand("", "get", "alice", "c", "0").expectOutput("live")
	f.runCommand("", "get", "alice", "c", "1").expectOutput("second")
	f.runCommand("", "get", "bob", "c", "0").expectOutput("second")
}
