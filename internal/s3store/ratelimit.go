package s3store

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// A throttled request multiplies the rate by decreaseFactor.
	decreaseFactor = 0.6
	minRatePerS    = 2.0
	// doublingTime is how long the rate takes to double after a decrease, on average.
	doublingTime = 1100 * time.Millisecond
	// unlimitedAfter is the number of doubling times after which the limit is lifted.
	unlimitedAfter = 2.2
	// usageTimeConstant is the period over which the rate of accepted requests is averaged.
	usageTimeConstant = time.Second
	// burstDuration is how much unused rate may be saved up.
	burstDuration = 50 * time.Millisecond
)

// rateLimit finds one node's share of a bucket's request rate, from 503 responses alone.
//
// There is no limit until the first 503. Each one sets the limit to a fraction of the rate that the
// bucket has recently accepted. The limit then grows as 2^(t³), for t in doubling times: it stays
// nearly flat at first, which keeps a node to about one 503 a second however many nodes share the
// bucket, and it is gone 2 to 3 s after the last 503. A node that sends more gets more of the 503s,
// which evens out the shares. journal/bucket-scheduler.md has the alternatives.
//
// The zero value is ready to use. It reads no clock and takes no lock.
type rateLimit struct {
	// baseRate is the limit per second at decreaseTime.
	baseRate     float64
	decreaseTime time.Time
	doublingTime time.Duration

	tokens float64
	// acceptedRate is an exponentially weighted average of the requests sent and not throttled.
	acceptedRate float64
	updateTime   time.Time
}

// getRate returns the limit per second, which may be infinite.
func (r *rateLimit) getRate(now time.Time) float64 {
	elapsed := now.Sub(r.decreaseTime).Seconds() / r.doublingTime.Seconds()
	if elapsed > unlimitedAfter {
		return math.Inf(1)
	}
	return r.baseRate * math.Exp2(elapsed*elapsed*elapsed)
}

func (r *rateLimit) advance(now time.Time) {
	elapsed := now.Sub(r.updateTime).Seconds()
	r.updateTime = now
	r.acceptedRate *= math.Exp(-elapsed / usageTimeConstant.Seconds())
	if rate := r.getRate(now); math.IsInf(rate, 1) {
		r.tokens = 0
	} else {
		r.tokens = min(r.tokens+rate*elapsed, rate*burstDuration.Seconds())
	}
}

// take admits a request that counts as requestCount at the bucket, and that delays the next one by
// weight times as much. Otherwise it returns the time to wait at the current rate.
func (r *rateLimit) take(now time.Time, requestCount, weight float64) (wait time.Duration) {
	r.advance(now)
	if r.tokens < 0 {
		return time.Duration(-r.tokens/r.getRate(now)*float64(time.Second)) + 1
	}
	r.tokens -= requestCount * weight
	r.acceptedRate += requestCount / usageTimeConstant.Seconds()
	return 0
}

// recordThrottle lowers the limit after a 503. chargedCount is the part of the request's
// requestCount that was refused, or 0 if it bypassed take.
func (r *rateLimit) recordThrottle(now, sendTime time.Time, chargedCount float64) {
	r.advance(now)
	r.acceptedRate = max(0, r.acceptedRate-chargedCount/usageTimeConstant.Seconds())
	rate := r.baseRate
	if !sendTime.Before(r.decreaseTime) { // Requests that were in flight together cause one decrease.
		rate = decreaseFactor * r.getRate(now)
		r.decreaseTime = now
		r.doublingTime = doublingTime*3/4 + rand.N(doublingTime/2)
	}
	r.baseRate = max(minRatePerS, min(rate, decreaseFactor*r.acceptedRate))
}
