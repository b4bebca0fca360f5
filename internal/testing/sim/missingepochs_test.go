package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// A process that the old map omits owns the shard, and then a replica of the old map does.
func TestShardStartsOnLogThatLeadsThroughStreamMissingFromMap(t *testing.T) {
	// A plain copy of a live bucket can also lack objects of that process.
	for name, absentPrefixes := range map[string][]string{
		"rollback":        nil,
		"no registration": {clustermap.RegistrationKeyPrefix},
		"no stream":       {clustermap.RegistrationKeyPrefix, logstream.KeyPrefix},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createStoppedCopies(t, clusterversion.Newest)
			s.restartFromBucket()
			s.put("old", "value")
			s.RunFor(2 * FailoverDeadline)
			var omitted *Process
			s.rollBackMapAndCopies(func() {
				// A manifest of a missing epoch makes the shard corrupt instead.
				defer s.matchRequests(Drop, isManifestPut).Remove()
				node := s.GetOwner(0).Node
				node.Restart()
				s.RunFor(FailoverDeadline)
				omitted = node.Process
				s.waitUntil("the return of the shard", func() bool { return s.GetOwner(0) == omitted })
				s.put("omitted", "value")
				s.RunFor(logstream.FlushDeadline)
				omitted.Crash()
				s.put("later", "value")
				s.RunFor(logstream.FlushDeadline)
				s.crashAllNodes()
			})
			for _, prefix := range absentPrefixes {
				for _, key := range s.ListKeys(prefix + omitted.Incarnation.String()) {
					s.bucket.remove(key)
				}
			}
			if name == "no stream" {
				delete(s.acknowledged, "omitted")
				delete(s.acknowledged, "later")
				for position, entry := range s.checker.shards[0].entries {
					entry.isLossPermitted = position.Epoch > s.GetMap().Shards[0].LastActive().Epoch
				}
			}
			// The second start knows of no missing epoch.
			for _, key := range []string{"first start", "second start"} {
				s.restartFromBucket()
				s.put(key, "value")
				s.requireAcknowledgedValues()
				s.require(len(s.GetMap().LossReports) > 0, "a loss report")
			}
		})
	}
}
