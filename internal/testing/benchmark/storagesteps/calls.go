package storagesteps

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxCallerCount = 4096
	callTimeout    = 2 * time.Minute
	// unpaced is a rate at which all calls start at once.
	unpaced = 1 << 30
)

// latencies is sorted.
type latencies []time.Duration

func (l latencies) getQuantile(quantile float64) time.Duration {
	return l[min(int(quantile*float64(len(l))), len(l)-1)].Round(10 * time.Microsecond)
}

func (l latencies) String() string {
	return fmt.Sprintf("%d calls, p50 %v, p99 %v, max %v",
		len(l), l.getQuantile(0.5), l.getQuantile(0.99), l.getQuantile(1))
}

// runCalls starts count calls at rate a second, and stops at the first error. Each call is timed
// from its start, so a rate that needs more than maxCallerCount at once is not reached.
func runCalls(
	ctx context.Context, count, rate int, call func(ctx context.Context, index int) error,
) (latencies, error) {
	results, startedAt := make(latencies, count), time.Now()
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, maxCallerCount) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				offset := time.Duration(index) * time.Second / time.Duration(rate)
				if err := sleep(ctx, offset-time.Since(startedAt)); err != nil {
					return err
				}
				sentAt := time.Now()
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
				err := call(ctx, index)
				results[index] = time.Since(sentAt)
				cancel()
				if err != nil {
					return fmt.Errorf("call %d of %d: %w", index, count, err)
				}
			}
			return nil
		})
	}
	err := group.Wait()
	slices.Sort(results)
	return results, err
}

// reportCalls prints the latency of runCalls, and all GETs of the cluster meanwhile.
func (r *runner) reportCalls(
	ctx context.Context, name string, count, rate int, call func(ctx context.Context, index int) error,
) error {
	var results latencies
	s, err := r.countRequests(func() (err error) {
		results, err = runCalls(ctx, count, rate, call)
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	r.LogEvent("%s: %v; %d GETs, %.2f a call", name, results, countReads(s), float64(countReads(s))/float64(count))
	return nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
