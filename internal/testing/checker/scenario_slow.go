package checker

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// slowLinkDuration outlasts the failover deadline by enough for a growing queue to exceed it.
const slowLinkDuration = 25 * time.Second

// getSlowLinkRate returns about a quarter of the bytes a second that an owner sends to one peer. The
// minimum lets several frames through within the suspicion timeout, so the link is never silent.
func (c *Config) getSlowLinkRate() float64 {
	const followerCount, peerCount, minFramesPerSecond = 2, 8, 4
	writesPerSecond := c.Load.Rate / float64(c.NodeCount) * followerCount / peerCount
	return max(writesPerSecond/4, minFramesPerSecond) * float64(max(c.Load.ValueBytes, 1024))
}

// runSlowLinks slows links without silencing them, so frames keep arriving, each later than the last.
func runSlowLinks(h *harness) {
	owner, _ := h.chooseOwner()
	h.holdSlowLinks("slow links to all peers", func() (int, partition.Rule) {
		return owner, separate(owner, h.ListNodes())
	})

	_, replicas := h.chooseShard()
	h.holdSlowLinks("slow links to two followers", func() (int, partition.Rule) {
		return replicas[0], separate(replicas[0], replicas[1:])
	})

	shard, replicas := h.chooseShard()
	h.holdSlowLinks("slow links after a takeover", func() (int, partition.Rule) {
		h.SignalNodes(syscall.SIGSTOP, replicas[0])
		newOwner := max(h.Processes.FindNode(h.waitForNewOwner(shard.Shard, shard.Owner)), 0)
		return newOwner, partition.Isolate(newOwner)
	})
	h.RestartNodes(replicas[0])
	h.WaitUntilReady()
}

// holdSlowLinks throttles the links of the node that prepare selects. Every shard must be writable
// before they heal, and none may have an outage beyond the failover deadline.
func (h *harness) holdSlowLinks(name string, prepare func() (node int, rule partition.Rule)) {
	h.IdentifyNodes()
	closeWindow := h.traffic.openWindow(nil)
	node, rule := prepare()
	h.ThrottleLinks(fmt.Sprint(h.Processes.Nodes[node].ID, ": ", name), rule, h.config.getSlowLinkRate())
	h.Sleep(slowLinkDuration)
	if _, unwritable := h.probeShards(time.Now(), guarantee.FailoverDeadline, nil); len(unwritable) > 0 {
		h.AddViolation(verdict.Timing, "%s: %d shards are unwritable after %v, such as %+v",
			name, len(unwritable), slowLinkDuration+guarantee.FailoverDeadline, h.GetShards()[unwritable[0]])
	}
	h.waitUntilWritable(h.HealLinksAndBucket(), nil)
	// An outage is recorded when the load generator's next probe ends it.
	h.Sleep(time.Second)
	h.CheckBound(name+": longest outage", closeWindow().getLongestOutage(nil), guarantee.FailoverDeadline)
}

// waitForNewOwner returns the ID of the shard's next owner.
func (h *harness) waitForNewOwner(shard int, oldOwner string) (owner string) {
	h.WaitUntil("wait for a takeover", func(ctx context.Context) error {
		shards, err := h.Client.GetShards(ctx)
		if err != nil {
			return err
		}
		owner = shards[shard].Owner
		if owner == oldOwner {
			return fmt.Errorf("the shard is %+v", shards[shard])
		}
		return nil
	})
	return owner
}
