package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, options := range []client.Options{
		{},
		{Endpoints: []string{"localhost"}},
		{Endpoints: []string{"ftp://localhost:1"}},
		{Endpoints: []string{"https://localhost:1"}},
		{Endpoints: []string{"http://localhost:1"}, TLS: &tls.Config{}},
		{Endpoints: []string{"localhost:1"}, MaxPendingBytes: -1},
		{Endpoints: []string{"localhost:1"}, MaxReceiveBytes: -1},
		{Endpoints: []string{"localhost:1"}, MaxReceiveBytes: 1, ManualPolling: true},
		{Endpoints: []string{"http://localhost:1"}, Token: "secret"},
	} {
		_, err := client.New(options)
		expectError(t, err, client.ErrInvalidArgument)
	}
}

func TestInvalidCallsAreNotSent(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Nodes[0].SetHandler(refuseWith(record.CodeDataCorrupt))
		ctx := t.Context()
		getError := func(_ any, err error) error { return err }
		write := func(operation client.Operation) error {
			operation.Collection, operation.Key = "posts", "1"
			return getError(c.Write(ctx, client.Write{Account: "alice", Operations: []client.Operation{operation}}))
		}
		for _, err := range []error{
			getError(c.Put(ctx, "", "posts", "1", nil)),
			getError(c.Write(ctx, client.Write{Account: "alice"})),
			getError(c.Write(ctx, client.Write{Account: "alice", DeleteAccount: true, ID: client.RequestID{1}})),
			getError(c.Write(ctx, client.Write{Account: "alice", DeleteAccount: true, IfAccountRevision: "1"})),
			write(client.Operation{IfRevision: "1"}),
			write(client.Operation{ExpiresAt: time.Unix(1<<63-62135596801, 0)}), // UnixMilli overflows.
			write(client.Operation{Delete: true, Value: []byte("text")}),
			getError(c.Get(ctx, "alice", "posts", "..")),
			getError(c.List(ctx, "alice", "posts", client.ListOptions{Limit: -1})),
			getError(c.ListAccounts(ctx, record.MaxPageLimit+1, "")),
			getError(c.ListAccounts(ctx, 1, "not a cursor")),
			getError(c.GetPlacement(ctx, "\n")),
			getError(client.ParseRequestID("0b0e7f0e-8f5a-4c3e-9d55-0123456789ab")),
		} {
			expectError(t, err, client.ErrInvalidArgument)
		}
		expectError(t, write(client.Operation{Value: make([]byte, record.MaxValueBytes+1)}), client.ErrTooLarge)
		expectError(t, write(client.Operation{Value: make([]byte, 64<<20)}), client.ErrTooLarge)
		expectError(t, getError(c.Get(ctx, strings.Repeat("a", record.MaxAccountBytes+1), "posts", "1")),
			client.ErrTooLarge)
	})
}

func TestConcurrentRepliesOfAnySizeReachTheirCalls(t *testing.T) {
	runInBothPollingModes(t, checkConcurrentRepliesOfAnySizeReachTheirCalls)
}

func checkConcurrentRepliesOfAnySizeReachTheirCalls(t *testing.T, options client.Options) {
	runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		makeValue := func(key string) []byte {
			var repeatCount int
			_, _ = fmt.Sscan(key, &repeatCount)
			return bytes.Repeat([]byte(key), repeatCount)
		}
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			key := request.Query().Key
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Key: key, Value: makeValue(string(key))}}})
		})
		random := rand.New(rand.NewPCG(1, 1))
		var calls sync.WaitGroup
		for range 500 {
			key := fmt.Sprint(random.IntN(1 << random.IntN(17)))
			check := func(stored client.Record, err error) {
				defer calls.Done()
				if err != nil || stored.Key != key || !bytes.Equal(stored.Value, makeValue(key)) {
					t.Errorf("key %s gave key %s, %d bytes and error %v", key, stored.Key, len(stored.Value), err)
				}
			}
			calls.Add(3)
			go func() { check(c.Get(t.Context(), "alice", "posts", key)) }()
			c.GetAsync("alice", "posts", key, time.Time{}, check)
			c.ListAsync("alice", "posts", client.ListOptions{Cursor: key},
				time.Time{}, func(page client.Page, err error) {
					check(append(page.Records, client.Record{})[0], err)
				})
		}
		calls.Wait()
	})
}

func TestExportIsNeverTorn(t *testing.T) {
	replyWithRow := func(key string, index uint64, hasMore bool) func(*wiretest.Request) {
		return func(request *wiretest.Request) {
			rows := []record.Row{{Collection: []byte("posts"), Key: []byte(key)}}
			request.ReplyWithPage(record.Page{
				Rows: rows, Revision: record.Position{Epoch: 1, Index: index}, Snapshot: 9, HasMore: hasMore,
			})
		}
	}
	type replies = []func(*wiretest.Request)
	expire := refuseWith(record.CodeRequestExpired)
	for name, test := range map[string]struct {
		laterReplies replies
		isComplete   bool
	}{
		"snapshot kept":                    {replies{replyWithRow("2", 5, false)}, true},
		"snapshot lost, account unchanged": {replies{expire, replyWithRow("2", 5, false)}, true},
		"snapshot lost, account changed":   {replies{expire, replyWithRow("2", 6, false)}, false},
		"snapshot lost, account deleted":   {replies{expire, refuseWith(record.CodeNotFound)}, false},
		"snapshot number reused":           {replies{replyWithRow("2", 6, false)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
				keys := ""
				pending := startCall(t, func(ctx context.Context) error {
					for exported, err := range c.Export(ctx, "alice") {
						if err != nil {
							return err
						}
						keys += exported.Key
					}
					return nil
				})
				replyWithRow("1", 5, true)(cluster.Nodes[0].Receive())
				for index, reply := range test.laterReplies {
					request := cluster.Nodes[0].Receive()
					if query := request.Query(); string(query.Key) != "1" || query.Snapshot != []uint64{9, 0}[index] {
						t.Fatalf("query %d has cursor %q and snapshot %d", index, query.Key, query.Snapshot)
					}
					reply(request)
				}
				expectedKeys, expectedErrors := "12", []error(nil)
				if !test.isComplete {
					expectedKeys, expectedErrors = "1", []error{client.ErrUnavailable}
				}
				pending.expect(expectedErrors...)
				if keys != expectedKeys {
					t.Errorf("exported keys are %q, expected %q", keys, expectedKeys)
				}
			})
		})
	}
}

func TestPastExportIsNeverTornByLoss(t *testing.T) {
	for finalLossEpoch, expected := range map[record.Epoch][]error{2: nil, 3: {client.ErrUnavailable}} {
		runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			pending := startCall(t, func(ctx context.Context) error {
				snapshot, err := c.OpenSnapshot(ctx, findAccount(1), time.Unix(1, 0))
				if err != nil {
					return err
				}
				for _, err := range snapshot.Records(ctx) {
					if err != nil {
						return err
					}
				}
				return nil
			})
			owner, rows := cluster.Nodes[0], []record.Row{{Collection: []byte("posts"), Key: []byte("1")}}
			replyWithSection(owner.Receive(),
				change.Section{End: change.Position{Shard: 1, NextIndex: 9, LossEpoch: 2}})
			owner.Receive().ReplyWithPage(record.Page{Rows: rows, Snapshot: 9, HasMore: true})
			owner.Receive().ReplyWithPage(record.Page{})
			replyWithSection(owner.Receive(), change.Section{
				End: change.Position{Shard: 1}, State: change.Failed,
				Failure: record.Errorf(record.CodeUnavailable, "scripted"),
			})
			replyWithSection(owner.Receive(), change.Section{
				End: change.Position{Shard: 1, NextIndex: 9, LossEpoch: finalLossEpoch},
			})
			owner.SetHandler(serveLossEpoch(finalLossEpoch, true))
			pending.expect(expected...)
		})
	}
}

func TestExportReadsAheadAndStopsWithTheCaller(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		isSecondPageRequested := make(chan struct{})
		pending := startCall(t, func(ctx context.Context) error {
			for _, err := range c.Export(ctx, "alice") {
				<-isSecondPageRequested
				return err
			}
			return errors.New("the export has no record")
		})
		cluster.Nodes[0].Receive().ReplyWithPage(record.Page{
			Rows: []record.Row{{Collection: []byte("posts"), Key: []byte("1")}}, HasMore: true,
		})
		cluster.Nodes[0].Receive()
		close(isSecondPageRequested)
		pending.expect()
	})
}

// serveAccounts makes node answer QueryAccounts, and returns all accounts in their listing order.
func serveAccounts(node *wiretest.Node, shardCount, accountCount int) []string {
	shards := make([][]string, shardCount)
	for index := range accountCount {
		name := fmt.Sprintf("user%06d", index)
		shard := record.SelectShard(record.HashAccount([]byte(name)), shardCount)
		shards[shard] = append(shards[shard], name)
	}
	node.SetHandler(func(request *wiretest.Request) {
		query, page := request.Query(), record.Page{}
		for _, name := range shards[query.Shard] {
			if name > string(query.Account) {
				page.Rows = append(page.Rows, record.Row{Key: []byte(name)})
			}
		}
		page.HasMore, page.Rows = len(page.Rows) > query.Limit, page.Rows[:min(len(page.Rows), query.Limit)]
		request.ReplyWithPage(page)
	})
	return slices.Concat(shards...)
}

func TestListAccountsReturnsEachAccountOnce(t *testing.T) {
	for _, test := range []struct{ shardCount, accountCount, limit int }{
		{4096, 0, 100}, {4096, 10, 5}, {4096, 3000, 1000},
		{64, 2000, 100}, {256, 4000, 1000}, {1, 2001, 1000}, {8, 20, 1},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
				cluster := wiretest.StartOn(t, 1, test.shardCount, network.listen)
				node := cluster.Nodes[0]
				expected := serveAccounts(node, test.shardCount, test.accountCount)
				c := network.newClient(t, client.Options{Endpoints: []string{node.Address}})
				var names []string
				for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
					page, err := c.ListAccounts(t.Context(), test.limit, cursor)
					expectError(t, err)
					remainingCount := len(expected) - len(names)
					if len(page.Accounts) != min(test.limit, remainingCount) ||
						(page.Cursor != "") != (remainingCount > test.limit) {
						t.Fatalf("with %d accounts left, the page has %d and cursor %q",
							remainingCount, len(page.Accounts), page.Cursor)
					}
					for _, account := range page.Accounts {
						names = append(names, account.Name)
					}
					cursor = page.Cursor
				}
				if !slices.Equal(names, expected) {
					t.Error("the listed accounts differ from the stored ones")
				}
			})
		})
	}
}

func TestAccountsIncludesIntactOnesOfDamagedShard(t *testing.T) {
	node := wiretest.Start(t, 1, 3).Nodes[0]
	node.SetHandler(func(request *wiretest.Request) {
		switch query := request.Query(); {
		case query.Kind == record.QueryAccounts || query.Shard == 0:
			request.Refuse(record.CodeDataCorrupt)
		case query.Shard == 1:
			request.Refuse(record.CodeInvalidArgument)
		default:
			rows := []record.Row{{Key: []byte(string(query.Account) + "a")}}
			request.ReplyWithPage(record.Page{Rows: rows, HasMore: len(query.Account) == 0})
		}
	})
	var names []string
	var lastErr error
	for account, err := range newClient(t, client.Options{Endpoints: []string{node.Address}}).Accounts(t.Context()) {
		names, lastErr = append(names, account.Name), err
	}
	expectError(t, lastErr, client.ErrDataCorrupt)
	if expected := []string{"a", "aa", ""}; !slices.Equal(names, expected) {
		t.Errorf("the names are %q, expected %q", names, expected)
	}
}

func BenchmarkListAccountsOfEmptyShards(b *testing.B) {
	node := wiretest.Start(b, 1, 4096).Nodes[0]
	serveAccounts(node, 4096, 10)
	c := newClient(b, client.Options{Endpoints: []string{node.Address}})
	for b.Loop() {
		if _, err := c.ListAccounts(b.Context(), 0, ""); err != nil {
			b.Fatal(err)
		}
	}
}

func TestNewReadsNameAnOwnerOfAnEarlierRelease(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		for _, node := range cluster.Nodes {
			node.SetHandler(func(request *wiretest.Request) {
				kind := request.Query().Kind
				request.Fail(record.Errorf(record.CodeInvalidArgument, "query kind %d is unknown", kind))
			})
		}
		_, waitErr := c.WaitForAccount(t.Context(), "alice", "", time.Minute)
		results := c.ReadAtomic(t.Context(), []client.Read{{Account: "alice", Collection: "posts"}})
		for _, err := range []error{waitErr, results[0].Err} {
			if expectError(t, err, client.ErrInvalidArgument); !strings.Contains(err.Error(), "earlier release") {
				t.Errorf("the error is %v, expected one that names the earlier release", err)
			}
		}
	})
}
