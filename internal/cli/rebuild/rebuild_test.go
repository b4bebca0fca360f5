package rebuild

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// formatChanges returns changes for testCluster.write, of the keys from first to before end.
func formatChanges(first, end int, suffix string) (changes []string) {
	for index := first; index < end; index++ {
		changes = append(changes, fmt.Sprintf("%04d%s", index, suffix))
	}
	return changes
}

func TestRunInterruptedAtEachWriteLosesNothing(t *testing.T) {
	damaged, ctx := startCluster(t), clustertest.NewContext(t)
	for _, account := range []string{"unchanged", "edited", "deleted", "recreated", "emptied"} {
		damaged.write(account, "1=old")
	}
	damaged.write("large", formatChanges(0, 2500, "=old")...)
	_, err := damaged.client.Write(ctx, client.Write{Account: "renewed", Operations: []client.Operation{
		{Collection: "c", Key: "1", Value: []byte("old"), ExpiresIn: 6 * time.Second},
	}})
	requireSuccess(t, err)
	restored := damaged.startRestoredCopy()
	clustertest.WaitUntil(t, func() error {
		if _, err := restored.client.Get(ctx, "renewed", "c", "1"); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("the record has not expired, with error %w", err)
		}
		return nil
	})

	// The second round continues from what the first has copied.
	for round, suffix := range []string{"=new", "=newer"} {
		damaged.write("edited", "1"+suffix)
		damaged.write("renewed", "1"+suffix)
		damaged.write("emptied", "1")
		damaged.write("empty", "1")
		damaged.deleteAccount([]string{"deleted", "created"}[round])
		damaged.deleteAccount("recreated")
		damaged.write("recreated", formatChanges(round, 1200, suffix)...)
		damaged.write([]string{"created", "deleted"}[round], formatChanges(0, 1200, suffix)...)
		damaged.write("large", formatChanges(1200*round, 1200*(round+1), "")...)
		damaged.write("large", formatChanges(1200*(round+1), 2600, suffix)...)

		previous, expected := restored.exportAll(), damaged.exportAll()
		var deletions []string
		names := restored.rebuildInSteps(damaged, func(write client.Write) {
			if write.DeleteAccount {
				deletions = append(deletions, write.Account)
				delete(previous, write.Account)
			}
			current := restored.exportAll()
			checkStep(t, previous, current, expected)
			previous = current
		})
		restored.expectContent(expected)
		slices.Sort(deletions)
		if !slices.Equal(deletions, []string{[]string{"deleted", "created"}[round], "recreated"}) || len(names) > 0 {
			t.Errorf("round %d deleted the accounts %q, and named %q as damaged", round, deletions, names)
		}
		_, err = restored.rebuildFrom(damaged, refuseWrite)
		requireSuccess(t, err)
	}
}

// checkStep requires that each record has its previous or its expected state.
func checkStep(t *testing.T, previous, current, expected content) {
	t.Helper()
	for _, accounts := range []content{previous, current} {
		for account, values := range accounts {
			for key := range values {
				if value := current[account][key]; value != previous[account][key] && value != expected[account][key] {
					t.Fatalf("%s/%s went from %q to %q, expected %q",
						account, key, previous[account][key], value, expected[account][key])
				}
			}
		}
	}
}

func TestRunKeepsChangesOfOtherWriters(t *testing.T) {
	damaged := startCluster(t)
	var restored *testCluster
	changes := map[string]func(account string){
		"put":        func(account string) { restored.write(account, "1=user") },
		"new key":    func(account string) { restored.write(account, "3=user") },
		"same value": func(account string) { restored.write(account, "2=old") },
		"delete":     func(account string) { restored.write(account, "1") },
		"deletion":   func(account string) { restored.deleteAccount(account) },
		"recreation": func(account string) {
			restored.deleteAccount(account)
			restored.write(account, "3=user")
		},
	}
	writeAll := func(changed ...string) {
		for name := range changes {
			for _, suffix := range []string{" before", " during", " after"} {
				damaged.write(name+suffix, changed...)
			}
		}
	}
	writeAll("1=old", "2=old")
	restored = damaged.startRestoredCopy()

	unrelated := startCluster(t)
	if _, err := restored.rebuildFrom(unrelated, refuseWrite); !strings.Contains(fmt.Sprint(err), "but --from names") {
		t.Errorf("a run from an unrelated cluster gave %v", err)
	}
	unrelated.Kill()

	// A whole run would end at the first of these accounts.
	_, updateAccount := restored.newAccountUpdater(damaged)
	writeAll("1=new")
	for name, change := range changes {
		change(name + " before")
		beforeErr := updateAccount(name+" before", refuseWrite)
		duringErr := updateAccount(name+" during", func(_ client.Write, send func() error) error {
			change(name + " during")
			err := send()
			if err == nil {
				t.Errorf("a write was applied after a concurrent %s", name)
			}
			return err
		})
		requireSuccess(t, updateAccount(name+" after", sendWrite))
		change(name + " after")
		afterErr := updateAccount(name+" after", refuseWrite)
		if !errors.Is(beforeErr, ErrInUse) || !errors.Is(duringErr, ErrInUse) || !errors.Is(afterErr, ErrInUse) {
			t.Errorf("a %s before, during and after a run gave %v, %v and %v", name, beforeErr, duringErr, afterErr)
		}
	}
	damaged.write("created", "1=new")
	if _, err := restored.rebuildFrom(damaged, refuseWrite); !errors.Is(err, ErrInUse) {
		t.Errorf("a whole run gave %v, expected %v before any write", err, ErrInUse)
	}
}

func TestRunKeepsWritesThatDamagedClusterHasLost(t *testing.T) {
	damaged, ctx := startCluster(t), clustertest.NewContext(t)
	store := damaged.openStore()
	listSegments := func() (keys []string) {
		objects, err := store.List(ctx, logstream.KeyPrefix)
		requireSuccess(t, err)
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
		return keys
	}
	for _, account := range []string{"edited", "deleted", "continued", "deleted later", "copied"} {
		damaged.write(account, "1=old", "2=old", "3=old")
	}
	damaged.waitForFlush()
	keptKeys := listSegments()

	for _, account := range []string{"edited", "created", "continued", "deleted later"} {
		damaged.write(account, "1=lost", "2", "4=lost")
	}
	damaged.deleteAccount("deleted")
	restored := damaged.startRestoredCopy()
	damaged.write("copied", "1=lost", "2", "4=lost")
	damaged.write("created and copied", "1=lost")
	_, err := restored.rebuildFrom(damaged, sendWrite)
	requireSuccess(t, err)
	expected := restored.exportAll()

	damaged.restartAround(syscall.SIGKILL, func() {
		requireSuccess(t, store.Delete(ctx, slices.DeleteFunc(listSegments(), func(key string) bool {
			return slices.Contains(keptKeys, key)
		})))
	})
	damaged.write("continued", "3", "5=new")
	expected["continued"] = map[string]string{"1": "lost", "4": "lost", "5": "new"}
	damaged.deleteAccount("deleted later")
	delete(expected, "deleted later")

	names := restored.rebuildInSteps(damaged, func(client.Write) {})
	restored.expectContent(expected)
	expectedNames := []string{"continued", "copied", "created", "created and copied", "deleted", "edited"}
	if !slices.Equal(names, expectedNames) {
		t.Errorf("the damaged accounts are %q, expected %q", names, expectedNames)
	}
}

func TestRunAcceptsBackupFromWhichDamagedClusterWasRestored(t *testing.T) {
	first, ctx := startCluster(t), clustertest.NewContext(t)
	for _, account := range []string{"unchanged", "edited", "deleted"} {
		first.write(account, "1=old", "2=old")
	}
	damaged := first.startRestoredCopy()
	damaged.write("edited", "1", "3=new")
	damaged.write("created", "1=new")
	damaged.deleteAccount("deleted")
	revision, err := damaged.client.GetAccountRevision(ctx, "created")
	requireSuccess(t, err)

	restored := first.restore("s3://qshard/same", "--above-revision", string(revision))
	names, err := restored.rebuildFrom(damaged, sendWrite)
	if err != nil || len(names) > 0 {
		t.Fatalf("the run named %q as damaged, with error %v", names, err)
	}
	restored.expectContent(damaged.exportAll())
	restored.Kill()

	first.write("edited", "1=unrelated")
	first.backUp()
	restored = first.restore("s3://qshard/later", "--above-revision", string(revision))
	if _, err := restored.rebuildFrom(damaged, refuseWrite); !strings.Contains(fmt.Sprint(err), "different backups") {
		t.Errorf("a run into a copy of a later backup gave %v", err)
	}
}
