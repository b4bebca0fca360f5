package erasure

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// GetPhase divides delay among gathering deletions, ending the running ranges of merges, rewriting tables, and
// waiting for exports and the DELETE. It first reserves the time that even the smallest erasure needs: for a
// flush, and for dozens of sequential requests to the bucket.
func GetPhase(delay time.Duration) time.Duration {
	const phaseCount, reserve = 4, 20 * time.Second
	return max(delay-reserve, delay/phaseCount) / phaseCount
}

// Schedule tracks the account deletions of one ownership of a shard, until its manifest has none of them.
type Schedule struct {
	// waitingIndex is the log index of the last waiting deletion, or 0. They all wait until dueAt.
	waitingIndex uint64
	dueAt        time.Duration
	// The deletions through dueIndex need a checkpoint, and those through readyIndex have had it.
	dueIndex, readyIndex uint64
	// unerased is in log order. With hasInherited it includes the deletions in the tables of earlier owners.
	unerased     []batch
	hasInherited bool
}

// batch is deletions that share a rewrite. The first was committed at timeUs or earlier.
type batch struct {
	lastIndex uint64
	timeUs    int64
	sizeBytes int64
}

// AddDeletion adds the deletion at a log index. It waits until dueAt, or joins those that wait already.
func (s *Schedule) AddDeletion(index uint64, commitTimeUs int64, dueAt time.Duration) {
	if s.waitingIndex == 0 {
		s.dueAt = dueAt
	}
	if s.waitingIndex == 0 || len(s.unerased) == 0 {
		s.unerased = append(s.unerased, batch{timeUs: commitTimeUs})
	}
	s.unerased[len(s.unerased)-1].lastIndex, s.waitingIndex = index, index
}

// Charge adds sizeBytes to the memory of the last deletion.
func (s *Schedule) Charge(sizeBytes int64) { s.unerased[len(s.unerased)-1].sizeBytes += sizeBytes }

// SizeBytes returns the memory that was charged for the unerased deletions.
func (s *Schedule) SizeBytes() (sizeBytes int64) {
	for _, b := range s.unerased {
		sizeBytes += b.sizeBytes
	}
	return sizeBytes
}

// EndWait makes the waiting deletions due.
func (s *Schedule) EndWait() { s.dueAt = 0 }

// Advance returns the log index through which a checkpoint is due, or 0.
func (s *Schedule) Advance(now time.Duration) (checkpointIndex uint64) {
	if s.waitingIndex == 0 || now < s.dueAt {
		return 0
	}
	checkpointIndex = s.waitingIndex
	// Raising dueIndex before its checkpoint would let a series of deletions postpone the first for ever.
	if s.readyIndex >= s.dueIndex {
		s.dueIndex, s.waitingIndex = s.waitingIndex, 0
	}
	return checkpointIndex
}

// ObserveCheckpoint reports whether the checkpoint through coveredIndex has raised GetReadyIndex.
func (s *Schedule) ObserveCheckpoint(coveredIndex uint64) (hasAdvanced bool) {
	hasAdvanced = s.readyIndex < s.dueIndex && s.dueIndex <= coveredIndex
	if hasAdvanced {
		s.readyIndex = s.dueIndex
	}
	return hasAdvanced
}

// GetReadyIndex returns the log index through which deletions wait only for a Rewrite.
func (s *Schedule) GetReadyIndex() uint64 { return s.readyIndex }

// ObserveManifest forgets the deletions that m has erased. The first call adds those that it has not.
func (s *Schedule) ObserveManifest(m *manifest.Manifest, totals manifest.Totals) {
	if !s.hasInherited && totals.HasUnerasedDeletion {
		s.unerased = slices.Insert(s.unerased, 0, findOldestUnerased(m))
	}
	s.hasInherited = true
	s.unerased = slices.DeleteFunc(s.unerased, func(b batch) bool { return b.lastIndex <= m.ErasedIndex })
}

// findOldestUnerased dates the oldest deletions in the tables of m by the end of their checkpoint.
func findOldestUnerased(m *manifest.Manifest) batch {
	oldest := batch{lastIndex: m.Checkpoint.Position.Index, timeUs: m.Checkpoint.TimeUs}
	for info := range m.AllTables() {
		if info.MaxDeletionIndex > m.ErasedIndex {
			oldest.lastIndex = min(oldest.lastIndex, info.MaxDeletionIndex)
		}
	}
	if number := m.History.FindIndex(oldest.lastIndex - 1); number < len(m.History.Intervals) {
		oldest.timeUs = m.History.Intervals[number].EndTimeUs
	}
	return oldest
}

// GetOldestTimeUs returns the commit time of the oldest unerased deletion. It is 0 in format version 1.
func (s *Schedule) GetOldestTimeUs() (timeUs int64, exists bool) {
	if len(s.unerased) == 0 {
		return 0, false
	}
	return s.unerased[0].timeUs, true
}

// GetOldestBatchEnd returns the log index of the last deletion in the oldest unerased batch, or 0.
func (s *Schedule) GetOldestBatchEnd() uint64 {
	if len(s.unerased) == 0 {
		return 0
	}
	return s.unerased[0].lastIndex
}
