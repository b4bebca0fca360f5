package node

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startOtherThread locks the test to its thread, and returns the ID of another that lasts as long.
func startOtherThread(t *testing.T) int {
	runtime.LockOSThread()
	t.Cleanup(runtime.UnlockOSThread)
	threadID := make(chan int)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- unix.Gettid()
		<-t.Context().Done()
	}()
	return <-threadID
}

func TestLoopGetsItsCPUAndOtherThreadsLeaveIt(t *testing.T) {
	var initial, actual unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &initial); err != nil || initial.Count() < 2 {
		t.Skipf("the test needs two CPUs: %v", err)
	}
	cpu, otherID := 0, startOtherThread(t)
	for !initial.IsSet(cpu) {
		cpu++
	}
	var tuner threadTuner
	if err := tuner.pinLoop(cpu); err != nil {
		t.Fatal(err)
	}
	defer (&threadTuner{isPinned: true, loopCPUs: initial, otherCPUs: initial}).tuneThreads(0, false)
	tuner.tuneThreads(0, false)

	if err := unix.SchedGetaffinity(0, &actual); err != nil || actual.Count() != 1 || !actual.IsSet(cpu) {
		t.Errorf("the loop may use %d CPUs, expected only CPU %d: %v", actual.Count(), cpu, err)
	}
	if err := unix.SchedGetaffinity(otherID, &actual); err != nil || actual.IsSet(cpu) {
		t.Errorf("another thread may use CPU %d: %v", cpu, err)
	}
}

func TestOtherThreadsHaveBatchPolicyOnlyWhileLoopIsBusy(t *testing.T) {
	otherID := startOtherThread(t)
	if initial, err := unix.SchedGetAttr(0, 0); err != nil || initial.Policy != unix.SCHED_NORMAL || unix.SchedSetAttr(0, initial, 0) != nil {
		t.Skipf("the test needs sched_setattr and the normal policy: %v", err)
	}
	var tuner threadTuner
	for index, expected := range []uint32{unix.SCHED_NORMAL, unix.SCHED_BATCH, unix.SCHED_NORMAL} {
		tuner.tuneThreads(time.Duration(index)*threadSweepInterval, expected == unix.SCHED_BATCH)
		for threadID, policy := range map[int]uint32{unix.Gettid(): unix.SCHED_NORMAL, otherID: expected} {
			if actual, err := unix.SchedGetAttr(threadID, 0); err != nil || actual.Policy != policy {
				t.Errorf("after sweep %d thread %d has %+v, expected policy %d: %v", index, threadID, actual, policy, err)
			}
		}
	}
}
