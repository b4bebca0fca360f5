package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

const scriptedShardCount = 2

var scriptedRevision = record.Position{Epoch: 2, Index: 7}

func newClient(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	c, err := client.New(options)
	if err != nil {
		t.Fatal(err)
	}
	var poller sync.WaitGroup
	t.Cleanup(func() {
		_ = c.Close()
		poller.Wait()
	})
	poller.Go(func() {
		for options.ManualPolling && t.Context().Err() == nil {
			c.Flush()
			c.Receive()
			time.Sleep(100 * time.Microsecond)
		}
	})
	return c
}

// runInBothPollingModes runs test with and without Options.ManualPolling.
func runInBothPollingModes(t *testing.T, test func(*testing.T, client.Options)) {
	for _, isManual := range []bool{false, true} {
		t.Run(fmt.Sprint("manual=", isManual), func(t *testing.T) { test(t, client.Options{ManualPolling: isManual}) })
	}
}

// runOnFakeTime runs test with a clock that advances only while all goroutines wait, so that no timeout
// of the Client depends on the machine's speed. Such tests share the pool of calls, and cannot be parallel.
func runOnFakeTime(t *testing.T, test func(*testing.T, *fakeNetwork)) {
	client.EmptyCallPool()
	defer client.EmptyCallPool()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops after the last cleanup. A goroutine that outlasts this one has leaked, and fails the test.
		t.Cleanup(func() { time.Sleep(time.Second) })
		test(t, new(fakeNetwork))
	})
}

// runScripted runs test on fake time with three scripted nodes, and a client that knows only node 0.
// It does so with current, previous and mixed versions of the protocol.
func runScripted(t *testing.T, options client.Options, test func(*testing.T, *wiretest.Cluster, *client.Client)) {
	for _, minorVersions := range [][]int{{1, 1, 1}, {0, 0, 0}, {1, 0, 1}, {0, 1, 1}} {
		t.Run(fmt.Sprint("versions=", minorVersions), func(t *testing.T) {
			runScriptedWith(t, minorVersions, options, test)
		})
	}
}

func runScriptedWith(
	t *testing.T, minorVersions []int, options client.Options, test func(*testing.T, *wiretest.Cluster, *client.Client),
) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		cluster := wiretest.StartOn(t, len(minorVersions), scriptedShardCount, network.listen)
		for index, node := range cluster.Nodes {
			node.SetMinorVersion(minorVersions[index])
		}
		options.Endpoints = []string{cluster.Nodes[0].Address}
		test(t, cluster, network.newClient(t, options))
	})
}

// findAccount returns an account of the given shard of a scripted cluster.
func findAccount(shard record.ShardID) string {
	for index := 0; ; index++ {
		account := fmt.Sprint("account", index)
		if record.SelectShard(record.HashAccount([]byte(account)), scriptedShardCount) == shard {
			return account
		}
	}
}

func newPut(account string) client.Write {
	return client.Write{
		Account: account, Operations: []client.Operation{{Collection: "posts", Key: "1", Value: []byte("text")}},
	}
}

// pendingCall is a call that runs while the test scripts the nodes.
type pendingCall struct {
	t      *testing.T
	cancel context.CancelFunc
	result chan error
}

func startCall(t *testing.T, call func(context.Context) error) *pendingCall {
	ctx, cancel := context.WithCancel(t.Context())
	pending := &pendingCall{t: t, cancel: cancel, result: make(chan error, 1)}
	go func() { pending.result <- call(ctx) }()
	return pending
}

func startWrite(t *testing.T, c *client.Client, write client.Write) *pendingCall {
	return startCall(t, func(ctx context.Context) error { return checkRevision(c.Write(ctx, write)) })
}

func startAsyncWrite(t *testing.T, c *client.Client, write client.Write, deadline time.Time) *pendingCall {
	pending := &pendingCall{t: t, result: make(chan error, 1)}
	c.WriteAsync(write, deadline, func(revision client.Revision, err error) {
		pending.result <- checkRevision(revision, err)
	})
	return pending
}

func checkRevision(revision client.Revision, err error) error {
	if err == nil && string(revision) != scriptedRevision.String() {
		return fmt.Errorf("revision is %q, expected %s", revision, scriptedRevision)
	}
	return err
}

// expect waits for the call to end, and checks its error like expectError. It returns the message.
func (p *pendingCall) expect(expected ...error) string {
	p.t.Helper()
	select {
	case err := <-p.result:
		expectError(p.t, err, expected...)
		return fmt.Sprint(err)
	case <-time.After(wiretest.Timeout):
		p.t.Fatalf("the call did not end within %v", wiretest.Timeout)
		return ""
	}
}

// expectError checks that err matches all of expected and exactly one code, or is nil if expected is empty.
func expectError(t *testing.T, err error, expected ...error) {
	t.Helper()
	if len(expected) == 0 {
		if err != nil {
			t.Fatalf("error is %v, expected none", err)
		}
		return
	}
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Fatalf("error is %v, expected a match for %q", err, target)
		}
	}
	matchCount := 0
	for code := range record.CodeCount {
		if errors.Is(err, record.Errorf(code, "")) {
			matchCount++
		}
	}
	if matchCount != 1 {
		t.Fatalf("error %v matches %d codes, expected 1", err, matchCount)
	}
}

func acknowledge(request *wiretest.Request) { request.Acknowledge(scriptedRevision) }

// loadRoutes completes one write on owner, after which the client has routes.
func loadRoutes(t *testing.T, c *client.Client, account string, owner *wiretest.Node) {
	t.Helper()
	pending := startWrite(t, c, newPut(account))
	acknowledge(owner.Receive())
	pending.expect()
}
