package rebuild

import (
	"fmt"
	"maps"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestGroupsCreatedAfterTheBackupGetTheCopiedWrites(t *testing.T) {
	// One of the two shards has more groups than a page of their list.
	const groupCount = 33
	damaged := startCluster(t)
	damaged.write("early", "1=old")
	ctx := clustertest.NewContext(t)
	// The backup has this group with another filter.
	_, err := damaged.client.PollGroup(ctx, "group 0", client.GroupOptions{PartitionCount: 2, AccountPrefix: "early"})
	requireSuccess(t, err)
	restored := damaged.startRestoredCopy()
	requireSuccess(t, damaged.client.DeleteGroup(ctx, "group 0"))
	ctx = clustertest.NewContext(t)
	for index := range groupCount {
		_, err := damaged.client.PollGroup(ctx, fmt.Sprint("group ", index),
			client.GroupOptions{PartitionCount: 2, AccountPrefix: "late"})
		requireSuccess(t, err)
	}
	for _, account := range []string{"late 1", "late 2", "late 3", "other"} {
		damaged.write(account, "1=new")
	}
	for range 2 {
		_, err := restored.rebuildFrom(damaged, sendWrite)
		requireSuccess(t, err)
	}

	for index := range groupCount {
		group, err := restored.client.GetGroup(ctx, fmt.Sprint("group ", index))
		if err != nil || len(group.Partitions) != 2 || group.AccountPrefix != "late" {
			t.Fatalf("group %d is %+v, with error %v", index, group, err)
		}
	}
	accounts, lossCount := map[string]bool{}, 0
	requireSuccess(t, restored.client.CatchUpGroup(ctx, "group 0", client.GroupOptions{}, clustertest.Timeout,
		func(page client.GroupPage) error {
			for _, change := range page.Changes {
				if change.Kind == client.ChangeLoss {
					lossCount++
				} else {
					accounts[change.Account] = true
				}
			}
			return nil
		}))
	if expected := map[string]bool{"late 1": true, "late 2": true, "late 3": true}; !maps.Equal(accounts, expected) {
		t.Errorf("the group got the writes of %v, expected %v", accounts, expected)
	}
	if lossCount != 2 {
		t.Errorf("the group got %d losses, expected the history gap once for each of the 2 shards", lossCount)
	}
}
