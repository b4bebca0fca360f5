package rebuild

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Records expire one after the other, so some do after the cluster has lost its map and refuses their deletes.
func TestRunCopiesClusterThatCannotDeleteExpiredRecords(t *testing.T) {
	damaged := startCluster(t)
	damaged.write("alice", "1=old", "2=old")
	restored := damaged.startRestoredCopy()
	damaged.write("alice", "1=new", "2")
	ctx, sessions := clustertest.NewContext(t), client.Write{Account: "alice"}
	for index := range 900 {
		lifetime := time.Duration(index+1) * 300 * time.Millisecond
		sessions.Operations = append(sessions.Operations,
			client.Operation{Collection: "sessions", Key: lifetime.String(), ExpiresIn: lifetime})
	}
	_, err := damaged.client.Write(ctx, sessions)
	requireSuccess(t, err)
	damaged.waitForFlush()

	// Without its map, the cluster cannot stop cleanly.
	defer damaged.Kill()
	store := damaged.openStore()
	objects, err := store.List(ctx, "map")
	requireSuccess(t, err)
	for _, object := range objects {
		requireSuccess(t, store.Delete(ctx, []string{object.Key}))
	}
	clustertest.WaitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := damaged.client.GetAccountRevision(ctx, "alice")
		if err == nil || !strings.Contains(err.Error(), "cannot delete an expired record") {
			return errors.Join(errors.New("the shard still deletes expired records"), err)
		}
		return nil
	})

	names, err := restored.rebuildFrom(damaged, sendWrite)
	if err != nil || len(names) > 0 {
		t.Fatalf("the run gave %v and the damaged accounts %q, expected neither", err, names)
	}
	if records := restored.exportAll()["alice"]; records["1"] != "new" || records["2"] != "" {
		t.Errorf("the copy has the values %q and %q, expected only a new first one", records["1"], records["2"])
	}
	damaged.runCommand("export", "--all", "--endpoint", strings.Join(damaged.GetEndpoints(), ","))
}

func TestOnlyAnExpiryThatDamageBlocksCountsAgainstTheAccount(t *testing.T) {
	for cause, isDamage := range map[string]bool{
		record.NewCorruptionError("shards/0/manifest", errors.New("it is missing")).Message: true,
		"the node's memory is full": false,
	} {
		var u accountUpdate
		refusal := record.Errorf(record.CodeUnavailable, "the shard cannot delete an expired record: %s", cause)
		if err := u.recordCorruption(refusal); (err == nil) != isDamage || (u.damage != nil) != isDamage {
			t.Errorf("%q gave the error %v and the damage %v", cause, err, u.damage)
		}
	}
}
