package client_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

const scriptedLogLength = 200

// serveChanges answers with up to 7 entries of the first shard of a request.
func serveChanges(request *wiretest.Request) {
	parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
	section := change.Section{End: parsed.Positions[0]}
	for section.End.NextIndex = max(section.End.NextIndex,
		1); section.End.NextIndex <= scriptedLogLength; section.End.NextIndex++ {
		if len(section.Items) == min(parsed.MaxCount, 7) {
			section.State = change.HasMore
			break
		}
		write := record.AppendWriteHeader(nil, &record.WriteHeader{
			Account: []byte(findAccount(section.End.Shard)), DeleteAccount: true,
		})
		section.Items = append(section.Items, change.Item{
			Revision: record.Position{Epoch: 1, Index: section.End.NextIndex}, Write: write,
		})
	}
	replyWithSection(request, section)
}

func replyWithSection(request *wiretest.Request, section change.Section) {
	request.Reply(change.AppendReply(nil, &change.Reply{
		NowUs: time.Now().UnixMicro(), Sections: []change.Section{section},
	}))
}

// consumer checks that each shard's entries arrive once and in order.
type consumer struct {
	t      *testing.T
	client *client.Client
	cursor string
	counts [scriptedShardCount]uint64
}

func runWithConsumer(t *testing.T, test func(*testing.T, *wiretest.Cluster, *consumer)) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		cluster.Nodes[0].SetHandler(serveChanges)
		test(t, cluster, &consumer{t: t, client: c})
	})
}

func (c *consumer) readPage(limit int, wait time.Duration) (client.ChangePage, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), wiretest.Timeout)
	defer cancel()
	page, err := c.client.ReadChanges(ctx, client.ChangeOptions{
		Cursor: c.cursor, Since: time.Unix(1, 0), Limit: limit, Wait: wait,
	})
	if err != nil {
		return page, err
	}
	for _, changed := range page.Changes {
		c.counts[changed.Shard]++
		if string(changed.Revision) != (record.Position{Epoch: 1, Index: c.counts[changed.Shard]}).String() ||
			len(page.Changes) > limit {
			c.t.Errorf("change %d of shard %d has revision %s, in a page of %d for limit %d",
				c.counts[changed.Shard], changed.Shard, changed.Revision, len(page.Changes), limit)
		}
	}
	c.cursor = page.Cursor
	return page, nil
}

// drain reads until the consumer has caught up, and checks how far that is.
func (c *consumer) drain(expectedCounts [scriptedShardCount]uint64, expectedStalledCount int) {
	c.t.Helper()
	page := client.ChangePage{HasMore: true}
	for random := rand.New(rand.NewPCG(1, 1)); page.HasMore; {
		var err error
		page, err = c.readPage(1+random.IntN(30), 0)
		expectError(c.t, err)
	}
	if c.counts != expectedCounts || page.StalledShardCount != expectedStalledCount {
		c.t.Errorf("the consumer has %v changes and %d stalled shards, expected %v and %d",
			c.counts, page.StalledShardCount, expectedCounts, expectedStalledCount)
	}
}

func TestSilentOwnerStallsOnlyItsShards(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[1].SetPaused(true)
		c.drain([...]uint64{scriptedLogLength, 0}, 1)
		cluster.Nodes[2].SetHandler(serveChanges)
		cluster.Announce(cluster.AssignShards(0, 2))
		c.drain([...]uint64{scriptedLogLength, scriptedLogLength}, 0)
	})
}

func TestGapsAreErrors(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		failShard := func(code record.Code) {
			cluster.Nodes[1].SetHandler(func(request *wiretest.Request) {
				replyWithSection(request, change.Section{
					End: change.Position{Shard: 1}, State: change.Failed, Failure: record.Errorf(code, "scripted"),
				})
			})
		}
		failShard(record.CodeDataCorrupt)
		if page, err := c.readPage(client.MaxChangeLimit, 0); err != nil || len(page.Changes) != scriptedLogLength {
			t.Fatalf("the intact shard gave %d changes and error %v", len(page.Changes), err)
		}
		_, err := c.readPage(1, 0)
		expectError(t, err, client.ErrDataCorrupt)
		failShard(record.CodeCursorExpired)
		_, err = c.readPage(1, 0)
		expectError(t, err, client.ErrCursorExpired)
		cluster.Nodes[1].SetHandler(serveChanges)
		c.drain([...]uint64{scriptedLogLength, scriptedLogLength}, 0)
	})
}

func TestLongPollEndsWithFirstChangeAndCancelsTheOthers(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[0].SetHandler(nil)
		pending := startCall(t, func(context.Context) error {
			_, err := c.readPage(1, time.Minute)
			return err
		})
		for _, node := range cluster.Nodes[:2] {
			node.Receive().Reply(change.AppendReply(nil, &change.Reply{NowUs: 1}))
		}
		idle := cluster.Nodes[0].Receive()
		serveChanges(cluster.Nodes[1].Receive())
		pending.expect()
		if c.counts != [...]uint64{0, 1} {
			t.Errorf("the consumer has %v changes", c.counts)
		}
		cluster.Nodes[0].WaitForCancellation(idle)
	})
}

func TestRollbackBeginsAfterSlowFailover(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		servePresent := func(request *wiretest.Request) {
			parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
			replyWithSection(request, change.Section{
				End: change.Position{Shard: parsed.Positions[0].Shard, NextIndex: 1},
			})
		}
		cluster.Nodes[0].SetHandler(servePresent)
		servingAt := time.Now().Add(4 * time.Second)
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) {
			if time.Now().Before(servingAt) {
				request.Refuse(record.CodeUnavailable)
				return
			}
			servePresent(request)
		})
		rollback, err := c.client.BeginRollback(t.Context(), client.RollbackOptions{At: time.Unix(1, 0)})
		expectError(t, err)
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) { request.ReplyWithPage(record.Page{}) })
		_, err = rollback.Apply(t.Context(), findAccount(1))
		expectError(t, err)
	})
}

// serveLog answers like an owner whose log has scriptedLogLength recent writes.
func serveLog(request *wiretest.Request) {
	if parsed, _ := change.ParseRequest(request.Body, scriptedShardCount); parsed.IsOpening() {
		replyWithSection(request, change.Section{
			End: change.Position{Shard: parsed.Positions[0].Shard, NextIndex: scriptedLogLength + 1},
		})
	} else {
		serveChanges(request)
	}
}

// moveShardAfterFirstReply gives shard 1 to node 2, once the client has taken a reply of node 0 and none of node 1.
func moveShardAfterFirstReply(cluster *wiretest.Cluster) {
	replyWithSection(cluster.Nodes[0].Receive(), change.Section{State: change.HasMore})
	second := cluster.Nodes[0].Receive()
	cluster.Nodes[0].SetHandler(serveLog)
	cluster.Nodes[2].SetHandler(serveLog)
	serveLog(second)
	cluster.Announce(cluster.AssignShards(0, 2))
}

func TestRollbackBeginsAcrossChangeOfRoutes(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[0].SetHandler(nil)
		var rollback *client.Rollback
		pending := startCall(t, func(ctx context.Context) (err error) {
			rollback, err = c.client.BeginRollback(ctx,
				client.RollbackOptions{At: time.Unix(1, 0), StepTimeout: wiretest.Timeout / 2})
			return err
		})
		moveShardAfterFirstReply(cluster)
		pending.expect()
		cluster.Nodes[2].SetHandler(func(request *wiretest.Request) { request.ReplyWithPage(record.Page{}) })
		_, err := rollback.Apply(t.Context(), findAccount(1))
		expectError(t, err)
	})
}

func TestNewCursorSkipsEarlierWritesAcrossChangeOfRoutes(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[0].SetHandler(nil)
		var page client.ChangePage
		pending := startCall(t, func(ctx context.Context) (err error) {
			page, err = c.client.ReadChanges(ctx, client.ChangeOptions{})
			return err
		})
		moveShardAfterFirstReply(cluster)
		pending.expect()
		if len(page.Changes) > 0 {
			t.Errorf("a cursor for the present gave %d earlier changes", len(page.Changes))
		}
	})
}

func TestRollbackFindsAccountsWithoutDroppedLossReports(t *testing.T) {
	const lossEpoch = 9
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		for _, node := range cluster.Nodes {
			node.SetHandler(func(request *wiretest.Request) {
				parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
				switch position := parsed.Positions[0]; {
				case parsed.IsOpening():
					replyWithSection(request, change.Section{
						End: change.Position{
							Shard: position.Shard, NextIndex: scriptedLogLength + 1, LossEpoch: lossEpoch,
						},
					})
				case position.LossEpoch < lossEpoch:
					request.Refuse(record.CodeCursorExpired)
				default:
					serveChanges(request)
				}
			})
		}
		rollback, err := c.client.BeginRollback(t.Context(), client.RollbackOptions{At: time.Unix(1, 0)})
		expectError(t, err)
		accountCount := 0
		for _, err := range rollback.ChangedAccounts(t.Context()) {
			expectError(t, err)
			accountCount++
		}
		if accountCount != scriptedShardCount {
			t.Errorf("%d accounts have changed, expected %d", accountCount, scriptedShardCount)
		}
	})
}

func TestRollbackKeepsRacingWriteAtReusedIndex(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[0].SetHandler(nil)
		var result client.RollbackResult
		pending := startCall(t, func(ctx context.Context) (err error) {
			result, err = c.client.RollBackAccount(ctx, findAccount(0),
				client.RollbackOptions{At: time.Unix(1, 0), DryRun: true})
			return err
		})
		replyWithSection(cluster.Nodes[0].Receive(),
			change.Section{End: change.Position{NextIndex: 100, OpeningEpoch: 2}})
		// Epoch 3 begins with the loss of the entries after index 90.
		created := record.AppendDifference(nil, record.Difference{ExistsNow: true})
		cluster.Nodes[0].Receive().ReplyWithPage(record.Page{Rows: []record.Row{
			{
				Collection: []byte("posts"), Key: []byte("earlier"), Revision: record.Position{Epoch: 2, Index: 90},
				Value: created,
			},
			{
				Collection: []byte("posts"), Key: []byte("racing"), Revision: record.Position{Epoch: 3, Index: 92},
				Value: created,
			},
		}})
		pending.expect()
		if result.Deleted.Count != 1 || result.Conflicts.Count != 1 || result.Conflicts.Names[0].Key != "racing" {
			t.Errorf("the result is %+v, expected one deletion, and a conflict for the key racing", result)
		}
	})
}

func TestRollbackFailsIfAccountIsDeletedBetweenPages(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		node := cluster.Nodes[0]
		node.SetHandler(nil)
		pending := startCall(t, func(ctx context.Context) error {
			_, err := c.client.RollBackAccount(ctx, findAccount(0),
				client.RollbackOptions{At: time.Unix(1, 0), DryRun: true})
			return err
		})
		replyWithSection(node.Receive(), change.Section{End: change.Position{NextIndex: 100, OpeningEpoch: 1}})
		last := record.Row{
			Collection: []byte("posts"), Key: []byte("1"), Revision: record.Position{Epoch: 1, Index: 90},
			Value: record.AppendDifference(nil, record.Difference{ExistsNow: true}),
		}
		node.Receive().ReplyWithPage(record.Page{Rows: []record.Row{last}, HasMore: true})
		second := node.Receive()
		if query, err := record.ParseQuery(second.Body); err != nil || query.CursorRevision != last.Revision {
			t.Errorf("the second query has the cursor revision %v and the error %v, expected %v",
				query.CursorRevision, err, last.Revision)
		}
		second.Refuse(record.CodeNotFound)
		pending.expect(client.ErrConditionFailed)
	})
}

func TestCursorWithinPageContinuesAfterItsChange(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[1].SetHandler(serveChanges)
		const limit = 20
		for changeCount := range limit {
			page, err := c.readPage(limit, 0)
			expectError(t, err)
			for _, unread := range page.Changes[changeCount:] {
				c.counts[unread.Shard]--
			}
			c.cursor, err = page.GetCursorAfter(changeCount)
			expectError(t, err)
			_, err = page.GetCursorAfter(limit + 1)
			expectError(t, err, client.ErrInvalidArgument)
		}
		c.drain([...]uint64{scriptedLogLength, scriptedLogLength}, 0)
	})
}

func TestCursorWithinPageKeepsItsLossReport(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), DeleteAccount: true})
		revision := record.Position{Epoch: 1, Index: 1}
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
			section := change.Section{End: change.Position{NextIndex: 2, LossEpoch: 5}}
			if parsed.Positions[0].NextIndex < 2 {
				section.Items = append(section.Items, change.Item{Revision: revision, Write: write})
			}
			if parsed.Positions[0].LossEpoch < 5 {
				section.Items = append(section.Items, change.Item{Revision: revision, LossEpoch: 5})
			}
			replyWithSection(request, section)
		})
		options := client.ChangeOptions{Since: time.Unix(1, 0), PartitionCount: scriptedShardCount}
		page, err := c.client.ReadChanges(t.Context(), options)
		expectError(t, err)
		for changeCount := range 3 {
			options.Cursor, err = page.GetCursorAfter(changeCount)
			expectError(t, err)
			rest, err := c.client.ReadChanges(t.Context(), options)
			if err != nil || len(rest.Changes) != 2-changeCount {
				t.Errorf("after %d of 2 changes, the next page has %+v and error %v", changeCount, rest.Changes, err)
			}
		}
	})
}

func TestCanceledPollGivesNoInternalCode(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) {
			time.Sleep(30 * time.Millisecond)
			replyWithSection(request, change.Section{
				End: change.Position{Shard: 1}, State: change.Failed,
				Failure: record.Errorf(record.CodeNotOwner, "scripted"),
			})
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(time.Second, cancel).Stop()
		_, err := c.client.ReadChanges(ctx, client.ChangeOptions{
			Since: time.Unix(1, 0), Partition: 1, PartitionCount: scriptedShardCount, Wait: time.Minute,
		})
		expectError(t, err, client.ErrUnavailable, context.Canceled)
	})
}

func TestConcurrentChecksOfTimeShareTheirQueries(t *testing.T) {
	const shardCount, callerCount = 4096, 6
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		node := wiretest.StartOn(t, 1, shardCount, network.listen).Nodes[0]
		c := network.newClient(t, client.Options{Endpoints: []string{node.Address}})
		expectError(t, c.CheckPastTime(t.Context(), time.Now()))
		var callers sync.WaitGroup
		defer callers.Wait()
		for range callerCount {
			callers.Go(func() {
				expectError(t, c.CheckPastTime(t.Context(), time.Now().Add(time.Hour)), client.ErrInvalidArgument)
			})
		}
		time.Sleep(time.Nanosecond)
		if count := runtime.NumGoroutine(); count > 2*shardCount {
			t.Errorf("%d checks of %d shards have %d goroutines", callerCount, shardCount, count)
		}
	})
}

func TestPageOfChangesCountsDecodedOperations(t *testing.T) {
	write := record.AppendWriteHeader(nil,
		&record.WriteHeader{Account: []byte("alice"), OperationCount: record.MaxOperationCount})
	for range record.MaxOperationCount {
		write = record.AppendOperation(write, &record.Operation{Delete: true})
	}
	runScriptedWith(t, []int{1}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		section := change.Section{End: change.Position{NextIndex: 1}}
		for ; section.End.NextIndex <= 80; section.End.NextIndex++ {
			revision := record.Position{Epoch: 1, Index: section.End.NextIndex}
			section.Items = append(section.Items, change.Item{Revision: revision, Write: write})
		}
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { replyWithSection(request, section) })
		page, err := (&consumer{t: t, client: c}).readPage(client.MaxChangeLimit, 0)
		expectError(t, err)
		if len(page.Changes) > 50 || !page.HasMore {
			t.Errorf("the page has %d changes of 1,000 operations, expected about 4 MiB of them", len(page.Changes))
		}
	})
}
