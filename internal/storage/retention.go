package storage

import (
	"cmp"
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const (
	// maxClockError is how far the node's clock may differ from the cluster's and still give commit times.
	maxClockError = time.Second
	// expiryDelayDivisor of HistoryRetention passes before expired history gets a commit of its own.
	// A shard that is written drops it with any commit. A merge of intervals can add as much again.
	expiryDelayDivisor = 32
)

// getTimeUs returns the Unix time in microseconds. The node's own clock is the more precise, and the
// cluster's keeps one wrong clock from pushing a shard's commit times into the future.
func (e *Engine) getTimeUs() int64 {
	clusterTimeUs := e.getCommitClockUs()
	if e.config.GetWallTimeUs != nil {
		timeUs := e.config.GetWallTimeUs()
		if max(timeUs-clusterTimeUs, clusterTimeUs-timeUs) <= maxClockError.Microseconds() {
			return timeUs
		}
	}
	return clusterTimeUs
}

func (e *Engine) getClusterTimeUs() int64 { return e.clockOffsetUs + e.executor.Now().Microseconds() }

// GetDelayUntilPast returns for how long this owner or a later owner may still give a write a commit time up to
// timeUs, which GetHistoryRange must admit. The delay is bounded even if the clocks were set back.
func (s *Shard) GetDelayUntilPast(timeUs int64) time.Duration {
	if s.HasPassed(timeUs) {
		return 0
	}
	leadUs := min(timeUs-s.engine.getCommitClockUs(), (record.MaxTimeLead + maxClockError).Microseconds())
	return max(time.Duration(leadUs)*time.Microsecond+maxClockError, 0)
}

// HasPassed reports whether the shard's last commit time is after timeUs.
func (s *Shard) HasPassed(timeUs int64) bool { return timeUs < s.timeUs }

// AdvanceCommitTime gives all further writes of this owner a commit time after timeUs. It returns the time
// that an EntryMinTime needs to bind later owners too, or 0 if the shard had passed timeUs already.
func (s *Shard) AdvanceCommitTime(timeUs int64) (minTimeUs int64) {
	if s.HasPassed(timeUs) {
		return 0
	}
	// With the present time, one entry serves all reads of earlier times.
	s.timeUs = max(timeUs+1, s.engine.getTimeUs())
	return s.timeUs
}

// GetCheckpointAge returns Config.CheckpointAge, or its default.
func (e *Engine) GetCheckpointAge() time.Duration { return e.config.CheckpointAge }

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

// getExpiryTimeUs returns the time by which history expires. That cannot be undone, so the slower clock decides.
func (e *Engine) getExpiryTimeUs() int64 {
	return min(e.getTimeUs(), cmp.Or(e.BucketTimeUs, math.MaxInt64))
}

// SetRetentionUnconfirmed says whether Config.HistoryRetention is only a default, which the other nodes may not have.
// No history expires by such a retention.
func (e *Engine) SetRetentionUnconfirmed(isUnconfirmed bool) {
	e.config.isRetentionUnconfirmed = isUnconfirmed
}

func (e *Engine) mayExpireHistory() bool {
	return !e.IsTimeUnconfirmed && !e.config.isRetentionUnconfirmed
}

// expireHistory drops from next what is older than the retention.
func (s *Shard) expireHistory(next *manifest.Manifest) {
	e, history := s.engine, &next.History
	history.StartTimeUs = s.changelog.GetStartTimeUs(next)
	if e.config.HistoryRetention == 0 {
		dropHistory(next)
	} else if e.mayExpireHistory() {
		history.Expire(e.getExpiryTimeUs() - e.config.HistoryRetention.Microseconds())
	}
}

// dropHistory makes the history of next start at its last write. The state at that index is the checkpoint's.
func dropHistory(next *manifest.Manifest) { next.History.Expire(math.MaxInt64) }

func (s *Shard) maybeExpireHistory() {
	history, retentionUs := &s.manifest.History, s.engine.config.HistoryRetention.Microseconds()
	if s.commits.isRunning || len(s.commits.queue) > 0 {
		return
	}
	if s.changelog.IsStartUnstored(s.manifest) || len(history.Intervals) > 0 && s.engine.mayExpireHistory() &&
		history.Intervals[0].EndTimeUs < s.engine.getExpiryTimeUs()-retentionUs-retentionUs/expiryDelayDivisor {
		s.enqueueEmptyCommit(func() {})
	}
}
