package task

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunParallelCallsEachIndexOnceWithinLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 3
		for _, count := range []int{0, 1, 20} {
			callCounts := make([]int, count)
			var activeCount atomic.Int32
			err := Goroutines{}.RunParallel(t.Context(), count, limit, func(ctx context.Context, index int) error {
				defer activeCount.Add(-1)
				if activeCount.Add(1) > limit {
					t.Errorf("more than %d calls are active", limit)
				}
				callCounts[index]++
				return Goroutines{}.Sleep(ctx, time.Second)
			})
			if err != nil {
				t.Fatal(err)
			}
			for index, callCount := range callCounts {
				if callCount != 1 {
					t.Errorf("index %d of %d was called %d times", index, count, callCount)
				}
			}
		}
	})
}

func TestRunParallelCancelsOtherCallsAfterError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, startedAt := errors.New("injected"), time.Now()
		err := Goroutines{}.RunParallel(t.Context(), 100, 4, func(ctx context.Context, index int) error {
			if index == 3 {
				return expected
			}
			return Goroutines{}.Sleep(ctx, time.Hour)
		})
		if !errors.Is(err, expected) || time.Since(startedAt) != 0 {
			t.Errorf("got %v after %v, expected %v without delay", err, time.Since(startedAt), expected)
		}
	})
}

func TestJitterStaysInUpperHalf(t *testing.T) {
	for duration := range time.Duration(1000) {
		if jittered := (Goroutines{}).Jitter(duration); jittered < duration/2 || jittered > duration {
			t.Fatalf("Jitter(%v) = %v", duration, jittered)
		}
	}
}
