package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// readAfterFastClocks reads a record before its expiry, after all nodes' clocks were past that for a while.
func (s *scenario) readAfterFastClocks(offset time.Duration) *Call {
	s.putExpiring("session", offset)
	s.offsetClocks(offset)
	s.RunFor(3 * time.Second)
	s.Wait(s.Send(s.GetOwner(0), s.newGet("session")))
	s.offsetClocks(0)
	s.RunFor(3 * time.Second)
	return s.Execute(s.newGet("session"))
}

func TestClocksMinutesAheadOfBucketExpireNothing(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		s := startScenario(t, newCheckpointSettings())
		s.requireValue(s.readAfterFastClocks(offset), "v")
	}
}

// A reading of the bucket's clock can lag by as much when all clocks are right.
func TestClocksSecondsAheadOfBucketExpireNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newCheckpointSettings())
	var err error
	if failure := s.readAfterFastClocks(12 * time.Second).Failure; failure != nil {
		s.require(failure.Code == record.CodeNotFound, "the value or not_found, but got %v", failure)
		err = fmt.Errorf("the record has expired early: %w", failure)
	}
	knownbug.ExpectFailure(t, "fast-clocks-expire-early", "has expired early", err)
}
