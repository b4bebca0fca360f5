package backup

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestBackupReadsTheProposalOfARolledBackMap(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{1, "table", "log"})
	stored, err := clustermap.Load(t.Context(), newClient(cluster))
	requireSuccess(t, err)
	stored.ClusterVersion = clusterversion.V4
	next := stored.Clone()
	next.Version++
	requireSuccess(t, clustermap.StoreProposal(t.Context(), newClient(cluster), next))
	for _, member := range stored.Members {
		replaceObject(t, cluster, clustermap.RegistrationKeyPrefix+member.Incarnation.String(), []byte{1})
	}
	expected := describeContent(t, cluster)
	stored.Shards = []clustermap.Shard{{}}
	replaceObject(t, cluster, clustermap.Key, clustermap.Encode(stored.Map))

	restored := memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), addGeneration(t, cluster, memstore.New()), restored))
	if actual := describeContent(t, restored); actual != expected {
		t.Errorf("the restored cluster has %q, expected %q", actual, expected)
	}
}
