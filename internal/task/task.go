// Package task is the boundary between the deterministic core and the outside world.
//
// A node's state belongs to one event loop. Anything that blocks, such as a sequence of bucket
// requests, is a task: straight-line code that runs off the loop and returns a completion to run
// on it. A node runs tasks as goroutines. The simulator runs the same tasks as coroutines under a
// seeded scheduler, so a task may block only in Runtime and bucket.Store calls: it must not start
// goroutines, wait on channels, hold a mutex across those calls, or read a clock.
package task

import (
	"context"
	"time"
)

// Runtime is what a task may call.
type Runtime interface {
	// Sleep blocks for duration. It returns an error if ctx ends or the process stops, and the
	// task must then return.
	Sleep(ctx context.Context, duration time.Duration) error
	// RunParallel calls work for each index in [0, count), at most limit at a time. It waits for
	// the calls that it started and returns the first error.
	RunParallel(ctx context.Context, count, limit int, work func(ctx context.Context, index int) error) error
	// Jitter returns a random duration in [duration/2, duration].
	Jitter(duration time.Duration) time.Duration
}

// Executor is what code on the event loop may call.
type Executor interface {
	Runtime
	// Now returns the monotonic time of the current loop iteration.
	Now() time.Duration
	// Spawn runs work off the loop, then the completion that it returns, unless nil, on the loop.
	// Neither runs before Spawn returns.
	Spawn(work func(ctx context.Context) (completion func()))
}
