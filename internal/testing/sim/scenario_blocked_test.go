package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Each frame takes seconds, so no link is silent, and the owners exceed the budget of evictions for slow links.
func TestOwnersWithBlockedLinksAreReplacedInTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		ownerCount, bytesPerSecond int
		throttlesInbound           bool
	}{{2, 300, false}, {2, 5000, true}, {2, 15_000, true}, {3, 9000, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			settings := NewSettings(7)
			settings.Seed, settings.ShardCount = 1, 14
			c := startCluster(t, settings)
			nodes := c.listOtherNodes([]*Node{c.GetController().Node})[:test.ownerCount]
			c.Throttle(nodes, c.Nodes, test.bytesPerSecond)
			if test.throttlesInbound {
				c.Throttle(c.Nodes, nodes, test.bytesPerSecond)
			}
			// The evicted owners return within this time.
			if outage := measureLargeWriteOutage(c, 3*FailoverDeadline); outage > FailoverDeadline {
				t.Errorf("a shard acknowledged no write for %v, expected at most %v", outage, FailoverDeadline)
			}
		})
	}
}

// measureLargeWriteOutage writes 30 KB a second to each shard, and returns the longest time without an acknowledgement.
func measureLargeWriteOutage(c *Cluster, duration time.Duration) (outage time.Duration) {
	startedAt, acknowledgedAt := c.Now(), map[record.ShardID]time.Duration{}
	for ; c.Now() < startedAt+duration && c.Err() == nil; c.RunFor(time.Second) {
		for _, shard := range c.listShards() {
			outage = max(outage, c.Now()-max(startedAt, acknowledgedAt[shard]))
			call := c.NewPut(c.FindAccount(shard, 1), "key", strings.Repeat("v", 30_000))
			call.onDone = func() {
				if call.IsOK() {
					acknowledgedAt[shard] = c.Now()
				}
			}
			c.client.Start(call, 5*time.Second)
		}
	}
	return outage
}
