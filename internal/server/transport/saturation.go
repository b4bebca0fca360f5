package transport

import "time"

// A loop becomes saturated if it waits for under 1/idleDivisor of a saturationInterval. It stays so until it
// waits twice as long, so that the smaller credit of its clients does not end that state by itself.
const (
	saturationInterval = 100 * time.Millisecond
	idleDivisor        = 10
	// A loop that waits for a CPU for under 1/queuedDivisor of the interval gains little if other work yields.
	queuedDivisor = 5
)

type saturation struct {
	intervalStartedAt, idleTime time.Duration
	isSaturated                 bool
	hasOwnProcessor             bool
	// takeTimes is threadClock.takeTimes.
	takeTimes func() schedulerTimes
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
	times := s.takeTimes()
	idleTime := min(s.idleTime, elapsed-times.running-times.queued)
	s.hasOwnProcessor = times.running > 0 && times.queued < elapsed/queuedDivisor
	s.intervalStartedAt, s.idleTime, s.isSaturated = to, 0, idleTime < maxIdleTime
}

// IsSaturated reports whether the loop has recently had almost no time to spare.
func (l *Loop) IsSaturated() bool { return l.saturation.isSaturated }

// HasOwnProcessor reports whether the loop has recently got a CPU whenever it needed one. A saturated loop is then
// limited by its own work, and the machine has CPUs to spare.
func (l *Loop) HasOwnProcessor() bool { return l.saturation.hasOwnProcessor }
