package checker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
	"github.com/wuhollow/qshard/internal/testing/verdict"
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
	h.Sleep(faultHoldDuration)
	// The fault stays until every shard is writable, so that healing cannot hide a missed takeover.
	h.waitUntilWritable(time.Now(), nil)
	heal()
	h.WaitUntilReady()
	h.CheckBound(name+": longest outage", closeWindow().getLongestOutage(nil), guarantee.FailoverDeadline)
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
		controller = h.FindNodes(h.GetStatus().Controller)
		if !slices.Contains(controller, replicas[0]) {
			return replicas[0], controller
		}
	}
}

func runIsolatedOwner(h *harness) {
	heal := func() { h.HealLinksAndBucket() }
	owner, _ := h.chooseOwner()
	h.holdFault("cut off from the bucket", func() { h.CutOffBucket(owner) }, heal)

	owner, _ = h.chooseOwner()
	id := h.Processes.Nodes[owner].ID
	var followers []string
	for _, shard := range h.GetShards() {
		if shard.Owner == id {
			followers = append(followers, shard.Followers...)
		}
	}
	followers = slices.Compact(slices.Sorted(slices.Values(followers)))
	h.holdFault("cut off from its followers", func() {
		h.CutLinks(fmt.Sprint(id, " from ", followers), separate(owner, h.FindNodes(followers...)))
	}, heal)

	owner, controller := h.chooseOwner()
	h.holdFault("cut off from the controller", func() {
		h.CutLinks(fmt.Sprint(h.Processes.Nodes[owner].ID, " from ", h.GetNodeIDs(controller)),
			separate(owner, controller))
	}, heal)
}

func runCacheFaults(h *harness) {
	// The first checkpoints give the caches something to hold.
	h.Sleep(15 * time.Second)
	node, _ := h.chooseOwner()
	var fileCount int
	h.holdFault("corrupt cache", func() {
		fileCount = h.CorruptCache(node)
		h.Sleep(faultHoldDuration / 2)
		// A new process has nothing in memory to hide the damage.
		h.SignalNodes(syscall.SIGKILL, node)
		fileCount += h.CorruptCache(node)
		h.RestartNodes(node)
	}, func() {})
	h.AddMeasurement("corrupt cache: damaged files", "%d", fileCount)

	node, _ = h.chooseOwner()
	var restore func()
	h.holdFault("full disk", func() { restore = h.FillDisk(node) }, func() { restore() })

	node, _ = h.chooseOwner()
	h.holdFault("unwritable cache", func() {
		restore = h.BlockCache(node)
		h.Sleep(faultHoldDuration / 2)
		h.RestartNodes(node)
	}, func() { restore() })
}

// runFalseDeath first declares one paused owner dead, which may lose nothing. It then declares
// all three replicas of a shard dead, which may lose what was not yet flushed.
func runFalseDeath(h *harness) {
	for _, failureCount := range []int{1, 3} {
		_, replicas := h.chooseShard()
		failedNodes := replicas[:failureCount]
		t := h.silenceNodes(fmt.Sprintf("%d paused", failureCount), failedNodes)
		t.checkTakeover(takeoverDeadline)
		t.resolve(guarantee.FlushDeadline, func() { h.declareDeadWrongly(4*time.Second, failedNodes...) })
		h.RestartNodes(failedNodes...)
	}
	h.WaitUntilReady()
}

// runPairReturn relies on the recorded workload's direct requests, which reach the pair without a
// proxy and so stand for the clients that are cut off with it.
func runPairReturn(h *harness) {
	h.repeatTrials(func(name string, index int) {
		_, replicas := h.chooseShard()
		pair := replicas[:2]
		t := h.beginDeathTrial(name, pair, func() time.Time {
			if index%3 == 0 {
				return h.SignalNodes(syscall.SIGSTOP, pair...)
			}
			if index%3 == 2 {
				h.CutOffBucket(pair...)
			}
			return h.CutLinks(fmt.Sprint("isolate ", h.GetNodeIDs(pair)), partition.Isolate(pair...))
		})
		t.checkTakeover(takeoverDeadline)
		h.Sleep(faultHoldDuration / 2)
		t.resolve(0, func() {
			h.SignalNodes(syscall.SIGCONT, pair...)
			h.HealLinksAndBucket()
		})
		h.Sleep(time.Second)
	})
}

func runFollowerFault(h *harness) {
	// The p99.9 is the third slowest write of a trial, so one collection of this process would decide it.
	defer bench.ReduceGarbageCollection()()
	h.repeatTrials(func(name string, index int) {
		_, replicas := h.chooseShard()
		follower, signal := replicas[1], []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL}[index%2]
		before := h.GetShards()
		followed := before.SelectShards(func(shard status.Shard) bool {
			return slices.Contains(shard.Followers, h.Processes.Nodes[follower].ID)
		})
		closeWindow := h.traffic.openWindow(followed)
		h.SignalNodes(signal, follower)
		h.Sleep(faultHoldDuration)
		h.waitUntilWritable(time.Now(), followed)
		w := closeWindow()
		latency := w.latency.Summarize()
		h.AddMeasurement(fmt.Sprintf("%s: shards of a follower that is %v", name, signal), "%v, of %d writes",
			latency, latency.Count)
		if latency.P999 > maxFollowerFaultMs {
			slowest := slices.MaxFunc(followed, func(a, b int) int { return cmp.Compare(w.outages[a], w.outages[b]) })
			h.AddViolation(verdict.Timing,
				"%s: p99.9 is %.2f ms while a follower is %v, the limit is %d ms; the slowest shard was %+v and is %+v",
				name, latency.P999, signal, maxFollowerFaultMs, before[slowest], h.GetShards()[slowest])
		}
		if signal == syscall.SIGSTOP {
			h.SignalNodes(syscall.SIGCONT, follower)
		} else {
			h.RestartNodes(follower)
		}
	})
}

// runDeadWitnesses makes an owner need a hedge when too few witnesses can accept it.
func runDeadWitnesses(h *harness) {
	h.repeatTrials(func(name string, _ int) {
		shard, replicas := h.chooseShard()
		witnesses := h.FindNodes(shard.Witnesses[:min(len(shard.Witnesses), 2)]...)
		t := h.silenceNodes(name, append(witnesses, replicas[1]))
		t.checkTakeover(guarantee.FailoverDeadline)
		t.resolve(guarantee.FlushDeadline, func() {
			h.SignalNodes(syscall.SIGCONT, replicas[1])
			h.RestartNodes(witnesses...)
		})
	})
}

func runPolicyChange(h *harness) {
	for range 2 {
		closeWindow := h.traffic.openWindow(nil)
		policy := h.switchCommitPolicy()
		h.RestartEachNode()
		w := closeWindow()
		h.AddMeasurement("rolling restart to "+policy, "%d writes failed; %v", w.failureCount, w.latency.Summarize())
		if actual := h.GetStatus().CommitPolicy; actual != policy && h.IsRunning() {
			h.AddViolation(verdict.Safety, "the commit policy is %q after a change to %q and a rolling restart",
				actual, policy)
		}
		_, replicas := h.chooseShard()
		h.runDeathTrial("owner and follower under "+policy, replicas[:2], takeoverDeadline)
		h.WaitUntilReady()
	}
}

// switchCommitPolicy changes the cluster to the other policy.
func (h *harness) switchCommitPolicy() string {
	policy := testcluster.PolicyInSync
	if h.config.CommitPolicy == testcluster.PolicyInSync {
		policy = testcluster.PolicyQuorum
	}
	h.LogEvent("change the commit policy to %s", policy)
	h.SetCommitPolicy(policy)
	return policy
}

// declareDeadWrongly declares paused nodes dead and resumes them after hold. They must then exit, and give no
// result before.
func (h *harness) declareDeadWrongly(hold time.Duration, nodes ...int) {
	h.ExpectExit(nodes...)
	h.DeclareDead(nodes...)
	h.Sleep(hold)
	h.SignalNodes(syscall.SIGCONT, nodes...)
	ctx, cancel := context.WithTimeout(h.Context, testcluster.RecoveryTimeout)
	defer cancel()
	for _, node := range nodes {
		_ = h.Processes.WaitForExit(ctx, node) // Any exit code will do.
	}
	h.AbortOnError("wait for the exit of nodes that were declared dead", ctx.Err())
}
