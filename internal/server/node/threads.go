package node

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// threadSweepInterval bounds how long a new thread keeps the loop's CPU, which it may inherit.
const threadSweepInterval = 500 * time.Millisecond

// threadPinner keeps the event loop on a CPU of its own. It follows the loop from thread to thread, because a
// locked thread would wait for two others to be scheduled at every preemption. That affects only speed, so
// later errors are ignored. See journal/decisions/loop-stalls.md.
type threadPinner struct {
	// If isPinned, the loop runs on loopCPUs and all other threads on otherCPUs.
	isPinned            bool
	loopCPUs, otherCPUs unix.CPUSet

	loopThreadID int
	sweepAt      time.Duration
}

func (t *threadPinner) pinLoop(cpu int) error {
	processID := os.Getpid()
	if err := unix.SchedGetaffinity(processID, &t.otherCPUs); err != nil {
		return err
	}
	t.loopCPUs.Set(max(cpu, 0))
	t.otherCPUs.Clear(max(cpu, 0))
	if cpu < 0 || t.otherCPUs.Count() == 0 || unix.SchedSetaffinity(processID, &t.loopCPUs) != nil {
		return fmt.Errorf("the loop's CPU is %d, expected one that this process may use, and another besides", cpu)
	}
	t.isPinned = true
	return unix.SchedSetaffinity(processID, &t.otherCPUs)
}

// pinThreads runs in each iteration of the loop.
func (t *threadPinner) pinThreads(now time.Duration) {
	if !t.isPinned {
		return
	}
	previousID := t.loopThreadID
	t.loopThreadID = unix.Gettid()
	switch {
	case now >= t.sweepAt:
		t.sweepAt = now + threadSweepInterval
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			t.pinThread(threadID)
		}
	case t.loopThreadID != previousID:
		t.pinThread(previousID)
		t.pinThread(t.loopThreadID)
	}
}

func (t *threadPinner) pinThread(threadID int) {
	cpus := &t.otherCPUs
	if threadID == t.loopThreadID {
		cpus = &t.loopCPUs
	}
	_ = unix.SchedSetaffinity(threadID, cpus)
}
