package s3store

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

// measureSporadicRate returns the requests a second that 64 workers complete between start and end, while the bucket
// answers errorRatio of them with 503 at any rate. Without errors they complete 230.
func measureSporadicRate(t *testing.T, priority bucket.Priority, errorRatio float64, start, end time.Duration) float64 {
	target := newReadBucket(5500)
	node := newModelNode(target)
	send := func(ctx context.Context, observed *progress) (result struct{}, err error) {
		var isRefused bool
		target.update(func() { isRefused = target.random.Float64() < errorRatio })
		if isRefused {
			time.Sleep(50 * time.Millisecond)
			return result, &throttledError{requestCount: 1}
		}
		return target.send(ctx, observed)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(bucket.WithPriority(t.Context(), priority))
	defer cancel()
	for range 64 {
		workers.Go(func() {
			for ctx.Err() == nil {
				_, _ = run(ctx, &node.Store, call[struct{}]{node.readLane, 1, &node.counters.get, send})
			}
		})
	}
	time.Sleep(start)
	acceptedPerS, _ := target.measure(end - start)
	return acceptedPerS
}

func TestErrorsThatIgnoreTheRateDoNotLimitIt(t *testing.T) {
	for _, test := range []struct {
		priority    bucket.Priority
		errorRatio  float64
		start, end  time.Duration
		minimumPerS float64
	}{
		{bucket.PriorityRecovery, 0.1, 0, 5 * time.Second, 60},
		{bucket.PriorityRecovery, 0.1, 0, time.Minute, 150},
		{bucket.PriorityRead, 0.02, 0, time.Minute, 150},
		{bucket.PriorityRead, 0.1, 0, 2 * time.Minute, 100},
		{bucket.PriorityCompaction, 0.05, 2 * time.Minute, 3 * time.Minute, 150},
	} {
		synctest.Test(t, func(t *testing.T) {
			rate := measureSporadicRate(t, test.priority, test.errorRatio, test.start, test.end)
			t.Logf("priority %d, error ratio %.2f: %.0f requests a second", test.priority, test.errorRatio, rate)
			if rate < test.minimumPerS {
				t.Errorf("expected at least %.0f", test.minimumPerS)
			}
		})
	}
}

func TestTrialEndsWhenTheErrorRatioRises(t *testing.T) {
	tolerance, now := foregroundTolerance, time.Now()
	// sendRequests returns whether the last of errorCount 503s, each after requestCount requests, is tolerated.
	sendRequests := func(errorCount, requestCount int) (isTolerated bool) {
		for range errorCount {
			for range requestCount {
				tolerance.recordRequest()
			}
			isTolerated = tolerance.recordError(now)
		}
		return isTolerated
	}
	for index, step := range []struct {
		errorCount, requestCount int
		isTolerated              bool
	}{{4, 10, false}, {100, 10, true}, {12, 2, false}, {15, 10, false}, {10, 10, true}, {1000, 2, false}} {
		if isTolerated := sendRequests(step.errorCount, step.requestCount); isTolerated != step.isTolerated {
			t.Fatalf("step %d: tolerated is %v, expected %v", index, isTolerated, step.isTolerated)
		}
	}
}
