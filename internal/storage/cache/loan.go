package cache

const (
	// loanStepCount steps lead to Config.MaxLoanBytes, so that small changes of the lender's use cause no eviction.
	loanStepCount = 16
	// maxRepaidBytes are evicted under one hold of the mutex.
	maxRepaidBytes = 4 << 20
)

// RoundLoan returns how much of offeredBytes the cache takes. The event loop may call it.
func (c *Cache) RoundLoan(offeredBytes int64) int64 {
	if c == nil || c.maxLoanBytes < loanStepCount {
		return 0
	}
	stepBytes := c.maxLoanBytes / loanStepCount
	return min(max(offeredBytes/stepBytes, 0), loanStepCount) * stepBytes
}

// SetLoan lets the memory cache exceed Config.MemoryLimitBytes by sizeBytes, and evicts all beyond that.
func (c *Cache) SetLoan(sizeBytes int64) {
	for m, isDone := &c.memory, false; !isDone; {
		m.mutex.Lock()
		m.loanBytes = max(sizeBytes, m.loanBytes-maxRepaidBytes)
		isDone = m.loanBytes == sizeBytes
		m.evictToFit(0)
		m.publishCapacity()
		m.mutex.Unlock()
	}
}
