package backup

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestRestoredLogExpiresByAgeOfBackup(t *testing.T) {
	backup, restored := addGeneration(t, newStoppedCluster(t, shardContent{}), memstore.New()), memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), backup, restored))
	m, err := clustermap.Decode(getObject(t, restored, clustermap.Key))
	requireSuccess(t, err)
	stream := logstream.Stream{Client: newClient(restored), ID: m.Shards[0].Current().Owner()}
	expiry := logstream.Expiry{CheckpointAge: time.Hour}
	expiry.ReadCheckpoint = func(context.Context, record.ShardID) (record.Position, error) {
		return record.Position{Epoch: 1, Index: 1}, nil
	}
	for _, age := range []time.Duration{0, 2 * time.Hour} {
		expiry.NowMs = time.Now().Add(age).UnixMilli()
		if isCollected, err := stream.Collect(t.Context(), m, expiry); err != nil || isCollected != (age > 0) {
			t.Errorf("Collect = %t, %v at the age of %v", isCollected, err, age)
		}
	}
}
