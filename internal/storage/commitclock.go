package storage

import "time"

// commitClock is the cluster's time, without the forward steps that the bucket's clock does not confirm. Commit times
// never fall, so a wrong step would otherwise stay in a shard until the real time had caught up.
//
// A mere difference between the two clocks does not tell which is wrong. A step against the monotonic clock does.
type commitClock struct {
	// offsetUs is the Unix time at the executor's time 0. maxOffsetUs is the highest that peers have confirmed, or 0.
	offsetUs, maxOffsetUs int64
}

func (e *Engine) updateCommitClock(now time.Duration) {
	c, bucketOffsetUs := &e.commitClock, e.BucketTimeUs-now.Microseconds()
	limitUs := max(c.maxOffsetUs+maxClockError.Microseconds(), bucketOffsetUs+maxBucketClockLag.Microseconds())
	if c.maxOffsetUs != 0 && e.BucketTimeUs != 0 && e.clockOffsetUs > limitUs {
		c.offsetUs = max(c.offsetUs, bucketOffsetUs)
		return
	}
	if c.offsetUs = e.clockOffsetUs; !e.IsTimeUnconfirmed {
		c.maxOffsetUs = max(c.maxOffsetUs, c.offsetUs)
	}
}

func (e *Engine) getCommitClockUs() int64 {
	return e.commitClock.offsetUs + e.executor.Now().Microseconds()
}
