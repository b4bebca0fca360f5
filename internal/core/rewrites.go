package core

import "time"

// lateFlushAge is above the time of a PUT of the largest segment, unless the link or the bucket is congested.
const lateFlushAge = time.Second

// paceRewrites makes merges and erasures give way to the flushes and to a failover.
func (c *Core) paceRewrites() {
	if c.stream.GetPendingAge() > lateFlushAge || c.host.HasRecoveries() || c.isSaturatedInFailover() {
		c.engine.YieldRewrites()
	}
}
