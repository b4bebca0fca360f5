package node

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLoopGetsItsCPUAndOtherThreadsLeaveIt(t *testing.T) {
	var initial unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &initial); err != nil || initial.Count() < 2 {
		t.Skipf("the test needs two CPUs: %v", err)
	}
	cpu := 0
	for !initial.IsSet(cpu) {
		cpu++
	}
	affinity, err := newLoopAffinity(cpu)
	if err != nil {
		t.Fatal(err)
	}
	defer (&loopAffinity{loopCPUs: initial, otherCPUs: initial}).apply(0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	affinity.apply(0)

	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil || own.Count() != 1 || !own.IsSet(cpu) {
		t.Errorf("the loop may use %d CPUs, expected only CPU %d: %v", own.Count(), cpu, err)
	}
	sharesCPU := make(chan bool)
	go func() {
		var other unix.CPUSet
		sharesCPU <- unix.SchedGetaffinity(0, &other) != nil || other.IsSet(cpu)
	}()
	if <-sharesCPU {
		t.Errorf("another thread may use CPU %d", cpu)
	}
}
