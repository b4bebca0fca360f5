package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// checkpointState tracks a shard's checkpoints. One is first scheduled, which freezes the active
// memtable, and starts when that is durable. At most one runs and one more is scheduled.
type checkpointState struct {
	// dirtyAt is when the oldest entry after target was applied, and dueAt when it must be written.
	dirtyAt, dueAt time.Duration
	// slotOffset is random. See selectCheckpointAge.
	slotOffset time.Duration
	// requestedIndex is the highest argument of RequestCheckpoint.
	requestedIndex uint64

	// target is the end of the last checkpoint that was scheduled or started.
	target      record.Position
	scheduledAt time.Duration
	// scheduledBytes is the size of the memtables through target.
	scheduledBytes int64
	// isScheduled is true until a checkpoint through target starts. An urgent one is not paced.
	isScheduled, isUrgent, isRunning bool
	retryAt                          time.Duration
	waiter                           jobWaiter
}

// RequestCheckpoint asks for a checkpoint through the given log index soon.
func (s *Shard) RequestCheckpoint(throughIndex uint64) {
	s.checkpoints.requestedIndex = max(s.checkpoints.requestedIndex, throughIndex)
}

// RequestCheckpoints asks for a checkpoint of every shard's applied entries soon.
func (e *Engine) RequestCheckpoints() {
	for _, s := range e.shards {
		s.RequestCheckpoint(s.applied.Index)
	}
}

// noteDirty starts the age of the unscheduled entries, if there were none.
func (s *Shard) noteDirty() {
	if s.memtableBytes == s.checkpoints.scheduledBytes {
		s.startCheckpointAge()
	}
}

func (s *Shard) startCheckpointAge() {
	now := s.engine.executor.Now()
	s.checkpoints.dirtyAt, s.checkpoints.dueAt = now, now+s.selectCheckpointAge()
}

// selectCheckpointAge returns the time until the shard's next slot, which recurs every CheckpointAge. Slots
// separate the shards that were opened together, as jitter would, but at the fewest checkpoints that keep
// the age. A slot within the first half of the age is skipped, in two equal steps.
func (s *Shard) selectCheckpointAge() time.Duration {
	period := s.engine.config.CheckpointAge
	age := period - (s.engine.executor.Now()+s.checkpoints.slotOffset)%period
	if age < period/2 {
		return (age + period) / 2
	}
	return age
}

// limitCheckpointAge counts the age of an inherited write from its commit time, if it has one. A shard
// that keeps moving would otherwise keep old segments, and the deleted accounts in them, without a bound.
// An overdue checkpoint waits as long as the first merge, so that it does not compete with recoveries.
//
// A process audits only its own stream, so nothing would notice the loss of an inherited write's segment while
// the replicas still hold the write. InheritedLogDelay bounds that time, as bucket.AuditInterval does for others.
func (s *Shard) limitCheckpointAge(commitTimeUs int64) {
	e, state := s.engine, &s.checkpoints
	state.dueAt = min(state.dueAt, e.executor.Now()+e.config.InheritedLogDelay)
	if commitTimeUs != 0 {
		age := time.Duration(e.getTimeUs()-commitTimeUs) * time.Microsecond
		state.dueAt = min(state.dueAt, max(e.executor.Now()+e.config.CheckpointAge-age, s.compactions.mergeAt))
	}
}

// noteCheckpointed updates the state after memtables were retired or the target has moved.
func (s *Shard) noteCheckpointed() {
	state := &s.checkpoints
	state.scheduledBytes = 0
	for _, frozen := range s.frozen {
		if frozen.GetCheckpoint().Position.Index <= state.target.Index {
			state.scheduledBytes += frozen.SizeBytes()
		}
	}
	if state.scheduledBytes == 0 {
		state.isScheduled, state.isUrgent = false, false
	}
}

func (s *Shard) maybeScheduleCheckpoint(now time.Duration) {
	state := &s.checkpoints
	// A checkpoint that waits for pacing becomes urgent too.
	if state.isScheduled && !state.isUrgent && s.memtableBytes >= maxShardLogBytes {
		s.scheduleUrgentCheckpoint(now)
	}
	if state.isScheduled || s.memtableBytes == state.scheduledBytes {
		return
	}
	isRequested := max(s.getCoveredIndex(), state.target.Index) < state.requestedIndex &&
		state.requestedIndex <= s.applied.Index
	switch {
	case s.memtableBytes-state.scheduledBytes >= maxShardLogBytes:
		s.scheduleUrgentCheckpoint(now)
	case isRequested || now >= state.dueAt || s.engine.isIdle(now):
		s.scheduleCheckpoint(now)
	}
}

func (s *Shard) scheduleCheckpoint(now time.Duration) {
	s.freezeActive()
	state := &s.checkpoints
	state.target, state.scheduledAt, state.scheduledBytes, state.isScheduled = s.applied, now, s.memtableBytes, true
}

// getReclaimableBytes returns the additional memory that scheduleUrgentCheckpoint would free. The
// target of a waiting checkpoint stays, or under constant writes it would never become durable.
func (s *Shard) getReclaimableBytes() int64 {
	switch state := &s.checkpoints; {
	case !state.isScheduled:
		return s.memtableBytes - state.scheduledBytes
	case !state.isUrgent:
		return state.scheduledBytes
	}
	return 0
}

func (s *Shard) scheduleUrgentCheckpoint(now time.Duration) {
	if !s.checkpoints.isScheduled {
		s.scheduleCheckpoint(now)
	}
	s.checkpoints.isUrgent, s.checkpoints.scheduledAt = true, now
	s.maybeStartCheckpoint(now)
}

// IsWaitingForMerge reports whether no checkpoint will free the shard's memory until a merge has ended.
func (s *Shard) IsWaitingForMerge() bool { return s.hasMergeBacklog(stallRunCount) }

// hasMergeBacklog reports whether a job is running, and merges can take the runCount newest runs.
func (s *Shard) hasMergeBacklog(runCount int) bool {
	return s.compactions.runningCount > 0 && len(s.manifest.Runs) >= runCount &&
		!slices.ContainsFunc(s.manifest.Runs[:runCount], s.isBeyondMerges)
}

func (s *Shard) maybeStartCheckpoint(now time.Duration) {
	e, state := s.engine, &s.checkpoints
	if !state.isScheduled || state.isRunning || s.manifest == nil ||
		state.target.IsAfter(s.durable) || now < state.retryAt {
		return
	}
	isPaced := !state.isUrgent &&
		(e.checkpointCount >= maxPacedCheckpointCount || e.pacedCheckpointBytes >= maxPacedCheckpointBytes)
	state.waiter.shard = s
	if isPaced || s.IsWaitingForMerge() || state.isUrgent && !e.urgentCheckpoints.admitWaiter(&state.waiter) {
		return
	}
	count := 0
	for count < len(s.frozen) && !s.frozen[count].GetCheckpoint().Position.IsAfter(s.durable) {
		count++
	}
	end, interval := advanceCheckpoint(s.manifest.Checkpoint, s.frozen[:count])
	state.target, state.isScheduled, state.isRunning = end.Position, false, true
	s.noteCheckpointed()
	e.checkpointCount++
	s.newCheckpointJob(count, end, interval).Start()
}

// advanceCheckpoint returns end after the entries of memtables, and an interval that ends with their last write.
func advanceCheckpoint(
	end record.Checkpoint, memtables []*memtable.Memtable,
) (_ record.Checkpoint, interval manifest.Interval) {
	for _, frozen := range memtables {
		last, entries := frozen.GetCheckpoint(), frozen.Entries()
		end = record.Checkpoint{
			Position: last.Position, MaxRequestTimeMs: max(end.MaxRequestTimeMs, last.MaxRequestTimeMs),
			TimeUs: max(end.TimeUs, findLastTimeUs(entries)),
		}
		if source := frozen.GetLastSource(); source != nil {
			// The next owner then consults the manifest's horizon for such a request.
			end.MaxRequestTimeMs = max(end.MaxRequestTimeMs, source.GetSource().HorizonMs-1)
		}
		if write := changelog.FindLastWrite(entries); write != nil {
			interval = manifest.Interval{EndIndex: write.Position().Index, EndTimeUs: write.TimeUs()}
		}
	}
	return end, interval
}

// findLastTimeUs returns the last commit time among entries, or 0.
func findLastTimeUs(entries []record.Entry) int64 {
	for _, entry := range slices.Backward(entries) {
		if entry.TimeUs() != 0 {
			return entry.TimeUs()
		}
	}
	return 0
}

// newCheckpointJob returns the job that writes the first count frozen memtables, which reach end. interval
// describes their last write, and has no runs yet.
func (s *Shard) newCheckpointJob(count int, end record.Checkpoint, interval manifest.Interval) *job {
	e, state, memtables := s.engine, &s.checkpoints, slices.Clone(s.frozen[:count])
	hasWrite := interval.EndIndex > s.getCoveredIndex()
	hasCopy := mayHoldCopy(s.manifest, memtables)
	isRetained := hasWrite && e.config.HistoryRetention > 0 && !hasCopy
	rules := compaction.Rules{
		CoveredIndex: s.getCoveredIndex(), IsOldest: len(s.manifest.Runs) == 0 &&
			!isRetained, KeepsVersions: isRetained, HasSeekableVersions: e.writesSeekableVersions(),
		HorizonMs:          min(e.requests.ForgottenBeforeMs(), end.MaxRequestTimeMs+1),
		OmitsExpiryMarks:   e.GetClusterVersion() < clusterversion.V6,
		HasFullRequestKeys: e.GetClusterVersion() >= clusterversion.V6,
	}
	scheduledAt, isUrgent := state.scheduledAt, state.isUrgent
	var pacedBytes int64
	if !isUrgent {
		for _, frozen := range memtables {
			pacedBytes += frozen.SizeBytes()
		}
	}
	e.pacedCheckpointBytes += pacedBytes
	j := s.newJob(pipeline.Pipeline{IsCheckpoint: true})
	j.Plan = func(*reader.Source) ([]*compaction.Step, error) {
		return compaction.PlanCheckpoint(memtables, rules, int64(e.config.TableBytes)), nil
	}
	j.edit = func(next *manifest.Manifest) bool {
		if next.Checkpoint.Position.Index != rules.CoveredIndex {
			return false
		}
		next.Checkpoint, next.HorizonMs = end, max(next.HorizonMs, rules.HorizonMs)
		advanceSource(next, memtables)
		interval.Runs = j.GetOutput().ListRuns()
		next.ReplaceRuns(0, 0, interval.Runs)
		if hasWrite {
			next.History.Append(interval)
		}
		if hasWrite && !isRetained {
			// The runs lack replaced versions, even if the retention has risen since they were planned.
			dropHistory(next)
		}
		if hasWrite && hasCopy {
			next.History.StartIndex = end.Position.Index
		}
		return true
	}
	j.release = func() {
		e.checkpointCount--
		e.pacedCheckpointBytes -= pacedBytes
	}
	j.finish = func(err error) {
		state.isRunning, state.retryAt = false, s.noteJobResult(status.JobCheckpoint, err)
		if err != nil {
			state.isScheduled = state.scheduledBytes > 0
			return
		}
		e.stats.CheckpointCount++
		e.stats.CheckpointBytes += j.ListTables().SizeBytes()
		if isUrgent {
			e.pressure.observeCheckpoint(e.executor.Now() - scheduledAt)
		}
	}
	return j
}
