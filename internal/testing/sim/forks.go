package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maxDiscardedEpochCount is how many epochs a discarded history may have used before any timeline.
const maxDiscardedEpochCount = 1 << 12

// forkHistory is maybeStartOnCopy for the copies and clocks with which only timelines keep two histories apart. It
// compares their epochs, which must differ before any revision can.
func (r *run) forkHistory() {
	duplicate := newIdleRun(r.Settings, nil)
	defer duplicate.Close()
	duplicate.prepareFork()
	paused := r.prepareFork()
	copied := r.GetMap()
	// Equal random sources would give both histories the same incarnations, and so the same timeline.
	duplicate.random, duplicate.trace.output = rand.New(rand.NewPCG(r.Settings.Seed, 2)), r.trace.output
	r.tracef("the discarded history begins")
	duplicate.extendDiscardedHistory()
	r.tracef("the discarded history ends")
	if r.violation = duplicate.violation; r.violation != nil {
		return
	}
	for _, p := range r.processes {
		if p != paused {
			p.Crash()
		}
	}
	if r.RunFor(duplicate.now - r.now); r.GetMap() != copied {
		return // A PUT in flight has reached both buckets, which no copy allows.
	}
	hasSlowClocks := paused == nil && r.drawChance(0.4)
	if hasSlowClocks {
		// All clocks have been reset to a time before any epoch.
		r.bucketClockOffset = clustermap.EpochOrigin.Sub(time.UnixMilli(originMs)) - 24*time.Hour
	}
	for _, n := range r.Nodes {
		if n.ClockOffset = r.bucketClockOffset; n.Process != paused {
			n.Restart()
		}
	}
	if paused != nil {
		paused.Resume()
	}
	if !r.RequireReady() {
		return
	}
	r.Coverage[PathForkedHistory]++
	r.requireDistinctEpochs(copied, duplicate.Cluster)
	r.requireExpiredReplay(duplicate.checker.shards[0].committed)
	if timelines := r.GetMap().Timelines; len(copied.Timelines) == 0 && len(timelines) > 0 &&
		timelines[0].FirstEpoch < copied.GetMaxEpoch()+maxDiscardedEpochCount {
		r.failf("invariant", "the first timeline begins at epoch %d, which a discarded history can have used",
			timelines[0].FirstEpoch)
	}
	if !hasSlowClocks && duplicate.GetMap().Version > copied.Version {
		r.requireRefusedRecord(duplicate.GetMap())
	}
}

// replaceNodesDuringBriefPause restarts all other nodes while the controller still has their reports. They had the
// time for a discarded history, so a timeline must begin.
func (r *run) replaceNodesDuringBriefPause() {
	if !r.waitUntilSettled() {
		return
	}
	controller, timeline := r.GetController(), r.GetMap().Timelines.GetCurrentID()
	others := r.listOtherNodes([]*Node{controller.Node})
	controller.Pause()
	for _, n := range others {
		n.Process.CrashSilently()
	}
	r.RunFor(r.drawDuration(peer.SilenceTimeout, peer.SilenceTimeout*5/4))
	for _, n := range others {
		n.Restart()
	}
	controller.Resume()
	if r.RequireWritable(); r.GetMap().Timelines.GetCurrentID() == timeline {
		r.failf("P2", "no timeline has begun, although only the paused %v is left of the earlier processes", controller)
	}
}

// prepareFork runs until the copy is taken, and returns the process that is paused then, or nil.
func (r *run) prepareFork() (paused *Process) {
	if r.drawChance(0.25) {
		r.RunUntil(readyTimeout, func() bool { return len(r.GetMap().Members) > 0 })
	} else if r.waitUntilSettled() && r.drawChance(0.4) {
		r.RunFor(logstream.FlushDeadline)
		paused = r.GetOwner(r.drawShard())
		paused.Pause()
	}
	return paused
}

// extendDiscardedHistory has failovers, and sometimes a cold start after them. A paused process stays so.
func (r *run) extendDiscardedHistory() {
	r.RequireWritable()
	for range r.random.IntN(4) {
		if r.pollUntil(settleTimeout, r.isSettled) {
			r.GetOwner(r.drawShard()).Node.Restart()
			r.RequireWritable()
		}
	}
	if !slices.ContainsFunc(r.processes, func(p *Process) bool { return p.isPaused }) && r.drawChance(0.5) {
		r.restartAllNodes()
		r.RequireWritable()
	}
}

// requireDistinctEpochs fails if a revision of the discarded history can match one that was issued after the copy.
func (r *run) requireDistinctEpochs(copied *clustermap.Map, discarded *Cluster) {
	for id, s := range r.checker.shards {
		for _, epoch := range s.epochs {
			first := record.Position{Epoch: epoch.config.Epoch, Index: 1}
			if first.Epoch > copied.Shards[id].Current().Epoch && epoch.hasAppend &&
				discarded.checker.shards[id].getEpoch(first.Epoch).hasAppend &&
				discarded.GetMap().Timelines.GetRevision(first).Matches(r.GetMap().Timelines.GetRevision(first)) {
				r.failf("P2", "the revisions of epoch %d of shard %d match those of a discarded history",
					first.Epoch, id)
			}
		}
	}
}

// requireRefusedRecord starts a node whose last map is of a discarded history, once this one has passed its version.
// Only the failure of the GET of that version, with no timeline of its own, leaves the node without evidence.
func (r *run) requireRefusedRecord(discarded *clustermap.Map) {
	r.commitMapsThrough(discarded.Version + r.random.Uint64N(3))
	key := clustermap.GetNumberedKey(discarded)
	isUnreadable := discarded.Timelines.GetCurrentID() != 0 && r.GetMap().Version > discarded.Version &&
		r.drawChance(0.5)
	if r.RunFor(time.Second); clustermap.IsTombstone(r.GetObject(key)) {
		return
	}
	r.applyToRequests(Drop, func(request *BucketRequest) bool {
		return isUnreadable && request.Key == key && request.Process.Core == nil
	})
	if r.startWithRecord(clustermap.NewLastMap("bucket", discarded)) {
		r.failf("damage", "a node whose last map is version %d of a discarded history has started", discarded.Version)
	}
}

// startWithRecord restarts a node, and reports whether it has accepted the map.
func (r *run) startWithRecord(last clustermap.LastMap) bool {
	n := drawOne(r.random, r.Nodes...)
	n.lastMap = last
	p := n.Restart()
	r.RunUntil(damageDeadline, func() bool { return p.isEnded || p.Core != nil })
	return p.Core != nil
}

// startWithForeignRecords starts a node that has been a member of up to three clusters, in a random order. It may join
// its last cluster, or a restored one that it has never left.
func (r *run) startWithForeignRecords() {
	if !r.waitUntilSettled() {
		return
	}
	r.stopAllNodes()
	own := r.GetMap().Clone()
	own.IsRestored = r.drawChance(0.7)
	r.replaceNewestMap(own, clustermap.Encode(own))
	for range 8 {
		var last clustermap.LastMap
		var visited []string
		for range 1 + r.random.IntN(3) {
			m := own.Clone()
			m.ClusterID = drawOne(r.random, own.ClusterID, "first", "second")
			last, visited = last.BuildNext("bucket", m), append(visited, m.ClusterID)
		}
		r.Coverage[PathForeignRecord]++
		isExpected := last.ClusterID == own.ClusterID || own.IsRestored && !slices.Contains(visited, own.ClusterID)
		if hasStarted := r.startWithRecord(last); hasStarted != isExpected {
			r.failf("damage", "the start of a node of the clusters %v on %s, restored %t, gives %t, expected %t",
				visited, own.ClusterID, own.IsRestored, hasStarted, isExpected)
		}
		r.crashAllProcesses()
	}
}

// replaceNewestMap gives a stopped cluster the map that another program, such as a restore, would have stored.
func (c *Cluster) replaceNewestMap(m *clustermap.Map, encoded []byte) {
	c.checker.current, c.checker.mapCommits.contents[m.Version] = m, encoded
	c.bucket.store(clustermap.Key, encoded)
	c.bucket.store(clustermap.GetNumberedKey(m), encoded)
}
