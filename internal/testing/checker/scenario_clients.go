package checker

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// lightLoad drives the processes of all light clients together.
type lightLoad struct {
	*harness
	processes  []*lightProcess
	histograms []*bench.Histogram
}

// runManyClients checks that what the clients do about a paused node ends with the pause.
func runManyClients(h *harness) {
	const nodesPerProcessor, pauseDuration, phaseDuration, maxControlRatio = 3, 3 * time.Second, 8 * time.Second, 0.05
	h.WaitUntilSettled()
	load := &lightLoad{harness: h}
	processIDs := load.startProcesses()
	// All gets find a value, so that each phase has the same bytes of data.
	for index := 0; index < lightAccountCount && h.IsRunning(); index++ {
		value := make([]byte, h.config.Load.ValueBytes)
		_, err := h.Client.Put(h.Context, fmt.Sprint("light", index), lightCollection, "key", value)
		h.AbortOnError("create an account", err)
	}
	defer h.confineNodes(max(h.config.NodeCount/nodesPerProcessor, 1), processIDs...)()
	normal, normalBytes := load.sendCalls(phaseDuration)
	node := h.random.IntN(h.config.NodeCount)
	h.SignalNodes(syscall.SIGSTOP, node)
	paused, pausedBytes := load.sendCalls(pauseDuration)
	h.SignalNodes(syscall.SIGCONT, node)
	resumed, resumedBytes := load.sendCalls(overloadRecoveryDeadline)
	after, afterBytes := load.sendCalls(phaseDuration)
	load.finish()
	if !h.IsRunning() {
		return
	}

	h.AddMeasurement("during the pause", "%v", paused.Summarize())
	h.AddMeasurement("just after the pause", "%v", resumed.Summarize())
	if count := paused.Summarize().FailedCount + resumed.Summarize().FailedCount; count > 0 {
		h.AddViolation(verdict.Timing, "%d calls failed because of the pause", count)
	}
	h.checkUnaffected("calls from 3 s after the pause", after.Summarize(), normal.Summarize())
	totalDuration := pauseDuration + overloadRecoveryDeadline + phaseDuration
	expectedBytes := normalBytes * float64(totalDuration) / float64(phaseDuration)
	controlRatio := 1 - expectedBytes/(pausedBytes+resumedBytes+afterBytes)
	h.AddMeasurement("bytes caused by the pause", "%.1f%%", 100*controlRatio)
	if controlRatio > maxControlRatio {
		h.AddViolation(verdict.Timing, "the pause caused over %.0f%% of the clients' bytes", 100*maxControlRatio)
	}
}

func (l *lightLoad) startProcesses() (processIDs []int) {
	const maxConnectionsPerProcess = 6000
	clientsPerProcess := max(maxConnectionsPerProcess/l.config.NodeCount, 1)
	for first := 0; first < lightClientCount && l.IsRunning(); first += clientsPerProcess {
		process, err := l.startLightProcess(min(clientsPerProcess, lightClientCount-first))
		if err == nil {
			l.processes, processIDs = append(l.processes, process), append(processIDs, process.Process.Pid)
			err = process.waitUntilReady()
		}
		l.AbortOnError("start clients", err)
	}
	return processIDs
}

// sendCalls returns the latencies of a phase, which finish fills in, and the bytes that were transferred in it.
func (l *lightLoad) sendCalls(duration time.Duration) (_ *bench.Histogram, transferredBytes float64) {
	histogram, startBytes := bench.NewHistogram(), l.readTransferredBytes()
	l.histograms = append(l.histograms, histogram)
	for _, process := range l.processes {
		l.AbortOnError("begin a phase", process.beginPhase(duration))
	}
	for _, process := range l.processes {
		l.AbortOnError("end a phase", process.waitUntilReady())
	}
	return histogram, l.readTransferredBytes() - startBytes
}

func (l *lightLoad) finish() {
	for _, process := range l.processes {
		histograms, err := process.finish()
		l.AbortOnError("read the clients' latencies", err)
		for index, histogram := range histograms {
			l.histograms[index].Merge(histogram)
		}
	}
}

// readTransferredBytes sums the clients' processes and this one, which has the background's clients.
func (l *lightLoad) readTransferredBytes() float64 {
	totalBytes := l.readProcessBytes(os.Getpid())
	for _, process := range l.processes {
		totalBytes += l.readProcessBytes(process.Process.Pid)
	}
	return totalBytes
}

func (l *lightLoad) readProcessBytes(processID int) float64 {
	var readBytes, writtenBytes float64
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", processID))
	if err == nil {
		_, err = fmt.Sscanf(string(content), "rchar: %f\nwchar: %f", &readBytes, &writtenBytes)
	}
	l.AbortOnError("count the transferred bytes", err)
	return readBytes + writtenBytes
}
