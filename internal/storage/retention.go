package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

const (
	// maxClockError is how far the node's clock may differ from the cluster's and still give commit times.
	maxClockError = time.Second
	// expiryDelayDivisor of HistoryRetention passes before expired history gets a commit of its own.
	// A shard that is written drops it with any commit.
	expiryDelayDivisor = 16
)

// getTimeUs returns the Unix time in microseconds. The node's own clock is the more precise, and the
// cluster's keeps one wrong clock from pushing a shard's commit times into the future.
func (e *Engine) getTimeUs() int64 {
	clusterTimeUs := e.clockOffsetUs + e.executor.Now().Microseconds()
	if e.config.GetWallTimeUs != nil {
		timeUs := e.config.GetWallTimeUs()
		if max(timeUs-clusterTimeUs, clusterTimeUs-timeUs) <= maxClockError.Microseconds() {
			return timeUs
		}
	}
	return clusterTimeUs
}

// noteUntimedWrites starts the retained history after writes of format version 1, which have no commit time.
func (s *Shard) noteUntimedWrites() { s.history.minStartTimeUs = s.history.openTimeUs }

// GetHistoryRetention returns Config.HistoryRetention.
func (e *Engine) GetHistoryRetention() time.Duration { return e.config.HistoryRetention }

// GetCheckpointAge returns Config.CheckpointAge, or its default.
func (e *Engine) GetCheckpointAge() time.Duration { return e.config.CheckpointAge }

// getHistoryStartTimeUs returns a time after which every write is retained. It needs the manifest.
func (s *Shard) getHistoryStartTimeUs() int64 {
	return max(s.manifest.History.StartTimeUs, s.history.minStartTimeUs)
}

// GetHistoryRange returns the ends of the history that need no manifest.
func (s *Shard) GetHistoryRange() record.HistoryRange {
	nowUs := s.engine.getTimeUs()
	// Commit times never fall, so they can be ahead of a clock that was set back.
	retained := record.HistoryRange{NowUs: max(nowUs, s.timeUs)}
	if retention := s.engine.config.HistoryRetention; retention > 0 {
		retained.RetentionStartUs = max(nowUs-retention.Microseconds(), 0)
	}
	return retained
}

// ReadHistoryStart calls done later with HistoryRange.CompleteAfterUs.
func (s *Shard) ReadHistoryStart(caller Caller, done func(timeUs int64, failure *record.Error)) {
	var timeUs int64
	p := &pendingTask{shard: s, caller: caller, needsOwnManifest: true}
	p.prepare = func() (tableRead, *record.Error) {
		timeUs = s.getHistoryStartTimeUs()
		return func(*reader.Source) error { return nil }, nil
	}
	p.done = func(failure *record.Error) { done(timeUs, failure) }
	p.start(nil, record.DefaultQueryTimeout)
}

func (s *Shard) newExpiredError() *record.Error {
	start := time.UnixMicro(s.getHistoryStartTimeUs()).UTC().Format(time.RFC3339Nano)
	return record.Errorf(record.CodeCursorExpired, "shard %d retains only the history after %s", s.id, start)
}

// expireHistory drops from next what is older than the retention.
func (s *Shard) expireHistory(next *manifest.Manifest) {
	e, history := s.engine, &next.History
	history.StartTimeUs = max(history.StartTimeUs, s.history.minStartTimeUs)
	if e.config.HistoryRetention == 0 {
		*history = manifest.History{
			StartIndex: next.Checkpoint.Position.Index, StartTimeUs: max(history.StartTimeUs, next.Checkpoint.TimeUs),
		}
	}
	history.Expire(e.getTimeUs() - e.config.HistoryRetention.Microseconds())
}

func (s *Shard) maybeExpireHistory() {
	intervals, retention := s.manifest.History.Intervals, s.engine.config.HistoryRetention
	if len(intervals) == 0 || s.commits.isRunning || len(s.commits.queue) > 0 {
		return
	}
	if intervals[0].EndTimeUs < s.engine.getTimeUs()-(retention+retention/expiryDelayDivisor).Microseconds() {
		s.enqueueEmptyCommit(func() {})
	}
}

// historyState is a shard's part in commit times and in reads of its history.
type historyState struct {
	// minStartTimeUs is a lower bound on History.StartTimeUs that the manifest may not have yet.
	minStartTimeUs int64
	openTimeUs     int64
	resolved       resolvedTime
	// timeWaiters has, for each time that a read is resolving, the other reads that wait for it.
	timeWaiters map[int64][]*pendingTask

	// expansionFactor is the highest that a loaded interval has needed, or 0.
	expansionFactor int64
	// tails is in log order.
	tails          []tail
	keepsTailUntil time.Duration
	// deletions has the sorted log indexes of each account's deletions above prunedIndex: of those applied
	// here, and with hasStoredDeletions of those in the tables too.
	deletions          map[string][]uint64
	prunedIndex        uint64
	hasStoredDeletions bool
}
