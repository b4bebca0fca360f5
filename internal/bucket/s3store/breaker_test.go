package s3store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

// Put lets a bucket.Client retry against the model.
func (n *modelNode) Put(ctx context.Context, _ string, _ []byte, _ string) (string, error) {
	return "etag", n.request(ctx, bucket.GetPriority(ctx))
}

// measureOutage returns the mean request rate during outages in which five flushes and some
// checkpoints are retried, and the mean time from the end of one until all those flushes are stored.
func measureOutage(
	t *testing.T, hasBreaker bool, setFault func(b *modelBucket, ratio float64),
) (ratePerS float64, recoveryTime time.Duration) {
	const runCount = 200
	for run := range runCount {
		synctest.Test(t, func(t *testing.T) {
			target, duration := newModelBucket(3500), 30*time.Second+time.Duration(run)*37*time.Millisecond
			node := newModelNode(target)
			if !hasBreaker {
				node.writeLane.breaker = nil
			}
			create := func(priority bucket.Priority) {
				_ = bucket.Client{Store: node, Runtime: task.Goroutines{}}.Create(
					bucket.WithPriority(t.Context(), priority), "key", nil)
			}
			for range initialTailLifetime {
				create(bucket.PriorityFlush)
			}
			target.update(func() { setFault(target, 1) })
			var flushes sync.WaitGroup
			for index := range 5 {
				flushes.Go(func() {
					time.Sleep(time.Duration(index) * time.Second)
					go create(bucket.PriorityCheckpoint)
					create(bucket.PriorityFlush)
				})
			}
			time.Sleep(duration)
			ratePerS += float64(node.GetCounts().Put-initialTailLifetime) / duration.Seconds() / runCount
			target.update(func() { setFault(target, 0) })
			endTime := time.Now()
			flushes.Wait()
			recoveryTime += time.Since(endTime) / runCount
		})
	}
	return ratePerS, recoveryTime
}

func TestOutageCausesNoRetryStorm(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector")
	}
	for name, setFault := range map[string]func(*modelBucket, float64){
		"500":  func(b *modelBucket, ratio float64) { b.errorRatio = ratio },
		"hang": func(b *modelBucket, ratio float64) { b.hangRatio = ratio },
		"503":  func(b *modelBucket, ratio float64) { b.limiter = rate.NewLimiter(3500, int(3500*(1-ratio))) },
	} {
		unlimitedPerS, unlimitedTime := measureOutage(t, false, setFault)
		ratePerS, recoveryTime := measureOutage(t, true, setFault)
		t.Logf("%s: %.1f requests a second and recovery in %v; without the breaker %.1f and %v",
			name, ratePerS, recoveryTime, unlimitedPerS, unlimitedTime)
		if ratePerS > 3 || recoveryTime > unlimitedTime+foregroundProbeInterval {
			t.Errorf("%s: expected at most 3 requests a second, "+
				"and recovery within one probe interval of that without the breaker", name)
		}
	}
}

func TestFailingBackgroundRequestsDoNotDelayFlushes(t *testing.T) {
	var b breaker
	for range maxFailureCount {
		b.recordFailure(bucket.PriorityBackground, errStalled)
	}
	if !b.allow(bucket.PriorityBackground) || b.allow(bucket.PriorityBackground) ||
		!b.allow(bucket.PriorityFlush) || !b.allow(bucket.PriorityFlush) {
		t.Error("expected one background probe, and any number of flushes")
	}
}

func TestQueueTimeoutRefusesMostReadsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(newReadBucket(100))
		var reads sync.WaitGroup
		var refusals latencyLog
		for account := range uint64(10_000) {
			time.Sleep(2 * time.Millisecond)
			ctx := bucket.WithRequester(t.Context(), account)
			reads.Go(func() {
				if start := time.Now(); errors.Is(node.request(ctx, bucket.PriorityRead), bucket.ErrOverloaded) {
					refusals.mutex.Lock()
					defer refusals.mutex.Unlock()
					refusals.latencies = append(refusals.latencies, time.Since(start))
				}
			})
		}
		reads.Wait()
		servedCount := node.completedCount[bucket.PriorityRead].Load()
		t.Logf("%d reads served; refusals took %v at the median and %v at most",
			servedCount, refusals.getQuantile(0.5), refusals.getQuantile(1))
		if servedCount < 1500 || refusals.getQuantile(0.5) > 0 || refusals.getQuantile(1) > 1100*time.Millisecond {
			t.Error("expected 1500 reads served, most refusals at once, and none much after the timeout")
		}
	})
}

func TestFloodingAccountLeavesOthersTheirShareOfGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodAccount, readCount, floodRatio = 0, 20_000, 50
		node := newModelNode(newReadBucket(100))
		var reads sync.WaitGroup
		var floodCount, otherCount atomic.Int64
		for index := range uint64(readCount) {
			time.Sleep(time.Millisecond)
			account, servedCount := uint64(floodAccount), &floodCount
			if index%floodRatio == 1 {
				account, servedCount = index, &otherCount
			}
			reads.Go(func() {
				if node.request(bucket.WithRequester(t.Context(), account), bucket.PriorityRead) == nil {
					servedCount.Add(1)
				}
			})
		}
		reads.Wait()
		if expected := int64(readCount / floodRatio); otherCount.Load() < expected*97/100 || floodCount.Load() < 1000 {
			t.Errorf("served %d of the other accounts' %d reads, and %d of the flood's; expected nearly all, and 1000",
				otherCount.Load(), expected, floodCount.Load())
		}
	})
}

func TestOwnReadsKeepShareAmongManyAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, end := newModelNode(newReadBucket(100)), time.Now().Add(20*time.Second)
		var reads sync.WaitGroup
		var ownCount atomic.Int64
		for range 8 {
			reads.Go(func() {
				for time.Now().Before(end) && node.request(t.Context(), bucket.PriorityRead) == nil {
					ownCount.Add(1)
				}
			})
		}
		for account := range uint64(10_000) {
			time.Sleep(2 * time.Millisecond)
			reads.Go(func() { _ = node.request(bucket.WithRequester(t.Context(), account+1), bucket.PriorityRead) })
		}
		reads.Wait()
		if ownCount.Load() < 120 {
			t.Errorf("the node completed %d of its own reads in 20 s, expected at least 120", ownCount.Load())
		}
	})
}

func TestOwnReadsLeaveFewAccountsTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(newReadBucket(30))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		node.saturate(ctx, bucket.PriorityRead, 64)
		failedCount := 0
		for range 100 {
			if node.request(bucket.WithRequester(ctx, 1), bucket.PriorityRead) != nil {
				failedCount++
			}
		}
		if failedCount > 0 {
			t.Errorf("%d of an account's 100 sequential reads failed, expected none", failedCount)
		}
	})
}
