package s3store

import (
	"math"
	"time"
)

const (
	// maxExcessCount 503s beyond the tolerated ratio end a trial.
	maxExcessCount = 7
	// Each failed trial multiplies the 503s that precede the next by trialBackoffFactor, up to maxTrialErrorCount.
	trialBackoffFactor, maxTrialErrorCount = 4, 64
	// quietPeriod without a 503 resets an errorTolerance.
	quietPeriod = 10 * time.Second

	// A recovery's floor falls from maxFloorPerS, without 503s, to 0 at a ratio of maxFloorRatio.
	maxFloorPerS  = 200
	maxFloorRatio = 1.0 / 3
	// priorRequestCount requests at maxFloorRatio are added to those counted, so that a few successes lift no floor.
	priorRequestCount = 16
)

// errorTolerance finds out whether the ratio of 503s responds to the request rate, since decreases are useless
// otherwise. A lower rate is no test, because one node of many hardly changes a shared ratio. So when 503s persist
// at a low ratio, it begins a trial in which they cause no decrease. Under a real limit the rate then grows until the
// ratio rises, which ends the trial. Otherwise the trial lasts as long as the 503s.
type errorTolerance struct {
	// maxRatio of 503s is tolerated during a trial.
	maxRatio float64
	// minErrorCount 503s precede the first trial.
	minErrorCount float64

	isInTrial        bool
	failedTrialCount float64
	// requestCount and errorCount decide on the next trial.
	requestCount, errorCount float64
	// excessCount is the cumulative sum of a trial's 503s beyond maxRatio.
	excessCount   float64
	lastErrorTime time.Time
}

func (t *errorTolerance) recordRequest() {
	t.requestCount++
	t.excessCount = max(0, t.excessCount-t.maxRatio)
}

// recordError reports whether a 503 is tolerated.
func (t *errorTolerance) recordError(now time.Time) bool {
	if now.Sub(t.lastErrorTime) > quietPeriod {
		*t = errorTolerance{maxRatio: t.maxRatio, minErrorCount: t.minErrorCount}
	}
	t.lastErrorTime = now
	t.errorCount++
	t.excessCount++
	switch {
	case t.isInTrial && t.excessCount > maxExcessCount:
		t.isInTrial = false
		t.failedTrialCount++
	case !t.isInTrial &&
		t.errorCount >= min(t.minErrorCount*math.Pow(trialBackoffFactor, t.failedTrialCount), maxTrialErrorCount):
		t.isInTrial = t.errorCount < t.maxRatio*t.requestCount
	default:
		return t.isInTrial
	}
	t.requestCount, t.errorCount, t.excessCount = 0, 0, 0
	return t.isInTrial
}

// recoveryFloor is a rate below which recoveries are not limited, because they cannot wait for a trial. It falls as
// the recent ratio of 503s rises, so the floors of all nodes together still fit a real limit.
type recoveryFloor struct{ requestCount, errorCount float64 }

func (f *recoveryFloor) decay(weight float64) {
	f.requestCount *= weight
	f.errorCount *= weight
}

func (f *recoveryFloor) getRate() float64 {
	margin := max(0, f.requestCount-f.errorCount/maxFloorRatio) / (f.requestCount + priorRequestCount)
	return maxFloorPerS * margin * margin
}
