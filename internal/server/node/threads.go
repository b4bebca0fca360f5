package node

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// threadSweepInterval bounds how long a new thread keeps the loop's settings, which it may inherit.
	threadSweepInterval = 500 * time.Millisecond
	// loopTimeSlice is below the kernel's default, which from Linux 6.12 lets the loop preempt others when it wakes.
	loopTimeSlice = 500 * time.Microsecond
)

// threadTuner tells the kernel which thread runs the event loop. It follows the loop from thread to thread,
// because a locked thread would wait for two others to be scheduled at every preemption. Its settings
// affect only speed, so errors are ignored. See journal/loop-stalls.md.
type threadTuner struct {
	// If isPinned, the loop runs on loopCPUs and all other threads on otherCPUs.
	isPinned            bool
	loopCPUs, otherCPUs unix.CPUSet
	// While isBusy, the other threads have SCHED_BATCH: their share of a CPU is unchanged, but they do not
	// preempt the loop when they wake.
	isBusy bool

	loopThreadID int
	sweepAt      time.Duration
}

func (t *threadTuner) pinLoop(cpu int) error {
	processID := os.Getpid()
	if err := unix.SchedGetaffinity(processID, &t.otherCPUs); err != nil {
		return err
	}
	t.loopCPUs.Set(max(cpu, 0))
	if t.otherCPUs.Clear(max(cpu, 0)); cpu < 0 || t.otherCPUs.Count() == 0 || unix.SchedSetaffinity(processID, &t.loopCPUs) != nil {
		return fmt.Errorf("the loop's CPU is %d, expected one that this process may use, and another besides", cpu)
	}
	t.isPinned = true
	return unix.SchedSetaffinity(processID, &t.otherCPUs)
}

// tuneThreads runs in each iteration of the loop. A change of isBusy takes effect with the next sweep.
func (t *threadTuner) tuneThreads(now time.Duration, isBusy bool) {
	if !t.isPinned && !t.isBusy && !isBusy {
		return
	}
	previousID := t.loopThreadID
	switch t.loopThreadID = unix.Gettid(); {
	case now >= t.sweepAt:
		t.sweepAt, t.isBusy = now+threadSweepInterval, isBusy
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			t.tuneThread(threadID)
		}
	case t.loopThreadID != previousID:
		t.tuneThread(previousID)
		t.tuneThread(t.loopThreadID)
	}
}

func (t *threadTuner) tuneThread(threadID int) {
	isLoop := threadID == t.loopThreadID
	switch {
	case t.isPinned && isLoop:
		_ = unix.SchedSetaffinity(threadID, &t.loopCPUs)
	case t.isPinned:
		_ = unix.SchedSetaffinity(threadID, &t.otherCPUs)
	}
	// A nice value, or a real-time or idle policy, is the operator's choice.
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL && attributes.Policy != unix.SCHED_BATCH {
		return
	}
	attributes.Policy, attributes.Runtime = unix.SCHED_NORMAL, 0
	switch {
	case t.isBusy && isLoop:
		attributes.Runtime = uint64(loopTimeSlice)
	case t.isBusy:
		attributes.Policy = unix.SCHED_BATCH
	}
	_ = unix.SchedSetAttr(threadID, attributes, 0)
}
