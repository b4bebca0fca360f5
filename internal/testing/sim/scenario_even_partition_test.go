package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Both sides reach the bucket, so no node is silent, and P5 applies.
func TestCutOffReplicasAreReplacedInTimeWithSlowPuts(t *testing.T) {
	settings := NewSettings(6)
	settings.ShardCount = 12
	runScenario(t, settings, func(s *scenario) {
		// As in the S3 stand-in, a LIST or DELETE is as slow as a PUT.
		latency := s.matchRequests(Hold, func(request *BucketRequest) bool { return request.Method != MethodGet })
		latency.drawHoldTime = func() time.Duration { return 2 * time.Second }
		s.RunFor(FailoverDeadline)
		s.RequireWritable()
		listReplicas := func(shard record.ShardID) []*Process {
			return append(s.GetFollowers(shard), s.GetOwner(shard))
		}
		shards := s.listShards()
		index := slices.IndexFunc(shards, func(shard record.ShardID) bool {
			return !slices.Contains(listReplicas(shard), s.GetController())
		})
		s.require(index >= 0, "a shard without a replica on the controller")
		shard, partitionedAt := shards[index], s.Now()
		replicas := listReplicas(shard)
		s.isolate(replicas...)
		// The replicas briefly go on acknowledging writes, but not those from the controller's side.
		s.waitUntil("an owner on the controller's side", func() bool {
			return !slices.Contains(replicas, s.GetOwner(shard))
		})
		s.requireWritable(shards, stepTimeout)
		outage := s.Now() - partitionedAt
		s.require(outage <= FailoverDeadline, "a recovery within %v, but it took %v", FailoverDeadline, outage)
	})
}
