package following

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/task"
)

// sleepingExecutor runs one task at a time, whose sleeps last delay longer than requested.
type sleepingExecutor struct {
	task.Executor
	now, delay time.Duration
	tasks      []func(context.Context) func()
}

func (e *sleepingExecutor) Now() time.Duration { return e.now }

func (e *sleepingExecutor) Spawn(work func(context.Context) func()) { e.tasks = append(e.tasks, work) }

func (e *sleepingExecutor) Sleep(_ context.Context, duration time.Duration) error {
	e.now += duration + e.delay
	return nil
}

// runJobs submits jobs of a millisecond at once, and returns when they ran.
func runJobs(t *testing.T, jobCount, sizeBytes int, delay time.Duration) (times []time.Duration) {
	executor, refusedCount := &sleepingExecutor{now: time.Hour, delay: delay}, 0
	p := &pacer{executor: executor}
	for range jobCount {
		p.submit(pacedJob{sizeBytes: sizeBytes, refuse: func() { refusedCount++ }, run: func() int {
			times = append(times, executor.now-time.Hour)
			return workBytesPerSecond/1000 + 1
		}})
	}
	for index := 0; index < len(executor.tasks); index++ {
		executor.tasks[index](t.Context())()
	}
	if len(times)+refusedCount != jobCount || p.queuedBytes != 0 {
		t.Errorf("%d jobs ran and %d were refused, of %d; %d bytes are left", len(times), refusedCount, jobCount,
			p.queuedBytes)
	}
	return times
}

func TestPacerSpreadsJobsAndKeepsItsRateOnLateLoop(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		times := runJobs(t, 100, 1, delay)
		for index, actual := range times {
			expected := time.Duration(index) * time.Millisecond
			if actual < expected || actual > expected+delay+time.Microsecond || len(times) != 100 {
				t.Fatalf("with a delay of %v, job %d of %d ran at %v, expected %v",
					delay, index, len(times), actual, expected)
			}
		}
	}
}

func TestPacerRefusesLateAndExcessJobs(t *testing.T) {
	if times := runJobs(t, 1000, 1, 0); len(times) != int(maxQueueDelay/time.Millisecond) {
		t.Errorf("%d jobs ran, expected those of %v", len(times), maxQueueDelay)
	}
	if times := runJobs(t, 10, maxQueuedBytes+1, 0); len(times) != 2 {
		t.Errorf("%d jobs ran, expected the first and one that waited", len(times))
	}
}
