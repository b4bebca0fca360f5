package transport

import (
	"os"
	"runtime"
	"testing"
	"time"
)

func TestSaturationHasHysteresis(t *testing.T) {
	s := saturation{takeRunnableTime: func() time.Duration { return 0 }}
	for index, step := range []struct {
		idlePercent int
		expected    bool
	}{{50, false}, {15, false}, {5, true}, {15, true}, {25, false}} {
		end := time.Duration(index+1) * saturationInterval
		s.recordWait(end-saturationInterval*time.Duration(step.idlePercent)/100, end)
		if s.isSaturated != step.expected {
			t.Errorf("after interval %d, isSaturated is %t", index, s.isSaturated)
		}
	}
}

func TestWaitForCPUIsNotIdleTime(t *testing.T) {
	for runnableTime, expected := range map[time.Duration]bool{
		saturationInterval / 2: false, saturationInterval * 95 / 100: true,
	} {
		s := saturation{takeRunnableTime: func() time.Duration { return runnableTime }}
		s.recordWait(saturationInterval/10, saturationInterval)
		if s.isSaturated != expected {
			t.Errorf("isSaturated is %t for a loop that is runnable for %v", s.isSaturated, runnableTime)
		}
	}
}

func TestThreadClockAdvancesOnlyOnOneThread(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("the kernel keeps no scheduler statistics")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var clock threadClock
	defer clock.close()
	for startedAt := time.Now(); clock.takeRunnableTime() <= 0; {
		if time.Since(startedAt) > testTimeout {
			t.Fatal("the clock of a running thread does not advance")
		}
	}
	result := make(chan time.Duration)
	go func() { result <- clock.takeRunnableTime() }()
	if actual := <-result; actual != 0 {
		t.Errorf("the first reading on another thread is %v, expected 0", actual)
	}
}
