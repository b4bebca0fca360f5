package rebuild

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestCopyRefusesRequestsThatNeedTheHistoryBeforeItsRebuild(t *testing.T) {
	damaged := startCluster(t)
	damaged.write("alice", "1=old")
	beforeBackup := time.Now()
	restored := damaged.startRestoredCopy()
	damaged.write("alice", "2=good")
	afterBackup := time.Now()
	damaged.write("alice", "3=bad")
	for range 2 {
		_, err := restored.rebuildFrom(damaged, sendWrite)
		requireSuccess(t, err)
	}

	// The owners adopt the setting with their next map.
	ctx, gateway := clustertest.NewContext(t), client.Gateway{Client: restored.client}
	clustertest.WaitUntil(t, func() error {
		_, rollbackErr := restored.client.RollBackAccount(ctx, "alice",
			client.RollbackOptions{At: afterBackup, DryRun: true})
		_, exportErr := restored.client.OpenSnapshot(ctx, "alice", afterBackup)
		if !errors.Is(rollbackErr, client.ErrCursorExpired) || !errors.Is(exportErr, client.ErrCursorExpired) {
			return errors.Join(errors.New("expected cursor_expired twice"), rollbackErr, exportErr)
		}
		return nil
	})
	write := client.Write{Account: "alice", Operations: []client.Operation{{Collection: "c", Key: "4"}}}
	if _, err := gateway.Backfill(ctx, write, beforeBackup, [16]byte{}); !errors.Is(err, client.ErrCursorExpired) {
		t.Errorf("a backfill gave %v, expected cursor_expired", err)
	}
	restored.expectContent(damaged.exportAll())
}
