package sim

import (
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// rollBackUncopiedUpdates drops the map's copies during run, which must end all processes. It then replaces the map
// with its newest copy.
func (s *scenario) rollBackUncopiedUpdates(run func()) {
	s.t.Helper()
	copies := s.matchRequests(Drop, isMapCopyPut)
	run()
	copies.Remove()
	copyKeys := s.ListKeys(clustermap.CopyKeyPrefix)
	s.SetObject(clustermap.Key, s.GetObject(copyKeys[len(copyKeys)-1]))
	var err error
	s.checker.current, err = clustermap.Decode(s.GetObject(clustermap.Key))
	s.require(err == nil, "an intact copy, but got %v", err)
}

func TestLossOfFlushedWriteInUncopiedEpochIsReported(t *testing.T) {
	for _, name := range []string{"cold start", "activation", "trimmed stream", "clean stop of the owner"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createStoppedCopies(t, clusterversion.Newest)
			s.restartFromBucket()
			isCopied := func() bool { return s.GetObject(clustermap.GetCopyKey(s.GetMap())) != nil }
			switch name {
			case "activation":
				s.waitUntil("a copy with an inactive epoch",
					func() bool { return !s.GetMap().Shards[0].Current().IsActive && isCopied() })
			case "clean stop of the owner":
				s.RunFor(2 * FailoverDeadline)
				s.GetOwner(0).Stop()
			}
			var revision record.Position
			s.rollBackUncopiedUpdates(func() {
				if name == "clean stop of the owner" {
					s.waitUntil("a clean stop", s.GetOwner(0).IsEnded)
				}
				revision = s.put("key", "value")
				s.RunFor(logstream.FlushDeadline)
				if name == "trimmed stream" {
					s.owner = s.GetOwner(0)
					s.putAndWaitForTrim("key", "value")
				}
				s.crashAllNodes()
			})
			registrations := s.ListKeys(clustermap.RegistrationKeyPrefix)
			s.restartFromBucket()
			isActive := func() bool {
				config := s.GetMap().Shards[0].Current()
				return config.IsActive && config.Epoch > revision.Epoch
			}
			if name == "trimmed stream" {
				// The manifest has the missing epoch, so the shard is damaged, and a backup needs the registrations.
				s.RunFor(3 * logstream.SweepInterval)
				s.require(s.isReported(clustermap.Key), "status to name the map")
				s.require(!s.GetMap().Shards[0].Current().IsActive, "an inactive epoch")
				for _, key := range registrations {
					s.require(s.GetObject(key) != nil, "the registration %s", key)
				}
				return
			}
			s.waitUntil("an active epoch above the missing one", isActive)
			losses := s.GetMap().LossReports
			// The start entry of the missing epoch precedes the write.
			expectedIndex := revision.Index - 2
			if name == "clean stop of the owner" {
				// The new owner was a follower in the old map, so the recovery reads its stream.
				expectedIndex = revision.Index
			}
			s.require(len(losses) == 1 && losses[0].LastPosition.Index == expectedIndex,
				"a loss report for the epoch of %v, but got %v", revision, losses)
		})
	}
}

func TestColdStartIgnoresUnreadableStreamThatNoShardNeeds(t *testing.T) {
	t.Parallel()
	s, _ := createStoppedCopies(t, clusterversion.Newest)
	unused := s.owner.Incarnation
	s.restartFromBucket()
	s.put("key", "value")
	s.owner = s.GetOwner(0)
	s.putAndWaitForTrim("key", "value")
	s.waitUntil("an unreferenced stream", func() bool { return !s.GetMap().IsReferenced(unused) })
	s.crashAllNodes()
	reads := s.matchRequests(Drop, func(request *BucketRequest) bool {
		return request.Method == MethodGet && strings.HasPrefix(request.Key, logstream.KeyPrefix+unused.String())
	})
	s.restartFromBucket()
	s.put("later", "value")
	s.requireAcknowledgedValues()
	s.require(reads.hasMatched(), "a failed GET")
}
