package sim

import (
	"context"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// coroutine runs one task at a time. It is reused, because growing a new stack costs more than
// most tasks do.
type coroutine struct {
	process *Process
	work    func()
	next    func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	// resume continues the task. It must run as an event of the task's process.
	resume func()
}

// unwinding is the panic that ends a task of a crashed process, so that it issues no more requests.
type unwinding struct{}

type taskPool struct {
	all, idle []*coroutine
	running   *coroutine
	// stallRatio is the share of the tasks without a request whose result is late.
	stallRatio float64
}

func (c *Cluster) newCoroutine() *coroutine {
	pool, routine := &c.tasks, &coroutine{}
	routine.next, routine.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (unwinding{}) {
				c.failf("panic", "%v\n%s", cause, debug.Stack())
			}
		}()
		for routine.yield = yield; ; {
			routine.work()
			routine.process, routine.work = nil, nil
			pool.idle = append(pool.idle, routine)
			if !yield(struct{}{}) {
				return
			}
		}
	})
	routine.resume = func() {
		pool.running = routine
		routine.next()
		pool.running = nil
	}
	pool.all = append(pool.all, routine)
	return routine
}

// suspend blocks the running task until its resume is called.
func (t *taskPool) suspend() {
	if !t.running.yield(struct{}{}) {
		panic(unwinding{})
	}
}

func (t *taskPool) stopTasksOf(p *Process) {
	t.all = slices.DeleteFunc(t.all, func(routine *coroutine) bool {
		if routine.process == p {
			routine.stop()
		}
		return routine.process == p
	})
}

func (t *taskPool) stopAll() {
	for _, routine := range t.all {
		routine.stop()
	}
}

// executor implements task.Executor for one process.
type executor struct{ *Process }

func (e executor) startTask(work func()) {
	c := e.cluster
	e.post(c.drawDuration(0, c.Settings.TaskDelay), func() {
		var routine *coroutine
		if count := len(c.tasks.idle); count > 0 {
			routine, c.tasks.idle = c.tasks.idle[count-1], c.tasks.idle[:count-1]
		} else {
			routine = c.newCoroutine()
		}
		routine.process, routine.work = e.Process, work
		routine.resume()
	})
}

func (e executor) Now() time.Duration { return e.cluster.now - e.servingSince }

func (e executor) Spawn(work func(context.Context) func()) {
	e.startTask(func() {
		startedAt := e.cluster.now
		if completion := work(context.Background()); completion != nil {
			e.post(e.cluster.drawDuration(0, e.cluster.Settings.TaskDelay)+e.drawTaskStall(startedAt), completion)
		}
	})
}

func (e executor) Sleep(ctx context.Context, duration time.Duration) error {
	if ctx.Err() == nil {
		e.post(duration, e.cluster.tasks.running.resume)
		e.cluster.tasks.suspend()
	}
	return ctx.Err()
}

func (e executor) RunParallel(ctx context.Context, count, limit int, work func(context.Context, int) error) error {
	if count == 0 {
		return nil
	}
	if count == 1 {
		return work(ctx, 0)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	parent, nextIndex, workerCount := e.cluster.tasks.running, 0, min(count, limit)
	for range workerCount {
		e.startTask(func() {
			for nextIndex < count && ctx.Err() == nil {
				nextIndex++
				if err := work(ctx, nextIndex-1); err != nil {
					cancel(err)
				}
			}
			workerCount--
			if workerCount == 0 {
				e.post(0, parent.resume)
			}
		})
	}
	e.cluster.tasks.suspend()
	return context.Cause(ctx)
}

func (e executor) Jitter(duration time.Duration) time.Duration {
	return e.cluster.drawDuration(duration/2, duration)
}
