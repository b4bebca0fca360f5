package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// putIfRevision has the condition on the record, or else on the account.
func (s *scenario) putIfRevision(revision record.Revision, isForAccount bool) *Call {
	header := record.WriteHeader{ID: s.newRequestID(-s.Nodes[0].ClockOffset), Account: []byte(scenarioAccount)}
	put := record.Operation{Collection: []byte(defaultCollection), Key: []byte("key"), Value: []byte("conditional")}
	if isForAccount {
		header.HasIfAccountRevision, header.IfAccountRevision, header.IfAccountTimeline =
			true, revision.Position, revision.Timeline
	} else {
		put.HasIfRevision, put.IfRevision, put.IfTimeline = true, revision.Position, revision.Timeline
	}
	return s.Execute(s.NewWrite(header, put))
}

func (s *scenario) putForRevision(value string) record.Revision {
	position := s.putWithNodeClock("key", value)
	return s.GetMap().Timelines.GetRevision(position)
}

// startSiblings starts two copies at one time by their clocks, so that they have equal epochs.
func startSiblings(t *testing.T) (discarded, current *scenario) {
	discarded, current = createStoppedCopies(t, clusterversion.Newest)
	for _, s := range []*scenario{discarded, current} {
		s.restartFromBucket()
	}
	return discarded, current
}

func TestRevisionOfSiblingStartFailsConditions(t *testing.T) {
	t.Parallel()
	discarded, current := startSiblings(t)
	stale, actual := discarded.putForRevision("discarded"), current.putForRevision("current")
	current.require(stale.Position == actual.Position && stale != actual,
		"equal positions in two timelines, but got %v and %v", stale, actual)
	for _, isForAccount := range []bool{false, true} {
		failure := current.putIfRevision(stale, isForAccount).Failure
		current.require(failure != nil && failure.Code == record.CodeConditionFailed,
			"condition_failed, but got %v", failure)
	}
	current.requireAcknowledged(current.putIfRevision(actual, false), "key", "conditional")
}

func TestCursorOfSiblingStartExpires(t *testing.T) {
	t.Parallel()
	discarded, current := startSiblings(t)
	cursor := discarded.openCursorAfterWrite()
	own := current.openCursorAfterWrite()
	current.require(own.Positions[0].LossEpoch == cursor.Positions[0].LossEpoch,
		"equal branch epochs, but got %+v and %+v", own, cursor)
	current.requireExpiry(current.consumeChanges(cursor))
	current.requireLaterWrite(own)
}

func (s *scenario) openCursorAfterWrite() *change.Cursor {
	s.putWithNodeClock("key", "consumed")
	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil && s.consumeChanges(cursor).Failure == nil, "a cursor for the present")
	return cursor
}

func TestDiscardedStartIsRefusedWithAnyClockOffset(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, time.Minute, time.Hour, -time.Hour} {
		original, copied := createStoppedCopies(t, clusterversion.Newest)
		original.offsetClocks(offset)
		original.restartFromBucket()
		stale, cursor := original.putForRevision("discarded"), original.openCursorAfterWrite()
		copied.RunFor(time.Minute)
		copied.restartFromBucket()
		revision := copied.putForRevision("at a reused index")
		copied.require(revision != stale && copied.putIfRevision(stale, false).Failure != nil,
			"a failed condition on %v at %v", stale, revision)
		copied.put("key", "beyond the cursor")
		copied.requireExpiry(copied.consumeChanges(cursor))
	}
}

func TestRevisionAndCursorOutlastColdStarts(t *testing.T) {
	t.Parallel()
	s, cursor := startWithCursorWithoutBranchEpoch(t, clusterversion.Newest)
	for _, restart := range []func(){s.restartCleanly, s.restartCleanly, s.restartFromBucket} {
		revision, timeline := s.putForRevision("stored"), s.GetMap().Timelines.GetCurrentID()
		restart()
		s.requireAcknowledged(s.putIfRevision(revision, false), "key", "conditional")
		s.require(s.GetMap().Timelines.GetCurrentID() != timeline, "a new timeline")
		s.requireLaterWrite(cursor)
	}
}

// requireOtherHistory writes past the index of stale, which like cursor is from a discarded history.
func (s *scenario) requireOtherHistory(stale record.Revision, cursor *change.Cursor) {
	s.t.Helper()
	for index := uint64(0); index < cursor.Positions[0].NextIndex; {
		revision := s.putForRevision("current")
		s.require(!stale.Matches(revision), "another revision than %v", stale)
		index = revision.Position.Index
	}
	s.requireExpiry(s.consumeChanges(cursor))
}

func TestStartOnCopyFromBeforePlacementIsAnotherHistory(t *testing.T) {
	t.Parallel()
	startUnplaced := func() *scenario {
		settings := NewSettings(3)
		settings.Storage.HistoryRetention = time.Hour
		s := &scenario{Cluster: NewCluster(settings, nil), t: t, acknowledged: map[string]string{}}
		t.Cleanup(s.Close)
		s.waitUntil("a map with a member", func() bool { return s.GetMap() != nil && len(s.GetMap().Members) > 0 })
		s.require(s.GetMap().GetMaxEpoch() == 0, "no placed shard")
		return s
	}
	original, copied := startUnplaced(), startUnplaced()
	original.require(original.RequireReady(), "a ready cluster")
	stale, cursor := original.putForRevision("discarded"), original.openCursorAfterWrite()
	original.require(stale.Timeline == 0, "no timeline in a new cluster")
	for _, n := range copied.Nodes {
		n.Restart()
	}
	copied.require(copied.RequireReady(), "a ready cluster")
	copied.requireOtherHistory(stale, cursor)
	copied.require(copied.GetMap().CreatedMs != 0, "a creation time")
	copied.restartCleanly()
}

func TestStartOnCopyBesidePausedProcessIsAnotherHistory(t *testing.T) {
	t.Parallel()
	original, copied := startHistoryScenario(t, time.Hour), startHistoryScenario(t, time.Hour)
	for _, s := range []*scenario{original, copied} {
		s.RunFor(logstream.FlushDeadline)
		s.owner.Pause()
	}
	original.RunFor(FailoverDeadline)
	stale, cursor := original.putForRevision("discarded"), original.openCursorAfterWrite()
	copied.first.Node.Restart()
	copied.second.Node.Restart()
	copied.owner.Resume()
	copied.RunFor(FailoverDeadline)
	copied.requireOtherHistory(stale, cursor)
}

// Two of five nodes have served the discarded history while the others were paused.
func TestStartOnCopyBesidePausedMajorityIsAnotherHistory(t *testing.T) {
	t.Parallel()
	settings := NewSettings(5)
	settings.Storage.HistoryRetention = time.Hour
	original, copied := startScenario(t, settings), startScenario(t, settings)
	for _, s := range []*scenario{original, copied} {
		s.RunFor(FailoverDeadline)
		_, majority := s.listOwnerGroup(2)
		pauseProcesses(majority)
	}
	original.RunFor(FailoverDeadline)
	stale, cursor := original.putForRevision("discarded"), original.openCursorAfterWrite()
	minority, majority := copied.listOwnerGroup(2)
	crashProcesses(minority)
	copied.RunFor(FailoverDeadline)
	// An update within the first round trips would take the paused processes for ended ones too.
	reads := copied.matchRequests(HoldReply, func(request *BucketRequest) bool { return request.Method != MethodPut })
	reads.drawHoldTime = func() time.Duration { return slowestBucketLatency }
	resumeProcesses(majority)
	copied.RunFor(FailoverDeadline)
	reads.Remove()
	copied.requireOtherHistory(stale, cursor)
}

// Such a copy equals an empty bucket, whose first history has no timeline.
func TestStartOnCopyFromBeforeFirstJoinIsAnotherHistory(t *testing.T) {
	t.Parallel()
	var revisions []record.Revision
	for seed := range uint64(2) {
		settings := NewSettings(3)
		settings.Seed = seed
		revisions = append(revisions, startScenario(t, settings).putForRevision("value"))
	}
	var err error
	if revisions[0].Matches(revisions[1]) {
		err = fmt.Errorf("both histories have the revision %v", revisions[0])
	}
	knownbug.ExpectFailure(t, "bucket-copy-begins-no-timeline", "both histories have the revision", err)
}

// The controller still has reports from before its pause, in which the others can have replaced it.
func TestStartOnCopyBesideBrieflyPausedControllerBeginsTimeline(t *testing.T) {
	t.Parallel()
	s := startHistoryScenario(t, time.Hour)
	controller := s.GetController()
	controller.Pause()
	for _, n := range s.Nodes {
		if n != controller.Node {
			n.Process.CrashSilently()
		}
	}
	s.RunFor(peer.SilenceTimeout)
	for _, n := range s.Nodes {
		if n != controller.Node {
			n.Restart()
		}
	}
	controller.Resume()
	s.RequireWritable()
	s.require(s.GetMap().Timelines.GetCurrentID() != 0, "a timeline")
}

// Each start of the only running node begins a timeline. A map whose timelines do not rise cannot be decoded.
func TestColdStartsBeforeFirstPlacementRaiseTimelinesWithAnyClock(t *testing.T) {
	t.Parallel()
	c := NewCluster(NewSettings(3), nil)
	defer c.Close()
	for _, n := range c.Nodes[1:] {
		n.Process.Crash()
	}
	for _, offset := range []time.Duration{time.Hour, 0} {
		c.RunFor(FailoverDeadline)
		c.Nodes[0].ClockOffset = offset
		c.Nodes[0].Restart()
	}
	c.RunFor(FailoverDeadline)
	if timelines := c.GetMap().Timelines; c.Err() != nil || len(timelines) != 2 {
		t.Fatalf("got the timelines %v and the violation %v, expected two timelines", timelines, c.Err())
	}
	for _, n := range c.Nodes[1:] {
		n.Restart()
	}
	if c.RequireWritable(); c.Err() != nil {
		t.Fatal(c.Err())
	}
}
