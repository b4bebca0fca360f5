package sim

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

// detectionDeadline is how long after the start of a fault status may still say ready without cause.
const detectionDeadline = 5 * time.Second

// flushInterval is the longest that an owner waits before it starts to flush an entry.
const flushInterval = time.Second

// killWhenReady checks the meaning of ready. It keeps the faults in progress and starts no more. If a
// node reports ready after detectionDeadline, one process is killed. The faults of links, clocks and
// the bucket then end, but paused and ended processes stay as they are. No shard may wait or lose an entry.
func (r *run) killWhenReady(i *injector) {
	r.tracef("no more faults start or end")
	i.isStopped = true
	r.RunFor(detectionDeadline)
	if !r.waitForReadyReply(r.drawDuration(0, detectionDeadline)) {
		return
	}
	r.checkFlushesAtReady()
	// An operator's request in flight is a fault that has yet to begin.
	if slices.ContainsFunc(r.processes, func(p *Process) bool { return !p.isEnded && p.isTargeted() }) {
		return
	}
	r.Coverage[PathKillWhenReady]++
	r.tracef("the cluster is ready, so any node may be killed")
	paused := slices.DeleteFunc(slices.Clone(r.processes), func(p *Process) bool { return !p.isPaused })
	lossCount := r.Coverage[PathPermittedLoss]
	r.drawTargets()[0].end(r.drawChance(0.7))
	i.repairAll()
	for _, p := range paused {
		p.Pause()
	}
	r.RequireWritable()
	if r.Coverage[PathPermittedLoss] > lossCount {
		r.failf("readiness", "committed entries were lost after one node of a ready cluster was killed")
	}
}

// waitForReadyReply asks random nodes for the status, at least once, until one says ready or timeout has passed.
func (r *run) waitForReadyReply(timeout time.Duration) bool {
	for deadline := r.now + timeout; r.violation == nil && r.now <= deadline; r.RunFor(pollInterval) {
		call := r.SendAdmin(drawOne(r.random, r.Nodes...).Process, status.Request{Action: status.ActionStatus})
		var cluster struct{ Ready bool }
		if r.RunUntil(pollInterval, call.IsOK) && json.Unmarshal(call.Body, &cluster) == nil && cluster.Ready {
			return true
		}
	}
	return false
}

// checkFlushesAtReady requires that no flush has been overdue for detectionDeadline.
func (r *run) checkFlushesAtReady() {
	for _, s := range r.checker.shards {
		for entry := s.entries[s.committed]; entry != nil &&
			!s.isStored(entry.Position()); entry = s.entries[entry.previous] {
			age := r.now - entry.committedAt
			if entry.holders != nil && !entry.isLossPermitted && age > flushInterval+detectionDeadline {
				r.failf("readiness", "status says ready, but entry %v of shard %d has been unflushed for %v",
					tracePosition(entry.Position()), s.id, age)
			}
		}
	}
}
