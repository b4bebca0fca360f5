package dispatch

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// batchRun has calls that a node answers after a fixed round trip.
type batchRun struct {
	*model
	finishedCount, writeCount int
	longestCall               time.Duration
}

const batchStep, batchRoundTrip = 10 * time.Microsecond, 200 * time.Microsecond

// runBatches submits calls in each batchStep of 100 ms, and waits for them.
func runBatches(m *model, roundTrip time.Duration, countNewCalls func(pendingCount int) int) *batchRun {
	r, pendingCount, inFlight := &batchRun{model: m}, 0, map[time.Duration][]byte{}
	for endAt := m.now + 100*time.Millisecond; m.now < endAt || pendingCount > 0; m.SetTime(m.now + batchStep) {
		if _, err := m.link.HandleInput(inFlight[m.now]); err != nil {
			m.t.Fatal(err)
		}
		for count := countNewCalls(pendingCount); count > 0 && m.now < endAt; count-- {
			pendingCount++
			m.submitWrite(hotAccount, false, func(call *Call) {
				pendingCount--
				r.finishedCount, r.longestCall = r.finishedCount+1, max(r.longestCall, m.now-call.submittedAt)
			})
		}
		if m.timerAt <= m.now {
			m.Advance()
		}
		m.requests = m.link.TakeOutput(nil, false)
		if m.requests != nil {
			r.writeCount++
			inFlight[m.now+roundTrip] = m.readRequests(len(m.requests))
		}
	}
	return r
}

func TestBatchesFollowTheCallers(t *testing.T) {
	for _, callerCount := range []int{1, 2, 8, 64} {
		r := runBatches(newModel(t), batchRoundTrip, func(pendingCount int) int { return callerCount - pendingCount })
		unbatchedCount := callerCount * int(100*time.Millisecond/batchRoundTrip)
		if r.finishedCount < unbatchedCount*3/4 || callerCount == 1 && r.longestCall > batchRoundTrip {
			t.Errorf("%d callers finished %d calls, the longest in %v", callerCount, r.finishedCount, r.longestCall)
		}
	}
	m := newModel(t)
	r := runBatches(m, batchRoundTrip, func(int) int { return 1 })
	if r.writeCount > r.finishedCount/20 || r.longestCall > minHoldTime+batchRoundTrip {
		t.Errorf("%d calls at a fixed rate took %d writes, and up to %v", r.finishedCount, r.writeCount, r.longestCall)
	}
	r = runBatches(m, batchRoundTrip, func(pendingCount int) int { return 1 - pendingCount })
	if r.finishedCount < 450 {
		t.Errorf("after that load, a lone caller finished %d calls, expected nearly 500", r.finishedCount)
	}
}

func TestBatchesFollowTheRoundTrip(t *testing.T) {
	const roundTrip = 5 * time.Millisecond
	m, stepCount := newModel(t), 0
	countNewCalls := func(int) int {
		stepCount++
		return stepCount % 20 / 19
	}
	// The interval takes a second to grow.
	for round := range 12 {
		r := runBatches(m, roundTrip, countNewCalls)
		if round <= 2 && r.longestCall > roundTrip+minBatchInterval {
			t.Errorf("a call of round %d took %v, expected a batch of at most %v",
				round, r.longestCall, minBatchInterval)
		}
	}
	r := runBatches(m, roundTrip, countNewCalls)
	if r.writeCount > r.finishedCount/15 || r.longestCall > 2*roundTrip {
		t.Errorf("%d calls took %d writes, and up to %v", r.finishedCount, r.writeCount, r.longestCall)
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
