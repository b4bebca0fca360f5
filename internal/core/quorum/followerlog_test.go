package quorum

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestCleanSealOfFollowerCountsOnlyWithOwnersStream(t *testing.T) {
	config := &clustermap.Config{
		Replicas: [3]clustermap.Incarnation{1, 2, 3}, Witnesses: [3]clustermap.Incarnation{4, 5, 6},
	}
	for owner, expected := range map[Status]Coverage{Silent: Insufficient, Dead: Insufficient, Sealed: Complete} {
		statuses := []Status{1: owner, SealedCleanly, Silent, Answered, Answered, Answered}
		actual := Assess(config, func(process clustermap.Incarnation, _ record.Epoch) Status {
			return statuses[process]
		})
		if actual != expected {
			t.Errorf("with the owner's status %d the coverage is %d, expected %d", owner, actual, expected)
		}
	}
}
