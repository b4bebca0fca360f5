package node

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// affinitySweepInterval bounds how long a new thread keeps the loop's affinity, which it may inherit.
const affinitySweepInterval = 500 * time.Millisecond

// loopAffinity keeps the event loop on one CPU, and the process's other threads off it. It follows
// the loop from thread to thread, because a locked thread would wait for two others to be
// scheduled at every preemption.
type loopAffinity struct {
	loopCPUs, otherCPUs unix.CPUSet
	threadID            int
	sweepAt             time.Duration
}

func newLoopAffinity(cpu int) (*loopAffinity, error) {
	a := new(loopAffinity)
	processID := os.Getpid()
	if err := unix.SchedGetaffinity(processID, &a.otherCPUs); err != nil {
		return nil, err
	}
	a.loopCPUs.Set(max(cpu, 0))
	if a.otherCPUs.Clear(max(cpu, 0)); cpu < 0 || a.otherCPUs.Count() == 0 || unix.SchedSetaffinity(processID, &a.loopCPUs) != nil {
		return nil, fmt.Errorf("the loop's CPU is %d, expected one that this process may use, and another besides", cpu)
	}
	return a, unix.SchedSetaffinity(processID, &a.otherCPUs)
}

// apply runs in each iteration of the loop. Affinity affects only speed, so errors are ignored.
func (a *loopAffinity) apply(now time.Duration) {
	if threadID := unix.Gettid(); threadID != a.threadID {
		_ = unix.SchedSetaffinity(a.threadID, &a.otherCPUs)
		_ = unix.SchedSetaffinity(threadID, &a.loopCPUs)
		a.threadID = threadID
	}
	if now < a.sweepAt {
		return
	}
	a.sweepAt = now + affinitySweepInterval
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, _ := strconv.Atoi(thread.Name()); threadID != a.threadID {
			_ = unix.SchedSetaffinity(threadID, &a.otherCPUs)
		}
	}
}
