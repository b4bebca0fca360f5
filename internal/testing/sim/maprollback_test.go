package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// rollBackUncopiedUpdates loses the copies of the map that are stored during run, which must end all processes. It then
// replaces the map with its newest copy, and returns the key of that.
func (s *scenario) rollBackUncopiedUpdates(run func()) (copyKey string) {
	isProposal := func(key string) bool { return strings.HasSuffix(key, clustermap.ProposalKeySuffix) }
	copyKey = slices.Max(slices.DeleteFunc(s.ListKeys(clustermap.CopyKeyPrefix), isProposal))
	run()
	for _, key := range s.ListKeys(clustermap.CopyKeyPrefix) {
		if key > copyKey && !isProposal(key) {
			s.bucket.remove(key)
		}
	}
	s.SetObject(clustermap.Key, s.GetObject(copyKey))
	return copyKey
}

// rollBackMapAndCopies is rollBackUncopiedUpdates in a bucket that also loses the proposals.
func (s *scenario) rollBackMapAndCopies(run func()) {
	s.t.Helper()
	copyKey := s.rollBackUncopiedUpdates(run)
	for _, key := range s.ListKeys(clustermap.CopyKeyPrefix) {
		if key > copyKey {
			s.bucket.remove(key)
		}
	}
	var err error
	s.checker.current, err = clustermap.Decode(s.GetObject(clustermap.Key))
	s.require(err == nil, "an intact copy, but got %v", err)
}

// runWithAndWithoutFlush gives script a stopped cluster. writeAndCrash starts it, writes "key", and ends all processes.
func runWithAndWithoutFlush(t *testing.T, script func(s *scenario, writeAndCrash func())) {
	for name, flushAction := range map[string]Action{"flushed": Pass, "unflushed": Drop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createStoppedCopies(t, clusterversion.Newest)
			script(s, func() {
				defer s.matchRequests(flushAction, isSegmentPut).Remove()
				s.restartFromBucket()
				s.put("key", "value")
				if flushAction == Pass {
					s.RunFor(logstream.FlushDeadline)
				} else {
					delete(s.acknowledged, "key")
				}
				s.crashAllNodes()
			})
		})
	}
}

func TestRollbackOfUncopiedEpochKeepsFlushedWriteAndReportsLoss(t *testing.T) {
	runWithAndWithoutFlush(t, func(s *scenario, writeAndCrash func()) {
		s.rollBackUncopiedUpdates(writeAndCrash)
		s.restartFromBucket()
		s.put("later", "value")
		s.requireAcknowledgedValues()
		s.require(len(s.GetMap().LossReports) == 1, "one loss report, but got %v", s.GetMap().LossReports)
	})
}

func TestFinalizationOutlivesRollbackToNewestCopy(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ClusterVersion = clusterversion.Oldest
	s := startScenario(t, settings)
	s.RunFor(FailoverDeadline)
	isFinalized := func() bool { return s.Nodes[0].Process.Core.GetClusterVersion() == clusterversion.Newest }
	s.rollBackUncopiedUpdates(func() {
		s.FinalizeUpgrade()
		s.waitUntil("the finalization", isFinalized)
		s.crashAllNodes()
	})
	s.restartFromBucket()
	s.put("key", "value")
	s.require(isFinalized(), "a finalized cluster")
}

func TestNoProcessAdoptsMapWithoutProposalOrCopy(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		version := s.GetMap().Version
		s.matchRequests(Drop, isMapCopyPut)
		s.matchRequests(Drop, isProposalPut)
		s.owner.Crash()
		s.waitUntil("an update", func() bool { return s.GetMap().Version > version })
		s.owner.Node.Restart()
		s.RunFor(FailoverDeadline)
		for _, p := range s.processes {
			s.require(p.Core == nil || p.Core.GetMap().Version == version, "%v to keep version %d", p, version)
		}
	})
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
			s.rollBackMapAndCopies(func() {
				if name == "clean stop of the owner" {
					// A manifest of the missing epoch would make this the case of the trimmed stream.
					defer s.matchRequests(Drop, isManifestPut).Remove()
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

func isProposalGet(request *BucketRequest) bool {
	return request.Method == MethodGet && strings.HasSuffix(request.Key, clustermap.ProposalKeySuffix)
}

// No peer delivers the new versions to the owner, so each of its polls is followed by the GET of a proposal.
func TestSlowProposalReadsFenceNoOwner(t *testing.T) {
	t.Parallel()
	for name, declareDeadAfter := range map[string]time.Duration{"confirmation": 0, "lease": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			settings := newQuorumSettings(4)
			settings.DeclareDeadAfter = declareDeadAfter
			runScenario(t, settings, func(s *scenario) {
				reads := s.matchRequests(HoldReply, isProposalGet)
				reads.drawHoldTime = func() time.Duration { return 2500 * time.Millisecond }
				for index := range 30 {
					s.After(2*FailoverDeadline+time.Duration(index)*time.Second/2, s.storeUnchangedMapVersion)
				}
				err := s.readWithHalfOfNodes(2500 * time.Millisecond)
				s.require(err == nil, "no failure, but got %v", err)
			})
		})
	}
}

// storeUnchangedMapVersion stores the next version and its proposal, and tells no process.
func (s *scenario) storeUnchangedMapVersion() {
	next := s.GetMap().Clone()
	proposalKey := clustermap.GetCopyKey(next) + clustermap.ProposalKeySuffix
	next.Version++
	encoded := clustermap.Encode(next)
	s.SetObject(proposalKey, encoded)
	s.SetObject(clustermap.Key, encoded)
	s.require(s.checker.observeMap(encoded) == nil, "a well-formed map")
}

// rollBackUpdatesWithoutSurvivor rolls back the updates that mark s.second down, and ends all other processes.
func (s *scenario) rollBackUpdatesWithoutSurvivor(startFault func()) {
	s.rollBackUncopiedUpdates(func() {
		startFault()
		s.waitUntilDown(s.second)
		s.put("key", "value")
		s.RunFor(FailoverDeadline)
		for _, p := range s.processes {
			if p != s.second {
				p.Crash()
			}
		}
	})
}

func TestSurvivorThatMissedUpdateDoesNotReplaceRolledBackMap(t *testing.T) {
	for _, fault := range []string{"pause", "partition"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, newQuorumSettings(4))
			s.RunFor(FailoverDeadline)
			endFault := s.second.Resume
			if fault == "pause" {
				s.second.Pause()
			} else {
				endFault = s.matchRequests(Drop,
					func(request *BucketRequest) bool { return request.Process == s.second }).Remove
			}
			s.rollBackUpdatesWithoutSurvivor(func() { s.isolate(s.second) })
			endFault()
			s.RunFor(FailoverDeadline)
			s.audit()
		})
	}
}
