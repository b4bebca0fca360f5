package lease

import "time"

// Instant has both clocks, because the monotonic one stands still while a machine is suspended.
type Instant struct {
	Monotonic time.Duration
	WallMs    int64
}

// getElapsed returns the time since start, by the clock that has advanced more.
func (i Instant) getElapsed(start Instant) time.Duration {
	return max(i.Monotonic-start.Monotonic, time.Duration(i.WallMs-start.WallMs)*time.Millisecond)
}

func (i Instant) subtract(duration time.Duration) Instant {
	return Instant{i.Monotonic - duration, i.WallMs - duration.Milliseconds()}
}

// advanceTo replaces i with other, if that is later.
func (i *Instant) advanceTo(other Instant) {
	if other.Monotonic > i.Monotonic {
		*i = other
	}
}
