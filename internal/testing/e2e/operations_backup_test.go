package e2e

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestRestoredLogAnswersRetriesOfAddsAndChecks(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	ctx, start := clustertest.NewContext(t), time.Now()
	// The check holds only before the add.
	writes := []client.Write{
		{Operations: []client.Operation{{Collection: "c", Key: "n", Check: true, IfAbsent: true}}},
		{Operations: []client.Operation{
			{Collection: "c", Key: "n", Add: &client.Addition{Delta: 7}}, {Collection: "log", Append: true},
		}},
	}
	results := make([]client.WriteResult, len(writes))
	for index := range writes {
		writes[index].Account, writes[index].ID = "alice", client.NewRequestID()
		var err error
		results[index], err = f.client.Apply(ctx, writes[index])
		requireSuccess(t, err)
	}
	f.waitForFlush()
	// An idle node checkpoints only after 30 s, so the backup has the writes in its log.
	restored := f.startRestoredCopy()
	for index, write := range writes {
		repeated, err := restored.client.Apply(ctx, write)
		// A loaded machine can outlast the request ID.
		isExpired := errors.Is(err, client.ErrRequestExpired) && time.Since(start) > record.RequestIDLifetime
		if !isExpired && !reflect.DeepEqual(repeated, results[index]) {
			t.Errorf("the repeat returned %+v and %v, expected %+v", repeated, err, results[index])
		}
	}
	if sum, err := restored.client.Add(ctx, "alice", "c", "n", 1); err != nil || sum != 8 {
		t.Errorf("Add returned %d and %v, expected 8", sum, err)
	}
	key, err := restored.client.Append(ctx, "alice", "log", "", nil)
	requireSuccess(t, err)
	earlierKey := results[1].Results[1].Key
	for _, name := range []string{earlierKey, key} {
		if _, err := restored.client.Get(ctx, "alice", "log", name); err != nil || key <= earlierKey {
			t.Errorf("Get of %s returned %v; the key %s must follow %s", name, err, key, earlierKey)
		}
	}
}
