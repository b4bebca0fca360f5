package recovery

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/task"
)

// countingExecutor counts the visits of running fetches, each of which asks for the time.
type countingExecutor struct {
	task.Executor
	callCount int
}

func (e *countingExecutor) Now() time.Duration {
	e.callCount++
	return 0
}

func TestAdmissionOfFetchesTakesLinearWork(t *testing.T) {
	const recoveryCount = 2000
	executor, source := new(countingExecutor), new(peer.Link)
	m := NewManager(Config{Executor: executor, TransferBytes: 1 << 20})
	for index := range recoveryCount {
		r := &Recovery{manager: m, attempt: &attempt{phase: phaseAssembling, assembly: &assembly{source: source}}}
		if !m.admitFetch(r, source, 1) {
			t.Fatalf("short fetch %d must wait", index)
		}
		if index == 0 {
			m.recordFetchReply(source, 1, 100)
			m.Advance()
		}
	}
	if m.Advance(); executor.callCount > 2*recoveryCount {
		t.Errorf("%d admissions visited %d running fetches", recoveryCount, executor.callCount)
	}
}
