package groups

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// startBacklog returns a group that has consumed the first of changeCount changes in each partition.
func startBacklog(t *testing.T, cluster Cluster, fake *fakeCluster, changeCount uint64) *Group {
	group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
	consumePage(t, group, client.ChangeOptions{})
	fake.logLength = slices.Repeat([]uint64{changeCount}, len(fake.logLength))
	var leases []string
	for range fake.logLength {
		offer, err := findOfferNow(group, client.ChangeOptions{})
		requireSuccess(t, err)
		lease, err := group.Lease(t.Context(), &offer, time.Minute)
		requireSuccess(t, err)
		leases = append(leases, lease)
	}
	for _, lease := range leases {
		requireSuccess(t, group.Commit(t.Context(), lease))
	}
	return group
}

func TestConsumersOfLaggingGroupReadEachPageOnce(t *testing.T) {
	const consumerCount, changeCount = 4, 20
	for _, test := range []struct{ nodeCount, partitionCount int }{{1, 1}, {1, 3}, {2, 3}, {4, 1}, {4, 8}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(test.partitionCount)
			startBacklog(t, cluster, cluster, changeCount)
			var readCount, remainingCount atomic.Int64
			expectedCount := int64(test.partitionCount * (changeCount - 1))
			remainingCount.Store(expectedCount)
			readSlowly := func(ctx context.Context, options client.ChangeOptions) (client.ChangePage, error) {
				page, err := cluster.ReadChanges(ctx, options)
				if len(page.Changes) > 0 && page.HasMore {
					sleep(ctx, 2*time.Second)
				}
				readCount.Add(int64(len(page.Changes)))
				return page, err
			}
			var probers []*Prober
			for range test.nodeCount {
				probers = append(probers, NewProber(t.Context()))
			}
			var consumers sync.WaitGroup
			options := client.ChangeOptions{Limit: 1}
			for index := range consumerCount {
				group := newTestGroup(t, cluster, probers[index%test.nodeCount], "g")
				// With different phases, no poll begins between the end of another's read and its lease.
				sleep(t.Context(), 7*time.Millisecond)
				consumers.Go(func() {
					for remainingCount.Load() > 0 && !t.Failed() {
						offer, err := group.FindOffer(t.Context(), options, time.Time{}, readSlowly)
						if len(offer.Page.Changes) == 0 && err == nil {
							sleep(t.Context(), minRoundDuration)
							continue
						}
						var lease string
						if err == nil {
							lease, err = group.Lease(t.Context(), &offer, time.Minute)
						}
						if lease != "" {
							err = group.Commit(t.Context(), lease)
							remainingCount.Add(-1)
						}
						if err != nil {
							t.Error(err)
						}
					}
				})
			}
			consumers.Wait()
			for _, prober := range probers {
				prober.tasks.Wait()
			}
			if readCount.Load() != expectedCount {
				t.Errorf("%+v: the polls read %d pages, expected %d", test, readCount.Load(), expectedCount)
			}
		})
	}
}

func TestClaimKeepsOnlyOtherNodesFromOnePage(t *testing.T) {
	cluster := newFakeCluster(1)
	first := startBacklog(t, cluster, cluster, 10)
	second := newTestGroup(t, cluster, NewProber(t.Context()), "g")
	expectPage := func(g *Group, hasChanges bool, situation string) Offer {
		t.Helper()
		offer, err := findOfferNow(g, client.ChangeOptions{})
		if err != nil || len(offer.Page.Changes) > 0 != hasChanges || !offer.Page.HasMore {
			t.Fatalf("%s the poll gave %+v and %v, expected HasMore, and changes: %t",
				situation, offer.Page, err, hasChanges)
		}
		return offer
	}
	expectPage(first, true, "without a claim")
	expectPage(second, false, "during another node's claim")
	expectPage(first, true, "after its node has dropped an offer")
	consumePage(t, first, client.ChangeOptions{})
	expectPage(second, true, "after a commit")

	_, err := second.FindOffer(t.Context(), client.ChangeOptions{}, time.Time{},
		func(context.Context, client.ChangeOptions) (client.ChangePage, error) {
			return client.ChangePage{}, client.ErrUnavailable
		})
	if !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the poll gave %v, expected the error of its read", err)
	}
	expectPage(first, true, "after another node's read has failed")
}

func TestClaimDoesNotWaitForHeldAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &holdingCluster{fakeCluster: newFakeCluster(1)}
		group := startBacklog(t, cluster, cluster.fakeCluster, 10)
		cluster.holdDuration = 6 * time.Second
		start := time.Now()
		offer, err := findOfferNow(group, client.ChangeOptions{})
		if elapsed := time.Since(start); err != nil || len(offer.Page.Changes) != 1 || elapsed > claimTimeout {
			t.Errorf("the poll gave %+v and %v after %v, expected a change within %v",
				offer, err, elapsed, claimTimeout)
		}
	})
}

func TestClusterVersion5StoresNoClaim(t *testing.T) {
	cluster := newFakeCluster(1)
	cluster.logLength[0] = 10
	group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
	group.ClusterVersion = clusterversion.V5
	for range 3 {
		consumePage(t, group, client.ChangeOptions{Since: time.Unix(1, 0)})
	}
	if len(cluster.rows) != 1 {
		t.Errorf("the group has %d records, expected only its partition", len(cluster.rows))
	}
}
