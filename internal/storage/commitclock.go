package storage

import "time"

// commitClock is the cluster's time, without the steps that the bucket's clock does not confirm. Commit times and
// expiries are stored, so a wrong step would outlast its correction.
//
// A mere difference between the two clocks does not tell which is wrong. A step against the monotonic clock does.
type commitClock struct {
	// offsetUs is the Unix time at the executor's time 0. maxOffsetUs is the highest that peers have confirmed, or 0.
	offsetUs, maxOffsetUs int64
	// hasReachedBucket says that a confirmed time was once at most maxBucketClockLag behind the bucket's.
	hasReachedBucket bool
}

func (e *Engine) updateCommitClock(now time.Duration) {
	c, bucketOffsetUs := &e.commitClock, e.BucketTimeUs-now.Microseconds()
	limitUs := max(c.maxOffsetUs+maxClockError.Microseconds(), bucketOffsetUs+maxBucketClockLag.Microseconds())
	if c.maxOffsetUs != 0 && e.BucketTimeUs != 0 && e.clockOffsetUs > limitUs {
		c.offsetUs = max(c.offsetUs, bucketOffsetUs)
		return
	}
	// The bucket's time is a lower bound, so it shows a far smaller step back.
	isStepBack := e.clockOffsetUs < min(c.offsetUs, bucketOffsetUs)-maxClockError.Microseconds()
	if c.maxOffsetUs != 0 && e.BucketTimeUs != 0 && isStepBack {
		if c.offsetUs > bucketOffsetUs+maxBucketClockLag.Microseconds() {
			c.offsetUs = bucketOffsetUs
		}
		return
	}
	if c.offsetUs = e.clockOffsetUs; !e.IsTimeUnconfirmed {
		c.maxOffsetUs = max(c.maxOffsetUs, c.offsetUs)
		c.hasReachedBucket = c.hasReachedBucket ||
			e.BucketTimeUs != 0 && c.offsetUs >= bucketOffsetUs-maxBucketClockLag.Microseconds()
	}
}

func (e *Engine) getCommitClockUs() int64 {
	return e.commitClock.offsetUs + e.executor.Now().Microseconds()
}

// getLifetimeStartUs returns the time from which expires_in counts. If the clocks were far behind the bucket's from
// the start, either may be wrong. The later then decides, since an early expiry cannot be undone.
func (e *Engine) getLifetimeStartUs() int64 {
	timeUs := e.getCommitClockUs()
	if !e.commitClock.hasReachedBucket && timeUs < e.BucketTimeUs-maxBucketClockLag.Microseconds() {
		return e.BucketTimeUs
	}
	return timeUs
}
