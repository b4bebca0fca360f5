package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

const historyMemoryLimitBytes = 1 << 20

// newLongHistoryFixture returns an idle shard that retains 600 checkpoints of accounts with the longest names.
func newLongHistoryFixture(t *testing.T, memtableLimitBytes int64) *fixture {
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: memtableLimitBytes, HistoryRetention: 72 * time.Hour})
	if memtableLimitBytes > historyMemoryLimitBytes {
		// By this retention no two checkpoints share a slot, so none are merged by key range. Nor do they expire.
		f.owner.engine.SetRetentionUnconfirmed(true)
		f.owner.engine.Reconfigure(settings.Values{HistoryRetention: time.Second, ErasureDelay: time.Hour}, 0)
	}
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
	f := newLongHistoryFixture(t, 1<<30)
	err := f.checkHistoryMemory(func(n *node) {
		n.engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleSuccessor}})
	})
	if isWarm := f.nodes[1].engine.IsWarm(0); err != nil || !isWarm {
		t.Errorf("IsWarm is %t, and the error is %v", isWarm, err)
	}
}

func TestOwnerHasBoundedHistoryInMemory(t *testing.T) {
	f := newLongHistoryFixture(t, historyMemoryLimitBytes)
	err := f.checkHistoryMemory(func(n *node) { f.open(n, f.checkpoints[len(f.checkpoints)-1]) })
	if err != nil {
		t.Error(err)
	}
}

func TestSmallOwnerMergesInheritedHistory(t *testing.T) {
	f := newLongHistoryFixture(t, 1<<30)
	if count := len(f.loadManifest().History.Intervals); count != 600 {
		t.Fatalf("a large node has left %d intervals, expected all 600", count)
	}
	f.config.MemtableLimitBytes = historyMemoryLimitBytes
	err := f.checkHistoryMemory(func(n *node) {
		f.open(n, f.checkpoints[len(f.checkpoints)-1])
		f.markDurable()
		f.advance(5 * time.Minute)
	})
	if err != nil {
		t.Error(err)
	}
}

// Each takeover leaves a checkpoint without a write, and so a gap between two intervals.
func TestMergedHistoryHasEveryWriteAndTime(t *testing.T) {
	const limitBytes, writeCount = 64 << 10, 60
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes, HistoryRetention: 1000 * time.Hour})
	var writes []record.Entry
	for index := range writeCount {
		// The values compress to almost nothing, and only eight fit in a merged interval.
		f.write("alice", newPut("1", fmt.Appendf(nil, "%0900d", index)))
		writes = append(writes, f.log[len(f.log)-1])
		f.checkpoint()
		f.takeOver()
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	if count := len(f.loadManifest().History.Intervals); count < writeCount/8 || count > writeCount/3 {
		t.Errorf("the history has %d intervals, expected %d to %d", count, writeCount/8, writeCount/3)
	}
	query := changelog.Query{MaxCount: 1, MaxBytes: 1 << 20}
	for index, write := range writes {
		var page changelog.Page
		f.waitUntil("a change is read", func() bool {
			page, _ = f.shard.ReadChanges(query)
			query.AfterIndex = max(query.AfterIndex, page.EndIndex)
			return len(page.Entries) > 0
		})
		if actual, expected := describeChange(page.Entries[0]), describeChange(write); actual != expected {
			t.Fatalf("change %d is %.100s, expected %.100s", index, actual, expected)
		}
		rows, failure := f.readPast(record.Query{
			Kind: record.QueryExport, Account: []byte("alice"), Limit: 10, AtUs: write.TimeUs(),
		})
		if failure != nil || len(rows) != 1 || rows[0].Revision != write.Position() {
			t.Fatalf("the export as of write %d gave %d rows and the failure %v, expected that write",
				index, len(rows), failure)
		}
	}
}

func TestFewHistoriesAreMergedAtOnce(t *testing.T) {
	const shardCount, checkpointCount = 100, 32
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 8 << 20, HistoryRetention: 1000 * time.Hour})
	var shards []*storage.Shard
	for id := range record.ShardID(shardCount) {
		shards = append(shards, f.owner.engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {}))
	}
	// The histories exceed their budget at about the 24th checkpoint, and their tables fit in it together.
	maxCount := 0
	for index := range uint64(checkpointCount) {
		for _, shard := range shards {
			position := record.Position{Epoch: 1, Index: index + 1}
			shard.SetDurable(shard.AppendWrite(position, f.newWrite("alice", newPut("1", nil))).Position())
		}
		f.owner.engine.RequestCheckpoints()
		for range 2000 {
			previousCount := f.bucket.getCount
			f.advance(time.Millisecond)
			maxCount = max(maxCount, f.bucket.getCount-previousCount)
		}
	}
	if tableCount := f.owner.engine.GetStats().TableCount; tableCount >= shardCount*checkpointCount {
		t.Errorf("the shards have %d tables, expected fewer than one for each checkpoint", tableCount)
	}
	if expected := 5 * checkpointCount; maxCount > expected {
		t.Errorf("%d GETs began in one millisecond, expected at most %d", maxCount, expected)
	}
}

func TestUrgentCheckpointsDoNotOutrunMerges(t *testing.T) {
	const shardCount = 256
	for _, test := range []struct {
		retention     time.Duration
		maxTableCount int64
	}{{0, 5}, {1000 * time.Hour, 16}} {
		// MaxLogBytes makes every checkpoint urgent.
		f := newFixture(t, 1, storage.Config{
			MemtableLimitBytes: 4 << 20, MaxLogBytes: 1, HistoryRetention: test.retention,
		})
		f.bucket.maxLatency = 250 * time.Millisecond
		var shards []*storage.Shard
		for id := range record.ShardID(shardCount) {
			shards = append(shards, f.owner.engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {}))
		}
		for index := range uint64(60) {
			for _, shard := range shards {
				position := record.Position{Epoch: 1, Index: index + 1}
				shard.SetDurable(shard.AppendWrite(position, f.newWrite("alice", newPut("1", nil))).Position())
			}
			f.advance(time.Second)
		}
		if count := f.owner.engine.GetStats().TableCount / shardCount; count > test.maxTableCount {
			t.Errorf("with retention %v, a shard has %d tables, expected at most %d",
				test.retention, count, test.maxTableCount)
		}
	}
}

func TestMergeBacklogDelaysNoRecoveryOrRequestedCheckpoint(t *testing.T) {
	f := newFixture(t, 1, storage.Config{MaxLogBytes: 1, CheckpointAge: 10 * time.Hour, IdleDelay: time.Hour})
	// A new owner merges nothing for a twentieth of CheckpointAge.
	f.takeOver()
	for range 30 {
		f.write("alice", newPut("1", nil))
		f.checkpoint()
	}
	if f.now > time.Minute {
		t.Errorf("the requested checkpoints took %v, expected at most a minute", f.now)
	}
	checkpointCount := len(f.checkpoints)
	f.write("alice", newPut("1", nil))
	f.markDurable()
	f.advance(5 * time.Second)
	if len(f.checkpoints) > checkpointCount {
		t.Error("memory pressure has checkpointed one small write beside 30 unmerged runs")
	}
	if f.owner.engine.CanCheckpointsFreeMemory() {
		t.Error("CanCheckpointsFreeMemory is true, so a recovery would wait for the merges")
	}
}
