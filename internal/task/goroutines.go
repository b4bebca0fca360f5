package task

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

// Goroutines is the Runtime of a real process.
type Goroutines struct{}

// Sleep implements Runtime.
func (Goroutines) Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RunParallel implements Runtime.
func (Goroutines) RunParallel(ctx context.Context, count, limit int, work func(context.Context, int) error) error {
	if count == 1 {
		return work(ctx, 0)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error {
			if err := groupContext.Err(); err != nil {
				return err
			}
			return work(groupContext, index)
		})
	}
	return group.Wait()
}

// Jitter implements Runtime.
func (Goroutines) Jitter(duration time.Duration) time.Duration {
	return duration/2 + rand.N(duration/2+1)
}
