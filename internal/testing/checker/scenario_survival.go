package checker

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/testcluster/partition"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// No shard may wait in the scenarios of this file.

const (
	// lagDuration is too short for anyone to suspect the lagging follower.
	lagDuration    = 400 * time.Millisecond
	feedLossPeriod = 5 * time.Second
)

// deathIntervals separate the deaths of a shard's replicas, in the order of the trials.
var deathIntervals = []time.Duration{
	2 * time.Second, 20 * time.Second, 5 * time.Second, 10 * time.Second, 3 * time.Second,
}

// runLaggingSurvivor kills an owner and a follower that have just acknowledged writes without the other follower.
func runLaggingSurvivor(h *harness) {
	h.repeatOnTargets(nil, func(t *target) {
		cause := []string{"slowed", "newly added", "paused"}[t.trialIndex%3]
		failedNodes := t.selectNodes(roleOwner, rolePartner)
		restarted := failedNodes
		if cause == "newly added" {
			restarted = append(t.selectNodes(roleSurvivor), failedNodes...)
			t.replaceSurvivor()
		}
		trial := h.beginDeathTrial(t.name+", "+cause, failedNodes, func() time.Time {
			return t.killPairAheadOfSurvivor(cause == "slowed", cause == "paused")
		})
		trial.checkTakeoverOfAllShards(takeoverDeadline)
		t.requireRead()
		trial.resolve(0, func() {
			h.RestartNodes(restarted...)
			h.HealLinksAndBucket()
		})
	})
}

// replaceSurvivor kills the follower in that role, and gives the role to its replacement.
func (t *target) replaceSurvivor() {
	previous := t.GetNodeIDs(t.selectNodes(rolePartner, roleSurvivor))
	for start := t.SignalNodes(syscall.SIGKILL,
		t.nodes[roleSurvivor]); t.IsRunning(); t.Sleep(testcluster.PollInterval / 10) {
		shard := t.GetShards()[t.shard]
		if added := t.FindNodes(removeIDs(shard.Followers, previous)...); len(added) > 0 {
			t.nodes[roleSurvivor] = added[0]
			break
		} else if time.Since(start) > repairDeadline {
			t.AbortOnError("replace a follower", fmt.Errorf("the shard is still %+v after %v", shard, repairDeadline))
		}
	}
	// A shard whose new epoch had not started would lose all three replicas.
	t.waitUntilWritable(time.Now(), nil)
}

// killPairAheadOfSurvivor returns the time from which the survivor can act.
func (t *target) killPairAheadOfSurvivor(isSlowed, isPaused bool) time.Time {
	pair, survivor := t.selectNodes(roleOwner, rolePartner), t.nodes[roleSurvivor]
	description := fmt.Sprint(t.GetNodeIDs(pair[:1]), " to ", t.Processes.Nodes[survivor].ID)
	isLagging := func(from, to int) bool { return from == pair[0] && to == survivor }
	if isSlowed {
		t.IdentifyNodes()
		t.ThrottleLinks(description, isLagging, t.config.getSlowLinkRate())
	} else {
		// The kernel of a paused process would otherwise receive the entries for it.
		t.CutLinks(description, isLagging)
	}
	if isPaused {
		t.SignalNodes(syscall.SIGSTOP, survivor)
	}
	t.Sleep(lagDuration)
	if !t.checkWrite(t.owner, lagDuration) && t.IsRunning() {
		t.AddViolation(verdict.Timing, "%s: shard %d acknowledged no write within %v while one follower lagged",
			t.name, t.shard, lagDuration)
	}
	faultTime := t.SignalNodes(syscall.SIGSTOP, pair...)
	t.Network.SetRule(isLagging)
	if isPaused {
		return t.SignalNodes(syscall.SIGCONT, survivor)
	}
	return faultTime
}

// runIsolatedMinority cuts off a shard's participants or random nodes, with or without their clients.
func runIsolatedMinority(h *harness) {
	h.repeatTrials(func(name string, index int) {
		shard, replicas := h.chooseShard()
		maxCount := (h.config.NodeCount - 1) / 2
		preferred := [][]int{append(replicas, h.FindNodes(shard.Witnesses...)...),
			append(h.FindNodes(h.GetStatus().Controller), replicas...), nil}[index%3]
		var minority []int
		count := min(maxCount, 2+h.random.IntN(2*maxCount))
		for _, node := range append(preferred, h.random.Perm(h.config.NodeCount)...) {
			if len(minority) < count && !slices.Contains(minority, node) {
				minority = append(minority, node)
			}
		}
		rule := []partition.Rule{partition.Isolate(minority...), splitNodes(minority)}[index%2]
		t := h.beginDeathTrial(name, minority, func() time.Time {
			return h.CutLinks(fmt.Sprint("isolate ", h.GetNodeIDs(minority)), rule)
		})
		// A client that reaches the minority can write there until the takeover.
		h.Sleep(time.Duration(index%2) * takeoverDeadline)
		t.checkTakeoverOfAllShards(guarantee.FailoverDeadline)
		h.Sleep(guarantee.FlushDeadline)
		t.resolve(0, func() { h.HealLinksAndBucket() })
	})
}

// splitNodes returns the rule that cuts the links between side and the other nodes. Clients reach all nodes.
func splitNodes(side []int) partition.Rule {
	isIsolated := partition.Isolate(side...)
	return func(from, to int) bool {
		return from != partition.Clients && to != partition.Clients && isIsolated(from, to)
	}
}

// runSuccessiveDeaths kills a shard's three replicas in turn. Every second trial first loses a feed.
func runSuccessiveDeaths(h *harness) {
	h.repeatTrials(func(name string, index int) {
		shard, replicas := h.chooseShard()
		interval := deathIntervals[index/2%len(deathIntervals)]
		name = fmt.Sprintf("%s, deaths %v apart", name, interval)
		var failedNodes []int
		var probes sync.WaitGroup
		kill := func(description string, nodes ...int) {
			failedNodes = append(failedNodes, nodes...)
			faultTime := h.SignalNodes(syscall.SIGSTOP, nodes...)
			probes.Go(func() {
				h.CheckBound(name+": writable after "+description, h.waitUntilWritable(faultTime, nil),
					guarantee.FailoverDeadline)
			})
		}
		if index%2 == 1 {
			feed := h.Processes.Nodes[replicas[h.random.IntN(len(replicas))]].Feed
			kill("the loss of a feed", slices.DeleteFunc(h.ListNodes(), func(node int) bool {
				return h.Processes.Nodes[node].Feed != feed
			})...)
			h.Sleep(feedLossPeriod)
			replicas = h.FindNodes(listReplicas(h.GetShards()[shard.Shard])...)
		}
		for number, replica := range replicas {
			h.Sleep(time.Duration(min(number, 1)) * interval)
			kill(fmt.Sprint("death ", number+1), replica)
		}
		probes.Wait()
		h.RestartNodes(failedNodes...)
	})
}
