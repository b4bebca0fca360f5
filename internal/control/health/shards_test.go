package health

import (
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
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
