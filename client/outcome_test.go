package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func refuseWith(code record.Code) func(*wiretest.Request) {
	return func(request *wiretest.Request) { request.Refuse(code) }
}

func sendRaw(data ...byte) func(*wiretest.Request) {
	return func(request *wiretest.Request) { request.SendRaw(data) }
}

func TestWriteOutcomeAfterAttempts(t *testing.T) {
	type attempts = []func(*wiretest.Request)
	disconnect := (*wiretest.Request).Disconnect
	for name, test := range map[string]struct {
		attempts attempts
		failFast bool
		expected []error
	}{
		"transient refusals": {attempts: attempts{
			refuseWith(record.CodeNotOwner), refuseWith(record.CodeUnavailable), refuseWith(record.CodeBufferFull),
			refuseWith(record.CodeOutcomeUnknown), acknowledge,
		}},
		"lost reply":         {attempts: attempts{disconnect, acknowledge}},
		"oversized frame":    {attempts: attempts{sendRaw(0xff, 0xff, 0xff, 0xff, byte(wire.FrameReply)), acknowledge}},
		"unknown frame type": {attempts: attempts{sendRaw(0, 0, 0, 0, 99), acknowledge}},
		"truncated reply":    {attempts: attempts{sendRaw(1, 0, 0, 0, byte(wire.FrameReply), 0), acknowledge}},
		"malformed revision": {
			attempts{func(request *wiretest.Request) { request.Reply([]byte{1}) }}, false,
			[]error{client.ErrOutcomeUnknown},
		},

		"full buffer fails fast": {
			attempts{refuseWith(record.CodeBufferFull)}, true, []error{client.ErrBufferFull},
		},
		"full buffer after a lost reply": {
			attempts{disconnect, refuseWith(record.CodeBufferFull), acknowledge}, true, nil,
		},
		"expiry of a fresh ID": {
			attempts{refuseWith(record.CodeRequestExpired)}, false, []error{client.ErrRequestExpired},
		},
		"expiry after a lost reply": {
			attempts{disconnect, refuseWith(record.CodeRequestExpired)}, false, []error{client.ErrOutcomeUnknown},
		},
		"corruption after a refusal": {
			attempts{refuseWith(record.CodeNotOwner), refuseWith(record.CodeDataCorrupt)}, false,
			[]error{client.ErrDataCorrupt},
		},
		"corruption after an unknown reply": {
			attempts{refuseWith(record.CodeOutcomeUnknown), refuseWith(record.CodeDataCorrupt)}, false,
			[]error{client.ErrOutcomeUnknown},
		},
		"failed condition after lost reply": {
			attempts{disconnect, refuseWith(record.CodeConditionFailed)}, false, []error{client.ErrConditionFailed},
		},
		"denied permission after lost reply": {
			attempts{disconnect, refuseWith(record.CodePermissionDenied)}, false, []error{client.ErrOutcomeUnknown},
		},
	} {
		for _, isAsynchronous := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/async=%t", name, isAsynchronous), func(t *testing.T) {
				runScripted(t, client.Options{
					FailFastWhenFull: test.failFast,
				}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
					var pending *pendingCall
					if isAsynchronous {
						pending = startAsyncWrite(t, c, newPut("alice"), time.Time{})
					} else {
						pending = startWrite(t, c, newPut("alice"))
					}
					var firstBody []byte
					for index, answer := range test.attempts {
						request := cluster.Nodes[0].Receive()
						if index == 0 {
							firstBody = request.Body
						} else if !bytes.Equal(request.Body, firstBody) {
							t.Fatalf("attempt %d differs from the first in its request ID or content", index)
						}
						answer(request)
					}
					pending.expect(test.expected...)
				})
			})
		}
	}
}

func TestEndOfUnansweredCall(t *testing.T) {
	t.Run("canceled write", func(t *testing.T) {
		runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			pending := startWrite(t, c, newPut("alice"))
			cluster.Nodes[0].Receive()
			pending.cancel()
			pending.expect(client.ErrOutcomeUnknown, context.Canceled)
		})
	})
	t.Run("canceled read", func(t *testing.T) {
		runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			pending := startCall(t, func(ctx context.Context) error {
				_, err := c.Get(ctx, "alice", "posts", "1")
				return err
			})
			cluster.Nodes[0].Receive().Disconnect()
			cluster.Nodes[0].Receive().Refuse(record.CodeOutcomeUnknown)
			cluster.Nodes[0].Receive()
			pending.cancel()
			pending.expect(client.ErrUnavailable, context.Canceled)
		})
	})
	t.Run("closed client", func(t *testing.T) {
		runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			pending := startAsyncWrite(t, c, newPut("alice"), time.Time{})
			cluster.Nodes[0].Receive()
			_ = c.Close()
			pending.expect(client.ErrOutcomeUnknown, client.ErrClosed)
			startWrite(t, c, newPut("alice")).expect(client.ErrUnavailable, client.ErrClosed)
			_, err := c.GetStatus(t.Context())
			expectError(t, err, client.ErrUnavailable, client.ErrClosed)
		})
	})
	t.Run("unreachable cluster", func(t *testing.T) {
		runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			cluster.Nodes[0].Stop()
			message := startAsyncWrite(t, c, newPut("alice"), time.Now().Add(time.Second)).expect(
				client.ErrUnavailable, context.DeadlineExceeded)
			if !strings.Contains(message, cluster.Nodes[0].Address) {
				t.Errorf("error %q does not name the endpoint", message)
			}
		})
	})
	t.Run("past deadline", func(t *testing.T) {
		runScripted(t, client.Options{}, func(t *testing.T, _ *wiretest.Cluster, c *client.Client) {
			startAsyncWrite(t, c, newPut("alice"), time.Now()).expect(client.ErrUnavailable, context.DeadlineExceeded)
		})
	})
}

func TestWriteReportedAsNotAppliedIsNeverSent(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		owner := cluster.Nodes[1]
		owner.Stop()
		cluster.Announce(cluster.AssignShards(1))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(100*time.Millisecond, cancel)
		_, err := c.Write(ctx, newPut("canceled"))
		expectError(t, err, client.ErrUnavailable, context.Canceled)
		startAsyncWrite(t, c, newPut("expired"), time.Now().Add(20*time.Millisecond)).expect(
			client.ErrUnavailable, context.DeadlineExceeded)

		owner.Restart()
		startWrite(t, c, newPut("later"))
		if write := owner.Receive().Write(); string(write.Account) != "later" {
			t.Fatalf("the owner received the write of account %q", write.Account)
		}
	})
}

func TestCallerSuppliedRequestIDIsKept(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		write := newPut("alice")
		write.ID, _ = client.ParseRequestID("017f22e2-79b0-7cc3-98c4-dc0c0c07398f")
		pending := startWrite(t, c, write)
		for _, code := range []record.Code{record.CodeUnavailable, record.CodeRequestExpired} {
			request := cluster.Nodes[0].Receive()
			if id := client.RequestID(request.Write().ID); id != write.ID {
				t.Fatalf("request ID is %s, expected %s", id, write.ID)
			}
			request.Refuse(code)
		}
		pending.expect(client.ErrRequestExpired)
	})
}

// flakyOwner applies writes once for each request ID, and fails at random before and after it does.
type flakyOwner struct {
	mutex  sync.Mutex
	random *rand.Rand
	// applied has the request ID of each account's write.
	applied map[string]record.RequestID
	t       *testing.T
}

func (o *flakyOwner) handle(request *wiretest.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	choice := o.random.IntN(200)
	if choice < 120 {
		request.Refuse([]record.Code{record.CodeNotOwner, record.CodeUnavailable, record.CodeBufferFull}[choice%3])
		return
	}
	write := request.Write()
	if id, isApplied := o.applied[string(write.Account)]; isApplied && id != write.ID {
		o.t.Errorf("the write of account %s applied under two request IDs", write.Account)
	}
	o.applied[string(write.Account)] = write.ID
	switch {
	case choice == 120:
		request.Disconnect()
	case choice < 130: // The reply never comes.
	case choice < 150:
		request.Refuse(record.CodeOutcomeUnknown)
	default:
		acknowledge(request)
	}
}

func TestResultsAreTruthfulUnderRandomFaults(t *testing.T) {
	runInBothPollingModes(t, checkOutcomesUnderRandomFaults)
}

func checkOutcomesUnderRandomFaults(t *testing.T, options client.Options) {
	const workerCount, roundCount = 32, 30
	runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		owner := &flakyOwner{random: rand.New(rand.NewPCG(1, 1)), applied: map[string]record.RequestID{}, t: t}
		for _, node := range cluster.Nodes {
			node.SetHandler(owner.handle)
		}
		var results sync.Map
		var calls sync.WaitGroup
		for worker := range workerCount {
			calls.Go(func() {
				random := rand.New(rand.NewPCG(2, uint64(worker)))
				for round := range roundCount {
					if worker == 0 {
						cluster.Announce(cluster.AssignShards(random.IntN(4)-1, random.IntN(3)))
					}
					account := fmt.Sprint(worker, "-", round)
					timeout := time.Duration(random.IntN(50_000)) * time.Microsecond
					calls.Add(1)
					c.WriteAsync(newPut("async"+account), time.Now().Add(timeout), func(_ client.Revision, err error) {
						results.Store("async"+account, err)
						calls.Done()
					})
					ctx, cancel := context.WithCancel(t.Context())
					time.AfterFunc(timeout, cancel)
					_, err := c.Write(ctx, newPut(account))
					results.Store(account, err)
				}
			})
		}
		calls.Wait()
		_ = c.Close()
		for _, node := range cluster.Nodes {
			node.Stop()
		}
		counts := map[string]int{}
		for account, result := range results.Range {
			err, _ := result.(error)
			_, isApplied := owner.applied[account.(string)]
			switch {
			case errors.Is(err, client.ErrOutcomeUnknown):
				counts["unknown"]++
			case isApplied != (err == nil):
				t.Errorf("the write of account %s returned %v, and applied is %t", account, err, isApplied)
			case err == nil:
				counts["acknowledged"]++
			default:
				counts["refused"]++
			}
		}
		if len(counts) != 3 {
			t.Errorf("the results are %v, expected all three kinds", counts)
		}
	})
}
