package client

import (
	"testing"
	"time"
)

func TestRetriesFollowTimeAndSuccesses(t *testing.T) {
	var budget retryBudget
	now := time.Now()
	for _, step := range []struct {
		elapsed                     time.Duration
		successCount, expectedCount int64
	}{{0, 0, maxRetryTokenCount}, {0, 0, 0}, {time.Second, 0, minRetriesPerSecond}, {0, 7, 7}, {0, 1 << 20, maxRetryTokenCount}} {
		now = now.Add(step.elapsed)
		budget.successCount.Add(step.successCount)
		var count int64
		for budget.takeToken(now) {
			count++
		}
		if count != step.expectedCount {
			t.Errorf("after %v and %d successes, got %d retries, expected %d", step.elapsed, step.successCount, count, step.expectedCount)
		}
	}
}
