package clustermap

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task"
)

func newMapVersion(creator Incarnation, version uint64) *Map {
	m := newFirstMap(Identity{Incarnation: creator}, 1, clusterversion.V4)
	m.Version = version
	return m
}

func TestForeignMapGetsNoCopy(t *testing.T) {
	client := bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}}
	err := EnsureRedundancy(t.Context(), client, newMapVersion(1, 1), Stored{Map: newMapVersion(2, 5)})
	copies, listErr := client.List(t.Context(), NumberedKeyPrefix)
	if len(copies) > 0 || errors.Join(err, listErr) != nil {
		t.Errorf("the copies are %v, expected none: %v", copies, errors.Join(err, listErr))
	}
}

func TestStartAppliesNewestProposalUnlessCopyOverridesIt(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		ctx, client := t.Context(), bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}}
		_, err := Swap(ctx, client, newMapVersion(1, 1), "")
		err = errors.Join(err,
			StoreProposal(ctx, client, newMapVersion(1, 2)), StoreProposal(ctx, client, newMapVersion(1, 3)))
		if hasCopy {
			err = errors.Join(err, StoreNumbered(ctx, client, newMapVersion(1, 3)))
		}
		if err != nil {
			t.Fatal(err)
		}
		stored, err := LoadOrCreate(ctx, client, Identity{Incarnation: 2}, 1)
		if hasCopy && !record.IsCorruption(err) || !hasCopy && (err != nil || stored.Version != 3) {
			t.Errorf("with hasCopy %t, the start gives %+v, %v", hasCopy, stored.Map, err)
		}
	}
}
