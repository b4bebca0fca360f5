package node

import (
	"os"
	"runtime"
	"testing"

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
	var pinner threadPinner
	if err := pinner.pinLoop(cpu); err != nil {
		t.Fatal(err)
	}
	defer (&threadPinner{isPinned: true, loopCPUs: initial, otherCPUs: initial}).pinThreads(0)
	pinner.pinThreads(0)

	if err := unix.SchedGetaffinity(0, &actual); err != nil || actual.Count() != 1 || !actual.IsSet(cpu) {
		t.Errorf("the loop may use %d CPUs, expected only CPU %d: %v", actual.Count(), cpu, err)
	}
	if err := unix.SchedGetaffinity(otherID, &actual); err != nil || actual.IsSet(cpu) {
		t.Errorf("another thread may use CPU %d: %v", cpu, err)
	}
}
