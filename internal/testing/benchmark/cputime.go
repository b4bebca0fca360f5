package benchmark

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/testing/aged"
)

// stepResult adds the CPU time of each role to the measurements of a step.
type stepResult struct {
	*aged.PhaseResult
	ownerTime, followerTime, generatorTime time.Duration
}

func (s *stepResult) String() string {
	getShare := func(total time.Duration) float64 { return float64(total.Microseconds()) / float64(s.CountRequests()) }
	return fmt.Sprintf("%v; CPU a request: nodes %.1f µs, of which the owner %.1f; generator %.1f µs", s.PhaseResult,
		getShare(s.ownerTime+s.followerTime), getShare(s.ownerTime), getShare(s.generatorTime))
}

// getCPUTime returns 0 for a process that has ended.
func getCPUTime(processID int) time.Duration {
	// This is the ID that clock_getcpuclockid(3) returns on Linux.
	const schedulerClock = 2
	var total unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &total)
	return time.Duration(total.Nano())
}

// measureStep sends step until run returns, and logs the result. It returns nil after an abort. The CPU time of a node
// that run kills is left out.
func (r *capacityRun) measureStep(step aged.Step, run func()) *stepResult {
	if !r.IsRunning() {
		return nil
	}
	startClock := func(processID int) (getElapsed func() time.Duration) {
		start := getCPUTime(processID)
		return func() time.Duration { return max(getCPUTime(processID)-start, 0) }
	}
	generatorClock, nodeClocks := startClock(os.Getpid()), []func() time.Duration{}
	for _, node := range r.Processes.Nodes {
		nodeClocks = append(nodeClocks, startClock(node.PID))
	}
	phase, err := r.load.RunStep(r.Context, step, run)
	r.AbortOnError("send load", err)
	if !r.IsRunning() {
		return nil
	}
	result := &stepResult{PhaseResult: phase, generatorTime: generatorClock()}
	for index, getElapsed := range nodeClocks {
		if index == ownerIndex {
			result.ownerTime = getElapsed()
		} else {
			result.followerTime += getElapsed()
		}
	}
	r.LogEvent("%v", result)
	return result
}

// startProfiles profiles the owner and this process during a hold, if --profile asks for that.
func (r *capacityRun) startProfiles() (stop func()) {
	directory := r.options.Profile
	if directory == "" {
		return func() {}
	}
	var generatorProfile bytes.Buffer
	r.AbortOnError("start a profile",
		errors.Join(os.MkdirAll(directory, 0o755), pprof.StartCPUProfile(&generatorProfile)))
	ownerErrors := make(chan error)
	go func() {
		profile, err := r.FetchCPUProfile(ownerIndex, r.options.Hold)
		ownerErrors <- errors.Join(err, os.WriteFile(filepath.Join(directory, "owner.pprof"), profile, 0o644))
	}()
	return func() {
		pprof.StopCPUProfile()
		r.AbortOnError("write the profiles", errors.Join(<-ownerErrors,
			os.WriteFile(filepath.Join(directory, "generator.pprof"), generatorProfile.Bytes(), 0o644)))
	}
}
