package s3store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

const testDeadline = 4400 * time.Millisecond

// runFlushes sends a PUT every 0.55 s. It returns the attempts for each, and the share that missed the deadline,
// without the first 55 s.
func runFlushes(t *testing.T, drawLatency func(*rand.Rand) time.Duration, drawError func(*rand.Rand) error) (
	_, _ float64,
) {
	const warmUpCount, flushCount = 100, 500
	node, random := newModelNode(nil), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	send := func(ctx context.Context, observed *progress) (string, error) {
		observed.body.Store(&payload{isSent: true})
		mutex.Lock()
		latency, err := drawLatency(random), drawError(random)
		mutex.Unlock()
		if _, isThrottled := errors.AsType[*throttledError](err); isThrottled {
			return "", err
		}
		return "etag", cmp.Or(task.Goroutines{}.Sleep(ctx, latency), err)
	}
	var flushes sync.WaitGroup
	var warmUpPutCount, missCount uint64
	for index := range warmUpCount + flushCount {
		if index == warmUpCount {
			warmUpPutCount = node.GetCounts().Put
		}
		flushes.Go(func() {
			ctx, start := bucket.WithPriority(t.Context(), bucket.PriorityFlush), time.Now()
			_, err := runPut(bucket.WithUploadMonitor(ctx, &bucket.UploadMonitor{Deadline: testDeadline}),
				&node.Store, call[string]{node.writeLane, 1, &node.counters.put, send}, 1<<20)
			mutex.Lock()
			defer mutex.Unlock()
			if index >= warmUpCount && (err != nil || time.Since(start) > testDeadline) {
				missCount++
			}
		})
		time.Sleep(550 * time.Millisecond)
	}
	flushes.Wait()
	time.Sleep(2 * testDeadline)
	return float64(node.GetCounts().Put-warmUpPutCount) / flushCount, float64(missCount) / flushCount
}

func drawUniform(minMs, maxMs int) func(*rand.Rand) time.Duration {
	return func(random *rand.Rand) time.Duration {
		return time.Duration(minMs+random.IntN(maxMs-minMs)) * time.Millisecond
	}
}

func drawErrorAtRatio(err error, ratio float64) func(*rand.Rand) error {
	return func(random *rand.Rand) error {
		if random.Float64() < ratio {
			return err
		}
		return nil
	}
}

func TestFlushGetsParallelAttemptsOnlyIfTheyMeetItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		drawLatency                               func(*rand.Rand) time.Duration
		throttledRatio, maxAttempts, maxMissRatio float64
	}{
		"2 to 3 s":             {drawUniform(2000, 3000), 0, 1.01, 0},
		"0.5 to 5 s":           {drawUniform(500, 5000), 0, 4.5, 0.02},
		"3 to 6 s":             {drawUniform(3000, 6000), 0, maxAttemptCount, 0.03},
		"always too slow":      {drawUniform(5000, 6000), 0, 1.01, 1},
		"3 to 6 s, throttling": {drawUniform(3000, 6000), 0.3, 1.7, 1},
		"a rare long one": {func(random *rand.Rand) time.Duration {
			return []time.Duration{300 * time.Millisecond, 6 * time.Second}[random.IntN(20)/19]
		}, 0, 1.2, 0.03},
	} {
		synctest.Test(t, func(t *testing.T) {
			attempts, missRatio := runFlushes(t, test.drawLatency,
				drawErrorAtRatio(&throttledError{requestCount: 1}, test.throttledRatio))
			if attempts > test.maxAttempts || missRatio > test.maxMissRatio {
				t.Errorf("%s: a flush took %.2f attempts, and %.3f missed the deadline, expected at most %v and %v",
					name, attempts, missRatio, test.maxAttempts, test.maxMissRatio)
			}
		})
	}
}

func TestFlushGetsSpareAttemptIfRetryOfLostOneWouldBeLate(t *testing.T) {
	const lossRatio = 0.04
	drawFailure := drawErrorAtRatio(errors.New("status 500"), lossRatio)
	drawHang := func(random *rand.Rand) time.Duration {
		if random.Float64() < lossRatio {
			return time.Hour
		}
		return drawUniform(2000, 3000)(random)
	}
	for name, test := range map[string]struct {
		drawLatency               func(*rand.Rand) time.Duration
		drawError                 func(*rand.Rand) error
		maxAttempts, maxMissRatio float64
	}{
		"slow, with failures": {drawUniform(2000, 3000), drawFailure, 3.1, lossRatio / 10},
		"slow, with hangs":    {drawHang, drawErrorAtRatio(nil, 0), 3.1, lossRatio / 10},
		// The caller repeats these in time.
		"fast, with failures": {drawUniform(50, 2000), drawFailure, 1.01, 2 * lossRatio},
	} {
		synctest.Test(t, func(t *testing.T) {
			attempts, missRatio := runFlushes(t, test.drawLatency, test.drawError)
			if attempts > test.maxAttempts || missRatio > test.maxMissRatio {
				t.Errorf("%s: a flush took %.2f attempts, and %.3f missed the deadline, expected at most %v and %v",
					name, attempts, missRatio, test.maxAttempts, test.maxMissRatio)
			}
		})
	}
}

func TestBrownoutBeginsWithSpareAttempts(t *testing.T) {
	const fast, slow, late = 300 * time.Millisecond, 2500 * time.Millisecond, 5 * time.Second
	repeat := func(latency time.Duration, count int) []time.Duration {
		return slices.Repeat([]time.Duration{latency}, count)
	}
	for name, test := range map[string]struct {
		samples            []time.Duration
		expectedSpareCount int
	}{
		"no slow sample":     {nil, 0},
		"the first":          {repeat(slow, 1), maxAttemptCount - 1},
		"100 without a loss": {repeat(slow, 100), 1},
		"120 without a loss": {repeat(slow, 120), 0},
		"the first misses":   {slices.Concat(repeat(slow, 2), repeat(late, 2)), maxAttemptCount - 1},
		"a rare slow one":    {[]time.Duration{slow, fast}, 0},
	} {
		var tracker latencyTracker
		for _, latency := range slices.Concat(repeat(fast, latencySampleCount), test.samples) {
			tracker.record(latency)
		}
		if plan := planHedges(&tracker, testDeadline); plan.spareCount != test.expectedSpareCount || plan.delay != 0 {
			t.Errorf("%s: the plan is %+v, expected %d spares at once", name, plan, test.expectedSpareCount)
		}
	}
}

func TestLossOfPeerGivesFlushSpareAttempt(t *testing.T) {
	for followsLoss, expectedCount := range map[bool]uint64{false: 1, true: 1 + lossSpareCount} {
		synctest.Test(t, func(t *testing.T) {
			const latency = 2500 * time.Millisecond
			node := newModelNode(nil)
			for range latencySampleCount {
				node.writeLane.latency.record(latency)
			}
			send := func(ctx context.Context, _ *progress) (string, error) {
				return "etag", task.Goroutines{}.Sleep(ctx, latency)
			}
			monitor := &bucket.UploadMonitor{Deadline: testDeadline, FollowsPeerLoss: followsLoss}
			ctx := bucket.WithUploadMonitor(bucket.WithPriority(t.Context(), bucket.PriorityFlush), monitor)
			_, err := runPut(ctx, &node.Store, call[string]{node.writeLane, 1, &node.counters.put, send}, 1<<20)
			if count := node.GetCounts().Put; err != nil || count != expectedCount {
				t.Errorf("peer loss %v: %d attempts and error %v, expected %d", followsLoss, count, err, expectedCount)
			}
			// A warning that was passed on would never expire.
			for _, isOwnLoss := range []bool{false, true} {
				if isOwnLoss {
					node.writeLane.latency.recordLoss()
				}
				_, _ = runPut(ctx, &node.Store, call[string]{node.writeLane, 1, &node.counters.put, send}, 1<<20)
				if monitor.FollowsOwnLoss.Load() != isOwnLoss {
					t.Errorf("FollowsOwnLoss is %v, expected %v", !isOwnLoss, isOwnLoss)
				}
			}
		})
	}
}

func TestDeliveryIsReportedOnceThePeerHasAcknowledgedTheBody(t *testing.T) {
	for socket, expected := range map[socketState]bool{
		{transferredBytes: 1200}: true, {transferredBytes: 1100, hasPendingBytes: true}: false, {}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor := new(bucket.UploadMonitor)
			body := &payload{data: make([]byte, 1000), progress: newProgress(), monitor: monitor}
			body.upload.uplink = new(uplink)
			body.progress.readSocket = func() socketState { return socket }
			_, _ = body.newReader().Read(make([]byte, 1000))
			time.Sleep(time.Second)
			if monitor.IsDelivered.Load() != expected {
				t.Errorf("with %+v, IsDelivered is %v", socket, !expected)
			}
		})
	}
}
