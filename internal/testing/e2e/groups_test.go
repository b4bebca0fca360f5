package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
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
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func TestStaleMemberCannotCommitAndItsPageComesAgain(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	ctx := clustertest.NewContext(t)
	poll := func(options client.GroupOptions) client.GroupPage {
		t.Helper()
		page, err := f.client.PollGroup(ctx, "a/b", options)
		requireSuccess(t, err)
		return page
	}
	poll(client.GroupOptions{PartitionCount: 1, Collections: []string{"posts"}})
	start, err := f.client.ReadChanges(ctx, client.ChangeOptions{})
	requireSuccess(t, err)
	_, err = f.client.Write(ctx, client.Write{Account: "alice", Operations: []client.Operation{
		{Collection: "likes", Key: "1"}, {Collection: "posts", Key: "1", Delete: true},
		{Collection: "posts", Key: "2", Value: slices.Repeat([]byte{0}, record.MaxValueBytes)},
		{Collection: "posts", Key: "3", Value: []byte{0xff}, ExpiresIn: time.Hour}, {Collection: "posts", Key: "4"},
	}})
	requireSuccess(t, err)
	stale := poll(client.GroupOptions{Wait: time.Minute, LeaseDuration: time.Second})
	current := poll(client.GroupOptions{Wait: time.Minute, LeaseDuration: time.Hour})
	direct, err := f.client.ReadChanges(ctx,
		client.ChangeOptions{Since: time.Unix(1, 0), Collections: []string{"posts"}, Wait: time.Minute})
	requireSuccess(t, err)
	expected := fmt.Sprint(direct.Changes)
	if fmt.Sprint(stale.Changes) != expected || fmt.Sprint(current.Changes) != expected {
		t.Fatalf("the pages have %.300v and %.300v, expected %.300s", fmt.Sprint(stale), fmt.Sprint(current), expected)
	}
	if page := poll(client.GroupOptions{}); page.Lease != "" {
		t.Errorf("a leased partition gave the lease %s", page.Lease)
	}
	requireError(t, f.client.CommitGroup(ctx, "a/b", stale.Lease), client.ErrConditionFailed)
	for range 2 {
		requireSuccess(t, f.client.CommitGroup(ctx, "a/b", current.Lease))
	}
	requireError(t, f.client.CommitGroup(ctx, "a/b", stale.Lease), client.ErrConditionFailed)
	if page := poll(client.GroupOptions{}); page.Lease != "" {
		t.Errorf("a committed page came again with the lease %s", page.Lease)
	}
	f.checkGroupIsHidden(start.Cursor)

	f.runCommand("", "group", "a/b").
		expectOutput("1 partitions, 0 leased; account prefix \"\", collections [\"posts\"]\n")
	f.runCommand("", "group", "a/b", "--delete").expectOutput("")
	f.runCommand("", "group", "a/b").expectFailure("not_found")
	requireError(t, f.client.CommitGroup(ctx, "a/b", current.Lease), client.ErrConditionFailed)
	output := f.runCommand("", "changes", "--group=a/b", "--since", beforeAllWrites,
		"--collection=likes").expectSuccess()
	if strings.Count(output, "\n") != 1 || !strings.Contains(output, `"likes"`) {
		t.Errorf("the new group printed %.300s, expected one like", output)
	}
}

// checkGroupIsHidden expects that alice has made the only write since cursor.
func (f *fixture) checkGroupIsHidden(cursor string) {
	ctx, changeCount := clustertest.NewContext(f.t), 0
	for page, err := range f.client.CatchUpChanges(ctx, client.ChangeOptions{Cursor: cursor}, clustertest.Timeout) {
		requireSuccess(f.t, err)
		changeCount += len(page.Changes)
	}
	if changeCount != 1 {
		f.t.Errorf("the stream has %d changes, expected 1", changeCount)
	}
	f.runCommand("", "accounts").expectOutput("alice\n")
	write := client.Write{Account: record.ReservedAccountPrefix + "group.a/b", DeleteAccount: true}
	_, err := f.client.Write(ctx, write)
	requireError(f.t, err, client.ErrInvalidArgument)
	// This skips the client's own check.
	_, err = client.Gateway{Client: f.client}.WriteReserved(ctx, write)
	requireError(f.t, err, client.ErrInvalidArgument)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		statusCode, _, text := f.sendOverHTTP(method, "/v1/accounts/%01qshard.group.a%2Fb/records/state/000", "")
		if statusCode != 400 {
			f.t.Errorf("%s of the reserved account gave %d and %s", method, statusCode, text)
		}
	}
}

func TestGroupRefusesBadInput(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	const revision = "000000010000000000000001"
	for _, test := range []struct {
		path, body string
		expected   int
	}{
		{"g/poll", `{"partition_count":33}`, 400}, {"g/poll", `{"partition_count":-1}`, 400},
		{"g/poll", `{"since":"2200-01-01T00:00:00Z"}`, 400}, {"g/poll", `{"limit":10001}`, 400},
		{"g/poll", `{"lease_duration":"1ms"}`, 400}, {"g/poll", `{"cursor":"x"}`, 400}, {"%01/poll", ``, 400},
		{strings.Repeat("g", 129) + "/poll", ``, 413}, {"g/commit", `{"lease":"0-` + revision + `"}`, 412},
		{"g/poll", `{"partition_count":2,"account_prefix":"a"}`, 200}, {"g/poll", ``, 200},
		{"g/poll", `{"partition_count":3}`, 400}, {"g/poll", `{"account_prefix":"b"}`, 400},
		{"g/commit", `{}`, 400}, {"g/commit", `{"lease":"x"}`, 400},
		{"g/commit", `{"lease":"9-` + revision + `"}`, 412},
	} {
		statusCode, _, text := f.sendOverHTTP(http.MethodPost, "/v1/groups/"+test.path, test.body)
		if statusCode != test.expected {
			t.Errorf("%s with %s gave %d and %s, expected %d", test.path, test.body, statusCode, text, test.expected)
		}
	}
}

func TestGroupWithTheLargestFilterAndManyPartitions(t *testing.T) {
	const partitionCount = 128
	f := startFixture(t, devcluster.Config{NodeCount: 3, ShardCount: partitionCount})
	ctx := clustertest.NewContext(t)
	options := client.GroupOptions{PartitionCount: partitionCount, AccountPrefix: `"a`}
	for index := range change.MaxFilterCollectionCount {
		options.Collections = append(options.Collections, fmt.Sprintf("%0*d", record.MaxCollectionBytes, index))
	}
	_, err := f.client.PollGroup(ctx, "g", options)
	requireSuccess(t, err)
	for _, collection := range []string{"other", options.Collections[0]} {
		_, err = f.client.Put(ctx, options.AccountPrefix, collection, "k", nil)
		requireSuccess(t, err)
	}
	page, err := f.client.PollGroup(ctx, "g", client.GroupOptions{Wait: time.Minute})
	if err != nil || len(page.Changes) != 1 || page.Changes[0].Operations[0].Collection != options.Collections[0] {
		t.Fatalf("the poll gave %.200v and %v, expected the write that passes the filter", fmt.Sprint(page), err)
	}
	requireSuccess(t, f.client.CommitGroup(ctx, "g", page.Lease))
	described, err := f.client.GetGroup(ctx, "g")
	if err != nil || len(described.Partitions) != partitionCount || described.AccountPrefix != options.AccountPrefix ||
		!slices.Equal(described.Collections, options.Collections) {
		t.Errorf("the group has %d partitions and %d collections, with the error %v",
			len(described.Partitions), len(described.Collections), err)
	}
}

// startGroupConsumer appends the changes to path.
func (f *fixture) startGroupConsumer(path string) *exec.Cmd {
	output, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	requireSuccess(f.t, err)
	defer output.Close()
	command := f.newClientCommand("changes", "--group=search", "--follow", "--lease-duration=2s")
	command.Stdout, command.Stderr = output, os.Stderr
	requireSuccess(f.t, command.Start())
	return command
}

// writeUntilDone returns the acknowledged writes.
func (f *fixture) writeUntilDone(ctx context.Context) accountLogs {
	written := accountLogs{}
	for index := 0; ctx.Err() == nil; index++ {
		account, value := fmt.Sprint("user", index%50), fmt.Sprint(index)
		revision, err := f.client.Put(clustertest.NewContext(f.t), account, "c", "k", []byte(value))
		if err != nil {
			f.t.Error(err)
			break
		}
		written.addWrite(account, revision, value)
		time.Sleep(2 * time.Millisecond)
	}
	return written
}

func TestGroupMissesNothingWhileNodesAndConsumersAreKilledAndPaused(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 4, NodeArguments: []string{"--checkpoint-age=1s"}})
	f.runCommand("", "changes", "--group=search", "--partition-count=4").expectOutput("")
	// Lines of up to 4 KiB are appended whole, so the file has all consumers' changes in the order of their delivery.
	path := filepath.Join(t.TempDir(), "changes")
	waitForOutput := func() {
		previous, _ := os.Stat(path)
		clustertest.WaitUntil(t, func() error {
			if current, _ := os.Stat(path); current.Size() < previous.Size()+20_000 {
				return errors.New("the consumers have printed too little")
			}
			return nil
		})
	}
	consumers := []*exec.Cmd{f.startGroupConsumer(path), f.startGroupConsumer(path), f.startGroupConsumer(path)}
	ctx, stopWriter := context.WithCancel(t.Context())
	var expected accountLogs
	var writer sync.WaitGroup
	writer.Go(func() { expected = f.writeUntilDone(ctx) })
	defer writer.Wait()
	defer stopWriter()
	for round, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		// This consumer certainly ends with a lease.
		_, err := f.client.PollGroup(clustertest.NewContext(t), "search",
			client.GroupOptions{Wait: time.Minute, LeaseDuration: 2 * time.Second})
		requireSuccess(t, err)
		requireSuccess(t, consumers[round].Process.Signal(signal))
		node := f.getPlacement(fmt.Sprint("user", round)).Owner
		f.signalNode(node, signal)
		f.waitForNode(node, isDown)
		waitForOutput()
		if signal == syscall.SIGKILL {
			_ = consumers[round].Wait()
			consumers[round] = f.startGroupConsumer(path)
			requireSuccess(t, f.Restart(f.FindNode(node)))
		} else {
			requireSuccess(t, consumers[round].Process.Signal(syscall.SIGCONT))
			f.signalNode(node, syscall.SIGCONT)
		}
		f.waitUntilReady()
		waitForOutput()
	}
	stopWriter()
	writer.Wait()
	for _, consumer := range consumers {
		requireSuccess(t, consumer.Process.Signal(syscall.SIGTERM))
		if exitCode := waitForExitCode(t, consumer); exitCode != 0 {
			t.Errorf("a consumer exited with %d", exitCode)
		}
	}
	rest := f.runCommand("", "changes", "--group=search").expectSuccess()
	printed, err := os.ReadFile(path)
	requireSuccess(t, err)
	delivered := accountLogs{}.addLines(t, string(printed)+rest)
	for account, writes := range delivered {
		isSeen := map[string]bool{}
		delivered[account] = slices.DeleteFunc(writes, func(write string) (isRepeat bool) {
			isRepeat, isSeen[write] = isSeen[write], true
			return isRepeat
		})
	}
	delivered.expectEqual(t, expected)
	f.runCommand("", "changes", "--group=search").expectOutput("")
}
