package storage

import "context"

// cacheLoan is the memory that the cache has beyond its reservation. See journal/decisions/merged-rows.md.
type cacheLoan struct {
	sizeBytes  int64
	isChanging bool
	// offeredBytes is the last argument of LendToCache. The caller lowers it by what the memtables take beyond
	// their limit.
	offeredBytes int64
}

// LendToCache gives the cache up to unusedBytes of another reservation, until the next call. A task evicts what
// exceeds a lower amount, so the caller must keep a margin for that time. Late checkpoints may count on that memory
// too; see getReserveBytes.
func (e *Engine) LendToCache(unusedBytes int64) {
	c, loan := e.config.Cache, &e.cacheLoan
	loan.offeredBytes = max(unusedBytes, 0)
	sizeBytes := c.RoundLoan(unusedBytes)
	if sizeBytes == loan.sizeBytes || loan.isChanging {
		return
	}
	loan.sizeBytes, loan.isChanging = sizeBytes, true
	e.executor.Spawn(func(context.Context) func() {
		c.SetLoan(sizeBytes)
		return func() { loan.isChanging = false }
	})
}
