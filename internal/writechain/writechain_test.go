package writechain

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestInterleavedAttemptsApplyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		requestID := record.RequestID{5: 1, 6: 0x70, 8: 0x80}
		chains := []*Chain{New(requestID, "a", "s"), New(requestID, "a", "s"), New(requestID, "a", "s")}
		isRejected, appliedCount := map[record.RequestID]bool{}, 0
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			err := rapid.SampledFrom(chains).Draw(t, "attempt").Send(func(id record.RequestID) error {
				if !id.IsValid() || id.TimeMs() != requestID.TimeMs() {
					t.Fatalf("the ID is %x, expected a UUIDv7 with the timestamp of %x", id, requestID)
				}
				if isRejection, isUsed := isRejected[id]; isUsed {
					return record.NewReuseError(isRejection)
				}
				if isRejected[id] = rapid.Bool().Draw(t, "isRejected"); isRejected[id] {
					return record.NewConditionError(0)
				}
				appliedCount++
				return nil
			})
			isApplied := err == nil || errors.Is(err, ErrApplied)
			if appliedCount > 1 || isApplied != (appliedCount == 1) {
				t.Fatalf("Send returned %v after %d applied writes", err, appliedCount)
			}
		}
	})
}
