package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A start on an earlier copy of the bucket forks the history. The checkers follow one history, so a second run of
// the same seed provides the other: it is equal up to the copy, continues in its own way, and is discarded.

// discardedHistory is what a client has kept from a history that a start on a copy has replaced.
type discardedHistory struct {
	// revisions are those of the writes to the probed account of the first shard.
	revisions []record.Revision
	// cursor, unless nil, has passed those writes.
	cursor *change.Cursor
	// position is that of a standby which has them.
	position record.SourcePosition
}

// maybeStartOnCopy must be the first phase after the repair, which the second run repeats.
func (r *run) maybeStartOnCopy() {
	if !r.prepareCopy() {
		return
	}
	r.Coverage[PathStartOnCopy]++
	duplicate := startRun(r.Settings.Seed, nil)
	defer duplicate.Close()
	duplicate.injectFaults()
	duplicate.recover()
	if !duplicate.prepareCopy() || duplicate.GetTraceHash() != r.GetTraceHash() {
		r.failf("determinism", "a second run of the seed differs")
		return
	}
	duplicate.random, duplicate.trace.output = rand.New(rand.NewPCG(r.Settings.Seed, 2)), r.trace.output
	r.tracef("the discarded history begins")
	discarded := duplicate.recordDiscardedHistory()
	r.tracef("the discarded history ends, with the revisions %v", discarded.revisions)
	if r.violation = duplicate.violation; r.violation != nil {
		return
	}
	r.crashAllProcesses()
	r.RunFor(drawOne(r.random, 0, 0, r.drawDuration(0, time.Minute)))
	r.startAllNodes()
	r.RequireWritable()
	r.requireDistinctHistory(discarded)
	r.load.isPaused = false
	r.RequireReady()
}

// prepareCopy reports whether this seed takes a copy now. It sometimes stops the cluster cleanly first.
func (r *run) prepareCopy() bool {
	// With cluster version 4 only the clocks keep revisions apart.
	if !r.drawPhase(0.05) || r.GetMap().ClusterVersion < clusterversion.V5 ||
		!r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return false
	}
	r.load.isPaused = true
	if r.drawChance(0.5) {
		restart := r.onExit
		r.onExit = nil
		for _, n := range r.Nodes {
			n.Process.Stop()
		}
		r.RunUntil(readyTimeout, func() bool { return !slices.ContainsFunc(r.Nodes, (*Node).isRunning) })
		r.onExit = restart
	}
	return r.violation == nil
}

func (n *Node) isRunning() bool { return !n.Process.isEnded }

func (c *Cluster) crashAllProcesses() {
	for _, p := range c.processes {
		p.Crash()
	}
}

// recordDiscardedHistory writes on the running cluster, or after cold starts with right or fast clocks.
func (r *run) recordDiscardedHistory() (history discardedHistory) {
	var offset time.Duration
	for count := 0; count == 0 || count < 3 && r.drawChance(0.3); count++ {
		if !slices.ContainsFunc(r.Nodes, (*Node).isRunning) || r.drawChance(0.6) {
			r.crashAllProcesses()
			offset += drawOne(r.random, 0, 0, r.drawDuration(0, time.Minute), r.drawDuration(0, 12*time.Hour))
			for _, n := range r.Nodes {
				n.ClockOffset = offset
			}
			r.startAllNodes()
		}
		for range 1 + r.random.IntN(3) {
			history.revisions = append(history.revisions, r.putProbedRecord(offset))
		}
		r.RunFor(logstream.FlushDeadline)
	}
	if r.mayExpireHistory() || r.violation != nil {
		return history
	}
	history.cursor, _ = change.NewCursor(r.GetMap().ClusterID, r.Settings.ShardCount, 0, 1, 1)
	last := history.revisions[len(history.revisions)-1].Position
	history.position = record.NewSourcePosition(last, r.GetMap().Timelines)
	r.requireConsumerProgress(history.cursor, last)
	if position := history.cursor.FindPosition(0); r.drawChance(0.3) {
		// A cursor of an earlier release has neither a branch epoch nor a timeline.
		*position = change.Position{NextIndex: position.NextIndex}
	}
	return history
}

// requireConsumerProgress moves cursor past last. The history can have any length, so each step has a deadline.
func (r *run) requireConsumerProgress(cursor *change.Cursor, last record.Position) {
	nextIndex, advancedAt := uint64(0), r.now
	r.pollUntil(time.Duration(last.Index+1)*FailoverDeadline, func() bool {
		r.consumeFirstShard(cursor)
		if index := cursor.FindPosition(0).NextIndex; index > nextIndex {
			nextIndex, advancedAt = index, r.now
		}
		return nextIndex > last.Index || r.now-advancedAt > FailoverDeadline
	})
	if nextIndex <= last.Index {
		r.failf("changes", "a consumer has been at index %d for %v, before %v",
			nextIndex, r.now-advancedAt, tracePosition(last))
	}
}

// newProbedWrite takes its request ID from a clock that is ahead by offset.
func (r *run) newProbedWrite(offset time.Duration, header record.WriteHeader) *Call {
	header.ID, header.Account = r.newRequestID(-offset), []byte(r.FindAccount(0, maxShardAccountCount))
	return r.NewWrite(header, record.Operation{Collection: []byte(defaultCollection), Key: []byte("probe")})
}

func (r *run) putProbedRecord(offset time.Duration) (revision record.Revision) {
	if !r.pollUntil(coldStartDeadline, func() bool {
		call := r.Execute(r.newProbedWrite(offset, record.WriteHeader{}))
		revision = r.GetMap().Timelines.GetRevision(call.GetRevision())
		return call.IsOK()
	}) {
		r.failf("P5", "shard 0 is not writable after %v", coldStartDeadline)
	}
	return revision
}

// consumeFirstShard moves cursor past one reply, and returns its section. That is empty if there is no reply.
func (r *run) consumeFirstShard(cursor *change.Cursor) (section change.Section) {
	request, call := cursor.NewRequest([]record.ShardID{0}), newCall(wire.FrameChanges)
	request.Wait = pollInterval
	call.payload = change.AppendRequest(call.payload, request)
	call = r.Wait(r.Send(r.GetOwner(0), call))
	reply, err := change.ParseReply(call.Body)
	if !call.IsOK() || err != nil || len(reply.Sections) == 0 {
		return change.Section{Failure: call.Failure}
	}
	cursor.RecordTime(reply.NowUs)
	cursor.Consume(&reply.Sections[0], len(reply.Sections[0].Items))
	return reply.Sections[0]
}

// requireDistinctHistory writes past the discarded indexes. No revision may repeat, no condition on a discarded
// one may hold, and the discarded cursor must expire or report a loss before it returns a write.
func (r *run) requireDistinctHistory(discarded discardedHistory) {
	last := discarded.revisions[len(discarded.revisions)-1].Position
	for revision := (record.Revision{}); revision.Position.Index <= last.Index && r.violation == nil; {
		revision = r.putProbedRecord(0)
		for _, stale := range discarded.revisions {
			if stale.Position != revision.Position {
				continue
			}
			r.Coverage[PathRepeatedPosition]++
			if stale == revision || r.Execute(r.newProbedWrite(0, record.WriteHeader{
				HasIfAccountRevision: true, IfAccountRevision: stale.Position, IfAccountTimeline: stale.Timeline,
			})).IsOK() {
				r.failf("P2", "the revision %v of a discarded history matches %v", stale, revision)
			}
		}
	}
	if discarded.cursor != nil && !r.pollUntil(readyTimeout, func() bool {
		section := r.consumeFirstShard(discarded.cursor)
		if len(section.Items) > 0 && section.Items[0].LossEpoch == 0 {
			r.failf("changes", "a cursor of a discarded history continues with %v", section.Items[0].Revision)
		}
		return len(section.Items) > 0 || section.Failure != nil && section.Failure.Code == record.CodeCursorExpired
	}) {
		r.failf("changes", "a cursor of a discarded history has not expired after %v", readyTimeout)
	}
	if discarded.cursor != nil {
		r.requireExpiredPosition(discarded.position)
		r.requireExpiredReplay(last)
	}
}

// requireExpiredReplay plays a standby whose copy has the discarded write at last, and whose replay has not left the
// history that both have in common.
func (r *run) requireExpiredReplay(last record.Position) {
	if r.GetMap().IsDiscarded(last.Epoch) {
		r.requireExpiredPosition(record.SourcePosition{
			Phase: record.SourceReplaying, NextIndex: 1, Timeline: r.GetMap().Timelines.FindID(1),
			MaxEpoch: last.Epoch, ReliedIndex: last.Index,
		})
	}
}
