package s3store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

// measureFlushAttempts returns the mean number of attempts of a PUT every 0.55 s. The first fastCount take 300 ms and
// do not count, so the result includes the onset of the slow ones.
func measureFlushAttempts(t *testing.T, drawOutcome func(*rand.Rand) (time.Duration, error)) float64 {
	const fastCount, slowCount = 200, 100
	node, random := newModelNode(nil), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var flushes sync.WaitGroup
	for index := range fastCount + slowCount {
		send := func(ctx context.Context, _ *progress) (_ string, err error) {
			latency := 300 * time.Millisecond
			if index >= fastCount {
				mutex.Lock()
				latency, err = drawOutcome(random)
				mutex.Unlock()
			}
			return "etag", cmp.Or(task.Goroutines{}.Sleep(ctx, latency), err)
		}
		flushes.Go(func() {
			_, _ = run(bucket.WithPriority(t.Context(), bucket.PriorityFlush), &node.Store,
				call[string]{node.writeLane, 1, &node.counters.put, send})
		})
		time.Sleep(550 * time.Millisecond)
	}
	flushes.Wait()
	return float64(node.GetCounts().Put-fastCount) / slowCount
}

// Each further attempt uploads the segment again, to a bucket that is slow already.
func TestSlowFlushesTakeFewAttempts(t *testing.T) {
	const lossRatio, maxAttempts = 0.04, 1.5
	for name, test := range map[string]struct {
		lostLatency time.Duration
		lostErr     error
	}{
		"no losses": {2500 * time.Millisecond, nil},
		"failures":  {2500 * time.Millisecond, errors.New("status 500")},
		"hangs":     {time.Hour, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			attempts := measureFlushAttempts(t, func(random *rand.Rand) (time.Duration, error) {
				if random.Float64() < lossRatio {
					return test.lostLatency, test.lostErr
				}
				return time.Duration(2000+random.IntN(1000)) * time.Millisecond, nil
			})
			if attempts > maxAttempts {
				t.Errorf("%s: a flush took %.2f attempts, expected at most %v", name, attempts, maxAttempts)
			}
		})
	}
}
