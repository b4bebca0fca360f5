package s3store

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuhollow/qshard/internal/bucket"
)

const (
	// maxFailureCount failures of one priority, with no success of any between them, open its breaker.
	// With fewer, a bucket that throttles a third of the requests would open it, and delay flushes.
	maxFailureCount = 8
	// A node flushes about once a second, so together these keep an outage under three times that rate.
	foregroundProbeInterval = 500 * time.Millisecond
	backgroundProbeInterval = 4 * time.Second
)

// breaker is a circuit breaker. During an outage it lets each priority send one request an interval,
// however many are being retried, and the first success releases all the others at once. Priorities
// are separate so that denied deletions, for example, never delay a flush. A nil breaker is always closed.
type breaker struct {
	mutex         sync.Mutex
	failureCounts [bucket.PriorityCount]int
	// outages has nil for each priority whose breaker is closed.
	outages [bucket.PriorityCount]*outage
}

type outage struct {
	cause  error
	probes *rate.Limiter
	ended  chan struct{}
}

func (b *breaker) recordFailure(priority bucket.Priority, cause error) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failureCounts[priority]++
	if b.failureCounts[priority] == maxFailureCount {
		interval := foregroundProbeInterval
		if priority >= bucket.PriorityCheckpoint {
			interval = backgroundProbeInterval
		}
		b.outages[priority] = &outage{cause, rate.NewLimiter(rate.Every(interval), 1), make(chan struct{})}
	}
}

func (b *breaker) recordSuccess() {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, outage := range b.outages {
		if outage != nil {
			close(outage.ended)
		}
	}
	clear(b.outages[:])
	clear(b.failureCounts[:])
}

func (b *breaker) getOutage(priority bucket.Priority) *outage {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.outages[priority]
}

// allow reports whether a request may be sent now.
func (b *breaker) allow(priority bucket.Priority) bool {
	outage := b.getOutage(priority)
	return outage == nil || outage.probes.Allow()
}

// wait returns when a request may be sent.
func (b *breaker) wait(ctx context.Context, priority bucket.Priority) error {
	outage := b.getOutage(priority)
	if outage == nil {
		return nil
	}
	// Waiters compete for each probe. A reservation could outlive its waiter, and leave a probe unsent.
	for !outage.probes.Allow() {
		delay := time.Duration((1 - outage.probes.Tokens()) / float64(outage.probes.Limit()) * float64(time.Second))
		select {
		case <-time.After(max(delay, time.Millisecond)):
		case <-outage.ended:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("the request was held back after earlier ones failed: %s: %w",
				outage.cause.Error(), ctx.Err())
		}
	}
	return nil
}
