package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// The checkers cannot follow a standby of a source that loses flushed writes. So these checks play the standby, and
// send the positions that it would have.

func newPull(request *pull.Request) *Call {
	call := newCall(wire.FramePull)
	call.payload = pull.AppendRequest(call.payload, request)
	return call
}

// pullFirstShard returns the first result for position that is not transient.
func (r *run) pullFirstShard(position record.SourcePosition, transient ...record.Code) (section pull.Section) {
	if !r.pollUntil(readyTimeout, func() bool {
		call := newPull(&pull.Request{
			SourceID: r.GetMap().ClusterID, ShardCount: r.Settings.ShardCount, MaxBytes: pull.MaxReplyBytes,
			Cursors: []pull.Cursor{{Position: position}},
		})
		reply, err := pull.ParseReply(r.Wait(r.Send(r.GetOwner(0), call)).Body, 1)
		if err != nil {
			return false
		}
		section = reply.Sections[0]
		return section.State != change.Loading &&
			(section.Failure == nil || !slices.Contains(transient, section.Failure.Code))
	}) {
		r.failf("standby", "a pull from %+v gives %+v after %v", position, section, readyTimeout)
	}
	return section
}

// requireExpiredPosition takes the position of a standby that has a write which the source lacks.
func (r *run) requireExpiredPosition(position record.SourcePosition) {
	section := r.pullFirstShard(position, record.CodeUnavailable, record.CodeNotOwner)
	if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
		r.failf("standby", "a pull from %+v, which the source has lost, gives %+v", position, section)
	}
}

// pullAheadOfOwner has positions from a later owner, and from writes that a power cut then takes, as if the bucket had
// lost their segment.
func (r *run) pullAheadOfOwner() {
	if !r.waitUntilSettled() {
		return
	}
	kept := record.NewSourcePosition(r.putProbedRecord(0).Position, r.GetMap().Timelines)
	r.RunFor(logstream.FlushDeadline)
	later := kept
	later.MaxEpoch = r.GetConfig(0).Epoch + 1
	if section := r.pullFirstShard(later); section.Failure == nil && r.GetConfig(0).Epoch < later.MaxEpoch {
		r.failf("standby", "the owner of epoch %d has answered a pull from %+v", r.GetConfig(0).Epoch, later)
	}
	last := r.putProbedRecord(0).Position
	lost, relying := record.NewSourcePosition(last, r.GetMap().Timelines), kept
	relying.MaxEpoch, relying.ReliedIndex = last.Epoch, last.Index
	r.crashAllProcesses()
	r.restartAllNodes()
	r.RequireWritable()
	for r.putProbedRecord(0).Position.Index <= last.Index && r.violation == nil {
	}
	r.RunFor(logstream.FlushDeadline)
	if section := r.pullFirstShard(kept, record.CodeUnavailable, record.CodeNotOwner); len(section.Entries) == 0 {
		r.failf("standby", "a pull from %+v, which the source has kept, gives %+v", kept, section)
	}
	if r.checker.shards[0].findPosition(r.GetConfig(0).Epoch, last.Index) != last {
		r.Coverage[PathStandbyAhead]++
		r.requireExpiredPosition(lost)
		r.requireExpiredPosition(relying)
	}
}

func configureShortRetention(s *Settings, _ *rand.Rand) {
	s.Storage.CheckpointAge, s.Storage.HistoryRetention = time.Second, 5*time.Second
}

// pullBeyondRetention asks a new owner for a write that has left the history.
func (r *run) pullBeyondRetention() {
	if !r.waitUntilSettled() {
		return
	}
	position := record.NewSourcePosition(r.putProbedRecord(0).Position, r.GetMap().Timelines)
	r.putProbedRecord(0)
	r.RunFor(time.Minute)
	r.GetOwner(0).Node.Restart()
	r.RequireWritable()
	r.requireExpiredPosition(position)
}
