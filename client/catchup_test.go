package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// catchUp fails the test if CatchUpChanges far outlasts its stallTimeout.
func (c *consumer) catchUp() (lastErr error) {
	const stallTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*stallTimeout)
	defer cancel()
	for _, err := range c.client.CatchUpChanges(ctx, client.ChangeOptions{Since: time.Unix(1, 0)}, stallTimeout) {
		lastErr = err
	}
	if ctx.Err() != nil {
		c.t.Errorf("CatchUpChanges has ignored its stallTimeout of %v", stallTimeout)
	}
	return lastErr
}

// serveLogAfterLoad is serveLog for a shard that waits for the bucket.
func serveLogAfterLoad(loadDuration time.Duration) func(*wiretest.Request) {
	loadedAt := time.Now().Add(loadDuration)
	return func(request *wiretest.Request) {
		parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
		if parsed.IsOpening() || time.Now().After(loadedAt) {
			serveLog(request)
			return
		}
		time.Sleep(parsed.Wait)
		replyWithSection(request, change.Section{End: parsed.Positions[0], State: change.Loading})
	}
}

func TestCatchUpEndsIfLoadMakesNoProgress(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[0].SetHandler(serveLog)
		cluster.Nodes[1].SetHandler(serveLogAfterLoad(time.Hour))
		expectError(t, c.catchUp(), client.ErrUnavailable)
	})
}

func TestCatchUpEndsOnIdleShardThatLostItsLastWrites(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		var isLost atomic.Bool
		cluster.Nodes[0].SetHandler(serveLog)
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) {
			parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
			section := change.Section{End: change.Position{Shard: 1, NextIndex: 3, LossEpoch: 2}}
			switch {
			case parsed.IsOpening() && !isLost.Swap(true):
				section.End = change.Position{Shard: 1, NextIndex: 10}
			case !isLost.Load():
				section.End = change.Position{Shard: 1, NextIndex: 2}
			case !parsed.IsOpening() && parsed.Positions[0].LossEpoch == 0:
				section.Items = []change.Item{{Revision: record.Position{Epoch: 1, Index: 1}, LossEpoch: 2}}
			}
			time.Sleep(parsed.Wait)
			replyWithSection(request, section)
		})
		expectError(t, c.catchUp())
	})
}

func TestPageWithChangesWaitsBrieflyForLoad(t *testing.T) {
	for loadDuration, expectedCount := range map[time.Duration]uint64{time.Second: scriptedLogLength, time.Hour: 0} {
		runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
			cluster.Nodes[1].SetHandler(serveLogAfterLoad(loadDuration))
			startTime := time.Now()
			_, err := c.readPage(client.MaxChangeLimit, 0)
			expectError(t, err)
			if c.counts[1] != expectedCount || time.Since(startTime) > 3*time.Second {
				t.Errorf("with a load of %v, the page took %v for %d of its changes, expected %d",
					loadDuration, time.Since(startTime), c.counts[1], expectedCount)
			}
		})
	}
}

// throttledListener gives a node connections that send 100 KiB a second.
type throttledListener struct{ net.Listener }

func (l throttledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	throttled := throttledConnection{connection, make(chan []byte, 1<<16), cancel}
	go func() {
		for lifetime.Err() == nil {
			time.Sleep(10 * time.Millisecond)
			if len(throttled.parts) > 0 {
				_, _ = connection.Write(<-throttled.parts)
			}
		}
	}()
	return throttled, nil
}

type throttledConnection struct {
	net.Conn
	parts  chan []byte
	cancel context.CancelFunc
}

func (c throttledConnection) Write(data []byte) (int, error) {
	for part := range slices.Chunk(slices.Clone(data), 1<<10) {
		c.parts <- part
	}
	return len(data), nil
}

func (c throttledConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func TestLargeChangeArrivesOverSlowLink(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		node := wiretest.StartOn(t, 1, 1, func() net.Listener { return throttledListener{network.listen()} }).Nodes[0]
		write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), OperationCount: 1})
		write = record.AppendOperation(write, &record.Operation{Value: make([]byte, 1<<20)})
		node.SetHandler(func(request *wiretest.Request) {
			replyWithSection(request, change.Section{
				End:   change.Position{NextIndex: 2},
				Items: []change.Item{{Revision: record.Position{Epoch: 1, Index: 1}, Write: write}},
			})
		})
		c := consumer{t: t, client: network.newClient(t, client.Options{Endpoints: []string{node.Address}})}
		if page, err := c.readPage(1, 0); len(page.Changes) != 1 {
			t.Errorf("the page has %d changes and the error %v, expected 1 change", len(page.Changes), err)
		}
	})
}

func TestPartitionCountDefaultsToThatOfCursor(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		cluster.Nodes[1].SetHandler(serveLog)
		page, err := c.client.ReadChanges(t.Context(), client.ChangeOptions{Partition: 1, PartitionCount: 2})
		expectError(t, err)
		_, err = c.client.ReadChanges(t.Context(), client.ChangeOptions{Cursor: page.Cursor, Partition: 1})
		expectError(t, err)
		_, err = c.client.ReadChanges(t.Context(),
			client.ChangeOptions{Cursor: page.Cursor, Partition: 1, PartitionCount: 1})
		expectError(t, err, client.ErrInvalidArgument)
	})
}

func TestFutureSinceIsRefusedWithoutHistoryRange(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		for _, node := range cluster.Nodes {
			node.LacksHistoryRange.Store(true)
			node.SetHandler(serveChanges)
		}
		_, err := c.client.ReadChanges(t.Context(), client.ChangeOptions{Since: time.Now().Add(time.Hour)})
		expectError(t, err, client.ErrInvalidArgument)
	})
}

func TestLoadingShardDelaysNoLaterChangeOfOtherNode(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		writtenAt := time.Now().Add(10 * time.Second)
		var requestCount atomic.Int64
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			requestCount.Add(1)
			parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
			time.Sleep(min(parsed.Wait, time.Until(writtenAt)))
			if time.Now().Before(writtenAt) {
				replyWithSection(request, change.Section{End: parsed.Positions[0]})
			} else {
				serveChanges(request)
			}
		})
		cluster.Nodes[1].SetHandler(serveLogAfterLoad(time.Hour))
		page, err := c.readPage(1, time.Second)
		expectError(t, err)
		if delay := time.Since(writtenAt); len(page.Changes) != 1 || delay > time.Second || requestCount.Load() > 10 {
			t.Errorf("the page has %d of 1 changes, %v after the write and after %d requests",
				len(page.Changes), delay, requestCount.Load())
		}
	})
}

func TestConsumersOwnTimeIsNoStall(t *testing.T) {
	runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
		const stallTimeout = 5 * time.Second
		servingAt := time.Now().Add(3 * time.Second)
		cluster.Nodes[0].SetHandler(serveLog)
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) {
			if time.Now().Before(servingAt) {
				request.Refuse(record.CodeUnavailable)
			} else {
				serveLog(request)
			}
		})
		changeCount := 0
		for page, err := range c.client.CatchUpChanges(t.Context(),
			client.ChangeOptions{Since: time.Unix(1, 0)}, stallTimeout) {
			expectError(t, err)
			changeCount += len(page.Changes)
			if len(page.Changes) == 0 && page.StalledShardCount > 0 {
				time.Sleep(2 * stallTimeout)
			}
		}
		if changeCount != 2*scriptedLogLength {
			t.Errorf("the consumer got %d changes, expected %d", changeCount, 2*scriptedLogLength)
		}
	})
}

// serveLowerBound opens shard 0, and gives bound for shard 1 unless its NextIndex is 0.
func serveLowerBound(bound change.Position) func(*wiretest.Request) {
	return func(request *wiretest.Request) {
		section := change.Section{End: bound}
		if parsed, _ := change.ParseRequest(request.Body, scriptedShardCount); !parsed.IsForLowerBounds() {
			section.End = change.Position{NextIndex: 1}
		} else if bound.NextIndex == 0 {
			section.State, section.Failure = change.Failed, record.Errorf(record.CodeUnavailable, "scripted")
		}
		replyWithSection(request, section)
	}
}

func TestCursorForNowStartsStalledShardAtHighestLowerBound(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		cluster.Nodes[1].SetPaused(true)
		cluster.Nodes[0].SetHandler(serveLowerBound(change.Position{Shard: 1}))
		cluster.Nodes[2].SetHandler(serveLowerBound(change.Position{Shard: 1}))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := c.ReadChanges(ctx, client.ChangeOptions{})
		expectError(t, err, client.ErrUnavailable)

		cluster.Nodes[0].SetHandler(serveLowerBound(change.Position{Shard: 1, NextIndex: 5, OpeningEpoch: 1}))
		cluster.Nodes[2].SetHandler(serveLowerBound(change.Position{Shard: 1, NextIndex: 9, OpeningEpoch: 1}))
		page, err := c.ReadChanges(t.Context(), client.ChangeOptions{})
		expectError(t, err)
		cluster.Nodes[2].SetHandler(serveChanges)
		cluster.Announce(cluster.AssignShards(0, 2))
		page, err = c.ReadChanges(t.Context(), client.ChangeOptions{Cursor: page.Cursor, Limit: 1, Wait: time.Minute})
		expectError(t, err)
		if expected := (record.Position{Epoch: 1, Index: 9}).String(); len(page.Changes) != 1 ||
			string(page.Changes[0].Revision) != expected {
			t.Errorf("the changes are %+v, expected revision %s", page.Changes, expected)
		}
	})
}

func TestStalledPartitionDelaysNoOtherCheckOfTime(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		cluster := wiretest.StartOn(t, 2, 4096, network.listen)
		cluster.Announce(cluster.AssignShards(0, 1))
		nodes := cluster.Nodes
		c := network.newClient(t, client.Options{Endpoints: []string{nodes[0].Address}})
		nodes[1].Stop()
		checkTime := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_ = c.CheckPastTime(ctx, time.Now())
			time.Sleep(time.Millisecond)
			return ctx.Err()
		}
		expectError(t, checkTime())
		ctx, cancel := context.WithCancel(t.Context())
		var poll sync.WaitGroup
		defer poll.Wait()
		defer cancel()
		poll.Go(func() {
			_, _ = c.ReadChanges(ctx, client.ChangeOptions{Since: time.Now(), Partition: 1, PartitionCount: 2})
		})
		time.Sleep(time.Second)
		expectError(t, checkTime())
	})
}
