package groups

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// prepareOffer returns the only change of a new group.
func prepareOffer(t *testing.T, cluster *fakeCluster, name string) (*Group, Offer) {
	cluster.logLength[0] = 1
	group := newTestGroup(t, cluster, NewProber(t.Context()), name)
	offer, err := findOfferNow(group, client.ChangeOptions{Since: time.Unix(1, 0)})
	requireSuccess(t, err)
	return group, offer
}

func TestLeaseDoesNotWaitForHeldReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1)
		group, offer := prepareOffer(t, cluster, "g")
		group.cluster = &holdingCluster{cluster, 6 * time.Second}
		start := time.Now()
		won, err := group.Lease(t.Context(), &offer, time.Second)
		requireSuccess(t, err)
		lost, err := group.Lease(t.Context(), &offer, time.Second)
		requireSuccess(t, err)
		if elapsed := time.Since(start); won == "" || lost != "" || elapsed >= time.Second/2 {
			t.Errorf("the leases are %q and %q after %v, expected only the first, well within 1s", won, lost, elapsed)
		}
		requireSuccess(t, group.Commit(t.Context(), won))
	})
}

// failingCluster leaves its first write unanswered.
type failingCluster struct {
	*fakeCluster
	hasFailed atomic.Bool
}

func (c *failingCluster) WriteReserved(ctx context.Context, write client.Write) (client.Revision, error) {
	revision, err := c.fakeCluster.WriteReserved(ctx, write)
	if c.hasFailed.Swap(true) {
		return revision, err
	}
	<-ctx.Done()
	return "", client.ErrOutcomeUnknown
}

func TestFailedPollLeavesNoLease(t *testing.T) {
	for name, wrap := range map[string]func(*fakeCluster) Cluster{
		"brownout": func(c *fakeCluster) Cluster { return &holdingCluster{c, 6 * time.Second} },
		"failover": func(c *fakeCluster) Cluster { return &failingCluster{fakeCluster: c} },
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(1)
			group, offer := prepareOffer(t, cluster, "g")
			group.cluster = wrap(cluster)
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			lease, err := group.Lease(ctx, &offer, time.Hour)
			time.Sleep(releaseTimeout)
			described, describeErr := describeGroup(group)
			requireSuccess(t, describeErr)
			if !errors.Is(err, client.ErrUnavailable) || described.Partitions[0].IsLeased {
				t.Errorf("%s: the poll gave %q and %v, and left %+v; expected no lease", name, lease, err, described)
			}
		})
	}
}

func TestLeaseCommitsOnlyItsGroup(t *testing.T) {
	var groups [2]*Group
	var leases [2]string
	for index, name := range []string{"first", "second"} {
		group, offer := prepareOffer(t, newFakeCluster(1), name)
		lease, err := group.Lease(t.Context(), &offer, time.Hour)
		requireSuccess(t, err)
		groups[index], leases[index] = group, lease
	}
	if err := groups[0].Commit(t.Context(), leases[1]); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("the commit of %s in place of %s gave %v", leases[1], leases[0], err)
	}
	requireSuccess(t, groups[0].Delete(t.Context()))
	if err := groups[0].Commit(t.Context(), leases[0]); !errors.Is(err, client.ErrConditionFailed) ||
		!strings.Contains(err.Error(), "does not exist") {
		t.Errorf("the commit to a deleted group gave %v", err)
	}
}

func TestLeaseOfVersion5OutlastsTheUpgrade(t *testing.T) {
	group, offer := prepareOffer(t, newFakeCluster(1), "g")
	group.ClusterVersion = clusterversion.V5
	lease, err := group.Lease(t.Context(), &offer, time.Hour)
	if err != nil || strings.Count(lease, "-") != 1 {
		t.Errorf("the lease is %q with the error %v, expected a partition and a revision", lease, err)
	}
	group.ClusterVersion = clusterversion.V6
	requireSuccess(t, group.Commit(t.Context(), lease))
}
