package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// backoff is a delay that doubles with each retry, with jitter.
type backoff struct{ first, limit time.Duration }

var (
	// A change of owner cuts these delays short, so they matter only while the routes stay the same.
	notOwnerBackoff    = backoff{time.Millisecond, 25 * time.Millisecond}
	unavailableBackoff = backoff{2 * time.Millisecond, 50 * time.Millisecond}
	bufferFullBackoff  = backoff{20 * time.Millisecond, 500 * time.Millisecond}
	resendBackoff      = backoff{time.Microsecond, time.Microsecond}
	dialBackoff        = backoff{5 * time.Millisecond, 100 * time.Millisecond}
)

func (b backoff) getDelay(retryCount int) time.Duration {
	const maxDoublingCount = 16
	delay := min(b.first<<min(retryCount, maxDoublingCount), b.limit)
	return delay/2 + rand.N(delay/2)
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// handleRefusal decides what follows an error reply from node.
func (c *Client) handleRefusal(k *call, node *link, failure *Error) {
	isAmbiguous := k.recordRefusal(failure)
	switch {
	case k.isPinned:
		k.fail(nil, nil)
	case failure.Code == record.CodeConditionFailed:
		// The owner has logged the rejection under the request ID, which settles all earlier attempts.
		k.finish(nil, failure)
	case failure.Code == record.CodeNotOwner || failure.Code == record.CodeOutcomeUnknown:
		c.scheduleRetry(k, node, notOwnerBackoff)
	case failure.Code == record.CodeUnavailable:
		c.scheduleRetry(k, node, unavailableBackoff)
	case failure.Code == record.CodeBufferFull && (isAmbiguous || !c.options.FailFastWhenFull):
		// Failing fast after an ambiguous attempt could only report an unknown outcome.
		c.scheduleRetry(k, node, bufferFullBackoff)
	case failure.Code == record.CodeRequestExpired && k.maybeRenewRequestID(time.Now()):
		k.recordInterruption(record.Errorf(record.CodeUnavailable, "%s delayed the request until its ID expired", node.endpoint))
		c.dispatch(k)
	default:
		k.fail(nil, nil)
	}
}

// scheduleRetry holds a call until a delay passes or its owner is no longer refusedBy, which is nil
// for a shard that has no owner.
func (c *Client) scheduleRetry(k *call, refusedBy *link, policy backoff) {
	if refusedBy != k.refusedBy {
		k.retryCount = 0
	}
	k.refusedBy = refusedBy
	k.beginWaiting()
	k.retryTime = getEarlier(time.Now().Add(policy.getDelay(k.retryCount)), k.deadline)
	k.retryCount++
	queue := &c.retries
	queue.mutex.Lock()
	switch {
	case queue.isClosed:
		queue.mutex.Unlock()
		k.fail(nil, ErrClosed)
	case c.routes.Load().getOwner(k.shardHash) != refusedBy:
		queue.mutex.Unlock()
		c.resend(k)
	case k.isAsynchronous() && queue.memoryBytes >= c.options.MaxPendingBytes:
		queue.mutex.Unlock()
		k.fail(record.Errorf(record.CodeBufferFull, "calls waiting for a retry exceed MaxPendingBytes (%d)", c.options.MaxPendingBytes), nil)
	default:
		queue.calls.pushCall(k)
		queue.memoryBytes += k.getMemoryBytes()
		if queue.calls[0] == k {
			queue.changed.notify()
		}
		queue.mutex.Unlock()
		if policy != bufferFullBackoff {
			c.refreshSignal.notify()
		}
	}
}

// scheduleResend passes a call of a backlog to its owner as soon as that node's budget allows. All at
// once, the backlog of a busy shard would overwhelm each new owner in turn.
func (c *Client) scheduleResend(k *call) {
	k.isBacklog = true
	if owner := c.routes.Load().getOwner(k.shardHash); owner != nil && len(k.frame) > 0 {
		c.scheduleRetry(k, owner, resendBackoff)
	} else {
		c.resend(k)
	}
}

// resend dispatches a call that has waited, unless it is over.
func (c *Client) resend(k *call) {
	now := time.Now()
	if !now.Before(k.deadline) {
		c.expire(k, nil)
	} else if !k.hasCallerLeft() {
		k.maybeRenewRequestID(now)
		c.dispatch(k)
	}
}

func (c *Client) runRetries() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-c.retries.changed:
		case <-c.lifetime.Done():
			for _, k := range c.retries.close() {
				k.fail(nil, ErrClosed)
			}
			return
		}
		due, nextTime := c.retries.popDue(time.Now())
		for _, k := range due {
			c.resend(k)
		}
		timer.Reset(time.Until(nextTime))
	}
}
