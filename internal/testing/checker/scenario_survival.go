package checker

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/testing/checker/partition"
)

// No shard may wait in the scenarios of this file.

const (
	// lagDuration is too short for anyone to suspect the lagging follower.
	lagDuration    = 400 * time.Millisecond
	feedLossPeriod = 5 * time.Second
)

// deathIntervals separate the deaths of a shard's replicas, in the order of the trials.
var deathIntervals = []time.Duration{2 * time.Second, 20 * time.Second, 5 * time.Second, 10 * time.Second, 3 * time.Second}

// playLaggingSurvivor kills an owner and a follower that have just acknowledged writes without the other follower.
func playLaggingSurvivor(h *harness) {
	h.repeatOnTargets(nil, func(t *target) {
		cause := []string{"slowed", "newly added", "paused"}[t.trialIndex%3]
		failedNodes := t.selectNodes(roleOwner, rolePartner)
		restarted := failedNodes
		if cause == "newly added" {
			restarted = append(t.selectNodes(roleSurvivor), failedNodes...)
			t.replaceSurvivor()
		}
		trial := h.beginDeathTrial(t.name+", "+cause, failedNodes, func() time.Time { return t.killPairAheadOfSurvivor(cause == "slowed", cause == "paused") })
		trial.checkTakeoverOfAllShards(takeoverDeadline)
		t.requireRead()
		trial.resolve(0, func() {
			h.restartNodes(restarted...)
			h.healLinksAndBucket()
		})
	})
}

// replaceSurvivor kills the follower in that role, and gives the role to its successor.
func (t *target) replaceSurvivor() {
	previous := t.getNodeIDs(t.selectNodes(rolePartner, roleSurvivor))
	for start := t.signalNodes(syscall.SIGKILL, t.nodes[roleSurvivor]); t.isRunning(); t.sleep(pollInterval / 10) {
		shard := t.getShards()[t.shard]
		if added := t.findNodes(removeIDs(shard.Followers, previous)...); len(added) > 0 {
			t.nodes[roleSurvivor] = added[0]
			break
		} else if time.Since(start) > repairDeadline {
			t.abortOnError("replace a follower", fmt.Errorf("the shard is still %+v after %v", shard, repairDeadline))
		}
	}
	// A shard whose new epoch had not started would lose all three replicas.
	t.waitUntilWritable(time.Now(), nil)
}

// killPairAheadOfSurvivor returns the time from which the survivor can act.
func (t *target) killPairAheadOfSurvivor(isSlowed, isPaused bool) time.Time {
	pair, survivor := t.selectNodes(roleOwner, rolePartner), t.nodes[roleSurvivor]
	description := fmt.Sprint(t.getNodeIDs(pair[:1]), " to ", t.cluster.Nodes[survivor].ID)
	isLagging := func(from, to int) bool { return from == pair[0] && to == survivor }
	if isSlowed {
		t.identifyNodes()
		t.throttleLinks(description, isLagging, t.config.getSlowLinkRate())
	} else {
		// The kernel of a paused process would otherwise receive the entries for it.
		t.cutLinks(description, isLagging)
	}
	if isPaused {
		t.signalNodes(syscall.SIGSTOP, survivor)
	}
	t.sleep(lagDuration)
	if !t.checkWrite(t.owner, lagDuration) && t.isRunning() {
		t.addViolation(Timing, "%s: shard %d acknowledged no write within %v while one follower lagged", t.name, t.shard, lagDuration)
	}
	faultTime := t.signalNodes(syscall.SIGSTOP, pair...)
	t.network.SetRule(isLagging)
	if isPaused {
		return t.signalNodes(syscall.SIGCONT, survivor)
	}
	return faultTime
}

// playIsolatedMinority cuts off a shard's participants or random nodes, with or without their clients.
func playIsolatedMinority(h *harness) {
	h.repeatTrials(func(name string, index int) {
		shard, replicas := h.chooseShard()
		maxCount := (h.config.NodeCount - 1) / 2
		preferred := [][]int{append(replicas, h.findNodes(shard.Witnesses...)...), append(h.findNodes(h.getStatus().Controller), replicas...), nil}[index%3]
		var minority []int
		count := min(maxCount, 2+h.random.IntN(2*maxCount))
		for _, node := range append(preferred, h.random.Perm(h.config.NodeCount)...) {
			if len(minority) < count && !slices.Contains(minority, node) {
				minority = append(minority, node)
			}
		}
		rule := []partition.Rule{partition.Isolate(minority...), splitNodes(minority)}[index%2]
		t := h.beginDeathTrial(name, minority, func() time.Time { return h.cutLinks(fmt.Sprint("isolate ", h.getNodeIDs(minority)), rule) })
		// A client that reaches the minority can write there until the takeover.
		h.sleep(time.Duration(index%2) * takeoverDeadline)
		t.checkTakeoverOfAllShards(failoverDeadline)
		h.sleep(flushDeadline)
		t.resolve(0, func() { h.healLinksAndBucket() })
	})
}

// splitNodes returns the rule that cuts the links between side and the other nodes. Clients reach all nodes.
func splitNodes(side []int) partition.Rule {
	isIsolated := partition.Isolate(side...)
	return func(from, to int) bool {
		return from != partition.Clients && to != partition.Clients && isIsolated(from, to)
	}
}

// playSuccessiveDeaths kills a shard's three replicas in turn. Every second trial first loses a feed.
func playSuccessiveDeaths(h *harness) {
	h.repeatTrials(func(name string, index int) {
		shard, replicas := h.chooseShard()
		interval := deathIntervals[index/2%len(deathIntervals)]
		name = fmt.Sprintf("%s, deaths %v apart", name, interval)
		var failedNodes []int
		var probes sync.WaitGroup
		kill := func(description string, nodes ...int) {
			failedNodes = append(failedNodes, nodes...)
			faultTime := h.signalNodes(syscall.SIGSTOP, nodes...)
			probes.Go(func() {
				h.checkBound(name+": writable after "+description, h.waitUntilWritable(faultTime, nil), failoverDeadline)
			})
		}
		if index%2 == 1 {
			feed := h.cluster.Nodes[replicas[h.random.IntN(len(replicas))]].Feed
			kill("the loss of a feed", slices.DeleteFunc(h.listNodes(), func(node int) bool { return h.cluster.Nodes[node].Feed != feed })...)
			h.sleep(feedLossPeriod)
			replicas = h.findNodes(listReplicas(h.getShards()[shard.Shard])...)
		}
		for number, replica := range replicas {
			h.sleep(time.Duration(min(number, 1)) * interval)
			kill(fmt.Sprint("death ", number+1), replica)
		}
		probes.Wait()
		h.restartNodes(failedNodes...)
	})
}
