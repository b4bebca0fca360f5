package testcluster

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// The interval and timeout of the attempts of WaitUntil.
const (
	PollInterval = 200 * time.Millisecond
	PollTimeout  = 3 * time.Second
)

// AbortOnError ends the scenario if err is not nil.
func (c *Cluster) AbortOnError(action string, err error) {
	if err != nil && c.Context.Err() == nil {
		c.AddViolation(verdict.Safety, "the scenario cannot continue: %s: %v", action, err)
		c.Abort()
	}
}

// IsRunning reports whether the scenario has not been aborted.
func (c *Cluster) IsRunning() bool { return c.Context.Err() == nil }

// CheckBound ignores a step that an abort has skipped or cut short, whose measurement would look like a pass.
func (c *Cluster) CheckBound(name string, measured, limit time.Duration) {
	if c.IsRunning() {
		c.Reporter.CheckBound(name, measured, limit)
	}
}

// Sleep ends early if the scenario is aborted.
func (c *Cluster) Sleep(duration time.Duration) { c.SleepUntil(time.Now().Add(duration)) }

// SleepUntil is Sleep for a time.
func (c *Cluster) SleepUntil(end time.Time) { SleepFor(c.Context, time.Until(end)) }

// SleepFor reports whether ctx outlasted duration.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	return task.Goroutines{}.Sleep(ctx, duration) == nil && ctx.Err() == nil
}

// WaitUntil aborts the scenario if check has not succeeded within RecoveryTimeout.
func (c *Cluster) WaitUntil(action string, check func(context.Context) error) {
	for deadline := time.Now().Add(RecoveryTimeout); c.IsRunning(); c.Sleep(PollInterval) {
		ctx, cancel := context.WithTimeout(c.Context, PollTimeout)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.AbortOnError(fmt.Sprintf("%s, within %v", action, RecoveryTimeout), err)
		}
	}
}

// StartPeriodic returns a function that runs action a last time and stops.
func StartPeriodic(interval time.Duration, action func()) (stop func()) {
	stopped := make(chan struct{})
	var runner sync.WaitGroup
	runner.Go(func() {
		for isLast := false; !isLast; action() {
			select {
			case <-stopped:
				isLast = true
			case <-time.After(interval):
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		runner.Wait()
	})
}
