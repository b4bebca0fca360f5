package backup

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func TestBackupHoldsTheTablesOfATableListAndNeedsNoList(t *testing.T) {
	cluster := newClusterWithTables(t, 1)
	m, err := manifest.Load(t.Context(), newClient(cluster), 0)
	requireSuccess(t, err)
	next := *m
	next.Sequence++
	list, data, err := next.BuildTableList(table.ID{Epoch: 1, Number: table.FirstListNumber + 1}, 1)
	requireSuccess(t, err)
	next.List = list
	root, err := next.EncodeValidated(manifest.Change{Previous: m})
	requireSuccess(t, err)
	replaceObject(t, cluster, manifest.GetObjectKey(0), root)
	runWithFakeClock(t, func(t *testing.T) {
		_, err := NewTransfer(cluster, memstore.New()).Backup(t.Context(), 1)
		expectErrorText(t, err, list.ID.ObjectKey())
	})
	replaceObject(t, cluster, list.ID.ObjectKey(), data)
	copied := addGeneration(t, cluster, memstore.New())
	expectNoObjects(t, copied, list.ID.ObjectKey())
	expectBackupOf(t, newClusterWithTables(t, 1), copied)
}
