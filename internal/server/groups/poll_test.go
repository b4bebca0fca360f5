package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
)

// holdingCluster applies each write at once, and acknowledges it after holdDuration.
type holdingCluster struct {
	*fakeCluster
	holdDuration time.Duration
}

func (c *holdingCluster) WriteReserved(ctx context.Context, write client.Write) (client.Revision, error) {
	revision, err := c.fakeCluster.WriteReserved(ctx, write)
	select {
	case <-time.After(c.holdDuration):
		return revision, err
	case <-ctx.Done():
		return "", client.ErrOutcomeUnknown
	}
}

func TestPollDoesNotWaitForHeldRefreshes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &holdingCluster{newFakeCluster(modelShardCount), 6 * time.Second}
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		measurePoll := func() time.Duration {
			start := time.Now()
			if _, err := group.FindOffer(t.Context(), client.ChangeOptions{}, start, cluster.ReadChanges); err != nil {
				t.Fatal(err)
			}
			return time.Since(start)
		}
		measurePoll()
		createdIndex := cluster.lastIndex
		cluster.nowUs += refreshInterval.Microseconds()
		if elapsed := measurePoll(); elapsed > 2*refreshTimeout {
			t.Errorf("the poll took %v, expected at most %v", elapsed, 2*refreshTimeout)
		}
		if count := cluster.lastIndex - createdIndex; count != modelShardCount {
			t.Errorf("the poll refreshed %d cursors, expected %d", count, modelShardCount)
		}
	})
}

func TestPollAfterBacklogDoesNotRefreshCursorsInSequence(t *testing.T) {
	for _, holdDuration := range []time.Duration{refreshTimeout / 2, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &holdingCluster{fakeCluster: newFakeCluster(16)}
			group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
			consumePage(t, group, client.ChangeOptions{})
			cluster.logLength[0] += 2
			if !consumePage(t, group, client.ChangeOptions{}).HasMore {
				t.Fatal("the first of two changes has no HasMore")
			}
			consumePage(t, group, client.ChangeOptions{})
			cluster.nowUs, cluster.holdDuration = cluster.nowUs+refreshInterval.Microseconds(), holdDuration
			start := time.Now()
			consumePage(t, group, client.ChangeOptions{})
			if elapsed := time.Since(start); elapsed > 2*refreshTimeout {
				t.Errorf("with writes of %v the poll took %v, expected at most %v",
					holdDuration, elapsed, 2*refreshTimeout)
			}
		})
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// consumePage commits the next page, and returns it.
func consumePage(t *testing.T, g *Group, options client.ChangeOptions) client.ChangePage {
	t.Helper()
	offer, err := findOfferNow(g, options)
	requireSuccess(t, err)
	if len(offer.Page.Changes) > 0 {
		lease, err := g.Lease(t.Context(), &offer, time.Minute)
		requireSuccess(t, err)
		requireSuccess(t, g.Commit(t.Context(), lease))
	}
	return offer.Page
}

// slowCluster makes reads of changes wait, and has one shard's history in memory at a time.
type slowCluster struct {
	*fakeCluster
	latency, loadDuration                                            time.Duration
	loadedShard, loadCount, readCount, peakReadCount, totalReadCount int
}

func (c *slowCluster) ReadChanges(ctx context.Context, options client.ChangeOptions) (client.ChangePage, error) {
	page, err := c.fakeCluster.ReadChanges(ctx, options)
	c.mutex.Lock()
	delay := options.Wait + c.latency
	if len(page.Changes) > 0 {
		if delay = 0; page.Changes[0].Shard != c.loadedShard {
			delay, c.loadedShard, c.loadCount = c.loadDuration, page.Changes[0].Shard, c.loadCount+1
		}
	}
	c.readCount, c.totalReadCount = c.readCount+1, c.totalReadCount+1
	c.peakReadCount = max(c.peakReadCount, c.readCount)
	c.mutex.Unlock()
	sleep(ctx, delay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readCount--
	return page, cmp.Or(err, ctx.Err())
}

func TestPollsThatAlwaysFindChangesRefreshIdlePartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &slowCluster{fakeCluster: newFakeCluster(defaultPartitionCount)}
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		consumePage(t, group, client.ChangeOptions{})
		for range 5 {
			time.Sleep(time.Hour)
			cluster.nowUs += time.Hour.Microseconds()
			for shard := range defaultPartitionCount / 2 {
				cluster.logLength[shard] += 100
			}
			consumePage(t, group, client.ChangeOptions{})
			described, err := describeGroup(group)
			requireSuccess(t, err)
			for _, idle := range described.Partitions[defaultPartitionCount/2:] {
				if issuedUs := change.PeekCursor(idle.Cursor).IssuedUs; issuedUs != cluster.nowUs {
					t.Fatalf("a cursor is from %d, expected %d", issuedUs, cluster.nowUs)
				}
			}
		}
	})
}

func TestIdlePollsShareABoundedNumberOfReads(t *testing.T) {
	const pollCount, wait = 40, 2500 * time.Millisecond
	for _, groupCount := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &slowCluster{fakeCluster: newFakeCluster(MaxPartitionCount), latency: 10 * time.Millisecond}
			prober := NewProber(t.Context())
			options := client.ChangeOptions{PartitionCount: MaxPartitionCount, Limit: 1}
			// All groups have the fake's one account.
			consumePage(t, newTestGroup(t, cluster, prober, "g"), options)
			var polls sync.WaitGroup
			for index := range pollCount {
				group, waitEnd := newTestGroup(t, cluster, prober, fmt.Sprint(index%groupCount)), time.Now().Add(wait)
				polls.Go(func() {
					offer, err := group.FindOffer(t.Context(), options, waitEnd, cluster.ReadChanges)
					if err != nil || offer.Page.HasMore || time.Since(waitEnd) < 0 ||
						time.Since(waitEnd) > time.Second {
						t.Errorf("the poll gave %+v and %v, %v after its wait", offer, err, time.Since(waitEnd))
					}
				})
			}
			polls.Wait()
			prober.tasks.Wait()
			if cluster.peakReadCount > maxProbeCount+pollCount {
				t.Errorf("%d groups had %d reads at once", groupCount, cluster.peakReadCount)
			}
			if groupCount == 1 && cluster.totalReadCount > pollCount*MaxPartitionCount/2 {
				t.Errorf("%d polls of one group made %d reads", pollCount, cluster.totalReadCount)
			}
		})
	}
}

func TestWaitingPollReturnsAChangeOfAnyPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &slowCluster{fakeCluster: newFakeCluster(defaultPartitionCount)}
		group, start := newTestGroup(t, cluster, NewProber(t.Context()), "g"), time.Now()
		defer group.prober.tasks.Wait()
		time.AfterFunc(5*time.Second, func() {
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			cluster.logLength[7]++
		})
		offer, err := group.FindOffer(t.Context(), client.ChangeOptions{Limit: 1}, start.Add(time.Minute),
			cluster.ReadChanges)
		if elapsed := time.Since(start); err != nil || len(offer.Page.Changes) != 1 || elapsed > 7*time.Second {
			t.Errorf("the poll gave %+v and %v after %v, expected the change of second 5", offer, err, elapsed)
		}
	})
}

func TestLaggingGroupReusesLoadedHistoryAndStarvesNoPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount, partitionCount = 2000, 4
		cluster := &slowCluster{fakeCluster: newFakeCluster(partitionCount), loadDuration: 100 * time.Millisecond}
		cluster.logLength = slices.Repeat([]uint64{pageCount}, partitionCount)
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		counts := make([]int, partitionCount)
		for range pageCount {
			counts[consumePage(t, group, client.ChangeOptions{Since: time.Unix(1, 0)}).Changes[0].Shard]++
			time.Sleep(100 * time.Millisecond)
		}
		if cluster.loadCount > pageCount/10 || slices.Min(counts) == 0 {
			t.Errorf("the partitions' pages %v took %d loads, expected at most %d", counts, cluster.loadCount,
				pageCount/10)
		}
	})
}

// Neither a finished partition nor the last page of one makes the group look at the others.
func TestLaggingGroupLoadsEachPartitionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changeCount, partitionCount = 3, 16
		cluster := &slowCluster{fakeCluster: newFakeCluster(partitionCount), loadDuration: 3 * time.Second}
		cluster.loadedShard = -1
		cluster.logLength = slices.Repeat([]uint64{changeCount}, partitionCount)
		group, start := newTestGroup(t, cluster, NewProber(t.Context()), "g"), time.Now()
		for range changeCount * partitionCount {
			cluster.nowUs = 1 + time.Since(start).Microseconds()
			consumePage(t, group, client.ChangeOptions{Since: time.Unix(1, 0)})
		}
		if cluster.loadCount != partitionCount {
			t.Errorf("the group made %d loads, expected %d", cluster.loadCount, partitionCount)
		}
	})
}

func TestLargestGroupStartsWithoutReadingAllHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &slowCluster{fakeCluster: newFakeCluster(MaxPartitionCount), loadDuration: 3 * time.Second}
		cluster.logLength = slices.Repeat([]uint64{1}, MaxPartitionCount)
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		options := client.ChangeOptions{Since: time.Unix(1, 0), PartitionCount: MaxPartitionCount}
		for index := range change.MaxFilterCollectionCount {
			options.Collections = append(options.Collections, fmt.Sprintf("%03d%s", index, strings.Repeat("c", 500)))
		}
		consumePage(t, group, options)
		described, err := describeGroup(group)
		requireSuccess(t, err)
		if cluster.loadCount > 1 {
			t.Errorf("the first page took %d loads, expected 1", cluster.loadCount)
		}
		for index, partition := range described.Partitions {
			cursor, err := change.ParseCursor(partition.Cursor, cluster.id, MaxPartitionCount)
			if err != nil || cursor.Partition != index ||
				!slices.Equal(cursor.Filter.Collections, options.Collections) {
				t.Fatalf("the cursor of partition %d lacks its number or the filter, with the error %v", index, err)
			}
		}
		if requireSuccess(t, group.Delete(t.Context())); len(cluster.rows) > 0 {
			t.Errorf("the deletion left %d records", len(cluster.rows))
		}
	})
}

// gatedCluster has only large changes.
type gatedCluster struct{ *fakeCluster }

func (c gatedCluster) ReadChanges(ctx context.Context, options client.ChangeOptions) (client.ChangePage, error) {
	page, err := c.fakeCluster.ReadChanges(ctx, options)
	if admit := change.GetReplyGate(ctx); len(page.Changes) > 0 && (admit == nil || admit()) {
		return client.ChangePage{}, errors.New("the probe has received a large change")
	} else if len(page.Changes) > 0 {
		return client.ChangePage{}, client.ErrNotReserved
	}
	return page, err
}

func TestProbeFindsLargeChangeWithoutReceivingIt(t *testing.T) {
	cluster := newFakeCluster(1)
	group := newTestGroup(t, gatedCluster{cluster}, NewProber(t.Context()), "g")
	if _, err := findOfferNow(group, client.ChangeOptions{}); err != nil {
		t.Fatal(err)
	}
	cluster.logLength[0]++
	if result := group.prober.runProbe(group, 0, 0, 0); !result.hasChange || result.err != nil {
		t.Errorf("the probe gave %+v, expected a change", result)
	}
}
