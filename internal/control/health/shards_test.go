package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/status"
)

func TestWaitingShardNamesItsSilentWitnesses(t *testing.T) {
	for _, test := range []struct {
		silent          []clustermap.Incarnation
		expectedAwaited string
		isAtRisk        bool
	}{
		{[]clustermap.Incarnation{1, 2, 4, 5}, "n1 n2 n4 n5", true},
		// The witnesses are needed only once a follower has returned.
		{[]clustermap.Incarnation{1, 2, 3, 4, 5}, "n1 n2 n3", true},
		{[]clustermap.Incarnation{1, 4, 5}, "", false},
	} {
		v := newView()
		v.silence(clustermap.Down, test.silent...)
		awaited := strings.Join(v.GetShard(0).WaitingFor, " ")
		impact := v.GetImpact("n4", []*clustermap.Member{v.Map.FindMember(4)})
		if awaited != test.expectedAwaited || len(impact.ShardsAtRisk) > 0 != test.isAtRisk {
			t.Errorf("with %v silent, the shard awaits %q, expected %q; a declaration of n4 risks the shards %v",
				test.silent, awaited, test.expectedAwaited, impact.ShardsAtRisk)
		}
	}
}

func TestShardIsAtRiskBeforeItsRecoveryNamesWhomItAwaits(t *testing.T) {
	v := newView()
	v.silence(clustermap.Down, 1, 2, 3)
	shard := &v.Map.Shards[0]
	shard.Configs = append(shard.Configs,
		clustermap.Config{Epoch: shard.Current().Epoch + 1, Replicas: [3]clustermap.Incarnation{4, 5, 6}})
	state, impact := v.GetShard(0).State, v.GetImpact("n3", []*clustermap.Member{v.Map.FindMember(3)})
	if state != status.ShardRecovering || !slices.Contains(impact.ShardsAtRisk, 0) {
		t.Errorf("the shard is %s and the shards %v are at risk, expected it recovering and among them",
			state, impact.ShardsAtRisk)
	}
}
