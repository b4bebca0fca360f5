package storage_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

const longMergeKeyCount = 2000

func (f *fixture) loadManifest() *manifest.Manifest {
	m, err := f.decodeManifest(f.getObject(manifest.GetObjectKey(0)))
	if err != nil {
		f.tb.Fatal(err)
	}
	return m
}

func (f *fixture) hasStoredBytes(marker []byte) bool {
	objects, _ := f.bucket.objects.List(f.tb.Context(), "")
	return slices.ContainsFunc(objects, func(object bucket.ObjectInfo) bool {
		return bytes.Contains(f.getObject(object.Key).Data, marker)
	})
}

// startLongMerge returns two minutes into a merge of one account, which takes over ten on its slow
// bucket. Two small accounts on either side of it have the value marker.
func startLongMerge(t *testing.T, config storage.Config) (f *fixture, marker []byte) {
	config.TableBytes, config.BlockBytes = 16<<10, 2<<10
	f = newFixture(t, 1, config)
	marker = generateBytes(f.random, 1000)
	f.write("aaron", newPut("1", marker))
	f.write("zoe", newPut("1", marker))
	for run := range 4 {
		f.fill("bob", run*longMergeKeyCount, longMergeKeyCount)
		f.checkpoint()
	}
	f.waitUntil("the merge has begun", func() bool {
		f.advance(100 * time.Millisecond)
		return len(f.loadManifest().Merges) > 0
	})
	f.bucket.maxLatency = 2 * time.Second
	f.advance(2 * time.Minute)
	return f, marker
}

func (f *fixture) finishLongMerge() {
	f.bucket.maxLatency = 50 * time.Millisecond
	f.markDurable()
	f.advance(10 * time.Minute)
	if report := f.verify(); len(f.loadManifest().Merges) > 0 || len(report.Problems) > 0 || report.OrphanCount > 0 {
		f.tb.Fatalf("the manifest has %d unfinished merges, and the report is %+v",
			len(f.loadManifest().Merges), report)
	}
	for key := 0; key < 4*longMergeKeyCount; key += 97 {
		_, failure := f.read(newGet("bob", fmt.Sprintf("%07d", key)))
		expectCode(f.tb, failure, record.CodeOK)
	}
}

func TestNextOwnerContinuesMerge(t *testing.T) {
	f, _ := startLongMerge(t, storage.Config{})
	written := slices.DeleteFunc(f.listTables(), func(key string) bool {
		id, _ := table.ParseObjectKey(key)
		return id.IsList()
	})
	f.advance(time.Minute)
	if len(f.loadManifest().Merges) != 1 {
		t.Fatal("the merge has ended before the takeover")
	}
	for info := range f.loadManifest().Tables() {
		written = slices.DeleteFunc(written, func(key string) bool { return key == info.ID.ObjectKey() })
	}
	f.takeOver()
	f.finishLongMerge()
	kept := f.listTables()
	if len(written) == 0 || slices.ContainsFunc(written, func(key string) bool { return !slices.Contains(kept, key) }) {
		t.Errorf("expected the merged run to have all %d tables that were written a minute before the takeover",
			len(written))
	}
}

func TestErasureInterruptsMerge(t *testing.T) {
	const erasureDelay = 4 * time.Minute
	f, marker := startLongMerge(t, storage.Config{ErasureDelay: erasureDelay, HistoryRetention: 72 * time.Hour})
	f.write("aaron")
	deletion := f.write("zoe")
	for deadline := f.now + erasureDelay; f.shard.GetErasedIndex() < deletion.Index; f.advance(time.Second) {
		f.write("carol", newPut("1", nil))
		f.markDurable()
		if f.now > deadline {
			t.Fatalf("GetErasedIndex is %d after %v, expected %d",
				f.shard.GetErasedIndex(), erasureDelay, deletion.Index)
		}
	}
	if f.hasStoredBytes(marker[:100]) || len(f.loadManifest().Merges) == 0 {
		t.Fatalf("expected no byte of the deleted accounts while the merge is unfinished; the manifest has %d merges",
			len(f.loadManifest().Merges))
	}
	f.finishLongMerge()
	for _, account := range []string{"aaron", "zoe"} {
		_, failure := f.read(newGet(account, "1"))
		expectCode(t, failure, record.CodeNotFound)
	}
}

const interleavedTableBytes = 1 << 20

// mergeInterleavedValues merges repetitive values of valueBytes with incompressible ones that sort between them.
func mergeInterleavedValues(t *testing.T, valueBytes int) manifest.Run {
	f := newFixture(t, 1, storage.Config{
		TableBytes: interleavedTableBytes, CompactionPolicy: compaction.Policy{GrowthFactor: 1, MaxRunCount: 1},
	})
	values := map[string][]byte{}
	for _, kind := range []string{"bitmap", "thumbnail"} {
		for index := range 100 {
			key := fmt.Sprintf("%03d.%s", index, kind)
			values[key] = generateBytes(f.random, 8192)
			if kind == "bitmap" {
				values[key] = bytes.Repeat(values[key][:1021], valueBytes/1021+1)[:valueBytes]
			}
			f.write("alice", newPut(key, values[key]))
		}
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	for key, expected := range values {
		page, failure := f.read(newGet("alice", key))
		expectCode(t, failure, record.CodeOK)
		if !bytes.Equal(page.Rows[0].Value, expected) {
			t.Fatalf("the merge has changed the value of %s", key)
		}
	}
	m, report := f.loadManifest(), f.verify()
	if len(m.Runs) != 1 || len(report.Problems) > 0 || report.OrphanCount > 0 {
		t.Fatalf("got %d runs and the report %+v, expected 1 and no problem", len(m.Runs), report)
	}
	return m.Runs[0]
}

func TestMergeEndsTablesByOutputSize(t *testing.T) {
	for _, info := range mergeInterleavedValues(t, 60_000) {
		if info.SizeBytes() > 2*interleavedTableBytes {
			t.Errorf("a table has %d bytes, expected at most %d", info.SizeBytes(), 2*interleavedTableBytes)
		}
	}
}

func TestMergeKeepsLargeValuesCompressed(t *testing.T) {
	if sizeBytes := mergeInterleavedValues(t, 200_000).SizeBytes(); sizeBytes > 2*interleavedTableBytes {
		t.Errorf("the run has %d bytes, expected at most %d", sizeBytes, 2*interleavedTableBytes)
	}
}

func TestStarvedNodeDefersMergesUpToRunLimit(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	engine, maxRunCount := f.owner.engine, compaction.DefaultPolicy.MaxRunCount
	addRuns := func(count int) (mergeCount int64) {
		before := engine.GetStats()
		for run := range count {
			f.fill("bob", (int(before.CheckpointCount)+run)*100, 100)
			f.checkpoint()
		}
		f.advance(time.Minute)
		return engine.GetStats().CompactionCount - before.CompactionCount
	}
	engine.IsStarved = true
	if count := addRuns(maxRunCount); count != 0 {
		t.Errorf("a starved node made %d merges of %d runs, expected none", count, maxRunCount)
	}
	if addRuns(1) == 0 {
		t.Errorf("a starved node did not merge %d runs", maxRunCount+1)
	}
	if count := addRuns(6); count != 0 {
		t.Errorf("a starved node made %d further merges, expected none", count)
	}
	engine.IsStarved = false
	if addRuns(0) == 0 {
		t.Error("the deferred merge did not follow the end of the starvation")
	}
}

func TestDeferredMergesYieldToReturningLoad(t *testing.T) {
	const shardCount, runCount = 16, 8
	f := newFixture(t, 1, storage.Config{})
	engine := f.owner.engine
	engine.IsStarved = true
	for id := range record.ShardID(shardCount) {
		s := engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
		for index := uint64(1); index <= runCount; index++ {
			position := record.Position{Epoch: 1, Index: index}
			s.AppendWrite(position, f.newWrite("bob", newPut(fmt.Sprint(index), generateBytes(f.random, 100_000))))
			s.SetDurable(position)
			s.RequestCheckpoint(index)
			f.advance(5 * time.Second)
		}
	}
	engine.IsStarved = false
	f.advance(tickInterval)
	engine.IsStarved = true
	f.advance(time.Minute)
	var err error
	if count := engine.GetStats().CompactionCount; count > shardCount/2 {
		err = fmt.Errorf("a pause in the starvation let %d merges run", count)
	}
	knownbug.ExpectFailure(t, "deferred-work-follows-overload", "a pause in the starvation", err)
	engine.IsStarved = false
	f.advance(5 * time.Second)
	if count := engine.GetStats().CompactionCount; count < shardCount {
		t.Errorf("%d merges have followed the starvation, expected at least %d", count, shardCount)
	}
}
