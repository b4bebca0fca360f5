package sim

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// createStoppedCopies returns two cleanly stopped clusters with equal buckets, by running one seed twice.
func createStoppedCopies(t *testing.T, version clusterversion.Version) (original, copied *scenario) {
	t.Helper()
	settings := NewSettings(3)
	settings.ClusterVersion, settings.Storage.HistoryRetention = max(version, clusterversion.Oldest), 24*time.Hour
	original, copied = startScenario(t, settings), startScenario(t, settings)
	for _, s := range []*scenario{original, copied} {
		for _, p := range s.processes {
			p.Stop()
		}
		for _, p := range s.processes {
			s.waitUntil("a clean stop", p.IsEnded)
		}
		if version == clusterversion.V2 {
			s.storeMapAsVersion2()
		}
	}
	copied.require(maps.EqualFunc(original.SnapshotBucket(), copied.SnapshotBucket(), bytes.Equal), "equal buckets")
	// Real processes draw other incarnations on each copy.
	copied.random.Uint64()
	return original, copied
}

func (s *scenario) offsetClocks(offset time.Duration) {
	for _, n := range s.Nodes {
		n.ClockOffset = offset
	}
}

// putWithNodeClock takes the request ID from the nodes' clock, and not from the right one.
func (s *scenario) putWithNodeClock(key, value string) record.Position {
	s.t.Helper()
	header := record.WriteHeader{ID: s.newRequestID(-s.Nodes[0].ClockOffset), Account: []byte(scenarioAccount)}
	put := record.Operation{Collection: []byte(defaultCollection), Key: []byte(key), Value: []byte(value)}
	return s.requireAcknowledged(s.Execute(s.NewWrite(header, put)), key, value)
}

// compareStartsOnCopy starts two copies a minute apart, with these offsets of the nodes' clocks. It returns
// an error unless the second has higher revisions.
func compareStartsOnCopy(t *testing.T, firstOffset, secondOffset time.Duration) error {
	t.Helper()
	original, copied := createStoppedCopies(t, clusterversion.Newest)
	original.offsetClocks(firstOffset)
	original.restartFromBucket()
	discarded := original.putWithNodeClock("key", "discarded")

	copied.RunFor(time.Minute)
	copied.offsetClocks(secondOffset)
	copied.restartFromBucket()
	if revision := copied.putWithNodeClock("key", "new"); !revision.IsAfter(discarded) {
		return fmt.Errorf("revision %v is not above %v", revision, discarded)
	}
	return nil
}

func TestStartOnEarlierCopyWithSlowClocksRaisesRevisions(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -time.Hour} {
		if err := compareStartsOnCopy(t, 0, offset); err != nil {
			t.Errorf("with the offset %v: %v", offset, err)
		}
	}
}

// consumeChanges waits for a flush, and moves cursor past the changes that it returns.
func (s *scenario) consumeChanges(cursor *change.Cursor) (section change.Section) {
	s.t.Helper()
	s.RunFor(logstream.FlushDeadline)
	request, call := cursor.NewRequest(s.listShards()), newCall(wire.FrameChanges)
	request.Wait = time.Second
	call.payload = change.AppendRequest(call.payload, request)
	call = s.Wait(s.Send(s.GetOwner(0), call))
	reply, err := change.ParseReply(call.Body)
	s.require(call.IsOK() && err == nil, "changes, but got the failure %v and the error %v", call.Failure, err)
	cursor.RecordTime(reply.NowUs)
	for _, section = range reply.Sections {
		cursor.Consume(&section, len(section.Items))
	}
	return section
}

// pollWithDiscardedCursor returns what a copy of version gives a cursor from after the copy, once edit has changed it.
func pollWithDiscardedCursor(
	t *testing.T, version clusterversion.Version, edit func(*scenario, *change.Cursor),
) change.Section {
	t.Helper()
	original, copied := createStoppedCopies(t, version)
	original.restartFromBucket()
	original.put("key", "discarded")
	cursor, err := change.NewCursor(original.GetMap().ClusterID, 1, 0, 1, 0)
	original.require(err == nil && original.consumeChanges(cursor).Failure == nil, "a cursor for the present")

	copied.RunFor(time.Minute)
	copied.restartFromBucket()
	copied.put("key", "at a reused index")
	copied.put("key", "beyond the cursor")
	edit(copied, cursor)
	return copied.consumeChanges(cursor)
}

func TestCursorBeyondUnfinalizedCopyExpires(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.Oldest} {
		section := pollWithDiscardedCursor(t, version, func(*scenario, *change.Cursor) {})
		if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
			t.Errorf("cluster version %d gives %+v, expected cursor_expired", version, section)
		}
	}
}

// A position gets no branch epoch in a history without a cold start, nor from a release of cluster version 2.
func TestCursorWithoutBranchEpochBeyondCopyExpires(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.Newest} {
		section := pollWithDiscardedCursor(t, version,
			func(_ *scenario, cursor *change.Cursor) { removeBranchEpoch(cursor) })
		if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
			t.Errorf("cluster version %d gives %+v, expected cursor_expired", version, section)
		}
	}
}

func removeBranchEpoch(cursor *change.Cursor) {
	cursor.Positions[0] = change.Position{NextIndex: cursor.Positions[0].NextIndex}
}

// A release of cluster version 2 may have served a copy up to the index of a cursor from the discarded history.
func TestCursorOfVersion2ExpiresWhenTheVersionIsRaised(t *testing.T) {
	t.Parallel()
	s, cursor := startWithCursorWithoutBranchEpoch(t, clusterversion.Oldest)
	s.put("key", "beyond the cursor")
	s.stopCleanly()
	s.storeMapAsVersion2()
	s.restartFromBucket()
	s.put("key", "after the upgrade")
	s.requireExpiry(s.consumeChanges(cursor))
	cursor, _ = change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 1)
	s.requireLaterWrite(cursor)
	s.requireLaterWrite(cursor)
}

// ownerChanges give the shard an owner that has inherited all writes.
var ownerChanges = map[string]func(*scenario){
	"failover":   func(s *scenario) { s.restartAndAwaitDeath(s.GetOwner(0)) },
	"cold start": (*scenario).restartFromTables,
	"finalization and cold start": func(s *scenario) {
		s.FinalizeUpgrade()
		s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion == clusterversion.Newest })
		s.restartFromTables()
	},
}

func (s *scenario) restartFromTables() {
	revision := s.put("another key", "checkpointed")
	s.waitUntil("a checkpoint", func() bool { return !revision.IsAfter(s.GetCheckpoint(0)) })
	s.restartCleanly()
}

func (s *scenario) stopCleanly() {
	for _, n := range s.Nodes {
		n.Process.Stop()
	}
	s.RunFor(time.Minute)
}

func (s *scenario) restartCleanly() {
	s.stopCleanly()
	s.restartFromBucket()
	s.requireNoLoss()
}

func TestCursorWithoutBranchEpochBeyondCopyExpiresAfterFailover(t *testing.T) {
	t.Parallel()
	for name, changeOwner := range ownerChanges {
		section := pollWithDiscardedCursor(t, clusterversion.Oldest, func(copied *scenario, cursor *change.Cursor) {
			removeBranchEpoch(cursor)
			changeOwner(copied)
		})
		if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
			t.Errorf("after a %s, the section is %+v, expected cursor_expired", name, section)
		}
	}
}

// startWithCursorWithoutBranchEpoch returns a cluster that has had no cold start, and a cursor for its present.
func startWithCursorWithoutBranchEpoch(t *testing.T, version clusterversion.Version) (*scenario, *change.Cursor) {
	t.Helper()
	settings := NewSettings(3)
	settings.ClusterVersion, settings.Storage.HistoryRetention = version, 24*time.Hour
	s := startScenario(t, settings)
	s.put("key", "consumed")
	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil && s.consumeChanges(cursor).Failure == nil, "a cursor for the present")
	removeBranchEpoch(cursor)
	return s, cursor
}

func TestCursorWithoutBranchEpochWithinCopyContinuesAfterFailover(t *testing.T) {
	t.Parallel()
	for _, changeOwner := range ownerChanges {
		s, cursor := startWithCursorWithoutBranchEpoch(t, clusterversion.Oldest)
		s.restartCleanly()
		revision := s.put("key", "after the cold start")
		changeOwner(s)
		items := s.listChanges(cursor)
		s.require(len(items) > 0 && items[0].Revision == revision, "the write at %v, but got %v", revision, items)
	}
}

func TestCursorWithoutBranchEpochBeyondCopyExpiresAfterPowerCut(t *testing.T) {
	t.Parallel()
	section := pollWithDiscardedCursor(t, clusterversion.Oldest, func(copied *scenario, cursor *change.Cursor) {
		removeBranchEpoch(cursor)
		copied.restartWithLossReport()
	})
	if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
		t.Errorf("the section is %+v, expected cursor_expired", section)
	}
}

func TestCursorWithoutBranchEpochWithinCopyContinuesAfterPowerCut(t *testing.T) {
	t.Parallel()
	s, cursor := startWithCursorWithoutBranchEpoch(t, clusterversion.Oldest)
	s.restartCleanly()
	revision := s.put("key", "after the cold start")
	s.restartWithLossReport()
	items := s.listChanges(cursor)
	s.require(len(items) > 0 && items[0].Revision == revision, "the write at %v, but got %v", revision, items)
}

func (s *scenario) restartWithLossReport() {
	s.restartFromBucket()
	s.put("another key", "after the power cut")
	s.require(len(s.GetMap().LossReports) > 0, "a loss report")
}
