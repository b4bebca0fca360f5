package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// checkpointWithoutOwner writes the rest of the log as a restore does, and gives the shard to a new node.
func (r *modelRun) checkpointWithoutOwner() {
	r.durableIndex = len(r.log)
	r.shard.Close()
	// The model ignores the results of any shard but this one.
	r.shard = nil
	r.advance(time.Minute)
	put := func(key string, data []byte, expectedETag string) error {
		_, err := r.bucket.objects.Put(r.tb.Context(), key, data, expectedETag)
		return err
	}
	m := r.loadManifest()
	m.ClusterID = r.config.ClusterID
	c := storage.Checkpointer{
		Manifest: m, LastTableNumber: 1 << 62,
		StoreTable: func(info *table.Info, object []byte) error { return put(info.ID.ObjectKey(), object, "") },
	}
	for entries := range slices.Chunk(r.log[m.Checkpoint.Position.Index:], 17) {
		if err := c.AddEntries(entries); err != nil {
			r.tb.Fatal(err)
		}
	}
	if err := put(manifest.GetObjectKey(0), c.Manifest.Encode(), m.ETag); err != nil {
		r.tb.Fatal(err)
	}
	r.checkpoints = append(r.checkpoints, c.Manifest.Checkpoint)
	r.open(r.startNode(), c.Manifest.Checkpoint)
}

func TestCheckpointsWithoutOwnerMatchModel(t *testing.T) {
	for seed := range *seedCount / 6 {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			r := newModelRun(t, seed)
			r.bucket.failureRatio = 0
			for range 50 * (seed % 4) {
				r.takeStep()
			}
			for range 100 {
				r.submitWrite(r.generateWrite())
				r.advance(5 * time.Millisecond)
			}
			r.checkpointWithoutOwner()
			// A retry of an earlier request must not apply again.
			for range 100 {
				r.takeStep()
			}
			r.checkQuiescence()
			r.checkAllChanges()
			for range 10 {
				r.checkPast()
			}
		})
	}
}
