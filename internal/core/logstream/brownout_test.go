package logstream

import (
	"slices"
	"testing"
	"time"
)

func (f *fixture) flushWithLatency(latency time.Duration) {
	f.submit(0)
	f.executor.Time += latency
	f.executor.RunTasks()
}

func TestBrownoutLastsUntilSeveralPutsAreTimely(t *testing.T) {
	const slow, timely, fast = 3 * time.Second, 2 * time.Second, 500 * time.Millisecond
	for name, test := range map[string]struct {
		latencies []time.Duration
		expected  bool
	}{
		"PUTs of 2 s":          {[]time.Duration{timely, timely}, false},
		"one slow PUT":         {[]time.Duration{fast, slow}, true},
		"varying PUTs":         {[]time.Duration{slow, fast, fast, timely, fast, slow, fast}, true},
		"an outage":            {[]time.Duration{slow, MaxHeldAge}, false},
		"slow after an outage": {[]time.Duration{MaxHeldAge, slow}, true},
		"three fast PUTs":      {[]time.Duration{slow, fast, fast, fast}, false},
		"eight timely PUTs":    {append([]time.Duration{slow}, slices.Repeat([]time.Duration{timely}, 8)...), false},
	} {
		f := newFixture(t)
		for _, latency := range test.latencies {
			f.flushWithLatency(latency)
		}
		if f.writer.IsBrownout() != test.expected {
			t.Errorf("%s: IsBrownout is %v", name, !test.expected)
		}
	}
}

func TestBrownoutLatencyCanBeRaised(t *testing.T) {
	f := newFixture(t)
	config := f.writer.config
	config.BrownoutLatency = MaxBrownoutLatency
	f.writer = NewWriter(config, &f.executor)
	if f.flushWithLatency(3 * time.Second); f.writer.IsBrownout() {
		t.Errorf("a PUT of 3 s begins a brownout although BrownoutLatency is %v", config.BrownoutLatency)
	}
}

func TestPutInFlightShowsBrownoutUnlessItIsOvertaken(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		f := newFixture(t)
		f.submit(0)
		f.executor.Time += time.Second
		if f.submit(0); isOvertaken {
			f.executor.RunTask(1)
		}
		f.executor.Time += DefaultBrownoutLatency - time.Second + time.Millisecond
		if f.writer.UpdateBrownout(); f.writer.IsBrownout() == isOvertaken {
			t.Errorf("IsBrownout is %v, and a later PUT has ended: %v", isOvertaken, isOvertaken)
		}
	}
}

func TestSlowPutsRefuseWritesOnlyIfThoseAreNotHeld(t *testing.T) {
	f := newFixture(t)
	expectState := func(isHolding, isTooSlow bool, maxAge time.Duration) {
		t.Helper()
		w := f.writer
		if w.UpdateBrownout(); w.HoldsAcknowledgements() != isHolding || w.IsTooSlow() != isTooSlow ||
			w.GetMaxUnflushedAge() != maxAge {
			t.Errorf("holding is %v, too slow %v and the age limit %v, expected %v, %v and %v",
				w.HoldsAcknowledgements(), w.IsTooSlow(), w.GetMaxUnflushedAge(), isHolding, isTooSlow, maxAge)
		}
	}
	f.submit(0)
	f.executor.Time += 6 * time.Second
	f.writer.RecordFollowerBrownout()
	expectState(true, false, MaxUnflushedAge)
	f.executor.RunTasks()
	expectState(true, false, MaxHeldAge)
	f.executor.Time += 4 * BrownoutAnnouncementInterval
	expectState(false, true, MaxUnflushedAge)
	f.writer.RecordLatency(MaxHeldAge)
	f.writer.RecordFollowerBrownout()
	expectState(true, true, MaxHeldAge)
	f.flushWithLatency(MaxHeldAge)
	f.writer.RecordFollowerBrownout()
	expectState(false, true, MaxUnflushedAge)
}
