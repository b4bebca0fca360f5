package transport

import (
	"testing"
	"time"
)

func TestBatchDelayFollowsFrameRateAndRoundTrip(t *testing.T) {
	var policy batchPolicy
	var now, actual time.Duration
	for _, step := range []struct {
		framesPerSecond     int
		roundTrip, expected time.Duration
	}{
		{100, 0, 0},
		{1_000_000, 50 * time.Microsecond, 250 * time.Microsecond},
		{minBusyFrameRate, 0, 0},
		{(minBusyFrameRate + maxBusyFrameRate) / 2, 0, 125 * time.Microsecond},
		{maxBusyFrameRate, 2 * time.Millisecond, 500 * time.Microsecond},
		{maxBusyFrameRate, 80 * time.Millisecond, time.Millisecond},
	} {
		for range time.Second / rateWindow {
			now += rateWindow
			policy.frameCount += step.framesPerSecond / int(time.Second/rateWindow)
			policy.recordRoundTrip(step.roundTrip)
			actual = policy.updateDelay(now)
		}
		if actual.Round(time.Microsecond) != step.expected {
			t.Errorf("after a second of %+v the delay is %v", step, actual)
		}
	}
	policy.frameCount++
	actual = policy.updateDelay(now + 50*time.Millisecond)
	if actual != 0 {
		t.Errorf("the first frame after 50 ms of silence is delayed by %v, expected 0", actual)
	}
}
