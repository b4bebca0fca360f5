package client

import (
	"sync/atomic"
	"time"
)

// A node gets minRetriesPerSecond, and one more retry for each call that it serves. With
// backoff alone, thousands of waiting calls would saturate its network and keep it from recovering.
const (
	minRetriesPerSecond = 200
	maxRetryTokenCount  = 1000
)

// retryBudget is the token bucket of one node. Only the retry goroutine takes tokens.
type retryBudget struct {
	successCount atomic.Int64
	tokenCount   float64
	refillTime   time.Time
}

func (b *retryBudget) takeToken(now time.Time) bool {
	refill := now.Sub(b.refillTime).Seconds()*minRetriesPerSecond + float64(b.successCount.Swap(0))
	b.tokenCount, b.refillTime = min(b.tokenCount+refill, maxRetryTokenCount), now
	if b.tokenCount < 1 {
		return false
	}
	b.tokenCount--
	return true
}
