package storage_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// staleManifestStore answers the first staleCount GETs of shard 0's manifest with an earlier version.
type staleManifestStore struct {
	bucket.Store
	stale      bucket.Object
	staleCount atomic.Int64
}

func (s *staleManifestStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if key == manifest.GetObjectKey(0) && s.staleCount.Add(-1) >= 0 {
		return s.stale, nil
	}
	return s.Store.Get(ctx, key, byteRange)
}

func TestVerifierReportsOnlyManifestsThatStayBelowTheirFloor(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	stale := f.getObject(manifest.GetObjectKey(0))
	floor := record.Floor{Position: f.write("alice", newPut("2", nil))}
	f.checkpoint()
	for name, test := range map[string]struct {
		staleCount    int64
		shards        []record.ShardID
		expectedCount int
	}{
		"checkpoint during the check": {1, []record.ShardID{0}, 0},
		"old manifest":                {2, []record.ShardID{0}, 1},
		"shard without objects":       {0, nil, 1},
		"two batches":                 {2, []record.ShardID{0, 1}, 2},
	} {
		objects := &staleManifestStore{Store: f.bucket.objects, stale: stale}
		objects.staleCount.Store(test.staleCount)
		verifier := integrity.Verifier{
			Client: f.getAuditClient(), Shards: test.shards, BatchObjectCount: 1,
			Map: &clustermap.Map{ClusterID: f.config.ClusterID},
		}
		verifier.Client.Store = objects
		verifier.ReadConstraints = func(context.Context) ([]integrity.Constraint, error) {
			return []integrity.Constraint{{Epoch: f.epoch, Floor: floor}, {Shard: 1, Epoch: f.epoch, Floor: floor}}, nil
		}
		if report, err := verifier.Run(t.Context()); err != nil || len(report.Problems) != test.expectedCount {
			t.Errorf("%s: Run returned %+v and %v, expected %d problems", name, report, err, test.expectedCount)
		}
	}
}
