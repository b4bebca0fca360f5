package dispatch

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// expectReadWithin reads key, and runs the model for duration.
func (m *model) expectReadWithin(key uint64, duration time.Duration) {
	m.t.Helper()
	isAnswered := false
	m.submitRead(key, time.Minute, false, func(call *Call) { isAnswered = call.Failure == nil })
	m.runSteps(int(duration / stepDuration))
	if !isAnswered {
		m.t.Errorf("the read of key %d has no result after %v", key, duration)
	}
}

func TestFailingBucketReadsDelayNoOtherReadOfTheAccount(t *testing.T) {
	// submitRead takes the account from the low 48 bits of a key.
	const warmKey, coldKeyStride = 1, 1 << 48
	m := newModel(t)
	m.decide = func(key uint64) (int, *record.Error) {
		if key == warmKey {
			return 0, nil
		}
		return 0, record.Errorf(record.CodeUnavailable, "a GET has failed")
	}
	for index := range uint64(128) {
		m.submitRead(warmKey+(index+1)*coldKeyStride, time.Minute, false, func(*Call) {})
	}
	m.runSteps(300)
	m.expectReadWithin(warmKey, 2*stepDuration)
}

func TestReadPassesEqualReadsThatTheNodeHolds(t *testing.T) {
	const heldStepCount = 10_000
	m := newModel(t)
	m.decide = func(uint64) (int, *record.Error) { return heldStepCount, nil }
	for range time.Second / stepDuration {
		m.submitRead(1, time.Minute, false, func(*Call) {})
		m.runSteps(1)
	}
	if m.attemptCount > 6 {
		t.Errorf("equal reads made %d requests in a second, expected at most 6", m.attemptCount)
	}
	m.decide = nil
	for range 3 {
		m.expectReadWithin(1, 300*time.Millisecond)
	}
}
