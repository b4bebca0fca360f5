package dispatch

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestOnlyBusyConnectionHoldsBatches(t *testing.T) {
	m := newModel(t)
	var results outcomes
	var writtenCounts []int
	for count := 1; count <= 20; count++ {
		m.submitWrites(1, newAccounts, false, &results)
		if output := m.link.TakeOutput(nil, false); output != nil {
			m.requests, writtenCounts = append(m.requests, output...), append(writtenCounts, count)
		}
	}
	if expected := []int{1, 2, 4, 8, 16}; !slices.Equal(writtenCounts, expected) {
		t.Errorf("batches ended after the calls %v, expected %v", writtenCounts, expected)
	}
	m.SetTime(m.now + batchInterval)
	if m.timerAt > m.now || !m.link.isOutputDue() {
		t.Error("the last batch is not due after batchInterval")
	}

	// Once a call has passed these slow ones, a sequential caller waits for none of them.
	m.decide = func(accountHash uint64) (int, *record.Error) { return int(accountHash - hotAccount), nil }
	m.submitWrites(1, hotAccount, false, &results)
	m.runSteps(1)
	m.link.batchEndsAt = Never
	m.submitWrites(1, hotAccount, false, &results)
	if results.successCount != 1 || !m.link.isOutputDue() {
		t.Errorf("a lone call is held back, after %+v", results)
	}
}

func FuzzHandleInput(f *testing.F) {
	f.Add(wire.AppendNumberFrame(nil, wire.FrameCredit, 1<<63))
	f.Add(wire.AppendNumberFrame(nil, wire.FrameMapVersion, 9))
	f.Add(wire.AppendReply(nil, wire.CauseCallFlag|2<<slotIndexBits, nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		m, finishCount := newModel(t), 0
		m.submitWrite(hotAccount, false, func(*Call) { finishCount++ })
		_, _ = m.link.HandleInput(input)
		m.Close(errRetired)
		if finishCount != 1 {
			t.Errorf("the call finished %d times", finishCount)
		}
	})
}
