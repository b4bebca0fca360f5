package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// offsetClocksAndBucket makes a step that commit times follow.
func (s *scenario) offsetClocksAndBucket(offset time.Duration) {
	s.offsetClocks(offset)
	s.bucketClockOffset = offset
}

// readBetweenWrites returns the result of an export at a time between the values "earlier" and "later".
func (s *scenario) readBetweenWrites() *Call {
	s.put("initial", "earlier")
	s.RunFor(3 * time.Second)
	query := s.newPresentExport()
	s.RunFor(3 * time.Second)
	s.put("initial", "later")
	return s.Execute(s.NewQuery(query))
}

func TestCommitTimesIgnoreStepThatBucketDoesNotConfirm(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{30 * time.Second, 24 * time.Hour} {
		s := startHistoryScenario(t, 3*clockTestRetention)
		s.offsetClocks(offset)
		s.RunFor(2 * time.Second)
		s.putWithNodeClock("initial", "during the step")
		s.offsetClocks(0)
		s.RunFor(2 * time.Second)
		s.requireValue(s.readBetweenWrites(), "earlier")
	}
}

func TestCommitTimesIgnoreSlowClockOfBucket(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.bucketClockOffset = -time.Minute
	// The return from a step back is no step forward.
	for _, offset := range []time.Duration{-10 * time.Second, 0} {
		s.offsetClocks(offset)
		s.RunFor(2 * time.Second)
	}
	s.requireValue(s.readBetweenWrites(), "earlier")
}

func TestCommitTimesIgnoreFastClocksAtStart(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, clockTestRetention)
	s.offsetClocks(time.Minute)
	s.restartFromBucket()
	s.putWithNodeClock("initial", "during the step")
	s.offsetClocks(0)
	s.RunFor(2 * time.Second)
	var err error
	if rows := s.readBetweenWrites().GetRows(); len(rows) == 1 && string(rows[0].Value) != "earlier" {
		err = fmt.Errorf("the past state has the value %q", rows[0].Value)
	}
	knownbug.ExpectFailure(t, "clock-step-pins-commit-times", `has the value "flushed"`, err)
}

func TestCommitTimesIgnoreStepBackThatBucketDoesNotConfirm(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-5 * time.Second, -50 * time.Second} {
		s := startHistoryScenario(t, 3*clockTestRetention)
		s.put("initial", "earlier")
		s.RunFor(time.Second)
		query := s.newPresentExport()
		s.offsetClocks(offset)
		s.RunFor(2 * time.Second)
		s.putWithNodeClock("initial", "during the step")
		s.offsetClocks(0)
		s.RunFor(2 * time.Second)
		s.requireValue(s.Execute(s.NewQuery(query)), "earlier")
	}
}

func TestExpiresInCountsFromRightTimeWhileClocksAreWrong(t *testing.T) {
	t.Parallel()
	const lifetime = 45 * time.Second
	for name, breakClocks := range map[string]func(*scenario){
		"step back":            func(s *scenario) { s.offsetClocks(-50 * time.Second) },
		"step forward":         func(s *scenario) { s.offsetClocks(24 * time.Hour) },
		"fast clock of bucket": func(s *scenario) { s.bucketClockOffset = time.Minute },
		"slow clock of bucket": func(s *scenario) { s.bucketClockOffset = -time.Minute },
		"slow at the start": func(s *scenario) {
			s.offsetClocks(-50 * time.Second)
			s.restartFromBucket()
		},
	} {
		s := startScenario(t, newCheckpointSettings())
		breakClocks(s)
		s.RunFor(2 * time.Second)
		expectedMs := originMs + (s.Now() + lifetime).Milliseconds()
		s.require(s.writeWithNodeClock(newExpiringPut("session", lifetime)).IsOK(), "the put after a %s", name)
		rows := s.listLoggedRows()
		errorMs := rows[len(rows)-1].ExpiresAtMs - expectedMs
		s.require(max(errorMs, -errorMs) < 1500, "the right expiry after a %s, but it errs by %d ms", name, errorMs)
	}
}

func TestCommitTimesIgnoreSlowClocksAtStart(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, 3*clockTestRetention)
	s.put("initial", "earlier")
	s.RunFor(time.Second)
	query := s.newPresentExport()
	s.offsetClocks(-50 * time.Second)
	s.restartFromBucket()
	s.putWithNodeClock("initial", "during the step")
	s.offsetClocks(0)
	s.RunFor(2 * time.Second)
	var err error
	if rows := s.Execute(s.NewQuery(query)).GetRows(); len(rows) == 1 && string(rows[0].Value) != "earlier" {
		err = fmt.Errorf("the past state has the value %q", rows[0].Value)
	}
	knownbug.ExpectFailure(t, "step-back-shortens-lifetimes", `has the value "during the step"`, err)
}
