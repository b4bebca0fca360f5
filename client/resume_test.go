package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

const resumeSeedCount = 4

// crashingProcess is a client that dies at one of its sends. An even step dies before the send, and an odd one after
// it and before any reply.
type crashingProcess struct {
	step      int64
	sendCount atomic.Int64
	isDead    atomic.Bool
	cancel    context.CancelFunc
	// state is a file that the process no longer writes once it is dead.
	state *bytes.Buffer
}

type crashingConnection struct {
	net.Conn
	process *crashingProcess
}

func (c crashingConnection) Write(data []byte) (int, error) {
	p := c.process
	if p.sendCount.Add(1) <= p.step/2 {
		return c.Conn.Write(data)
	}
	if !p.isDead.Swap(true) && p.step%2 == 1 {
		_, _ = c.Conn.Write(data)
	}
	p.cancel()
	return len(data), nil
}

func (c crashingConnection) Read(buffer []byte) (int, error) {
	if count, err := c.Conn.Read(buffer); !c.process.isDead.Load() {
		return count, err
	}
	return 0, net.ErrClosed
}

// dialThroughProxy returns a real socket, since the client uses its descriptor.
func (p *crashingProcess) dialThroughProxy(ctx context.Context, network, address string) (net.Conn, error) {
	listener, err := net.Listen(network, "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	node, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	connection, err := net.Dial(network, listener.Addr().String())
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	accepted, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, node.Close(), connection.Close())
	}
	forwardBytes := func(output, input net.Conn) {
		defer output.Close()
		_, _ = io.Copy(output, input)
	}
	go forwardBytes(crashingConnection{node, p}, accepted)
	go forwardBytes(accepted, crashingConnection{node, p})
	return connection, nil
}

func (p *crashingProcess) Read([]byte) (int, error) { return 0, io.EOF }

func (p *crashingProcess) Write(data []byte) (int, error) {
	if p.isDead.Load() {
		return len(data), nil
	}
	return p.state.Write(data)
}

// resumeRun is one job, on accounts of its own.
type resumeRun struct {
	t        *testing.T
	options  client.Options
	user     *client.Client
	seed     uint64
	random   *rand.Rand
	accounts []string
	process  *crashingProcess
}

// runAtEveryStep calls test with the same random numbers for each step of a crash, until its job ends before that.
func runAtEveryStep(t *testing.T, test func(*resumeRun)) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Config{
		NodeCount: 3, ShardCount: 2, NodeArguments: []string{"--checkpoint-age=1s", "--erasure-delay=4s"},
	})
	options := client.Options{Endpoints: cluster.GetEndpoints()}
	for seed := range uint64(resumeSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			user := newClient(t, options)
			for step, hasCrashed := int64(0), true; hasCrashed && !t.Failed(); step++ {
				r := &resumeRun{
					t: t, options: options, user: user, seed: seed, random: rand.New(rand.NewPCG(seed, 0)),
					accounts: []string{fmt.Sprint(seed, "-", step, "a"), fmt.Sprint(seed, "-", step, "b")},
					process:  &crashingProcess{step: step, state: new(bytes.Buffer)},
				}
				test(r)
				hasCrashed = r.process.isDead.Load()
			}
		})
	}
}

// runUntilCrash requires that job fails only by the crash.
func (r *resumeRun) runUntilCrash(job func(context.Context, *client.Client) error) {
	c, err := client.New(r.options)
	expectError(r.t, err)
	defer c.Close()
	c.SetDialer(r.process.dialThroughProxy)
	ctx, cancel := context.WithCancel(clustertest.NewContext(r.t))
	defer cancel()
	r.process.cancel = cancel
	if err := job(ctx, c); !r.process.isDead.Load() {
		expectError(r.t, err)
	}
}

// generateWrites returns puts of value, deletes, and account deletions with the probability deletionRatio.
func (r *resumeRun) generateWrites(count int, value string, deletionRatio float64) (writes []client.Write) {
	for index := range count {
		write := client.Write{Account: r.accounts[r.random.IntN(len(r.accounts))]}
		operation := client.Operation{Collection: "c", Key: fmt.Sprint(r.random.IntN(5)), Delete: r.random.IntN(4) == 0}
		if !operation.Delete {
			operation.Value = fmt.Append(nil, value, index)
		}
		if write.DeleteAccount = r.random.Float64() < deletionRatio; !write.DeleteAccount {
			write.Operations = []client.Operation{operation}
		}
		writes = append(writes, write)
	}
	return writes
}

func (r *resumeRun) sendWrites(writes []client.Write) {
	for _, write := range writes {
		_, err := r.user.Write(clustertest.NewContext(r.t), write)
		expectError(r.t, err)
	}
}

// expectRecords requires that the accounts have what writes would leave.
func (r *resumeRun) expectRecords(writes ...[]client.Write) {
	for _, account := range r.accounts {
		expected, actual := map[string]string{}, map[string]string{}
		for _, write := range slices.Concat(writes...) {
			switch {
			case write.Account != account:
			case write.DeleteAccount:
				clear(expected)
			case write.Operations[0].Delete:
				delete(expected, write.Operations[0].Key)
			default:
				expected[write.Operations[0].Key] = string(write.Operations[0].Value)
			}
		}
		for stored, err := range r.user.Records(clustertest.NewContext(r.t), account, "c", client.ListOptions{}) {
			expectError(r.t, err)
			actual[stored.Key] = string(stored.Value)
		}
		if !maps.Equal(actual, expected) {
			r.t.Errorf("after a crash at step %d, %s has %v, expected %v", r.process.step, account, actual, expected)
		}
	}
}

// A backfill acts as if its lines had preceded all writes of users, wherever it is interrupted.
func TestBackfillResumesAfterCrashAtAnyStep(t *testing.T) {
	runAtEveryStep(t, func(r *resumeRun) {
		// The last lines write the deleted accounts again.
		since, lines := time.Now(), slices.Concat(r.generateWrites(6, "line", 0.5), r.generateWrites(4, "last", 0))
		before, between := r.generateWrites(1, "before", 0.2), r.generateWrites(2, "between", 0.2)
		writeLines := func(ctx context.Context, c *client.Client, options client.BackfillOptions) error {
			backfill, err := c.BeginBackfill(ctx, options)
			for index := 0; index < len(lines) && err == nil; index++ {
				var result client.BackfillResult
				if result, err = backfill.Write(ctx, lines[index]); result.IsDeleterUnknown {
					return errors.New("the backfill cannot tell who has deleted the account")
				}
			}
			return err
		}
		r.sendWrites(before)
		r.runUntilCrash(func(ctx context.Context, c *client.Client) error {
			return writeLines(ctx, c, client.BackfillOptions{Since: since, State: r.process})
		})
		r.sendWrites(between)
		// The second resumption has lost the state.
		for _, options := range []client.BackfillOptions{{Since: since, State: r.process.state}, {Since: since}} {
			expectError(r.t, writeLines(clustertest.NewContext(r.t), r.user, options))
			r.expectRecords(lines, before, between)
		}
	})
}

// A rollback leaves the past state with the writes since its first start, wherever it is interrupted.
func TestRollbackResumesAfterCrashAtAnyStep(t *testing.T) {
	runAtEveryStep(t, func(r *resumeRun) {
		good, bad := r.generateWrites(8, "good", 0), r.generateWrites(8, "bad", 0)
		during, between := r.generateWrites(2, "during", 0), r.generateWrites(2, "between", 0)
		r.sendWrites(good)
		options := client.RollbackOptions{At: time.Now()}
		r.sendWrites(bad)
		options.SaveStart = func(start string) error {
			if options.Start == "" {
				options.Start = start
				r.sendWrites(during)
			}
			return nil
		}
		rollBackAccounts := func(ctx context.Context, c *client.Client) error {
			rollback, err := c.BeginRollback(ctx, options)
			for index := 0; index < len(r.accounts) && err == nil; index++ {
				_, err = rollback.Apply(ctx, r.accounts[index])
			}
			if err != nil {
				return err
			}
			return rollback.CheckLosses(ctx)
		}
		r.runUntilCrash(rollBackAccounts)
		if options.Start == "" {
			between = nil
		}
		r.sendWrites(between)
		expectError(r.t, rollBackAccounts(clustertest.NewContext(r.t), r.user))
		r.expectRecords(good, during, between)
	})
}

// A consumer that stores a cursor with each change gets every write once, wherever it is interrupted.
func TestConsumerResumesAfterCrashAtAnyStep(t *testing.T) {
	since := time.Now()
	runAtEveryStep(t, func(r *resumeRun) {
		// All steps read the writes of the first, and so wait for no further flush.
		r.accounts = []string{fmt.Sprint(r.seed, "a"), fmt.Sprint(r.seed, "b")}
		cursor, writes := "", r.generateWrites(6, "value", 0)
		if r.process.step == 0 {
			r.sendWrites(writes)
		}
		var consumed []client.Write
		consumeChanges := func(ctx context.Context, c *client.Client) error {
			options := client.ChangeOptions{Cursor: cursor, Since: since, Limit: 4}
			for page, err := range c.CatchUpChanges(ctx, options, time.Minute) {
				for index := 0; index < len(page.Changes) && err == nil && ctx.Err() == nil; index++ {
					if changed := page.Changes[index]; slices.Contains(r.accounts, changed.Account) {
						consumed = append(consumed,
							client.Write{Account: changed.Account, Operations: changed.Operations})
					}
					cursor, err = page.GetCursorAfter(index + 1)
				}
				if err != nil {
					return err
				}
			}
			return nil
		}
		r.runUntilCrash(consumeChanges)
		expectError(r.t, consumeChanges(clustertest.NewContext(r.t), r.user))
		for _, list := range [][]client.Write{writes, consumed} {
			slices.SortStableFunc(list, func(a, b client.Write) int { return strings.Compare(a.Account, b.Account) })
		}
		if fmt.Sprint(consumed) != fmt.Sprint(writes) {
			r.t.Errorf("after a crash at step %d, the changes are %v, expected %v", r.process.step, consumed, writes)
		}
	})
}
