package checker

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/partition"
)

const (
	// faultHoldDuration outlasts the flush deadline, so that a missed flush shows.
	faultHoldDuration  = 8 * time.Second
	maxFollowerFaultMs = 20
)

// holdFault reports the longest outage from inject until the cluster is ready again after heal.
func (h *harness) holdFault(name string, inject func(), heal func()) {
	closeWindow := h.traffic.openWindow(nil)
	inject()
	h.sleep(faultHoldDuration)
	// The fault stays until every shard is writable, so that healing cannot hide a missed takeover.
	h.waitUntilWritable(time.Now(), nil)
	heal()
	h.waitUntilReady()
	h.checkBound(name+": longest outage", closeWindow().getLongestOutage(nil), failoverDeadline)
}

// separate returns the rule that cuts, both ways, the links between node and others.
func separate(node int, others []int) partition.Rule {
	return func(from, to int) bool {
		return from == node && slices.Contains(others, to) || to == node && slices.Contains(others, from)
	}
}

// chooseOwner returns an owner that is not the controller, and the controller.
func (h *harness) chooseOwner() (owner int, controller []int) {
	for {
		_, replicas := h.chooseShard()
		if controller = h.findNodes(h.getStatus().Controller); !slices.Contains(controller, replicas[0]) {
			return replicas[0], controller
		}
	}
}

func playIsolatedOwner(h *harness) {
	heal := func() { h.healLinksAndBucket() }
	owner, _ := h.chooseOwner()
	h.holdFault("cut off from the bucket", func() { h.cutOffBucket(owner) }, heal)

	owner, _ = h.chooseOwner()
	id := h.cluster.Nodes[owner].ID
	var followers []string
	for _, shard := range h.getShards() {
		if shard.Owner == id {
			followers = append(followers, shard.Followers...)
		}
	}
	followers = slices.Compact(slices.Sorted(slices.Values(followers)))
	h.holdFault("cut off from its followers", func() {
		h.cutLinks(fmt.Sprint(id, " from ", followers), separate(owner, h.findNodes(followers...)))
	}, heal)

	owner, controller := h.chooseOwner()
	h.holdFault("cut off from the controller", func() {
		h.cutLinks(fmt.Sprint(h.cluster.Nodes[owner].ID, " from ", h.getNodeIDs(controller)), separate(owner, controller))
	}, heal)
}

func playCacheFaults(h *harness) {
	// The first checkpoints give the caches something to hold.
	h.sleep(15 * time.Second)
	node, _ := h.chooseOwner()
	var fileCount int
	h.holdFault("corrupt cache", func() {
		fileCount = h.corruptCache(node)
		h.sleep(faultHoldDuration / 2)
		// A new process has nothing in memory to hide the damage.
		h.signalNodes(syscall.SIGKILL, node)
		fileCount += h.corruptCache(node)
		h.restartNodes(node)
	}, func() {})
	h.addFigure("corrupt cache: damaged files", "%d", fileCount)

	node, _ = h.chooseOwner()
	var restore func()
	h.holdFault("full disk", func() { restore = h.fillDisk(node) }, func() { restore() })

	node, _ = h.chooseOwner()
	h.holdFault("unwritable cache", func() {
		restore = h.blockCache(node)
		h.sleep(faultHoldDuration / 2)
		h.restartNodes(node)
	}, func() { restore() })
}

// playFalseDeath first declares one paused owner dead, which may lose nothing. It then declares
// all three replicas of a shard dead, which may lose what was not yet flushed.
func playFalseDeath(h *harness) {
	for _, failureCount := range []int{1, 3} {
		_, replicas := h.chooseShard()
		failedNodes := replicas[:failureCount]
		t := h.silenceNodes(fmt.Sprintf("%d paused", failureCount), failedNodes)
		t.checkTakeover(takeoverDeadline)
		t.resolve(flushDeadline, func() { h.declareDeadWrongly(4*time.Second, t.waiting, failedNodes...) })
		h.restartNodes(failedNodes...)
	}
	h.waitUntilReady()
}

// playPairReturn relies on the recorded workload's direct requests, which reach the pair without a
// proxy and so play the clients that are cut off with it.
func playPairReturn(h *harness) {
	h.repeatTrials(func(name string, index int) {
		_, replicas := h.chooseShard()
		pair := replicas[:2]
		t := h.beginDeathTrial(name, pair, func() time.Time {
			if index%3 == 0 {
				return h.signalNodes(syscall.SIGSTOP, pair...)
			}
			if index%3 == 2 {
				h.cutOffBucket(pair...)
			}
			return h.cutLinks(fmt.Sprint("isolate ", h.getNodeIDs(pair)), partition.Isolate(pair...))
		})
		t.checkTakeover(takeoverDeadline)
		h.sleep(faultHoldDuration / 2)
		t.resolve(0, func() {
			h.signalNodes(syscall.SIGCONT, pair...)
			h.healLinksAndBucket()
		})
		h.sleep(time.Second)
	})
}

func playFollowerFault(h *harness) {
	h.repeatTrials(func(name string, index int) {
		_, replicas := h.chooseShard()
		follower, signal := replicas[1], []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL}[index%2]
		before := h.getShards()
		followed := before.selectShards(func(shard status.Shard) bool {
			return slices.Contains(shard.Followers, h.cluster.Nodes[follower].ID)
		})
		closeWindow := h.traffic.openWindow(followed)
		h.signalNodes(signal, follower)
		h.sleep(faultHoldDuration)
		h.waitUntilWritable(time.Now(), followed)
		w := closeWindow()
		latency := w.latency.Summarize()
		h.addFigure(fmt.Sprintf("%s: shards of a follower that is %v", name, signal), "%v, of %d writes", latency, latency.Count)
		if latency.P999 > maxFollowerFaultMs {
			slowest := slices.MaxFunc(followed, func(a, b int) int { return cmp.Compare(w.outages[a], w.outages[b]) })
			h.addViolation(Timing, "%s: p99.9 is %.2f ms while a follower is %v, the limit is %d ms; the slowest shard was %+v and is %+v",
				name, latency.P999, signal, maxFollowerFaultMs, before[slowest], h.getShards()[slowest])
		}
		if signal == syscall.SIGSTOP {
			h.signalNodes(syscall.SIGCONT, follower)
		} else {
			h.restartNodes(follower)
		}
	})
}

// playDeadWitnesses makes an owner need a hedge when too few witnesses can accept it.
func playDeadWitnesses(h *harness) {
	h.repeatTrials(func(name string, _ int) {
		shard, replicas := h.chooseShard()
		witnesses := h.findNodes(shard.Witnesses[:min(len(shard.Witnesses), 2)]...)
		t := h.silenceNodes(name, append(witnesses, replicas[1]))
		t.checkTakeover(failoverDeadline)
		t.resolve(flushDeadline, func() {
			h.signalNodes(syscall.SIGCONT, replicas[1])
			h.restartNodes(witnesses...)
		})
	})
}

func playPolicyChange(h *harness) {
	for range 2 {
		policy := h.switchCommitPolicy()
		closeWindow := h.traffic.openWindow(nil)
		for _, node := range h.listNodes() {
			h.stopGracefully(node)
			h.restartNodes(node)
			h.waitUntilReady()
		}
		w := closeWindow()
		h.addFigure("rolling restart to "+policy, "%d writes failed; %v", w.failureCount, w.latency.Summarize())
		if actual := h.getStatus().CommitPolicy; actual != policy && h.isRunning() {
			h.addViolation(Safety, "the commit policy is %q after every node restarted with %q", actual, policy)
		}
		_, replicas := h.chooseShard()
		h.runDeathTrial("owner and follower under "+policy, replicas[:2], takeoverDeadline)
		h.waitUntilReady()
	}
}

// switchCommitPolicy selects the other policy for the nodes that start from now on.
func (h *harness) switchCommitPolicy() string {
	policy := PolicyInSync
	if h.config.CommitPolicy == PolicyInSync {
		policy = PolicyQuorum
	}
	h.logEvent("nodes now start with the commit policy %s", policy)
	h.setCommitPolicy(policy)
	return policy
}
