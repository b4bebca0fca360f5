package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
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

func TestOperationsThroughHTTPAndCommands(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3})
	const add = `{"op":"add","collection":"c","key":"n",`
	for _, test := range [][2]string{
		{`"if_account_exists":true,"operations":[` + add + `"delta":1}]`, `412 .*account does not exist`},
		{`"operations":[{"op":"check","collection":"c","key":"n","if_absent":true}]`, `200 .*"results":\[\{\}\]`},
		{`"if_account_exists":true,"operations":[` + add + `"delta":1}]`, `412 .*account does not exist`},
		{`"operations":[` + add + `"delta":"9007199254740993"},` +
			add + `"delta":-9007199254740990,"if_exists":true},` +
			`{"op":"append","collection":"log","key":"m/","value":"v"}]`,
			`200 .*\[\{"value":"9007199254740993"\},\{"value":"3"\},\{"key":"m/[0-9a-f]{24,40}0002"\}\]`},
		{`"operations":[` + add + `"delta":1},` + add + `"delta":-5,"min":0}]`, `412 .*add -5.*"operation_index":1`},
		{`"operations":[` + add + `"delta":1.5}]`, `400 .*operations/0/delta.*64-bit integer`},
		{`"operations":[` + add + `"delta":9223372036854775808}]`, `400 .*64-bit integer`},
		{`"operations":[` + add + `"delta":{}}]`, `400 .*64-bit integer`},
		{`"operations":[` + add + `"min":1}]`, `400 .*has no delta`},
		{`"operations":[` + add + `"delta":1,"value":""}]`, `400 .*add and has a value`},
		{`"operations":[{"op":"put","collection":"c","key":"n","value":"","max":1}]`, `400 .*has delta, min or max`},
		{`"operations":[{"op":"check","collection":"c","key":"n"}]`, `400 .*none of if_exists`},
	} {
		response, err := http.Post(f.Nodes[0].HTTPURL+"/v1/accounts/alice/writes?timeout=1m", "application/json",
			strings.NewReader("{"+test[0]+"}"))
		requireSuccess(t, err)
		statusCode, body := readResponse(t, response)
		if actual := fmt.Sprintf("%d %s", statusCode, body); !regexp.MustCompile(test[1]).MatchString(actual) {
			t.Errorf("%s gave %s, expected %s", test[0], actual, test[1])
		}
	}
	f.runCommand("", "add", "alice", "c", "n", "--", "-1").expectOutput("2\n")
	f.runCommand("", "add", "--max=2", "alice", "c", "n", "1").expectFailure("condition_failed")
	f.runCommand("", "put", "--if-exists", "alice", "c", "absent", "v").expectFailure("condition_failed")
	f.runCommand("", "delete", "--if-account-exists", "bob", "c", "k").expectFailure("does not exist")
	key := f.runCommand("text", "append", "--prefix=m/", "alice", "log", "-").expectSuccess()
	f.runCommand("", "get", "alice", "log", strings.TrimSpace(key)).expectOutput("text")
	f.runCommand(add+`"delta":1}`+"\n"+add+"}", "write", "alice", "-").expectFailure("line 2")
	output := f.runCommand(add+`"delta":1}`+"\n"+add+`"delta":1}`, "write", "alice", "-").expectSuccess()
	if expected := `"results":[{"value":"3"},{"value":"4"}]}`; !strings.Contains(output, expected) {
		t.Errorf("write printed %s, expected %s", output, expected)
	}
	f.runCommand("", "add", "--min=014", "--max=014", "alice", "c", "n", "010").expectOutput("14\n")
	if result := f.runCommand("", "add", "alice", "c", "n", "0x10"); result.exitCode != 2 {
		t.Errorf("add of 0x10 exited with %d, expected 2", result.exitCode)
	}
}

// newLargestWrite reaches the limit of operations, and nearly those of bytes.
func newLargestWrite(account string) client.Write {
	write := client.Write{Account: account, ID: client.NewRequestID()}
	for range record.MaxOperationCount / 2 {
		write.Operations = append(write.Operations,
			client.Operation{Collection: "c", Key: "large", Add: &client.Addition{Delta: 1 << 40}},
			client.Operation{Collection: "log", Key: strings.Repeat("p", 170), Append: true, Value: make([]byte, 800)})
	}
	return write
}

func TestCounterIsExactAndRetriesAgreeThroughFailoverAndColdStart(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=2s"}})
	ctx, start := clustertest.NewContext(t), time.Now()
	largest := newLargestWrite("alice")
	first, err := f.client.Apply(ctx, largest)
	requireSuccess(t, err)
	expectFirstResult := func() {
		t.Helper()
		repeated, err := f.client.Apply(ctx, largest)
		// A loaded machine can outlast the request ID.
		isExpired := errors.Is(err, client.ErrRequestExpired) && time.Since(start) > record.RequestIDLifetime
		if !isExpired && !reflect.DeepEqual(repeated, first) {
			t.Errorf("the repeat returned %s and %v, expected the results of %s",
				repeated.Revision, err, first.Revision)
		}
	}
	expectChange := func() {
		t.Helper()
		options := client.ChangeOptions{Since: start.Add(-time.Second), Limit: 1, Wait: time.Second}
		var page client.ChangePage
		for len(page.Changes) == 0 {
			page, err = f.client.ReadChanges(ctx, options)
			requireSuccess(t, err)
			options = client.ChangeOptions{Cursor: page.Cursor, Limit: 1, Wait: time.Second}
		}
		operations := page.Changes[0].Operations
		if len(operations) != record.MaxOperationCount/2+1 || string(operations[0].Value) != "5497558138880000" {
			t.Errorf("the change has %d operations, expected a put of the last sum, and the appends", len(operations))
		}
	}
	expectChange()
	const clientCount, addCount = 16, 200
	owner := f.getPlacement("alice").Owner
	var sums sync.Map
	var clients sync.WaitGroup
	isHalfDone := make(chan struct{})
	for range clientCount {
		clients.Go(func() {
			for range addCount {
				sum, err := f.client.Add(ctx, "alice", "c", "n", 1)
				if _, isRepeated := sums.LoadOrStore(sum, true); err != nil || isRepeated {
					t.Errorf("Add returned %d and %v, expected a new sum", sum, err)
				} else if sum == clientCount*addCount/2 {
					close(isHalfDone)
				}
			}
		})
	}
	select {
	case <-isHalfDone:
	case <-ctx.Done():
	}
	f.signalNode(owner, syscall.SIGKILL)
	clients.Wait()
	expectFirstResult()
	keyBefore, err := f.client.Append(ctx, "alice", "messages", "", nil)
	requireSuccess(t, err)

	for index, node := range f.Nodes {
		if node.ID != owner {
			requireSuccess(t, f.Signal(index, syscall.SIGTERM))
		}
	}
	for index := range f.Nodes {
		_ = f.WaitForExit(ctx, index) // It reports the kill.
	}
	for index := range f.Nodes {
		requireSuccess(t, f.Restart(index))
	}
	expectFirstResult()
	expectChange()
	if sum, err := f.client.Add(ctx, "alice", "c", "n", 0); err != nil || sum != clientCount*addCount {
		t.Errorf("Add returned %d and %v, expected %d", sum, err, clientCount*addCount)
	}
	key, err := f.client.Append(ctx, "alice", "messages", "", []byte("later"))
	requireSuccess(t, err)
	for _, name := range [][2]string{{"messages", key}, {"log", first.Results[record.MaxOperationCount-1].Key}} {
		if _, err := f.client.Get(ctx, "alice", name[0], name[1]); err != nil || key <= keyBefore {
			t.Errorf("Get of %v returned %v; the key %s must follow %s", name, err, key, keyBefore)
		}
	}
}
