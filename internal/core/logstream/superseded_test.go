package logstream

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestSweepDeletesOnlyStreamOfSupersededRestore(t *testing.T) {
	own, other := clustermap.Incarnation(testStreamID).String(), clustermap.Incarnation(1).String()
	storeUnfinished := func(f *fixture) { f.storePlannedFragments(3) }
	storeFinished := func(f *fixture) { f.storePlannedStream(3) }
	for name, test := range map[string]struct {
		storeStream                    func(*fixture)
		mapID, storedMapID, manifestID string
		isDeleted                      bool
	}{
		"unfinished":    {storeUnfinished, other, other, other, true},
		"finished":      {storeFinished, other, other, other, true},
		"lost manifest": {storeFinished, other, other, other, true},
		"initial owner": {storeUnfinished, own, own, own, false},
		"stale map":     {storeFinished, other, own, other, false},
		"foreign map":   {storeFinished, other, other, own, false},
		"writer":        {func(f *fixture) { f.flush(0, 1, 2) }, other, other, other, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.storeStream(f)
			client := f.reader.Client
			m := &clustermap.Map{
				ClusterID: test.storedMapID, Version: 1, ClusterVersion: clusterversion.Newest,
				Shards: make([]clustermap.Shard, testShardCount),
			}
			stored := manifest.Manifest{ClusterID: test.manifestID, Epoch: 1, Sequence: 1}
			if name == "lost manifest" {
				stored.Shard = 1
			}
			if err := errors.Join(client.Create(t.Context(), clustermap.Key, clustermap.Encode(m)),
				client.Create(t.Context(), manifest.GetObjectKey(stored.Shard), stored.Encode())); err != nil {
				t.Fatal(err)
			}
			m.ClusterID = test.mapID
			if _, err := Sweep(t.Context(), client, m); err != nil {
				t.Fatal(err)
			}
			objects, err := client.List(t.Context(), KeyPrefix)
			if err != nil || (len(objects) == 0) != test.isDeleted {
				t.Errorf("List = %v, %v; expected an empty stream: %t", objects, err, test.isDeleted)
			}
		})
	}
}
