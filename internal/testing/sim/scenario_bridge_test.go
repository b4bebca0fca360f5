package sim

import (
	"testing"
	"time"
)

func TestScenarioPairServesAfterBridgeOfChainLosesBucket(t *testing.T) {
	runScenario(t, NewSettings(7), func(s *scenario) {
		// The first five nodes form a chain, and the others are alone.
		for second := range s.Nodes {
			for first := range second {
				if first+1 != second || second > 4 {
					s.partitions = append(s.partitions, s.Partition(s.Nodes[first:first+1], s.Nodes[second:second+1]))
				}
			}
		}
		s.RunFor(30 * time.Second)
		outage := s.injectBucketFault(bucketFault{action: Drop}, s.Nodes[2].Process)
		// Writes succeed until the bridge is evicted.
		const evictionDuration = 9 * time.Second
		s.RunFor(evictionDuration)
		s.requireWritable(s.listShards(), FailoverDeadline-evictionDuration)
		outage.Remove()
	})
}
