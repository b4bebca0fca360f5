package s3store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// admissionTimeout bounds the time that a call spends queued or throttled.
	admissionTimeout = 10 * time.Second
	// A throttled request that no rate limit delays is sent again after a delay that doubles between these.
	initialUrgentRetryDelay = 20 * time.Millisecond
	maxUrgentRetryDelay     = 200 * time.Millisecond

	// minHedgeDelay keeps scheduling noise from causing hedges on a fast store.
	minHedgeDelay = 200 * time.Millisecond
	// minForcedHedgeDelay leaves a flush that starts after 1 s, and whose PUT hangs, time for another.
	minForcedHedgeDelay = 2 * time.Second
	minTimeout          = 8 * time.Second
)

var (
	errAdmissionTimeout = fmt.Errorf("%w for %v", bucket.ErrQueued, admissionTimeout)
	errStalled          = errors.New("the bucket does not respond")
	errNoResponse       = errors.New("no response")
)

// call is one S3 request, which is safe to send more than once and concurrently.
type call[Result any] struct {
	lane *lane
	// requestCount is 1, or the number of keys of a batch delete.
	requestCount int
	attemptCount *atomic.Uint64
	// send makes one attempt, and returns an error of classifyError. It returns soon after ctx ends.
	send func(ctx context.Context, progress *progress) (Result, error)
}

// run sends c when its lane admits it, and again for as long as the bucket throttles it.
func run[Result any](ctx context.Context, s *Store, c call[Result]) (result Result, err error) {
	needed := demand{priority: bucket.GetPriority(ctx), requestCount: c.requestCount}
	timeout, timeoutErr := admissionTimeout, errAdmissionTimeout
	if bucket.GetRequester(ctx) != nil {
		timeout, timeoutErr = bucket.RequesterTimeout, bucket.ErrOverloaded
	}
	admissionContext, cancel := context.WithTimeoutCause(ctx, timeout, timeoutErr)
	defer cancel()
	for retryDelay := initialUrgentRetryDelay; ; retryDelay = min(2*retryDelay, maxUrgentRetryDelay) {
		if admissionContext.Err() != nil {
			return result, context.Cause(admissionContext)
		}
		if err := c.lane.breaker.wait(admissionContext, needed.priority); err != nil {
			return result, err
		}
		if err := c.lane.acquire(admissionContext, needed); err != nil {
			return result, err
		}
		result, err = runHedged(ctx, s, c, needed)
		if throttled, ok := errors.AsType[*throttledError](err); !ok || throttled.isPartial {
			return result, err
		}
		if isUrgent(needed.priority) || errors.Is(err, errKeyThrottled) {
			_ = task.Goroutines{}.Sleep(admissionContext, task.Goroutines{}.Jitter(retryDelay))
		}
	}
}

// thresholds are the stalls at which runHedged acts.
type thresholds struct {
	// hedge starts a second attempt, if the budget allows.
	hedge time.Duration
	// forcedHedge starts another attempt whatever the budget. It is for requests with a deadline to meet.
	forcedHedge time.Duration
	// timeout fails the call.
	timeout time.Duration
}

func getThresholds(tail time.Duration, priority bucket.Priority) thresholds {
	timeout := max(minTimeout, 3*tail)
	result := thresholds{hedge: timeout, forcedHedge: timeout, timeout: timeout}
	if priority <= bucket.PriorityRead {
		result.hedge = max(minHedgeDelay, tail+tail/8)
	}
	if priority <= bucket.PriorityRecovery {
		result.forcedHedge = max(minForcedHedgeDelay, tail+tail/4)
	}
	return result
}

type outcome[Result any] struct {
	result Result
	err    error
}

// runHedged sends an attempt that the lane has admitted, and more while all of them stall. All
// attempts have ended when it returns.
func runHedged[Result any](ctx context.Context, s *Store, c call[Result], needed demand) (Result, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	outcomes := make(chan outcome[Result])
	pendingCount := 0
	hedger := hedger{lane: c.lane, needed: needed, isRead: c.lane.breaker == nil}
	startAttempt := func() {
		attemptContext, observed := hedger.addAttempt(ctx)
		pendingCount++
		attempts.Go(func() {
			result, err := sendAttempt(attemptContext, s, c, needed, observed)
			select {
			case outcomes <- outcome[Result]{result, err}:
			case <-ctx.Done():
			}
		})
	}
	startAttempt()
	timer := time.NewTimer(getThresholds(c.lane.latency.getTail(), needed.priority).hedge)
	defer timer.Stop()
	var last outcome[Result]
	for {
		select {
		case <-ctx.Done():
			return last.result, context.Cause(ctx)
		case last = <-outcomes:
			pendingCount--
			if errors.Is(last.err, bucket.ErrPreconditionFailed) && pendingCount > 0 {
				return awaitOwnWrite(ctx, outcomes, pendingCount, c.lane.latency.getTail())
			}
			if isDefinite(last.err) || pendingCount == 0 {
				return last.result, last.err
			}
		case <-timer.C:
			isAdmitted, wait, err := hedger.decide()
			if err != nil || isAdmitted && needed.priority <= bucket.PriorityRecovery {
				// Whatever silenced one connection may have silenced the whole pool.
				s.httpClient.CloseIdleConnections()
			}
			if err != nil {
				s.counters.failed.Add(1)
				cancel(err)
				return last.result, err
			}
			if isAdmitted {
				s.counters.hedged.Add(1)
				startAttempt()
			}
			timer.Reset(wait)
		}
	}
}

// awaitOwnWrite follows a failed condition, whose cause may be the success of a pending attempt. It
// gives up after timeout, because that attempt's response may be lost.
func awaitOwnWrite[Result any](
	ctx context.Context, outcomes <-chan outcome[Result], pendingCount int, timeout time.Duration,
) (none Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(timeout, minHedgeDelay))
	defer cancel()
	for ; pendingCount > 0 && ctx.Err() == nil; pendingCount-- {
		select {
		case other := <-outcomes:
			if other.err == nil {
				return other.result, nil
			}
		case <-ctx.Done():
		}
	}
	return none, bucket.ErrPreconditionFailed
}

// hedger decides when a call needs another attempt, and when it has timed out.
type hedger struct {
	lane     *lane
	needed   demand
	isRead   bool
	attempts []attempt
	// probeEnd is when the last attempt of maybeProbe has had its time, and probeAge the call's age at its start.
	probeEnd time.Time
	probeAge time.Duration
}

// attempt is one that is pending or has failed.
type attempt struct {
	*progress
	cancel context.CancelFunc
}

func (h *hedger) addAttempt(ctx context.Context) (context.Context, *progress) {
	observed := newProgress()
	ctx, cancel := context.WithCancel(context.WithValue(ctx, progressKey{}, observed))
	h.attempts = append(h.attempts, attempt{observed, cancel})
	return ctx, observed
}

// cancelDuplicates ends each attempt that is behind an earlier one which has resumed, because the two would
// share the link. It returns the state of the others.
func (h *hedger) cancelDuplicates(maxStall time.Duration) (states []transferState) {
	h.attempts = slices.DeleteFunc(h.attempts, func(later attempt) bool {
		state := later.pollState()
		isDuplicate := slices.ContainsFunc(states, func(earlier transferState) bool {
			return earlier.stall < maxStall && earlier.transferredBytes > state.transferredBytes
		})
		if isDuplicate && time.Now().After(h.probeEnd) {
			later.cancel()
			return true
		}
		states = append(states, state)
		return false
	})
	return states
}

// decide reports whether it has acquired the lane for another attempt, and when to call it again.
func (h *hedger) decide() (isAdmitted bool, wait time.Duration, err error) {
	limits := getThresholds(h.lane.latency.getTail(), h.needed.priority)
	states := h.cancelDuplicates(limits.hedge)
	shortest, longest, isTransferring := states[0].stall, states[0].stall, false
	for _, state := range states {
		shortest, longest = min(shortest, state.stall), max(longest, state.stall)
		// To begin such an attempt again would cost more than its stall has.
		isTransferring = isTransferring || state.stall < min(state.activeDuration, limits.timeout)
	}
	if shortest >= limits.forcedHedge {
		h.lane.breaker.recordFailure(h.needed.priority, errStalled)
	}
	switch {
	case shortest < limits.hedge: // One attempt is new, or is transferring data.
		return h.maybeProbe(states, limits), limits.hedge - shortest, nil
	case longest >= limits.timeout && isTransferring:
		return false, minHedgeDelay, nil
	case longest >= limits.timeout:
		return false, 0, fmt.Errorf("%w for %v", errNoResponse, longest.Round(time.Millisecond))
	case shortest >= limits.forcedHedge || len(h.attempts) == 1 && h.lane.latency.consumeHedgeToken():
		return h.lane.breaker.allow(h.needed.priority) && h.lane.tryAcquire(h.needed), limits.hedge, nil
	}
	return false, min(limits.forcedHedge-shortest, limits.timeout-longest), nil
}

// maybeProbe reports whether it has acquired the lane for a second attempt of a GET that has a deadline to meet,
// and progresses slowly. Only that tells a slow connection from a full link: it stays if it overtakes the first in
// time. A lane has one probe at a time, and a call's probes follow at doubling ages, so a full link loses little.
// A slow flush needs none, because followers flush its entries and take over its shards.
func (h *hedger) maybeProbe(states []transferState, limits thresholds) bool {
	age, laneEnd := states[0].activeDuration, h.lane.probeEnd.Load()
	if !h.isRead || h.needed.priority > bucket.PriorityRecovery || len(states) > 1 ||
		age < 2*h.probeAge+limits.forcedHedge || laneEnd != nil && time.Now().Before(*laneEnd) {
		return false
	}
	end := time.Now().Add(2 * limits.hedge)
	if !h.lane.probeEnd.CompareAndSwap(laneEnd, &end) || !h.lane.tryAcquire(h.needed) {
		return false
	}
	h.probeEnd, h.probeAge = end, age
	return true
}

// sendAttempt sends an admitted attempt and accounts for its outcome.
func sendAttempt[Result any](
	ctx context.Context, s *Store, c call[Result], held demand, observed *progress,
) (Result, error) {
	sendTime, client := time.Now(), s.sdk.Load()
	c.attemptCount.Add(1)
	result, err := c.send(ctx, observed)
	latency := observed.finish()
	throttledCount := 0
	if throttled, ok := errors.AsType[*throttledError](err); ok {
		throttledCount = throttled.requestCount
		s.counters.throttled.Add(1)
		c.lane.breaker.recordFailure(held.priority, err)
	} else if isDefinite(err) {
		c.lane.latency.record(latency)
		c.lane.breaker.recordSuccess()
	} else if ctx.Err() == nil {
		s.counters.failed.Add(1)
		s.logger.Warn("bucket request failed", "error", err)
		c.lane.breaker.recordFailure(held.priority, err)
	}
	if ctx.Err() == nil || errors.Is(context.Cause(ctx), errNoResponse) {
		s.updateCredentials(ctx, client, err)
	}
	c.lane.release(held, sendTime, throttledCount)
	return result, err
}
