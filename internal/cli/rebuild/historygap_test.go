package rebuild

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/settings"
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
	snapshot, err := restored.client.OpenSnapshot(ctx, "alice", beforeBackup)
	requireSuccess(t, err)
	snapshot.Close()
	restored.expectContent(damaged.exportAll())
}

func (c *testCluster) getHistoryGap() settings.HistoryGap {
	current, err := c.client.GetSettings(clustertest.NewContext(c.t))
	requireSuccess(c.t, err)
	return settings.Values{}.Apply(current).HistoryGap
}

func TestStandbyAndLaterCopyInheritTheHistoryGap(t *testing.T) {
	original := startCluster(t)
	original.write("alice", "1=old")
	first := original.startRestoredCopy()
	standby := startCluster(t, "--standby-of", strings.Join(first.GetEndpoints(), ","))
	first.runCommand("backup", "--bucket", restoredURL, "--bucket-endpoint", original.Bucket.URL,
		"--to", backupURL+"-second")
	first.runCommand("restore", "--from", backupURL+"-second", "--from-endpoint", original.Bucket.URL,
		"--to", restoredURL+"-second")
	second := startCluster(t, "--bucket", restoredURL+"-second", "--bucket-endpoint", original.Bucket.URL)
	original.write("alice", "2=new")
	_, err := first.rebuildFrom(original, sendWrite)
	requireSuccess(t, err)
	_, err = second.rebuildFrom(first, sendWrite)
	requireSuccess(t, err)

	expected := first.getHistoryGap()
	if actual := second.getHistoryGap(); expected.EndUs == 0 || actual.Extend(expected) != actual {
		t.Errorf("the second copy has the gap %v, expected it to cover %v", actual, expected)
	}
	clustertest.WaitUntil(t, func() error {
		if actual := standby.getHistoryGap(); actual != expected {
			return fmt.Errorf("the standby has the gap %v, expected %v", actual, expected)
		}
		return nil
	})
}

// The copy never has a record that was created and deleted after the backup, so its stream lacks that delete.
func TestConsumerFromBeforeARebuildGetsALossForEachShard(t *testing.T) {
	damaged := startCluster(t)
	restored := damaged.startRestoredCopy()
	damaged.write("alice", "1=consumed")
	since, ctx := time.Now(), clustertest.NewContext(t)
	_, err := damaged.client.Delete(ctx, "alice", "c", "1")
	requireSuccess(t, err)
	_, err = restored.rebuildFrom(damaged, sendWrite)
	requireSuccess(t, err)

	// The owners adopt the setting with their next map.
	clustertest.WaitUntil(t, func() error {
		lossCounts, options := map[int]int{}, client.ChangeOptions{Since: since, LossesOnly: true}
		for page, err := range restored.client.CatchUpChanges(ctx, options, clustertest.Timeout) {
			requireSuccess(t, err)
			for _, loss := range page.Changes {
				lossCounts[loss.Shard]++
			}
		}
		if lossCounts[0] != 1 || lossCounts[1] != 1 {
			return fmt.Errorf("the shards have %v losses, expected 1 each", lossCounts)
		}
		return nil
	})
}
