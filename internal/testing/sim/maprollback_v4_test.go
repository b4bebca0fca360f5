package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func withVersion4(settings Settings) Settings {
	settings.ClusterVersion = clusterversion.V4
	return settings
}

// rollBackUncopiedUpdates loses the copies of the map that are stored during run, which must end all processes. It then
// replaces the map with its newest copy, and returns the key of that.
func (s *scenario) rollBackUncopiedUpdates(run func()) (copyKey string) {
	isProposal := func(key string) bool { return strings.HasSuffix(key, clustermap.ProposalKeySuffix) }
	copyKey = slices.Max(slices.DeleteFunc(s.ListKeys(clustermap.NumberedKeyPrefix), isProposal))
	run()
	for _, key := range s.ListKeys(clustermap.NumberedKeyPrefix) {
		if key > copyKey && !isProposal(key) {
			s.bucket.remove(key)
		}
	}
	s.SetObject(clustermap.Key, s.GetObject(copyKey))
	return copyKey
}

func TestRollbackOfUncopiedEpochKeepsFlushedWriteAndReportsLoss(t *testing.T) {
	runWithAndWithoutFlush(t, clusterversion.V4, func(s *scenario, writeAndCrash func()) {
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
	runScenario(t, withVersion4(newQuorumScenarioSettings()), func(s *scenario) {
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

func isProposalGet(request *BucketRequest) bool {
	return request.Method == MethodGet && strings.HasSuffix(request.Key, clustermap.ProposalKeySuffix)
}

// No peer delivers the new versions to the owner, so each of its polls is followed by the GET of a proposal.
func TestSlowProposalReadsFenceNoOwner(t *testing.T) {
	t.Parallel()
	for name, declareDeadAfter := range map[string]time.Duration{"confirmation": 0, "lease": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			settings := withVersion4(newQuorumSettings(4))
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
	proposalKey := clustermap.GetNumberedKey(next) + clustermap.ProposalKeySuffix
	next.Version++
	encoded := clustermap.Encode(next)
	s.SetObject(proposalKey, encoded)
	s.SetObject(clustermap.Key, encoded)
	s.require(s.checker.observeMap(encoded) == nil, "a well-formed map")
}
