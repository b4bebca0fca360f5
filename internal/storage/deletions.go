package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// An account deletion takes memory until it is erased: in the changelog, which hides the account's writes, and in
// the erasure's plan. The shards of a node share a budget for that.
const (
	// deletionOverheadBytes covers the entries of those maps, besides two copies of the account's name.
	deletionOverheadBytes = 176
	// deletionBudgetDivisor of MemtableLimitBytes is that budget.
	deletionBudgetDivisor = 2
	// A shard may hold deletionShareFactor times as much of it as is still free.
	deletionShareFactor = 3
)

var errTooManyDeletions = record.NewRefusal(record.CodeBufferFull, record.CauseAccount, 100*time.Millisecond,
	"the shard's account deletions have used their share of the node's memory until they are erased")

func estimateDeletionBytes(account []byte) int64 {
	return deletionOverheadBytes + 2*int64(len(account))
}

func (e *Engine) countDeletionBytes() (sizeBytes int64) {
	for _, s := range e.shards {
		sizeBytes += s.erasures.schedule.SizeBytes()
	}
	return sizeBytes
}

func (e *Engine) getDeletionBudget() int64 {
	return e.config.MemtableLimitBytes / deletionBudgetDivisor
}

func (e *Engine) getFreeDeletionBytes() int64 { return max(e.getDeletionBudget()-e.deletionBytes, 0) }

func (s *Shard) mustRefuseDeletions() bool {
	return s.erasures.schedule.SizeBytes() > deletionShareFactor*s.engine.getFreeDeletionBytes()
}

// shouldEraseEarly turns true well before mustRefuseDeletions.
func (s *Shard) shouldEraseEarly() bool {
	return s.erasures.schedule.SizeBytes() > s.engine.getFreeDeletionBytes()/3
}
