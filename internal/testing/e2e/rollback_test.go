package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func formatTime(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }

func formatDeleteLine(account, key string) string {
	return fmt.Sprintf(`{"did":%q,"commit":{"operation":"delete","collection":"c","rkey":%q}}`+"\n", account, key)
}

func (f *fixture) importLines(count int, formatLine func(name string) string) {
	f.t.Helper()
	var input strings.Builder
	for index := range count {
		input.WriteString(formatLine(fmt.Sprintf("%06d", index)))
	}
	f.runCommand(input.String(), "import", "-").expectSuccess()
}

// postOnce sends a request with no body, no retry, and only the given headers.
func (f *fixture) postOnce(path string, header http.Header) (statusCode int, body string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(f.t),
		http.MethodPost, f.Nodes[0].HTTPURL+path, nil)
	requireSuccess(f.t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	requireSuccess(f.t, err)
	return readResponse(f.t, response)
}

// expectRefusedTime tries every way to read or restore the state at a time, and requires that none has an effect.
func (f *fixture) expectRefusedTime(at time.Time, code string) {
	f.t.Helper()
	before := f.runCommand("", "export", "--all").expectSuccess()
	for _, command := range [][]string{
		{"rollback", "--all"}, {"rollback", "--all", "--dry-run"}, {"rollback", "--accounts=-"},
		{"export", "--all"}, {"export", "--accounts=-"}, {"export", "000010"},
	} {
		result := f.runCommand("000010\n000011\n", slices.Concat(command, []string{"--at", formatTime(at)})...)
		result.expectFailureWithoutOutput(code)
	}
	for index := range 20 {
		_, body := f.postOnce(fmt.Sprintf("/v1/accounts/%06d/rollback?at=%s", index, formatTime(at)), nil)
		if !strings.Contains(body, code) {
			f.t.Errorf("the rollback to %v over HTTP gave %s, expected %s", at, body, code)
		}
	}
	f.runCommand("", "export", "--all").expectOutput(before)
}

func (r commandResult) expectFailureWithoutOutput(cause string) {
	r.t.Helper()
	r.expectFailure(cause)
	if r.output != "" {
		r.t.Errorf("%q printed %.300q before it failed", r.arguments, r.output)
	}
}

func TestTimeBeforeCreationOrInFutureIsRefused(t *testing.T) {
	beforeCreation := time.Now().Add(-time.Minute)
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 16})
	f.importLines(200, func(name string) string { return formatImportLine(name, "k", "v") })
	f.expectRefusedTime(beforeCreation, "cursor_expired")
	future := time.Now().Add(time.Hour)
	f.expectRefusedTime(future, "invalid_argument")
	f.runCommand("", "changes", "--since", formatTime(future)).expectFailureWithoutOutput("in the future")
}

// startRestoredCopy starts a second cluster from a new backup.
func (f *fixture) startRestoredCopy() *fixture {
	f.t.Helper()
	const backupURL = "s3://qshard/backup"
	f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL, "--to", backupURL).
		expectSuccess()
	f.runCommand("", "restore", "--from", backupURL,
		"--from-endpoint", f.Bucket.URL, "--to", restoredURL).expectSuccess()
	return f.startRestored(restoredURL)
}

// Like an upgraded cluster, a restored one has no creation time in its map.
func TestTimeBeforeFirstWriteOfRestoredClusterIsRefused(t *testing.T) {
	beforeCreation := time.Now().Add(-time.Minute)
	f := startFixture(t, backupSourceConfig)
	f.runCommand("", "put", "early", "c", "k", "v").expectSuccess()
	afterFirstWrite := formatTime(f.findTimeOfLastWrite())
	f.importLines(200, func(name string) string { return formatImportLine(name, "k", "v") })
	f.waitUntilFlushed(201)
	restored := f.startRestoredCopy()
	restored.expectRefusedTime(beforeCreation, "cursor_expired")
	// Most of these accounts' shards had no write by that time.
	for index := range 5 {
		path := fmt.Sprintf("/v1/accounts/%06d/rollback?at=%s", index, afterFirstWrite)
		statusCode, body := restored.postOnce(path, nil)
		if statusCode != http.StatusOK || !strings.Contains(body, `"key":"k"`) {
			t.Errorf("%s gave %d %s, expected the deletion of k", path, statusCode, body)
		}
	}
}

func TestTimeThatSomeShardsHaveDroppedIsRefusedOnAll(t *testing.T) {
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 16, NodeArguments: []string{"--history-retention=4s", "--checkpoint-age=1s"},
	})
	beforeWrites := time.Now()
	f.runCommand("", "put", "early", "c", "k", "v").expectSuccess()
	clustertest.WaitUntil(t, func() error {
		_, err := f.client.ReadChanges(clustertest.NewContext(t), client.ChangeOptions{Since: beforeWrites})
		if !errors.Is(err, client.ErrCursorExpired) {
			return errors.Join(errors.New("the first write is still retained"), err)
		}
		return nil
	})
	f.importLines(200, func(name string) string { return formatImportLine(name, "k", "v") })
	f.waitUntilFlushed(201)
	for _, at := range []time.Time{beforeWrites, beforeWrites.AddDate(-1, 0, 0)} {
		for range 10 {
			page, err := f.client.ReadChanges(clustertest.NewContext(t), client.ChangeOptions{Since: at, Limit: 1})
			if !errors.Is(err, client.ErrCursorExpired) {
				t.Fatalf("the changes since %v are %v with error %v", at, page.Changes, err)
			}
		}
		f.expectRefusedTime(at, "cursor_expired")
	}
}

func TestRequestsThatWouldApplyAgainRefuseIdempotencyKey(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3})
	at := formatTime(time.Now())
	f.runCommand("", "put", "alice", "c", "k", "kept").expectSuccess()
	node := "/v1/nodes/" + f.Nodes[1].ID
	for _, path := range []string{
		"/v1/accounts/alice/rollback?at=" + at, node + "/declare-dead", "/v1/loss-reports/acknowledge",
	} {
		statusCode, body := f.postOnce(path, http.Header{"Idempotency-Key": {client.NewRequestID().String()}})
		if statusCode != http.StatusBadRequest || !strings.Contains(body, "Idempotency-Key") {
			t.Errorf("%s gave %d %s, expected a refusal of the header", path, statusCode, body)
		}
	}
	f.runCommand("", "get", "alice", "c", "k").expectOutput("kept")
}

func TestRollbackLeavesRecreatedAccount(t *testing.T) {
	f := startFixture(t, devcluster.Config{
		NodeCount: 3, ShardCount: 4,
		NodeArguments: []string{"--checkpoint-age=2s", "--erasure-delay=4s", shortIdleTimeout},
	})
	f.runCommand("", "put", "alice", "c", "old", "erased").expectSuccess()
	at := formatTime(f.findTimeOfLastWrite())
	deletion, err := f.client.DeleteAccount(clustertest.NewContext(t), "alice")
	requireSuccess(t, err)
	f.runCommand("", "put", "alice", "c", "new", "kept").expectSuccess()
	expectReport := func() {
		t.Helper()
		for _, selection := range []string{"--all", "--accounts=-"} {
			f.runCommand("alice\n", "rollback", selection, "--at", at).expectFailureWithoutOutput("created again")
		}
		statusCode, body := f.postOnce("/v1/accounts/alice/rollback?at="+at, nil)
		if statusCode != http.StatusNotFound || !strings.Contains(body, "deleted after") {
			t.Errorf("the rollback over HTTP gave %d %s", statusCode, body)
		}
		f.runCommand("", "get", "alice", "c", "new").expectOutput("kept")
	}
	expectReport()
	f.waitUntilErased("alice", deletion)
	f.restartAllNodes()
	expectReport()

	afterCreation := formatTime(f.findTimeOfLastWrite())
	f.runCommand("", "put", "alice", "c", "new", "bad").expectSuccess()
	f.runCommand("", "rollback", "--all", "--at", afterCreation).expectOutput("restore\talice\tc\tnew\n")
}

func (f *fixture) waitUntilErased(account string, deletion client.Revision) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		isErased, err := f.client.IsErased(clustertest.NewContext(f.t), account, deletion)
		if !isErased {
			return errors.Join(errors.New("the account is not erased"), err)
		}
		return nil
	})
}

func TestLargeRollbackReportsPartsAndIgnoresOtherKeys(t *testing.T) {
	const recordCount = 30_000
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: 4})
	f.importLines(recordCount, func(name string) string { return formatImportLine("alice", name, "good") })
	path := "/v1/accounts/alice/rollback?at=" + formatTime(f.findTimeOfLastWrite())
	f.importLines(recordCount, func(name string) string { return formatDeleteLine("alice", name) })
	countRestored := func() int { return strings.Count(f.runCommand("", "export", "alice").expectSuccess(), `"good"`) }

	// The timeout grows until it cuts the rollback after some of its 30 writes.
	var result client.RollbackResult
	endTimeouts := f.refusals.BeginFault()
	for timeout := time.Millisecond; result.Restored.Count == 0; timeout += timeout / 4 {
		statusCode, body := f.postOnce(fmt.Sprintf("%s&timeout=%dus", path, timeout.Microseconds()), nil)
		requireSuccess(t, json.Unmarshal([]byte(body), &result))
		if result.Restored.Count > 0 && statusCode != http.StatusGatewayTimeout || timeout > clustertest.Timeout {
			t.Fatalf("a timeout of %v gave %d %.300s", timeout, statusCode, body)
		}
	}
	endTimeouts()
	if count := countRestored(); count < result.Restored.Count {
		t.Errorf("%d records are restored, but the reply says %d", count, result.Restored.Count)
	}

	ctx, stopWriters := context.WithCancel(clustertest.NewContext(t))
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = f.client.Put(ctx, "alice", "c", "unrelated", nil) // The conflict below shows that they applied.
			}
		})
	}
	statusCode, body := f.postOnce(path+"&timeout=1m", nil)
	stopWriters()
	writers.Wait()
	if count := countRestored(); statusCode != http.StatusConflict || count != recordCount {
		t.Errorf("beside other writes, %d records are restored, and the reply is %d %.300s", count, statusCode, body)
	}
}

// sendRawQuery returns one node's code for query, without the checks that a client adds.
func sendRawQuery(t *testing.T, address string, query *record.Query) record.Code {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	requireSuccess(t, err)
	defer connection.Close()
	requireSuccess(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = wire.PerformHandshake(connection, wire.Hello{})
	requireSuccess(t, err)
	_, err = connection.Write(wire.EndFrame(record.AppendQuery(wire.BeginRequest(nil, wire.FrameQuery, 1), query), 0))
	requireSuccess(t, err)
	for header := make([]byte, wire.HeaderBytes); ; {
		_, err = io.ReadFull(connection, header)
		requireSuccess(t, err)
		frameType, payloadBytes, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
		requireSuccess(t, err)
		payload := make([]byte, payloadBytes)
		_, err = io.ReadFull(connection, payload)
		requireSuccess(t, err)
		if frameType != wire.FrameReply {
			continue
		}
		reply, err := wire.ParseReply(payload)
		requireSuccess(t, err)
		if reply.Failure != nil {
			return reply.Failure.Code
		}
		return record.CodeOK
	}
}

func TestOwnerOfRestoredShardRefusesTimeBeforeFirstWrite(t *testing.T) {
	query := record.Query{
		Kind: record.QueryDifference, Account: []byte("alice"), Limit: 1,
		AtUs: time.Now().Add(-time.Minute).UnixMicro(),
	}
	f := startFixture(t, backupSourceConfig)
	f.runCommand("", "put", "alice", "c", "k", "v").expectSuccess()
	f.waitUntilFlushed(1)
	restored := f.startRestoredCopy()
	clustertest.WaitUntil(t, func() error {
		owner := restored.Nodes[restored.FindNode(restored.getPlacement("alice").Owner)]
		code := sendRawQuery(t, owner.Address, &query)
		if code == record.CodeNotOwner || code == record.CodeUnavailable {
			return errors.New("the owner is not serving")
		}
		if code != record.CodeCursorExpired {
			t.Errorf("the owner answered %v, expected cursor_expired", code)
		}
		return nil
	})
}
