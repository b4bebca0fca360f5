package transport

import (
	"testing"
	"time"
)

func TestBatchDelayFollowsFrameRate(t *testing.T) {
	var rate frameRate
	var now time.Duration
	for _, step := range []struct {
		elapsed    time.Duration
		frameCount int
		expected   time.Duration
	}{
		{rateWindow, 100, 0}, {rateWindow, 10_000, maxBatchDelay}, {rateWindow / 2, 0, maxBatchDelay}, {rateWindow, 100, 0}, {time.Second, 10_000, 0},
		{time.Second, minBusyFrameRate, 0}, {time.Second, (minBusyFrameRate + maxBusyFrameRate) / 2, maxBatchDelay / 2},
	} {
		now, rate.count = now+step.elapsed, rate.count+step.frameCount
		if actual := rate.getBatchDelay(now); actual != step.expected {
			t.Errorf("at %v the delay is %v, expected %v", now, actual, step.expected)
		}
	}
}
