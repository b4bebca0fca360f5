package checker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	// takeoverDeadline applies where the survivors have enough information to recover.
	takeoverDeadline = 5 * time.Second
	repairDeadline   = 30 * time.Second
)

// deathTrial follows the shards through the simultaneous loss of several nodes.
type deathTrial struct {
	*harness
	name        string
	failedNodes []string
	before      testcluster.Placement
	faultTime   time.Time
	// waiting holds the shards that the design allows to wait for a failed node.
	waiting       []int
	endExemptions []func()
	closeWindow   func() *window
}

// beginDeathTrial calls inject, which must make the failed nodes silent.
func (h *harness) beginDeathTrial(name string, failedNodes []int, inject func() time.Time) *deathTrial {
	t := &deathTrial{
		harness: h, name: name, failedNodes: h.GetNodeIDs(failedNodes), before: h.GetShards(), waiting: []int{},
	}
	t.closeWindow = h.traffic.openWindow(nil)
	t.faultTime = inject()
	return t
}

func (h *harness) silenceNodes(name string, failedNodes []int) *deathTrial {
	return h.beginDeathTrial(name, failedNodes, func() time.Time {
		return h.SignalNodes(syscall.SIGSTOP, failedNodes...)
	})
}

// explainWait returns why shard may wait for the silent nodes, or "" if it must recover.
func explainWait(shard status.Shard, silentIDs []string) string {
	return guarantee.ExplainWait(listReplicas(shard), shard.Witnesses, silentIDs)
}

// checkTakeover requires that every shard is writable within limit or has a reason to wait.
func (t *deathTrial) checkTakeover(limit time.Duration) {
	slowest, unwritable := t.probeShards(t.faultTime, limit, nil)
	now := t.GetShards()
	late, reasonCounts := []int{}, map[string]int{}
	for _, shard := range unwritable {
		reason := explainWait(t.before[shard], t.failedNodes)
		if reason == "" {
			late = append(late, shard)
			t.AddViolation(verdict.Timing, "%s: a shard is unwritable %v after the loss of %v; it was %+v and is %+v",
				t.name, limit, t.failedNodes, t.before[shard], now[shard])
			continue
		}
		t.waiting = append(t.waiting, shard)
		reasonCounts[reason]++
	}
	t.endExemptions = []func(){t.exemptShards(t.faultTime, t.waiting)}
	if len(late) > 0 {
		slowest, _ = t.probeShards(t.faultTime, limit+guarantee.FailoverDeadline, late)
	}
	t.AddMeasurement(t.name, "writable after %v (limit %v); %d shards late, %d waiting",
		verdict.RoundDuration(slowest), limit, len(late), len(t.waiting))
	for _, reason := range slices.Sorted(maps.Keys(reasonCounts)) {
		t.AddMeasurement(t.name+": waiting", "%d shards %s", reasonCounts[reason], reason)
	}
	if outage := t.closeWindow().getLongestOutage(unwritable); outage > limit {
		t.AddViolation(verdict.Timing, "%s: a shard that took a write was then unwritable for %v, the limit is %v",
			t.name, verdict.RoundDuration(outage), limit)
	}
	t.checkWaitingStatus()
}

// checkTakeoverOfAllShards is checkTakeover for faults after which no shard may wait.
func (t *deathTrial) checkTakeoverOfAllShards(limit time.Duration) {
	t.checkTakeover(limit)
	if len(t.waiting) > 0 {
		t.AddViolation(verdict.Safety, "%s: %d shards wait for %v, such as %+v",
			t.name, len(t.waiting), t.failedNodes, t.before[t.waiting[0]])
	}
}

// checkWaitingStatus requires that the waiting shards name the failed nodes that they wait for.
func (t *deathTrial) checkWaitingStatus() {
	t.WaitUntil("see for whom shards wait", func(ctx context.Context) error {
		shards, err := t.Client.GetShards(ctx)
		for _, shard := range shards {
			isNamed := shard.State == status.ShardWaiting && len(shard.WaitingFor) > 0 &&
				len(removeIDs(shard.WaitingFor, t.failedNodes)) == 0
			if _, isWaiting := slices.BinarySearch(t.waiting, shard.Shard); isWaiting && !isNamed &&
				shard.State != status.ShardServing {
				return fmt.Errorf("the status of a shard that waits for some of %v is %+v", t.failedNodes, shard)
			}
		}
		return err
	})
}

// resolve calls release, which must bring the failed nodes back or prove them dead, and requires that
// the waiting shards resume. They may lose the writes of the last lossWindow before the fault, if
// they report it. No other shard may lose anything.
func (t *deathTrial) resolve(lossWindow time.Duration, release func()) {
	if lossWindow > 0 {
		t.endExemptions = append(t.endExemptions, t.losses.allowed.begin(t.faultTime.Add(-lossWindow), t.waiting))
	}
	release()
	for _, end := range t.endExemptions {
		end()
	}
	if len(t.waiting) > 0 {
		t.CheckBound(t.name+": waiting shards resume", t.waitUntilWritable(time.Now(), t.waiting),
			guarantee.FailoverDeadline)
		t.collectLossReports()
	}
}

// runDeathTrial silences the failed nodes, checks the takeover, and only then replaces their processes.
func (h *harness) runDeathTrial(name string, failedNodes []int, limit time.Duration) {
	t := h.silenceNodes(name, failedNodes)
	t.checkTakeover(limit)
	h.Sleep(time.Second)
	t.resolve(guarantee.FlushDeadline, func() { h.RestartNodes(failedNodes...) })
}

// repeatTrials stops early only if the scenario is aborted.
func (h *harness) repeatTrials(run func(name string, index int)) {
	for index := 0; index < h.config.TrialCount && h.IsRunning(); index++ {
		run(fmt.Sprint("trial ", index+1), index)
	}
	h.WaitUntilReady()
}

func runCorrelatedLoss(h *harness) {
	shards := h.WaitUntilSettled()
	feed := h.Processes.Nodes[h.random.IntN(h.config.NodeCount)].Feed
	var racks []string
	var failedNodes []int
	for index, node := range h.Processes.Nodes {
		if node.Feed == feed && len(racks) < 2 && !slices.Contains(racks, node.Rack) {
			racks = append(racks, node.Rack)
		}
		if slices.Contains(racks, node.Rack) {
			failedNodes = append(failedNodes, index)
		}
	}
	if len(racks) < 2 {
		h.AbortOnError("choose two racks", fmt.Errorf("feed %s has only the racks %v", feed, racks))
	}
	h.focusOn(shards.SelectOwnedBy(h.GetNodeIDs(failedNodes)))
	t := h.silenceNodes(fmt.Sprintf("racks %v of feed %s", racks, feed), failedNodes)
	t.checkTakeoverOfAllShards(guarantee.FailoverDeadline)
	h.Sleep(guarantee.FlushDeadline)
	t.resolve(0, func() { h.RestartNodes(failedNodes...) })
	h.WaitUntilReady()
}

// chooseFailedNodes adds random nodes to chosen until there are five, or fewer in a small cluster.
func (h *harness) chooseFailedNodes(chosen []int, spared ...int) []int {
	failureCount := min(max(h.config.NodeCount-minNodeCount-1, 2), 5)
	for _, node := range h.random.Perm(h.config.NodeCount) {
		if len(chosen) < failureCount && !slices.Contains(chosen, node) && !slices.Contains(spared, node) {
			chosen = append(chosen, node)
		}
	}
	return chosen
}

func runRecoveryStorm(h *harness) {
	_, replicas := h.chooseShard()
	oldOwner := replicas[0]
	h.waitUntilRepaired(h.SignalNodes(syscall.SIGSTOP, oldOwner), []int{oldOwner}, nil)
	h.ImpairBucket("300 writes and 500 reads a second", setLowLimits)
	h.Sleep(time.Second)
	failedNodes := h.chooseFailedNodes(h.FindNodes(h.GetStatus().Controller), oldOwner)
	t := h.silenceNodes("storm", failedNodes)
	h.Sleep(500 * time.Millisecond)
	h.SignalNodes(syscall.SIGCONT, oldOwner)
	t.checkTakeover(takeoverDeadline)
	h.CheckBound("storm: back at three replicas", h.waitUntilRepaired(t.faultTime, failedNodes, t.waiting),
		repairDeadline)
	t.resolve(guarantee.FlushDeadline, func() {
		returning, declared := failedNodes[:len(failedNodes)/2], failedNodes[len(failedNodes)/2:]
		h.SignalNodes(syscall.SIGKILL, declared...)
		h.RestartNodes(returning...)
		h.DeclareDead(declared...)
	})
	h.HealLinksAndBucket()
	h.RestartNodes(failedNodes[len(failedNodes)/2:]...)
	h.WaitUntilReady()
}

// waitUntilRepaired returns the time from faultTime until all but the waiting shards have three
// current replicas outside the failed nodes.
func (h *harness) waitUntilRepaired(faultTime time.Time, failedNodes, waiting []int) time.Duration {
	ids := h.GetNodeIDs(failedNodes)
	h.WaitUntil("restore three replicas", func(ctx context.Context) error {
		shards, err := h.Client.GetShards(ctx)
		if err != nil {
			return err
		}
		for _, shard := range shards {
			isRepaired := shard.State == status.ShardServing && len(removeIDs(listReplicas(shard), ids)) == 3
			if _, isWaiting := slices.BinarySearch(waiting, shard.Shard); !isWaiting && !isRepaired {
				return fmt.Errorf("a shard is %+v", shard)
			}
		}
		cluster, err := h.Client.GetStatus(ctx)
		if cluster.Shards.UnderReplicated > len(waiting) {
			return fmt.Errorf("shards are %+v", cluster.Shards)
		}
		return err
	})
	return time.Since(faultTime)
}

func runLastHolder(h *harness) {
	// A waiting shard may lose only writes that had not reached the third replica. That replica is
	// healthy, so those are the last few, well inside the owner's flush interval.
	const lossWindow = 250 * time.Millisecond
	_, replicas := h.chooseShard()
	t := h.silenceNodes("owner and follower", replicas[:2])
	// The kill is on time even if checkTakeover waits for late shards.
	timer := time.AfterFunc(guarantee.FlushDeadline, func() { _ = h.Processes.Signal(replicas[2], syscall.SIGKILL) })
	defer timer.Stop()
	t.checkTakeover(takeoverDeadline)
	h.SleepUntil(t.faultTime.Add(guarantee.FlushDeadline))
	h.SignalNodes(syscall.SIGKILL, replicas[2])
	h.Sleep(2 * time.Second)
	t.resolve(lossWindow, func() { h.RestartNodes(replicas...) })
	h.WaitUntilReady()
}

func runPairDeath(h *harness) {
	h.repeatTrials(func(name string, _ int) {
		_, replicas := h.chooseShard()
		h.runDeathTrial(name, replicas[:2], takeoverDeadline)
	})
}

func runFiveDeaths(h *harness) {
	h.repeatTrials(func(name string, _ int) {
		shards, failedNodes := h.WaitUntilSettled(), h.chooseFailedNodes(nil)
		h.focusOn(shards.SelectOwnedBy(h.GetNodeIDs(failedNodes)))
		h.runDeathTrial(name, failedNodes, takeoverDeadline)
	})
}
