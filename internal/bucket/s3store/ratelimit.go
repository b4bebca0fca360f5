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
	// unlimitedAfter is the number of doubling times after which the limit is lifted.
	unlimitedAfter = 2.2
	// usageTimeConstant is the period over which the rate of accepted requests is averaged.
	usageTimeConstant = time.Second
	// burstDuration is how much unused rate may be saved up.
	burstDuration = 50 * time.Millisecond
)

// rateLimit finds one node's share of a bucket's request rate, from 503 responses alone.
//
// There is no limit until the first 503. Each one that is not tolerated sets the limit to a fraction of the rate
// that the bucket has recently accepted. The limit then grows as 2^(t³), for t in doubling times. That is
// nearly flat at first, so a node gets few 503s however many nodes share the bucket, and steep
// later, so an outage leaves no trace. journal/decisions/bucket-scheduler.md has the alternatives.
//
// It reads no clock and takes no lock.
type rateLimit struct {
	meanDoublingTime time.Duration
	// fairnessGain scales a term of the growth that favours slow senders, and so evens out the nodes'
	// shares at the cost of more 503s.
	fairnessGain float64
	tolerance    errorTolerance
	// floor applies if hasFloor is set.
	floor    recoveryFloor
	hasFloor bool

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
	if r.hasFloor {
		return max(r.getAdaptiveRate(now), r.floor.getRate())
	}
	return r.getAdaptiveRate(now)
}

func (r *rateLimit) getAdaptiveRate(now time.Time) float64 {
	elapsed := now.Sub(r.decreaseTime).Seconds() / r.doublingTime.Seconds()
	if elapsed > unlimitedAfter {
		return math.Inf(1)
	}
	return r.baseRate*math.Exp2(elapsed*elapsed*elapsed) + r.fairnessGain*math.Sqrt(r.baseRate)*elapsed
}

func (r *rateLimit) advance(now time.Time) {
	elapsed := now.Sub(r.updateTime).Seconds()
	r.updateTime = now
	weight := math.Exp(-elapsed / usageTimeConstant.Seconds())
	r.acceptedRate *= weight
	r.floor.decay(weight)
	if rate := r.getRate(now); math.IsInf(rate, 1) {
		r.tokens = 0
	} else {
		r.tokens = min(r.tokens+rate*elapsed, rate*burstDuration.Seconds())
	}
}

// getWait returns 0 if a request may be sent, or else the time to wait at the current rate.
func (r *rateLimit) getWait(now time.Time) time.Duration {
	r.advance(now)
	if r.tokens >= 0 {
		return 0
	}
	return time.Duration(-r.tokens/r.getRate(now)*float64(time.Second)) + 1
}

// charge follows a getWait that returned 0. The next request waits until the tokens are refilled.
func (r *rateLimit) charge(requestCount float64) {
	r.tokens -= requestCount
	r.acceptedRate += requestCount / usageTimeConstant.Seconds()
	r.floor.requestCount++
	r.tolerance.recordRequest()
}

// recordThrottle lowers the limit after a 503. chargedCount is how many of the refused requests
// were charged to this limit. A 503 of a more urgent request has none, and is never tolerated.
func (r *rateLimit) recordThrottle(now, sendTime time.Time, chargedCount float64) {
	r.advance(now)
	r.acceptedRate = max(0, r.acceptedRate-chargedCount/usageTimeConstant.Seconds())
	r.floor.errorCount++
	if chargedCount > 0 && r.tolerance.recordError(now) {
		return
	}
	rate := r.baseRate
	if !sendTime.Before(r.decreaseTime) { // Requests that were in flight together cause one decrease.
		rate = decreaseFactor * r.getAdaptiveRate(now)
		r.decreaseTime = now
		r.doublingTime = r.meanDoublingTime*3/4 + rand.N(r.meanDoublingTime/2)
	}
	r.baseRate = max(minRatePerS, min(rate, decreaseFactor*r.acceptedRate))
}
