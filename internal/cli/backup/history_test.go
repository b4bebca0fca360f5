package backup

import (
	"context"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

func TestBackupComparesTheLogOfAnInterruptedRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	copied := memstore.New()
	_, err := NewTransfer(newStoppedCluster(t, shardContent{logValue: "old"}), hookedStore{copied, func(_, key string) {
		if key == getSnapshotKey(0, 1) {
			cancel()
		}
	}}).Backup(ctx, 9)
	expectErrorText(t, err, "canceled")
	_, err = NewTransfer(newStoppedCluster(t, shardContent{logValue: "new"}), copied).Backup(t.Context(), 9)
	expectErrorText(t, err, "other content than the backup for shards/0/log/")
}

func TestBackupReplacesNoIntactTableOfAnOlderGeneration(t *testing.T) {
	copied := addGeneration(t, newStoppedCluster(t, shardContent{1, "old", ""}), memstore.New())
	addGeneration(t, newStoppedCluster(t, shardContent{2, "old", ""}), copied)
	// Without the last snapshot, only the first generation tells what the table's key stands for.
	replaceObject(t, copied, getSnapshotKey(0, 2), []byte("damaged"))
	_, err := NewTransfer(newStoppedCluster(t, shardContent{1, "new", ""}), copied).Backup(t.Context(), 9)
	expectErrorText(t, err, "other content than the backup for shards/0/tables/1-1")
}
