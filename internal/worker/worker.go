// Package worker is the boundary between a node's event loop and the threads that do its lookups and send their
// replies. Package transport implements it with threads that own sockets, and Tasks with the loop's tasks.
// See journal/decisions/workers.md.
package worker

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/task"
)

// Job is processor work that never blocks. It belongs to a worker from Pool.Start until Finish.
type Job interface {
	// Run is called off the loop. Two calls at the same time have different values of workerIndex.
	Run(workerIndex int, replies Replies)
	// Finish follows on the loop.
	Finish()
}

// Replies lets a Job send frames. They follow all that the loop had committed before Pool.GetGroup.
type Replies interface {
	Senders
	// ReadClock returns the present time on the clock of the loop's task.Executor.
	ReadClock() time.Duration
}

// Senders maps the loop's senders to those of another thread.
type Senders interface {
	// GetSender returns what stands for one of the loop's senders, until the next call. Its Backlog has no meaning.
	GetSender(client wire.Sender) wire.Sender
}

// Pool runs Jobs. Only the loop calls it.
type Pool interface {
	// GetGroup returns a number from 0 to the count of workers. The clients of a group share a thread.
	GetGroup(client wire.Sender) int
	// Start runs a job of lookupCount lookups, for clients of group. Neither of its methods runs before Start returns.
	Start(job Job, group, lookupCount int)
}

// Tasks is the Pool of an Executor that runs one task at a time, as the simulator's does.
type Tasks struct{ Executor task.Executor }

type taskReplies struct {
	*Output
	executor task.Executor
}

func (r taskReplies) ReadClock() time.Duration { return r.executor.Now() }

// GetGroup implements Pool.
func (Tasks) GetGroup(wire.Sender) int { return 0 }

// Start implements Pool.
func (t Tasks) Start(job Job, _, _ int) {
	t.Executor.Spawn(func(context.Context) func() {
		var output Output
		job.Run(0, taskReplies{&output, t.Executor})
		return func() {
			output.Flush(nil)
			job.Finish()
		}
	})
}
