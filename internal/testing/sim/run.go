package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// restartDelay is how long a supervisor takes to replace a process that has exited.
	restartDelay = 500 * time.Millisecond
	// quietPeriod is longer than any interval at which a node may have background work.
	quietPeriod  = 25 * time.Second
	quietTimeout = 5 * time.Minute
	// focusedRunCount is how often a seed runs the phase that it repeats.
	focusedRunCount = 4
)

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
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
	// probes has the pending probe of each shard during restarts, or nil.
	probes []*availabilityProbe
	// focusedName is that of the phase that this seed repeats, during which isFocused is set.
	focusedName string
	isFocused   bool
}

type phase struct {
	name string
	run  func(*run)
}

var phases = []phase{
	{"faults", (*run).injectFaults},
	{"repair", (*run).recover},
	{"start on a copy", (*run).maybeStartOnCopy},
	{"silent nodes", (*run).maybeSilenceNodes},
	{"cut-off owner", (*run).maybeCutOffOwner},
	{"isolated minority", (*run).maybeIsolateMinority},
	{"death under a fault", (*run).maybeKillOwnerUnderFault},
	{"slow bucket", (*run).maybeSlowDownBucket},
	{"restarts", (*run).maybeRestartNodes},
	{"flood", (*run).maybeFloodAccount},
	{"erasure", (*run).maybeRequireErasure},
	{"final erasure", (*run).maybeUndoErasure},
	{"quiet", (*run).maybeQuiesce},
	{"copied bucket", (*run).maybeCopyBucket},
	{"emptied bucket", (*run).maybeEmptyBucket},
	{"damaged object", (*run).maybeDamageObject},
	{"rolled-back map", (*run).maybeRollBackMap},
	{"cold start", (*run).runColdStart},
	{"auxiliary run", (*run).maybeStartAuxiliaryRun},
}

// RunSeed simulates the cluster, workload and faults that seed selects. A readable trace goes to
// traceOutput unless it is nil.
func RunSeed(seed uint64, traceOutput io.Writer) Result {
	r := startRun(seed, traceOutput)
	c := r.Cluster
	defer c.Close()
	var err error
	for _, phase := range r.selectPhases() {
		r.isFocused = phase.name == r.focusedName
		for count := 0; count == 0 || r.isFocused && count < focusedRunCount && c.violation == nil; count++ {
			c.tracef("phase: %s", phase.name)
			phase.run(r)
		}
		if c.violation != nil {
			err = fmt.Errorf("seed %d: phase %q: %w\nreplay: go run ./cmd/qshard-sim --first-seed %d --trace",
				seed, phase.name, c.Err(), seed)
			break
		}
	}
	return Result{Seed: seed, Err: err, TraceHash: c.GetTraceHash(), Coverage: c.Coverage, SimulatedTime: c.now}
}

func startRun(seed uint64, traceOutput io.Writer) *run {
	settings := drawSettings(seed)
	if settings.favorsErasures = seed%erasureSeedInterval == 12; settings.favorsErasures {
		settings.applyErasureBias()
	}
	c := NewCluster(settings, traceOutput)
	c.tracef("settings %+v", c.Settings)
	r := &run{Cluster: c, load: startWorkload(c), probes: make([]*availabilityProbe, c.Settings.ShardCount)}
	if c.Settings.favorsErasures {
		// Its cluster version stays, and the check of memory would take most of its idle time.
		r.focusedName = "disturbed erasure"
		return r
	}
	c.WatchMemory(memoryCheckInterval)
	r.scheduleFinalization()
	r.scheduleSettingsChanges()
	r.focusedName = r.drawFocus()
	return r
}

func (r *run) selectPhases() []phase {
	if r.Settings.favorsErasures {
		return erasurePhases
	}
	return phases
}

// drawFocus returns the name of the optional phase that this seed repeats, or "". A rare phase that runs once
// leaves most of the seed's time to the others, and never meets what it has left behind.
func (r *run) drawFocus() string {
	if !r.drawPhase(0.1) {
		return ""
	}
	return drawOne(r.random, "silent nodes", "cut-off owner", "death under a fault", "slow bucket", "erasure",
		"final erasure", "damaged object", "damaged object", "damaged object")
}

// drawPhase decides whether an optional phase runs. A biased seed favours the rare ones.
func (r *run) drawPhase(probability float64) bool {
	if r.Settings.Seed >= FirstBiasedSeed {
		probability = math.Sqrt(probability)
	}
	return r.isFocused || r.drawChance(probability)
}

func (r *run) injectFaults() {
	if !r.maybeRunFaultSequence() && r.drawChance(0.9) {
		r.RequireWritable()
	}
	i := startInjector(r.Cluster)
	r.onExit = i.scheduleReplacement
	r.RunFor(r.drawDuration(4*time.Second, 24*time.Second) + r.Settings.DeclareDeadAfter)
	if r.drawPhase(0.3) {
		r.killWhenReady(i)
	}
	i.repairAll()
}

// recover does what an operator must do after the faults, and then demands P5.
func (r *run) recover() {
	r.onExit = func(p *Process) { r.After(restartDelay, func() { r.replace(p) }) }
	isIntact := !slices.ContainsFunc(r.processes, func(p *Process) bool {
		return p.isEnded || p.isTargeted() || p.Node.moveCount > 0
	})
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
// successor proves that, and returns each drained node to service.
func (r *run) operate() {
	for _, member := range r.GetMap().Members {
		switch p := r.byIncarnation[member.Incarnation]; {
		case p.isEnded && p.address != p.Node.Process.address:
			r.DeclareDead(p, 0)
		case member.IsDecommissioned && !p.isEnded && !p.isStopRequested &&
			(p.isDrainRequested || r.GetMap().ClusterVersion < clusterversion.V5):
			p.Stop()
		}
	}
	for _, id := range r.GetMap().DrainedIDs {
		r.sendOperatorRequest(status.Request{Action: status.ActionUndrain, Node: id})
	}
	r.After(restartDelay, r.operate)
}

// replace gives the node of an ended process a running one.
func (r *run) replace(p *Process) {
	if p == p.Node.Process {
		drawOne(r.random, p.Node.Restart, p.Node.Restart, p.Node.Reboot, p.Node.RestartAtNewAddress)()
	}
}

// maybeQuiesce demands that an idle cluster collects its garbage and then leaves the bucket alone.
func (r *run) maybeQuiesce() {
	if !r.drawPhase(0.1) {
		return
	}
	r.load.isPaused = true
	// A long run of the smallest node leaves a backlog of merges.
	timeout := quietTimeout + r.getRewriteAllowance()
	if !r.pollUntil(timeout, func() bool { return r.now-r.bucket.lastRequestAt > quietPeriod }) {
		r.failf("P5", "the cluster still uses the bucket %v after the last write", timeout)
	}
	for index, shard := range r.GetMap().Shards {
		if len(shard.Configs) > 1 {
			r.failf("P5", "the quiet cluster keeps %d configurations of shard %d", len(shard.Configs), index)
		}
	}
	if memberCount := len(r.GetMap().Members); memberCount > len(r.Nodes) {
		r.failf("map size", "the quiet cluster of %d nodes keeps %d members", len(r.Nodes), memberCount)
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

// killAllNodesAfterFlush pauses the load, and kills every process one flush deadline after the last commit.
func (r *run) killAllNodesAfterFlush() {
	r.waitForLastFlush()
	r.tracef("cold start")
	r.crashAllProcesses()
}

func (r *run) waitForLastFlush() {
	r.load.isPaused = true
	r.RunUntil(readyTimeout, func() bool { return r.load.pendingCount == 0 })
	r.RunFor(logstream.FlushDeadline)
	// A delayed copy of a request can commit after its call has ended.
	r.pollUntil(readyTimeout, func() bool {
		return !slices.ContainsFunc(r.checker.shards, func(s *shardHistory) bool {
			return r.now-s.lastCommitAt < logstream.FlushDeadline
		})
	})
}

// runColdStart audits from the bucket alone.
func (r *run) runColdStart() {
	r.killAllNodesAfterFlush()
	lossCount := r.Coverage[PathPermittedLoss]
	r.startAllNodes()
	r.load.audit()
	for _, n := range r.Nodes {
		n.Process.checkManifestValidations()
	}
	if r.Coverage[PathPermittedLoss] > lossCount {
		r.failf("P1", "the cold start lost committed entries")
	}
}
