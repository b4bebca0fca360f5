package core

import (
	"testing"
	"time"
)

func TestSelectLogTiming(t *testing.T) {
	const second, minute = time.Second, time.Minute
	for _, test := range []struct{ maxAge, delay, expectedAge, expectedInterval time.Duration }{
		{0, 0, 10 * minute, minute},
		{time.Hour, 24 * time.Hour, time.Hour, minute},
		{time.Hour, 0, 10 * minute, minute},
		{90 * second, 3 * minute, minute, 10 * second},
		{2 * second, 0, 2 * second, 2 * second},
		{0, time.Nanosecond, MinSafeErasureDelay / 3, MinSafeErasureDelay / 18},
	} {
		age, interval := SelectLogTiming(test.maxAge, test.delay)
		if age != test.expectedAge || interval != test.expectedInterval {
			t.Errorf("SelectLogTiming(%v, %v) = %v, %v, expected %v, %v",
				test.maxAge, test.delay, age, interval, test.expectedAge, test.expectedInterval)
		}
	}
}
