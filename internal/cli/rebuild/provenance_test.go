package rebuild

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestOnlyEditsFailWritesWhileRecordsKeepExpiring(t *testing.T) {
	damaged, ctx := startCluster(t), clustertest.NewContext(t)
	var restored *testCluster
	waitForExpiry := func(account string) {
		previous, _ := restored.client.GetAccountRevision(ctx, account)
		clustertest.WaitUntil(t, func() error {
			if revision, err := restored.client.GetAccountRevision(ctx, account); err != nil || revision == previous {
				return fmt.Errorf("no record has expired, with error %w", err)
			}
			return nil
		})
	}
	edits := map[string]client.Write{
		"new key":  {Operations: []client.Operation{{Collection: "c", Key: "user"}}},
		"delete":   {Operations: []client.Operation{{Collection: "c", Key: "2", Delete: true}}},
		"expiring": {Operations: []client.Operation{{Collection: "c", Key: "user", ExpiresIn: time.Millisecond}}},
	}
	var sessions []client.Operation
	for index := range 6000 {
		sessions = append(sessions, client.Operation{
			Collection: "sessions", Key: fmt.Sprint(index), ExpiresIn: time.Duration(index+1) * 100 * time.Millisecond,
		})
	}
	accounts := []string{"edited", "deleted", "new key", "delete", "expiring"}
	for _, account := range accounts {
		damaged.write(account, "1=old", "2=old")
		for chunk := range slices.Chunk(sessions, maxBatchOperationCount) {
			_, err := damaged.client.Write(ctx, client.Write{Account: account, Operations: chunk})
			requireSuccess(t, err)
		}
	}
	restored = damaged.startRestoredCopy()
	for _, account := range accounts {
		damaged.write(account, "1=new")
	}
	damaged.deleteAccount("deleted")

	_, updateAccount := restored.newAccountUpdater(damaged)
	for _, account := range accounts {
		const maxAttemptCount = 10
		edit, hasEdit := edits[account]
		attemptCount := 0
		err := updateAccount(account, func(_ client.Write, send func() error) error {
			if attemptCount++; attemptCount > maxAttemptCount {
				return errInterrupted
			}
			// The first attempt has a revision as its condition.
			if edit.Account = account; hasEdit && attemptCount == 2 {
				_, err := restored.client.Write(ctx, edit)
				requireSuccess(t, err)
			}
			waitForExpiry(account)
			return send()
		})
		stored, readErr := restored.client.Get(ctx, account, "c", "1")
		switch value := string(stored.Value); {
		case hasEdit && errors.Is(err, ErrInUse) && value == "old":
		case account == "edited" && err == nil && value == "new":
		case account == "deleted" && err == nil && errors.Is(readErr, client.ErrNotFound):
		default:
			t.Errorf("the update of %q gave %v, and then a read %q and %v", account, err, value, readErr)
		}
	}
}

func TestWriteOfOverlappingRunIsNotAnotherWriters(t *testing.T) {
	damaged, ctx := startCluster(t), clustertest.NewContext(t)
	accounts := []string{"edited", "deleted", "recreated"}
	for _, account := range accounts {
		damaged.write(account, "1=old")
	}
	restored := damaged.startRestoredCopy()
	damaged.deleteAccount("deleted")
	damaged.deleteAccount("recreated")
	damaged.write("edited", "1=new")
	damaged.write("recreated", "1=new")

	job, updateAccount := restored.newAccountUpdater(damaged)
	for _, account := range accounts {
		revision, err := job.getRevision(ctx, job.Restored, account)
		requireSuccess(t, err)
		stale, err := job.loadProvenance(ctx, account, revision)
		requireSuccess(t, err)
		requireSuccess(t, updateAccount(account, sendWrite))
		if err := job.checkOnlyExpiries(ctx, account, stale, stale.shard.backupEnd); !errors.Is(err, errOvertaken) {
			t.Errorf("the check of %q with earlier markers gave %v, expected %v", account, err, errOvertaken)
		}
	}
}
