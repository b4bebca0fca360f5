package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// rollBackUncopiedUpdates drops the map's copies during run, which must end all processes. It then replaces the map
// with its newest copy, and returns the map before that.
func (s *scenario) rollBackUncopiedUpdates(run func()) (newest *clustermap.Map) {
	s.t.Helper()
	copies := s.matchRequests(Drop, isMapCopyPut)
	run()
	copies.Remove()
	newest, copyKeys := s.GetMap(), s.ListKeys(clustermap.CopyKeyPrefix)
	s.SetObject(clustermap.Key, s.GetObject(copyKeys[len(copyKeys)-1]))
	var err error
	s.checker.current, err = clustermap.Decode(s.GetObject(clustermap.Key))
	s.require(err == nil, "an intact copy, but got %v", err)
	return newest
}

func TestWriteOutlivesRollbackOfItsUncopiedEpoch(t *testing.T) {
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
			newest := s.rollBackUncopiedUpdates(func() {
				if name == "clean stop of the owner" {
					s.waitUntil("a clean stop", s.GetOwner(0).IsEnded)
				}
				s.put("key", "value")
				s.RunFor(logstream.FlushDeadline)
				if name == "trimmed stream" {
					s.owner = s.GetOwner(0)
					s.putAndWaitForTrim("key", "value")
				}
				s.crashAllNodes()
			})
			copyKeys := s.ListKeys(clustermap.CopyKeyPrefix)
			// Neither the updates of a refused start nor the sweeps of registrations may remove the evidence.
			for _, duration := range []time.Duration{3 * logstream.SweepInterval, FailoverDeadline} {
				s.restartFromBucket()
				s.RunFor(duration)
				s.require(s.isReported(clustermap.Key), "status to name the map")
				s.require(!s.GetMap().Shards[0].Current().IsActive, "an inactive epoch")
				s.crashAllNodes()
			}
			s.require(slices.Equal(s.ListKeys(clustermap.CopyKeyPrefix), copyKeys), "no copy of the rolled-back map")

			s.SetObject(clustermap.Key, clustermap.Encode(newest))
			s.checker.current = newest
			s.restartFromBucket()
			s.requireAcknowledgedValues()
		})
	}
}
