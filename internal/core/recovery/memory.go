package recovery

import "sync"

// memoryPool bounds the entries that recoveries load. No single source knows the size of a log,
// so a recovery first takes memory for each fetch and stream. If the pool runs out, the recovery drops
// what it has, and waits until it can reserve the size that it has now measured.
//
// The tasks that read streams take memory too, so mutex guards the pool and all its claims.
type memoryPool struct {
	mutex                     sync.Mutex
	limitBytes, reservedBytes int64
	willLimitRise             bool
}

// claim is the memory of one recovery.
type claim struct {
	pool *memoryPool
	// requestedBytes includes the requests that were refused.
	reservedBytes, requestedBytes int64
	isRefused                     bool
}

func (p *memoryPool) setLimit(limitBytes int64, willRise bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limitBytes, p.willLimitRise = limitBytes, willRise
}

// hasCapacity reports whether a claim on heldBytes may grow by extraBytes. An assembly that exceeds the
// current limit is admitted alone, because nothing but its recovery can shorten it. See Config.MaxAssemblyBytes.
func (p *memoryPool) hasCapacity(heldBytes, extraBytes int64) bool {
	return extraBytes == 0 || p.reservedBytes+extraBytes <= p.limitBytes ||
		p.reservedBytes == heldBytes && !p.willLimitRise
}

// reserve returns a claim on sizeBytes, or nil.
func (p *memoryPool) reserve(sizeBytes int64) *claim {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasCapacity(0, sizeBytes) {
		return nil
	}
	p.reservedBytes += sizeBytes
	return &claim{pool: p, reservedBytes: sizeBytes}
}

// take reports whether the recovery may hold sizeBytes more. After one refusal it refuses all.
func (c *claim) take(sizeBytes int64) bool {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.requestedBytes += sizeBytes
	if extraBytes := c.requestedBytes - c.reservedBytes; extraBytes > 0 && !c.isRefused {
		c.isRefused = !p.hasCapacity(c.reservedBytes, extraBytes)
		if !c.isRefused {
			p.reservedBytes, c.reservedBytes = p.reservedBytes+extraBytes, c.requestedBytes
		}
	}
	return !c.isRefused
}

// grow adds entries that are in memory already, and so cannot be refused.
func (c *claim) grow(sizeBytes int64) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.pool.reservedBytes += sizeBytes
	c.reservedBytes, c.requestedBytes = c.reservedBytes+sizeBytes, c.requestedBytes+sizeBytes
}

// shrink frees the memory of dropped entries, so that the other recoveries of their pass can complete.
func (c *claim) shrink(sizeBytes int64) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	sizeBytes = min(sizeBytes, c.reservedBytes)
	c.pool.reservedBytes, c.reservedBytes = c.pool.reservedBytes-sizeBytes, c.reservedBytes-sizeBytes
}

// setRequestedBytes follows a drop of all but sizeBytes of the entries. The reservation stays, for later requests.
func (c *claim) setRequestedBytes(sizeBytes int64) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.requestedBytes = sizeBytes
}

func (c *claim) getReservedBytes() int64 {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	return c.reservedBytes
}

func (c *claim) getRequestedBytes() int64 {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	return c.requestedBytes
}

func (c *claim) isExceeded() bool { return !c.take(0) }

// release frees the claim, and returns the sum of its requests.
func (c *claim) release() (requestedBytes int64) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	c.pool.reservedBytes -= c.reservedBytes
	c.reservedBytes, c.isRefused = 0, true
	return c.requestedBytes
}
