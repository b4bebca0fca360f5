package erasure

import (
	"time"

	"github.com/wuhollow/qshard/internal/storage/garbage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// GetRewrittenIndex returns the log index through which the tables of m have no bytes of a deleted account.
func GetRewrittenIndex(m *manifest.Manifest, totals manifest.Totals) uint64 {
	if totals.HasUnerasedDeletion {
		return m.ErasedIndex
	}
	return m.Checkpoint.Position.Index
}

// Progress tracks how far erasures are complete, for those who wait for one.
type Progress struct {
	// rewrittenIndex becomes erasedIndex once the shard has deleted awaitedCount tables.
	erasedIndex, rewrittenIndex uint64
	awaitedCount                uint64
}

// GetErasedIndex returns the log index through which deleted accounts are in no table, nor in a replaced one.
func (p *Progress) GetErasedIndex() uint64 { return p.erasedIndex }

// AwaitGarbage keeps the erased index from advancing until the tables that are now queued are deleted.
func (p *Progress) AwaitGarbage(counts garbage.Counts) { p.awaitedCount = counts.Queued }

// IsAwaitingGarbage reports whether only a DELETE can advance the erased index.
func (p *Progress) IsAwaitingGarbage(counts garbage.Counts) bool {
	return counts.Deleted < p.awaitedCount
}

// Advance moves the erased index towards rewrittenIndex. counts must include every replaced table that may have
// an account which was deleted through that index.
func (p *Progress) Advance(rewrittenIndex uint64, counts garbage.Counts) {
	for p.erasedIndex < rewrittenIndex && !p.IsAwaitingGarbage(counts) {
		p.erasedIndex, p.rewrittenIndex = p.rewrittenIndex, max(p.rewrittenIndex, rewrittenIndex)
		p.AwaitGarbage(counts)
	}
}

// Settling delays a rising index.
type Settling struct {
	index uint64
	// pending has the later values, and when each was reached.
	pending []reachedIndex
}

type reachedIndex struct {
	index     uint64
	reachedAt time.Duration
}

// GetIndex returns the highest index that Advance has had for its delay.
func (s *Settling) GetIndex() uint64 { return s.index }

// Advance records that index has been reached by now.
func (s *Settling) Advance(index uint64, now, delay time.Duration) {
	if count := len(s.pending); index > s.index && (count == 0 || index > s.pending[count-1].index) {
		s.pending = append(s.pending, reachedIndex{index, now})
	}
	for len(s.pending) > 0 && now-s.pending[0].reachedAt >= delay {
		s.index, s.pending = s.pending[0].index, s.pending[1:]
	}
}
