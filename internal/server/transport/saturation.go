package transport

import "time"

// A loop becomes saturated if it waits for under 1/idleDivisor of a saturationInterval. It stays so until it
// waits twice as long, so that the smaller credit of its clients does not end that state by itself.
const (
	saturationInterval = 100 * time.Millisecond
	idleDivisor        = 10
)

type saturation struct {
	intervalStartedAt, idleTime time.Duration
	isSaturated                 bool
	// takeRunnableTime returns how long the loop has run or waited for a CPU since the last call, or 0 if unknown.
	takeRunnableTime func() time.Duration
}

// recordWait takes the time from the end of one iteration to the start of the next.
func (s *saturation) recordWait(from, to time.Duration) {
	s.idleTime += to - from
	elapsed := to - s.intervalStartedAt
	if elapsed < saturationInterval {
		return
	}
	maxIdleTime := elapsed / idleDivisor
	if s.isSaturated {
		maxIdleTime *= 2
	}
	// On a machine with too few CPUs, most of a wait passes after the event that ends it.
	idleTime := min(s.idleTime, elapsed-s.takeRunnableTime())
	s.intervalStartedAt, s.idleTime, s.isSaturated = to, 0, idleTime < maxIdleTime
}

// IsSaturated reports whether the loop has recently had almost no time to spare.
func (l *Loop) IsSaturated() bool { return l.saturation.isSaturated }
