package groups

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestInheritedGroupRestartsBeforeItsSlowestPartition(t *testing.T) {
	created := time.Unix(1e6, 0).UTC()
	restart, later := created.Add(-time.Minute), created.Add(time.Hour)
	for name, test := range map[string]struct{ since, retainedSince, expected time.Time }{
		"no since":                  {expected: restart},
		"later since":               {since: later, expected: restart},
		"earlier since":             {since: time.Unix(1, 0), expected: time.Unix(1, 0)},
		"dropped history":           {retainedSince: created},
		"dropped history and since": {since: later, retainedSince: created, expected: later},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(modelShardCount)
			group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
			cluster.nowUs = created.UnixMicro()
			consumePage(t, group, client.ChangeOptions{})
			cluster.nowUs, cluster.logLength[1] = later.UnixMicro(), 100
			consumePage(t, group, client.ChangeOptions{})

			cluster.id, cluster.retainedSinceUs = "standby", test.retainedSince.UnixMicro()
			_, err := findOfferNow(group, client.ChangeOptions{})
			if !errors.Is(err, client.ErrCursorExpired) ||
				!strings.HasSuffix(err.Error(), restart.Format(time.RFC3339)) {
				t.Errorf("the poll gave %v, expected an expiry that names %v", err, restart)
			}
			for range 2 {
				requireSuccess(t, group.Delete(t.Context()))
			}
			offer, err := findOfferNow(group, client.ChangeOptions{Since: test.since})
			if test.expected.IsZero() {
				if !errors.Is(err, client.ErrCursorExpired) {
					t.Errorf("the poll gave %v, expected an expiry", err)
				}
				return
			}
			requireSuccess(t, err)
			if sinceUs := change.PeekCursor(offer.Page.Cursor).SinceUs; sinceUs != test.expected.UnixMicro() {
				t.Errorf("the group starts at %v, expected %v", time.UnixMicro(sinceUs), test.expected)
			}
			expireRecentRestart(cluster)
			if requireSuccess(t, group.Delete(t.Context())); len(cluster.rows) > 0 {
				t.Errorf("the deletion of the new group left %d records", len(cluster.rows))
			}
		})
	}
}

// startInheritedGroup returns a filtered group of another cluster, with a lease, and its restart time.
func startInheritedGroup(t *testing.T) (_ *fakeCluster, _ *Group, lease string, restartTime time.Time) {
	created := time.Unix(1e6, 0)
	cluster := newFakeCluster(modelShardCount)
	group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
	cluster.nowUs = created.UnixMicro()
	consumePage(t, group, client.ChangeOptions{AccountPrefix: "did:", Collections: []string{"posts"}})
	cluster.nowUs, cluster.logLength[0] = created.Add(time.Hour).UnixMicro(), 100
	offer, err := findOfferNow(group, client.ChangeOptions{})
	requireSuccess(t, err)
	lease, err = group.Lease(t.Context(), &offer, time.Hour)
	requireSuccess(t, err)
	delete(cluster.rows, stateCollection+"/"+formatBusyKey(offer.partition.index)) // The lease has run out.
	cluster.id = "standby"
	return cluster, group, lease, created.Add(-time.Minute)
}

func expireRecentRestart(cluster *fakeCluster) {
	delete(cluster.rows, restartCollection+"/"+recentRestartKey)
}

func TestLateDeletionOfInheritedGroupSkipsNothing(t *testing.T) {
	for name, resumeGroup := range map[string]func(*Group, context.Context) error{
		"deletion": (*Group).Delete, "restart": (*Group).Restart,
	} {
		t.Run(name, func(t *testing.T) {
			cluster, group, _, restartTime := startInheritedGroup(t)
			requireSuccess(t, resumeGroup(group, t.Context()))
			consumePage(t, group, client.ChangeOptions{})
			expectStartAfterDeletion := func(expected time.Time) {
				t.Helper()
				requireSuccess(t, group.Delete(t.Context()))
				_, err := findOfferNow(group, client.ChangeOptions{})
				requireSuccess(t, err)
				first, err := group.readPartition(t.Context(), 0)
				requireSuccess(t, err)
				if actual := time.UnixMicro(change.PeekCursor(first.Cursor).SinceUs); !actual.Equal(expected) {
					t.Fatalf("the group starts at %v, expected %v", actual, expected)
				}
			}
			expectStartAfterDeletion(restartTime)
			expectStartAfterDeletion(restartTime)

			// A group that has caught up repeats only the margin.
			now := time.UnixMicro(cluster.nowUs)
			for shard := range cluster.logLength {
				cluster.logLength[shard] = 1
			}
			for range cluster.logLength {
				consumePage(t, group, client.ChangeOptions{})
			}
			expectStartAfterDeletion(now.Add(-time.Minute))
			expireRecentRestart(cluster)
			expectStartAfterDeletion(now)
		})
	}
}

func TestRepeatedRestartKeepsPositionAndFilters(t *testing.T) {
	for _, shardCount := range []int{1, modelShardCount, 2 * modelShardCount} {
		cluster, group, lease, restartTime := startInheritedGroup(t)
		cluster.logLength = append([]uint64{100}, make([]uint64, shardCount-1)...)
		consumedCount := uint64(0)
		restartAndConsume := func() {
			requireSuccess(t, group.Restart(t.Context()))
			offer, err := findOfferNow(group, client.ChangeOptions{Since: time.Unix(1, 0)})
			requireSuccess(t, err)
			consumedCount++
			cursor := change.PeekCursor(offer.Page.Cursor)
			expected := formatRevision(record.Position{Index: consumedCount})
			if len(offer.Page.Changes) != 1 || offer.Page.Changes[0].Revision != expected ||
				cursor.Filter.AccountPrefix != "did:" || !slices.Equal(cursor.Filter.Collections, []string{"posts"}) ||
				consumedCount == 1 && cursor.SinceUs != restartTime.UnixMicro() {
				t.Fatalf("got %+v with cursor %+v, expected revision %s", offer.Page.Changes, cursor, expected)
			}
			consumePage(t, group, client.ChangeOptions{})
		}
		// Another consumer's restart and commit come between this restart's read and its write.
		cluster.beforeWrite = restartAndConsume
		restartAndConsume()
		restartAndConsume()
		if err := group.Commit(t.Context(), lease); !errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("the commit of the previous cluster's lease gave %v", err)
		}
		described, err := describeGroup(group)
		if expected := min(shardCount, modelShardCount); err != nil || len(described.Partitions) != expected {
			t.Errorf("got %d partitions and %v, expected %d", len(described.Partitions), err, expected)
		}
	}
}

func TestRestartKeepsRunningLeasesForAllTheirAccounts(t *testing.T) {
	for _, test := range []struct{ partitionCount, shardCount, expectedCount int }{
		{2, 4, 1}, {2, 8, 1}, {3, 4, 1}, {3, 8, 3}, {3, 12, 3}, {4, 2, 2},
	} {
		cluster := newFakeCluster(4)
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		cluster.nowUs = time.Unix(1e6, 0).UnixMicro()
		consumePage(t, group, client.ChangeOptions{PartitionCount: test.partitionCount})
		cluster.logLength[0] = 1
		offer, err := findOfferNow(group, client.ChangeOptions{})
		requireSuccess(t, err)
		_, err = group.Lease(t.Context(), &offer, time.Hour)
		requireSuccess(t, err)

		cluster.id, cluster.logLength = "standby", make([]uint64, test.shardCount)
		requireSuccess(t, group.Restart(t.Context()))
		markCount, leaseEndMs := 0, cluster.nowUs/1000+time.Hour.Milliseconds()
		for key, row := range cluster.rows {
			if strings.HasSuffix(key, busySuffix) && row.ExpiresAtMs == leaseEndMs {
				markCount++
			}
		}
		if markCount != test.expectedCount {
			t.Errorf("%+v: %d partitions are busy until the lease ends", test, markCount)
		}
	}
}

func TestRestartNeverStartsLaterThanTheRestartTime(t *testing.T) {
	cluster, group, _, restartTime := startInheritedGroup(t)
	cluster.retainedSinceUs = restartTime.UnixMicro() + 1
	lastIndex := cluster.lastIndex
	if err := group.Restart(t.Context()); !errors.Is(err, client.ErrCursorExpired) || cluster.lastIndex != lastIndex {
		t.Errorf("the restart gave %v after %d writes, expected an expiry", err, cluster.lastIndex-lastIndex)
	}
	requireSuccess(t, group.Delete(t.Context()))
	if err := group.Restart(t.Context()); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the restart of a deleted group gave %v", err)
	}
}

func TestSinceIsRefusedIfAnotherPollHasStartedTheGroupLaterByDefault(t *testing.T) {
	now := time.Unix(1e6, 0)
	earlier := now.Add(-time.Second)
	for _, test := range []struct {
		first, second time.Time
		expected      error
	}{{second: earlier, expected: client.ErrInvalidArgument}, {second: now}, {first: now, second: earlier}} {
		cluster := newFakeCluster(modelShardCount)
		cluster.nowUs = now.UnixMicro()
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		consumePage(t, group, client.ChangeOptions{Since: test.first})
		if _, err := findOfferNow(group, client.ChangeOptions{Since: test.second}); !errors.Is(err, test.expected) {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}
