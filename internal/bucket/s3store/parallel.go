package s3store

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

// A PUT with a deadline gets parallel attempts while single ones often miss it. See journal/brownouts.md.
const (
	// These follow a change of the latency within a few flushes.
	planSampleCount  = 32
	maxPlanSampleAge = 15 * time.Second
	// A brownout is new, and so may lose requests, until a slow sample is among this many oldest ones of the lane.
	onsetSampleCount = 16
	// lossSpareCount gives a flush as many PUTs as its three replicas would send, while the bucket loses requests.
	lossSpareCount = 2
	// targetMissRatio is the share of PUTs that may miss their deadline.
	targetMissRatio = 0.002
	// Above maxMissRatio, even maxAttemptCount attempts would all miss the deadline in a quarter of the PUTs.
	maxMissRatio    = 0.84
	maxAttemptCount = 8
	// maxParallelBytes bounds what all attempts of one PUT send.
	maxParallelBytes = 32 << 20
)

// hedgePlan says how many spare attempts a PUT gets if it has not ended after delay.
type hedgePlan struct {
	spareCount     int
	delay, slowest time.Duration
}

// planHedges assumes that attempts are independent. The caller sees whether they are, in the latency of the PUT.
func planHedges(tracker *latencyTracker, deadline time.Duration) hedgePlan {
	// An attempt that follows a lost one of this latency would be late.
	isSlow := func(latency time.Duration) bool { return 2*latency > deadline }
	samples := tracker.listRecent(planSampleCount, maxPlanSampleAge)
	onsetIndex := slices.IndexFunc(samples, isSlow)
	if onsetIndex < 0 {
		return hedgePlan{}
	}
	// Samples from before a brownout say nothing about it. A rare slow one is no brownout.
	isNew := !slices.ContainsFunc(tracker.listOldest(onsetSampleCount), isSlow) &&
		isSlow(2*getMedian(samples[onsetIndex:]))
	if isNew {
		samples = samples[onsetIndex:]
	}
	missCount, slowestInTime := 0, time.Duration(0)
	for _, latency := range samples {
		if latency > deadline {
			missCount++
		} else {
			slowestInTime = max(slowestInTime, latency)
		}
	}
	missRatio, minSpareCount := float64(missCount)/float64(len(samples)), 0
	if tracker.hasRecentLoss() && isSlow(slowestInTime) {
		minSpareCount = lossSpareCount
	}
	if missCount == 0 && !isNew {
		return hedgePlan{spareCount: minSpareCount, slowest: slowestInTime}
	}
	if missRatio > maxMissRatio {
		return hedgePlan{}
	}
	// Too few attempts cost more than too many, and a few samples can understate the ratio.
	missRatio = float64(missCount+1) / float64(len(samples)+1)
	attemptCount := min(math.Ceil(math.Log(targetMissRatio)/math.Log(missRatio)), maxAttemptCount)
	// If the attempts that are in time are fast, most PUTs end before their spares are due.
	return hedgePlan{max(int(attemptCount)-1, minSpareCount), max(deadline-2*slowestInTime, 0), slices.Max(samples)}
}

func getMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
}

// runPut is run with the spare attempts that the deadline of ctx's UploadMonitor needs.
func runPut(ctx context.Context, s *Store, c call[string], sizeBytes int) (etag string, err error) {
	monitor := bucket.GetUploadMonitor(ctx)
	// On a full link, spares would only delay each other.
	if monitor == nil || monitor.Deadline == 0 || s.uplink.isFull() {
		return run(ctx, s, c)
	}
	if monitor.FollowsPeerLoss {
		c.lane.latency.expectLosses()
	}
	if c.lane.latency.hasUnreportedLoss.Swap(false) {
		monitor.FollowsOwnLoss.Store(true)
	}
	plan := planHedges(&c.lane.latency, monitor.Deadline)
	plan.spareCount = min(plan.spareCount, maxParallelBytes/max(sizeBytes, 1)-1)
	if plan.spareCount <= 0 {
		return run(ctx, s, c)
	}
	outcomes := make(chan outcome[string], 1+plan.spareCount)
	runFirst := func(ctx context.Context, _ *progress) (string, error) { return run(ctx, s, c) }
	defer startAttempt(ctx, outcomes, runFirst).end()
	timer := time.NewTimer(plan.delay)
	defer timer.Stop()
	select {
	case result := <-outcomes:
		return result.result, result.err
	case <-timer.C:
	}
	monitor.HedgedLatency.Store(int64(plan.slowest))
	needed, pendingCount := demand{priority: bucket.GetPriority(ctx), requestCount: 1}, 1
	sendSpare := func(ctx context.Context, observed *progress) (string, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*monitor.Deadline)
		defer cancel()
		return sendAttempt(ctx, s, c, needed, observed)
	}
	for ; pendingCount <= plan.spareCount && c.lane.breaker.allow(needed.priority) &&
		c.lane.tryAcquireSpare(needed); pendingCount++ {
		s.counters.hedged.Add(1)
		defer startAttempt(context.WithoutCancel(ctx), outcomes, sendSpare).end()
	}
	return awaitOutcome(ctx, outcomes, pendingCount)
}

// awaitOutcome returns the first definite outcome, or the last one.
func awaitOutcome(ctx context.Context, outcomes <-chan outcome[string], pendingCount int) (string, error) {
	for ; ; pendingCount-- {
		select {
		case <-ctx.Done():
			return "", context.Cause(ctx)
		case last := <-outcomes:
			if isDefinite(last.err) || pendingCount == 1 {
				return last.result, last.err
			}
		}
	}
}

// parallelAttempt is one of the attempts of runPut.
type parallelAttempt struct {
	attempt
	done chan struct{}
}

func startAttempt(
	ctx context.Context, outcomes chan<- outcome[string], send func(context.Context, *progress) (string, error),
) parallelAttempt {
	observed := newProgress()
	ctx, cancel := context.WithCancel(context.WithValue(ctx, progressKey{}, observed))
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		etag, err := send(ctx, observed)
		outcomes <- outcome[string]{etag, err}
	}()
	return parallelAttempt{attempt{observed, cancel}, done}
}

// end ends the attempt's access to the caller's data. A spare that has sent its body continues, because the latencies
// of the fastest attempts alone would say that no spares are needed. That also keeps its connection open.
func (a parallelAttempt) end() {
	if body := a.body.Load(); body == nil || !body.revokeIfSent() {
		a.cancel()
		<-a.done
	}
}
