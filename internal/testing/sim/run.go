package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// restartDelay is how long a supervisor takes to replace a process that has exited.
	restartDelay = 500 * time.Millisecond
	// quietPeriod is longer than any interval at which a node may have background work.
	quietPeriod  = 25 * time.Second
	quietTimeout = 5 * time.Minute
	// suspicionWindow covers a map that was planned before a silent death could be suspected.
	suspicionWindow = 2 * peer.SilenceTimeout
)

// Result is the outcome of one seed.
type Result struct {
	// Err is nil if every check passed. Its text ends with the command that replays the seed.
	Err       error
	TraceHash uint64
	Coverage  Coverage
	// SimulatedTime is the virtual time that the run took.
	SimulatedTime time.Duration
}

// run is the sequence of phases that every seed goes through.
type run struct {
	*Cluster
	load *workload
	// silent processes are neither restarted nor declared dead.
	silent []*Process
}

// RunSeed simulates the cluster, workload and faults that seed selects. A readable trace goes to
// traceOutput unless it is nil.
func RunSeed(seed uint64, traceOutput io.Writer) Result {
	c := NewCluster(drawSettings(seed), traceOutput)
	defer c.Close()
	c.tracef("settings %+v", c.Settings)
	r := &run{Cluster: c, load: startWorkload(c)}
	for _, phase := range []func(){r.injectFaults, r.recover, r.maybeSilenceNodes, r.maybeCutOffOwner, r.maybeQuiesce, r.coldStart} {
		if c.violation == nil {
			phase()
		}
	}
	result := Result{TraceHash: c.GetTraceHash(), Coverage: c.Coverage, SimulatedTime: c.now}
	if err := c.Err(); err != nil {
		result.Err = fmt.Errorf("seed %d: %w\nreplay: go run ./cmd/qshard-sim --first-seed %d --trace", seed, err, seed)
	}
	return result
}

func (r *run) injectFaults() {
	if r.drawChance(0.9) {
		r.RequireWritable()
	}
	i := startInjector(r.Cluster)
	r.onExit = i.scheduleReplacement
	r.RunFor(r.drawDuration(4*time.Second, 24*time.Second))
	i.repairAll()
}

// recover does what an operator must do after the faults, and then demands P5.
func (r *run) recover() {
	r.onExit = func(p *Process) { r.After(restartDelay, func() { r.replace(p) }) }
	isIntact := !slices.ContainsFunc(r.processes, func(p *Process) bool { return p.isEnded || p.isTargeted() || p.Node.port > 0 })
	if isIntact && r.GetOwner(0) != nil && r.Settings.DeclareDeadAfter == 0 && r.drawChance(0.5) {
		r.silence(PathSilentNode, r.GetOwner(0))
	}
	for _, p := range slices.Clone(r.processes) {
		if !p.isEnded && p != p.Node.Process {
			p.Stop()
		} else if p.isEnded && !slices.Contains(r.silent, p) {
			r.replace(p)
		}
	}
	r.operate()
	r.RequireWritable()
	r.endSilence()
	r.RequireReady()
}

// operate is an operator who watches the map. It declares an ended process dead unless its
// successor proves that, and restarts a drained node, because only that gives it shards again.
func (r *run) operate() {
	for _, member := range r.GetMap().Members {
		switch p := r.byIncarnation[member.Incarnation]; {
		case p.isEnded && p.address != p.Node.Process.address:
			r.DeclareDead(p, 0)
		case member.IsDecommissioned && !p.isEnded && !p.isStopRequested:
			p.Stop()
		}
	}
	r.After(restartDelay, r.operate)
}

// replace gives the node of an ended process a running one.
func (r *run) replace(p *Process) {
	if p == p.Node.Process {
		drawOne(r.random, p.Node.Restart, p.Node.Restart, p.Node.Restart, p.Node.RestartElsewhere)()
	}
}

func (r *run) silence(path Path, victims ...*Process) {
	r.Coverage[path]++
	for _, p := range victims {
		p.CrashSilently()
	}
	r.silent = victims
}

// endSilence replaces the silent processes, after checking that the others need no help.
func (r *run) endSilence() {
	if len(r.silent) > 0 && len(r.Nodes)-len(r.silent) >= 3 {
		r.RequireReady()
	}
	for _, p := range r.silent {
		r.replace(p)
	}
	r.silent = nil
}

// isSettled reports whether every shard depends only on processes that serve, and that no
// operator's request in flight can take away.
func (r *run) isSettled() bool {
	return r.GetStatus().MapVersion == r.GetMap().Version && !slices.ContainsFunc(r.GetMap().Shards, func(shard clustermap.Shard) bool {
		participants := shard.Current().Participants()
		return shard.DurableEpoch != shard.Current().Epoch ||
			slices.ContainsFunc(r.findProcesses(participants[:]), func(p *Process) bool { return !p.isServing() || p.isTargeted() })
	})
}

// maybeCutOffOwner demands P5 while one owner runs on with a fault that does not end.
func (r *run) maybeCutOffOwner() {
	if !r.drawChance(0.25) || !r.isSettled() {
		return
	}
	r.Coverage[PathCutOffOwner]++
	owner := r.GetOwner(0)
	side := []*Node{owner.Node}
	others := drawOne(r.random, r.listOtherNodes(side), listNodes(r.GetFollowers(0)), []*Node{r.GetController().Node})
	var repair func()
	switch r.random.IntN(7) {
	case 0:
		owner.Pause()
		repair = owner.Resume
	case 1:
		repair = r.PartitionOneWay(side, others).Heal
	case 2:
		repair = r.PartitionOneWay(others, side).Heal
	case 3:
		r.tracef("%v loses the bucket", owner)
		repair = r.InterceptRequests(func(request *BucketRequest) Action {
			if request.Process == owner {
				return Drop
			}
			return Pass
		}).Remove
	case 4:
		repair = r.Throttle(side, others, drawOne(r.random, 300, 1000, 5000))
	default:
		repair = r.Partition(side, others).Heal
	}
	// The owner may accept writes at first, and the cluster must not relapse later.
	for range 2 {
		r.RunFor(r.drawDuration(0, logstream.FlushDeadline))
		r.RequireWritable()
	}
	repair()
	r.RequireWritable()
	r.RequireReady()
}

// maybeSilenceNodes demands P5 without any operator: after one death, or after two under in-sync.
func (r *run) maybeSilenceNodes() {
	if !r.drawChance(0.4) {
		return
	}
	r.RunFor(r.drawDuration(0, time.Second))
	// A map that is already on its way may leave a shard without witnesses.
	survivesTwo := !r.checker.isMapChanging
	for shard := range record.ShardID(r.Settings.ShardCount) {
		survivesTwo = survivesTwo && r.GetConfig(shard).IsInSync()
	}
	switch first := drawOne(r.random, r.GetOwner(0), r.GetOwner(0), r.GetController()); {
	case !r.isSettled():
		return
	case survivesTwo:
		second := drawOne(r.random, append(r.GetFollowers(0), drawOne(r.random, r.Nodes...).Process)...)
		r.silencePair(first, second)
	default:
		r.silence(PathSilentNode, first)
	}
	r.RequireWritable()
	r.endSilence()
	r.RequireReady()
}

// silencePair restarts the two only if a map takes their shard's witnesses before they can be suspected,
// and leaves them its owner and a follower. Such a shard must wait for them. The deadline of P5 runs on.
func (r *run) silencePair(first, second *Process) {
	r.silence(PathSilentPair, slices.Compact([]*Process{first, second})...)
	r.checker.quorumPairs = nil
	r.After(suspicionWindow, func() {
		if slices.ContainsFunc(r.checker.quorumPairs, func(pair [2]clustermap.Incarnation) bool {
			return slices.Contains(pair[:], first.Incarnation) && slices.Contains(pair[:], second.Incarnation) && first != second
		}) {
			r.tracef("a shard lost its witnesses before %v and %v were suspected", first, second)
			r.replace(first)
			r.replace(second)
		}
	})
}

// maybeQuiesce demands that an idle cluster collects its garbage and then leaves the bucket alone.
func (r *run) maybeQuiesce() {
	if !r.drawChance(0.1) {
		return
	}
	r.load.isPaused = true
	if !r.pollUntil(quietTimeout, func() bool { return r.now-r.bucket.lastRequestAt > quietPeriod }) {
		r.failf("P5", "the cluster still uses the bucket %v after the last write", quietTimeout)
	}
	for index, shard := range r.GetMap().Shards {
		if len(shard.Configs) > 1 {
			r.failf("P5", "the quiet cluster keeps %d configurations of shard %d", len(shard.Configs), index)
		}
	}
	for _, key := range r.ListKeys(logstream.KeyPrefix) {
		// A PUT that lands after the deletion of its segment is found only by a later listing.
		if id, sequence, isSlot := parseSlotKey(key); isSlot && r.checker.getStream(id).isUncollected(sequence) {
			r.failf("P5", "the quiet cluster keeps the segment %s of %v", key, r.byIncarnation[id])
		}
	}
	r.Coverage[PathQuiet]++
	r.load.isPaused = false
	r.RunFor(r.drawDuration(0, 2*time.Second))
}

// coldStart kills everything one flush deadline after the last write, and audits from the bucket alone.
func (r *run) coldStart() {
	r.load.isPaused = true
	r.RunUntil(readyTimeout, func() bool { return r.load.pendingCount == 0 })
	r.RunFor(logstream.FlushDeadline)
	// A delayed copy of a request can commit after its call has ended.
	r.pollUntil(readyTimeout, func() bool {
		return !slices.ContainsFunc(r.checker.shards, func(s *shardHistory) bool { return r.now-s.lastCommitAt < logstream.FlushDeadline })
	})
	r.tracef("cold start")
	lossCount := r.Coverage[PathPermittedLoss]
	for _, p := range r.processes {
		p.Crash()
	}
	for _, n := range r.Nodes {
		r.After(r.drawDuration(0, time.Second), func() { n.Restart() })
	}
	r.load.audit()
	if r.Coverage[PathPermittedLoss] > lossCount {
		r.failf("P1", "the cold start lost committed entries")
	}
}
