package dispatch

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// submitRead reads the key with a number. The reply is that number, and the step in which the node read the request.
func (m *model) submitRead(key uint64, timeout time.Duration, isFailFast bool, onFinish func(*Call)) *Call {
	frame := wire.EndFrame(binary.LittleEndian.AppendUint64(wire.BeginRequest(nil, wire.FrameQuery, 0), key), 0)
	call := &Call{Request: Request{
		Frame: frame, Identity: frame[RequestHeaderBytes:], ShardHash: key << 16, Deadline: m.now + timeout,
		DriverState: onFinish, IsFailFast: isFailFast, IsBounded: true,
	}}
	m.Submit(call)
	return call
}

func TestSharedReadsAreNeverStaleAndFinishOnce(t *testing.T) {
	for seed := range uint64(30) {
		m, random := newModel(t), rand.New(rand.NewPCG(seed, 0))
		m.decide = func(uint64) (int, *record.Error) {
			failures := []*record.Error{record.Errorf(record.CodeUnavailable, "refused"), nil, nil, nil}
			return random.IntN(8), failures[random.IntN(len(failures))]
		}
		pending, successCount := map[*Call]bool{}, 0
		var calls []*Call
		for range 200 {
			for range random.IntN(30) {
				key, step := random.Uint64N(3), m.step
				onFinish := func(call *Call) {
					isRefused := call.Failure != nil && call.Cause == nil
					if !pending[call] || m.now > call.Deadline+stepDuration || isRefused {
						t.Fatalf("seed %d: a read finished at %v with %+v", seed, m.now, call)
					}
					delete(pending, call)
					if call.Failure != nil {
						return
					}
					successCount++
					actualKey := binary.LittleEndian.Uint64(call.Body)
					readStep := binary.LittleEndian.Uint64(call.Body[8:])
					if actualKey != key || int(readStep) < step {
						t.Fatalf("seed %d: a read of key %d in step %d got key %d of step %d",
							seed, key, step, actualKey, readStep)
					}
				}
				timeout := time.Duration(1+random.IntN(100)) * stepDuration
				calls = append(calls, m.submitRead(key, timeout, false, onFinish))
				pending[calls[len(calls)-1]] = true
			}
			if len(calls) > 0 {
				m.Cancel(calls[max(len(calls)-1-random.IntN(60), 0)], context.Canceled)
			}
			m.runSteps(1)
		}
		m.Close(errRetired)
		if len(pending)+len(m.sharedReads.leaderCounts) > 0 || successCount < len(calls)*3/4 ||
			m.attemptCount > len(calls)/5 {
			t.Errorf("seed %d: %d reads gave %d attempts, %d successes, %d pending calls and the leaders %v",
				seed, len(calls), m.attemptCount, successCount, len(pending), m.sharedReads.leaderCounts)
		}
	}
}

func TestSharedReadTakesNoEarlierNotFound(t *testing.T) {
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return 5, record.Errorf(record.CodeNotFound, "absent") }
	for range maxLeaderCount {
		m.submitRead(hotAccount, time.Second, true, func(*Call) {})
	}
	m.runSteps(1)
	m.decide = nil
	later := m.submitRead(hotAccount, time.Second, true, func(*Call) {})
	m.runSteps(10)
	if later.state != finished || later.Failure != nil {
		t.Errorf("the read after the record's creation has state %d and failure %v", later.state, later.Failure)
	}
}

func TestRefusalOfLeaderFailsOnlyFailFastReads(t *testing.T) {
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return 1, record.Errorf(record.CodeBufferFull, "refused") }
	var calls []*Call
	for index := range 20 {
		calls = append(calls, m.submitRead(hotAccount, time.Second, index < 10, func(*Call) {}))
	}
	m.runSteps(1)
	m.decide = nil
	m.runSteps(3)
	for index, call := range calls {
		if call.state != finished || (call.Failure != nil) != call.IsFailFast {
			t.Errorf("read %d has state %d and failure %v", index, call.state, call.Failure)
		}
	}
}

func TestSharedReadsRecoverFromOutageThatOutlastsTheirDeadlines(t *testing.T) {
	const timeout, roundTripStepCount = 2 * time.Second, 10
	m, refusal := newModel(t), record.Errorf(record.CodeUnavailable, "refused")
	m.decide = func(uint64) (int, *record.Error) { return roundTripStepCount, refusal }
	for range 3 * timeout / stepDuration {
		if m.now > 5*timeout/2 {
			refusal = nil
		}
		m.submitRead(hotAccount, timeout, false, func(*Call) {})
		m.runSteps(1)
	}
	waiting := m.sharedReads.waiting.listCalls(func(slot) bool { return true })
	if len(waiting) > 2*roundTripStepCount {
		t.Errorf("%d reads wait a second after the outage, expected those of two round trips", len(waiting))
	}
}

func TestSharedReadsRespectMaxPendingBytes(t *testing.T) {
	m, refusalCount := newModel(t), 0
	m.config.MaxPendingBytes = 100 << 10
	for range 1000 {
		m.submitRead(hotAccount, time.Second, false, func(*Call) { refusalCount++ })
	}
	if refusalCount < 890 || refusalCount > 910 {
		t.Errorf("%d of 1,000 reads were refused, expected about 900", refusalCount)
	}
}
