package golden

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// Format version 1 stored no floors, so with its log trimmed only the tables contradict a manifest.
func TestVersion1TablesContradictMissingOrOldManifest(t *testing.T) {
	const shard = 2
	f := newFixture(t)
	f.load(filepath.Join("testdata", "v1"))
	stored, err := clustermap.Load(f.ctx, f.bucket)
	f.check(err)
	constraint := integrity.Constraint{
		Shard: shard, Epoch: stored.Shards[shard].Current().Epoch + 1, Floor: record.Floor{IsPartial: true},
	}
	newest, err := integrity.ReadManifest(f.ctx, f.bucket, stored.ClusterID, constraint)
	f.check(err)
	key := manifest.GetObjectKey(shard)
	expectCorruption := func(fault string) {
		_, err := integrity.ReadManifest(f.ctx, f.bucket, stored.ClusterID, constraint)
		if damage, isDamage := errors.AsType[*record.Error](err); !isDamage || damage.ObjectKey != key {
			t.Errorf("the %s manifest gave the error %v, expected data_corrupt for %s", fault, err, key)
		}
	}
	older := manifest.Manifest{
		Shard: shard, Epoch: 1, Sequence: 1,
		Checkpoint: record.Checkpoint{Position: record.Position{Epoch: 1, Index: 2}},
	}
	_, err = f.bucket.Swap(f.ctx, key, older.Encode(), newest.ETag)
	f.check(err)
	expectCorruption("older")
	f.check(f.bucket.Delete(f.ctx, []string{key}))
	expectCorruption("missing")

	// A first checkpoint that has not ended leaves tables too, but the log still has their entries.
	constraint.LogEnd = newest.Checkpoint.Position
	_, err = integrity.ReadManifest(f.ctx, f.bucket, stored.ClusterID, constraint)
	f.check(err)
}
