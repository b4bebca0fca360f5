package groups

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// holdingCluster applies each write at once, and acknowledges it after holdDuration.
type holdingCluster struct {
	fakeCluster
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
		cluster := &holdingCluster{fakeCluster{rows: map[string]record.Row{}}, 6 * time.Second}
		group, _ := New(cluster, "g", func(*change.Filter) *record.Error { return nil })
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
