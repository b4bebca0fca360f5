package transport

import (
	"os"
	"runtime"
	"testing"
	"time"
)

func TestSaturationHasHysteresis(t *testing.T) {
	s := saturation{takeTimes: func() schedulerTimes { return schedulerTimes{} }}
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
		s := saturation{takeTimes: func() schedulerTimes { return schedulerTimes{queued: runnableTime} }}
		s.recordWait(saturationInterval/10, saturationInterval)
		if s.isSaturated != expected {
			t.Errorf("isSaturated is %t for a loop that is runnable for %v", s.isSaturated, runnableTime)
		}
	}
}

func TestLoopHasItsOwnProcessorOnlyIfItHardlyWaitsForOne(t *testing.T) {
	const percent = saturationInterval / 100
	for times, expected := range map[schedulerTimes]bool{
		{95 * percent, 3 * percent}: true, {33 * percent, 65 * percent}: false, {}: false,
	} {
		s := saturation{takeTimes: func() schedulerTimes { return times }}
		if s.recordWait(saturationInterval, saturationInterval); !s.isSaturated || s.hasOwnProcessor != expected {
			t.Errorf("with %+v, isSaturated is %t and hasOwnProcessor %t", times, s.isSaturated, s.hasOwnProcessor)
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
	for startedAt := time.Now(); clock.takeTimes().running <= 0; {
		if time.Since(startedAt) > testTimeout {
			t.Fatal("the clock of a running thread does not advance")
		}
	}
	result := make(chan schedulerTimes)
	go func() { result <- clock.takeTimes() }()
	if actual := <-result; actual != (schedulerTimes{}) {
		t.Errorf("the first reading on another thread is %v, expected 0", actual)
	}
}
