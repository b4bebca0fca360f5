package record

import (
	"math"
	"testing"
	"time"
)

func TestConvertTimeKeepsTheOrder(t *testing.T) {
	for seconds, expected := range map[int64]int64{
		math.MinInt64 / 2: 1, -1 << 44: 1, 0: 1, 1: 1e6, 1 << 40: 1 << 40 * 1e6,
		1 << 44: MaxTimeUs, math.MaxInt64 - 62135596800: MaxTimeUs,
	} {
		if actual := ConvertTime(time.Unix(seconds, 0)); actual != expected {
			t.Errorf("%d s gave %d µs, expected %d", seconds, actual, expected)
		}
	}
}
