package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

const historyMemoryLimitBytes = 1 << 20

// newLongHistoryFixture returns an idle shard that retains 600 checkpoints of accounts with the longest names.
func newLongHistoryFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: historyMemoryLimitBytes, HistoryRetention: 72 * time.Hour})
	for index := range 600 {
		f.write(fmt.Sprintf("%02048d", index%7), newPut("1", nil))
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	return f
}

// checkHistoryMemory returns an error if what a new node keeps after load exceeds its memtable limit.
func (f *fixture) checkHistoryMemory(load func(*node)) error {
	f.config.Cache = newCache(f.tb, cache.Config{DiskLimitBytes: 4096, FileSystem: new(cachetest.FileSystem)})
	n := f.startNode()
	startBytes := measureLiveBytes()
	load(n)
	f.advance(5 * time.Second)
	if addedBytes := measureLiveBytes() - startBytes; addedBytes > historyMemoryLimitBytes {
		return fmt.Errorf("the manifest takes %d bytes, expected at most %d", addedBytes, historyMemoryLimitBytes)
	}
	return nil
}

func TestSuccessorKeepsNoHistoryInMemory(t *testing.T) {
	f := newLongHistoryFixture(t)
	err := f.checkHistoryMemory(func(n *node) {
		n.engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleSuccessor}})
	})
	if isWarm := f.nodes[1].engine.IsWarm(0); err != nil || !isWarm {
		t.Errorf("IsWarm is %t, and the error is %v", isWarm, err)
	}
}

func TestOwnerHasBoundedHistoryInMemory(t *testing.T) {
	f := newLongHistoryFixture(t)
	err := f.checkHistoryMemory(func(n *node) { f.open(n, f.checkpoints[len(f.checkpoints)-1]) })
	knownbug.ExpectFailure(t, "history-manifests-exceed-memory", "the manifest takes", err)
}
