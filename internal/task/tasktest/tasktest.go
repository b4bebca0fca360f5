// Package tasktest provides a task.Executor that a unit test steps by hand.
package tasktest

import (
	"context"
	"slices"
	"time"
)

// Executor has a manual clock, and runs each task to its end on the test's goroutine.
type Executor struct {
	// Time is what Now returns.
	Time  time.Duration
	tasks []func(context.Context) func()
}

// Now implements task.Executor.
func (e *Executor) Now() time.Duration { return e.Time }

// Spawn implements task.Executor. The task waits for RunTask or RunTasks.
func (e *Executor) Spawn(work func(context.Context) func()) { e.tasks = append(e.tasks, work) }

// RunTask runs the waiting task at index, in the order of spawning, and then its completion.
func (e *Executor) RunTask(index int) {
	work := e.tasks[index]
	e.tasks = slices.Delete(e.tasks, index, index+1)
	if completion := work(context.Background()); completion != nil {
		completion()
	}
}

// RunTasks runs tasks until none waits.
func (e *Executor) RunTasks() {
	for len(e.tasks) > 0 {
		e.RunTask(0)
	}
}

// CountTasks returns the number of waiting tasks.
func (e *Executor) CountTasks() int { return len(e.tasks) }

// Sleep implements task.Runtime. It advances the clock and returns at once.
func (e *Executor) Sleep(ctx context.Context, duration time.Duration) error {
	e.Time += duration
	return ctx.Err()
}

// RunParallel implements task.Runtime, with one call at a time.
func (e *Executor) RunParallel(ctx context.Context, count, _ int, work func(context.Context, int) error) error {
	for index := range count {
		if err := work(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

// Jitter implements task.Runtime, without randomness.
func (e *Executor) Jitter(duration time.Duration) time.Duration { return duration }
