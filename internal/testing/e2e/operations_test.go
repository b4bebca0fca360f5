package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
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
		{`"operations":[` + add + `"delta":1},` + add + `"delta":-5,"min":0}]`,
			`412 .*add -5: the sum is not from 0 to \d+".*"operation_index":1`},
		{`"operations":[{"op":"put","collection":"c","key":"n","value":"x"},` + add + `"delta":1}]`,
			`412 .*add 1: the value is no decimal integer".*"operation_index":1`},
		{`"operations":[` + add + `"delta":1,"if_absent":true}]`, `412 .*"the condition of operation 0`},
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

func TestRestoredLogAnswersRetriesOfAddsAndChecks(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	ctx, start := clustertest.NewContext(t), time.Now()
	// The check holds only before the add.
	writes := []client.Write{
		{Operations: []client.Operation{{Collection: "c", Key: "n", Check: true, IfAbsent: true}}},
		{Operations: []client.Operation{
			{Collection: "c", Key: "n", Add: &client.Addition{Delta: 7}}, {Collection: "log", Append: true},
		}},
	}
	results := make([]client.WriteResult, len(writes))
	for index := range writes {
		writes[index].Account, writes[index].ID = "alice", client.NewRequestID()
		var err error
		results[index], err = f.client.Apply(ctx, writes[index])
		requireSuccess(t, err)
	}
	f.waitForFlush()
	// An idle node checkpoints only after 30 s, so the backup has the writes in its log.
	restored := f.startRestoredCopy()
	for index, write := range writes {
		repeated, err := restored.client.Apply(ctx, write)
		// A loaded machine can outlast the request ID.
		isExpired := errors.Is(err, client.ErrRequestExpired) && time.Since(start) > record.RequestIDLifetime
		if !isExpired && !reflect.DeepEqual(repeated, results[index]) {
			t.Errorf("the repeat returned %+v and %v, expected %+v", repeated, err, results[index])
		}
	}
	if sum, err := restored.client.Add(ctx, "alice", "c", "n", 1); err != nil || sum != 8 {
		t.Errorf("Add returned %d and %v, expected 8", sum, err)
	}
	key, err := restored.client.Append(ctx, "alice", "log", "", nil)
	requireSuccess(t, err)
	earlierKey := results[1].Results[1].Key
	for _, name := range []string{earlierKey, key} {
		if _, err := restored.client.Get(ctx, "alice", "log", name); err != nil || key <= earlierKey {
			t.Errorf("Get of %s returned %v; the key %s must follow %s", name, err, key, earlierKey)
		}
	}
}

// completedWrite has no revision if its condition failed.
type completedWrite struct {
	write    client.Write
	revision client.Revision
}

// accountModel has the writes of an account with one writer, and the state that they must leave.
type accountModel struct {
	name     string
	random   *rand.Rand
	writes   []completedWrite
	values   map[string]string
	revision client.Revision
}

// sendWrite returns an empty revision for a failed condition.
func (f *fixture) sendWrite(write client.Write) (client.Revision, error) {
	revision, err := f.client.Write(clustertest.NewContext(f.t), write)
	if errors.Is(err, client.ErrConditionFailed) {
		return "", nil
	}
	return revision, err
}

// writeNext sends a conditional create, a deletion of a record or a deletion of the account.
func (m *accountModel) writeNext(f *fixture) error {
	write := client.Write{Account: m.name, ID: client.NewRequestID(), IfAccountRevision: m.revision}
	key, value := fmt.Sprint(m.random.IntN(6)), fmt.Sprint("value ", len(m.writes))
	_, exists := m.values[key]
	isRejected := false
	switch choice := m.random.IntN(20); {
	case choice == 0 && m.revision != "":
		write.DeleteAccount = true
		clear(m.values)
	case choice < 8 && exists:
		write.Operations = []client.Operation{{Collection: "c", Key: key, Delete: true}}
		delete(m.values, key)
	default:
		write.Operations = []client.Operation{{Collection: "c", Key: key, Value: []byte(value), IfAbsent: true}}
		if isRejected = exists; !isRejected {
			m.values[key] = value
		}
	}
	revision, err := f.sendWrite(write)
	if err != nil {
		return err
	}
	if isRejected != (revision == "") {
		return fmt.Errorf("%+v gave revision %q, expected isRejected=%v", write, revision, isRejected)
	}
	m.writes = append(m.writes, completedWrite{write, revision})
	if write.DeleteAccount {
		m.revision = ""
	} else if !isRejected {
		m.revision = revision
	}
	return nil
}

// checkRetries requires that each write repeats its first result, and changes nothing.
func (m *accountModel) checkRetries(f *fixture) error {
	for _, first := range m.writes {
		revision, err := f.sendWrite(first.write)
		if err != nil {
			return err
		}
		if revision != first.revision {
			return fmt.Errorf("the retry of %+v gave revision %q, expected %q", first.write, revision, first.revision)
		}
	}
	actual := map[string]string{}
	for stored, err := range f.client.Records(clustertest.NewContext(f.t), m.name, "c", client.ListOptions{}) {
		if err != nil {
			return err
		}
		actual[stored.Key] = string(stored.Value)
	}
	if !maps.Equal(actual, m.values) {
		return fmt.Errorf("%s has the records %v, expected %v", m.name, actual, m.values)
	}
	return nil
}

// A successor's request index gets only the last 2 s of its log, so older retries depend on lookups.
func TestOldRetriesRepeatTheirResultsAfterTakeovers(t *testing.T) {
	const accountCount, writeCountPerRound, writeInterval = 16, 40, 100 * time.Millisecond
	f := startFixture(t, devcluster.Config{
		NodeCount: 4, RackCount: 4, ShardCount: 8, MemoryLimitBytes: smallestMemoryLimitBytes,
	})
	models := make([]*accountModel, accountCount)
	for index := range models {
		models[index] = &accountModel{
			name: fmt.Sprint("account-", index), random: rand.New(rand.NewPCG(1, uint64(index))),
			values: map[string]string{},
		}
	}
	runForEachAccount := func(run func(*accountModel) error) {
		errs := make([]error, len(models))
		var workers sync.WaitGroup
		for index, m := range models {
			workers.Go(func() { errs[index] = run(m) })
		}
		workers.Wait()
		requireSuccess(t, errors.Join(errs...))
	}
	for round := range 3 {
		runForEachAccount(func(m *accountModel) (err error) {
			for count := 0; count < writeCountPerRound && err == nil; count++ {
				time.Sleep(writeInterval)
				err = m.writeNext(f)
			}
			return err
		})
		owner := f.getPlacement(models[round].name).Owner
		f.signalNode(owner, syscall.SIGKILL)
		runForEachAccount(func(m *accountModel) error { return errors.Join(m.writeNext(f), m.checkRetries(f)) })
		requireSuccess(t, f.Restart(f.FindNode(owner)))
		f.waitForShare(owner)
	}
	runForEachAccount(func(m *accountModel) error { return m.checkRetries(f) })
	f.checkNoLossReport()
}
