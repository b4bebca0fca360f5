package storage_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// fill writes recordCount incompressible records of 1,000 bytes to an account.
func (f *fixture) fill(account string, firstKey, recordCount int) {
	for key := firstKey; key < firstKey+recordCount; key++ {
		f.write(account, newPut(fmt.Sprintf("%07d", key), generateBytes(f.random, 1000)))
	}
}

func (f *fixture) replaceObject(key string, data []byte) {
	f.tb.Helper()
	if _, err := f.bucket.objects.Put(f.tb.Context(), key, data, f.getObject(key).ETag); err != nil {
		f.tb.Fatal(err)
	}
}

func (f *fixture) deleteObject(key string) {
	f.tb.Helper()
	if err := f.bucket.objects.Delete(f.tb.Context(), []string{key}); err != nil {
		f.tb.Fatal(err)
	}
}

func TestEmptyShardMakesNoRequest(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	_, failure := f.read(newGet("alice", "1"))
	expectCode(t, failure, record.CodeNotFound)
	f.advance(time.Hour)
	if f.bucket.getRequestCount() != 0 {
		t.Errorf("an empty shard made %d requests", f.bucket.getRequestCount())
	}
}

func TestWritesNeedNoBucketAfterTakeover(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.fill("alice", 0, 10)
	f.checkpoint()
	f.bucket.isDown = true
	f.takeOver()
	verdict := f.shard.Evaluate(f.newWrite("alice", newPut("new", nil)), nil, record.Revision{})
	if verdict.Kind != evaluation.VerdictAccept {
		t.Errorf("the verdict is %+v, expected acceptance", verdict)
	}
	_, failure := f.read(newGet("alice", "0000001"))
	expectCode(t, failure, record.CodeUnavailable)
	f.bucket.isDown = false
	_, failure = f.read(newGet("alice", "0000001"))
	expectCode(t, failure, record.CodeOK)
}

func TestDamageIsReportedWithObjectKey(t *testing.T) {
	damages := map[string]func(f *fixture, key string){
		"deleted":   (*fixture).deleteObject,
		"truncated": func(f *fixture, key string) { f.replaceObject(key, f.getObject(key).Data[:20]) },
		"first byte changed": func(f *fixture, key string) {
			data := f.getObject(key).Data
			data[0] ^= 1
			f.replaceObject(key, data)
		},
	}
	for name, damage := range damages {
		for _, target := range []string{"table", "manifest"} {
			t.Run(target+" "+name, func(t *testing.T) {
				f := newFixture(t, 1, storage.Config{})
				f.fill("alice", 0, 10)
				f.checkpoint()
				key := map[string]string{"table": f.listTables()[0], "manifest": manifest.GetObjectKey(0)}[target]
				damage(f, key)
				f.takeOver()
				_, failure := f.read(newGet("alice", "0000001"))
				expectCode(t, failure, record.CodeDataCorrupt)
				if !strings.Contains(failure.Message, key) {
					t.Errorf("the message %q does not name %s", failure.Message, key)
				}
				f.markDurable()
				f.advance(time.Hour)
				if target == "manifest" && len(f.listTables()) != 1 {
					t.Errorf("the tables are %v, expected the original to be kept", f.listTables())
				}
				report := f.verify()
				if !strings.Contains(fmt.Sprint(report.Problems), key) {
					t.Errorf("the report %+v does not name %s", report, key)
				}
			})
		}
	}
}

func TestStaleOwnerIsFenced(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.fill("alice", 0, 3)
	f.markDurable()
	stale := f.shard
	f.open(f.startNode(), record.Checkpoint{})
	f.checkpoint()
	expected := f.getObject(manifest.GetObjectKey(0))

	stale.RequestCheckpoint(3)
	f.advance(5 * time.Second)
	if f.getObject(manifest.GetObjectKey(0)).ETag != expected.ETag {
		t.Error("the stale owner replaced the manifest")
	}
	expectCode(t, stale.Evaluate(f.newWrite("alice"), nil, record.Revision{}).Failure, record.CodeNotOwner)
	if used := f.nodes[0].engine.GetStats(); used.MemtableBytes != used.RequestBytes {
		t.Errorf("the fenced shard still holds memtables: %+v", used)
	}
}

func TestCloseEndsPendingCallsLater(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.fill("alice", 0, 3)
	f.checkpoint()
	var failures []*record.Error
	startRead(t, f.shard, newGet("alice", "0000001"), func(_ record.Page, failure *record.Error) {
		failures = append(failures, failure)
	})
	f.shard.Prefetch(f.newWrite("alice"), record.Revision{}, func(_ *evaluation.Lookup, failure *record.Error) {
		failures = append(failures, failure)
	})
	f.shard.Close()
	if len(failures) != 0 {
		t.Fatal("a callback ran within Close")
	}
	f.advance(time.Minute)
	if len(failures) != 2 {
		t.Fatalf("%d callbacks ran, expected 2", len(failures))
	}
	for _, failure := range failures {
		expectCode(t, failure, record.CodeNotOwner)
	}
}

func TestHorizonJumpExpiresOnlyForgottenRequests(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	first := f.newWrite("alice", newPut("1", nil))
	f.appendEntry(record.EntryWrite, first.Encoded)
	f.requestLifetime = -24 * time.Hour
	f.advance(time.Second)
	later := f.newWrite("alice", newPut("2", nil))
	f.checkpoint()
	f.requestLifetime = record.RequestIDLifetime
	for range 2 {
		expectCode(t, f.evaluate(first).Failure, record.CodeRequestExpired)
		if verdict := f.evaluate(later); verdict.Kind != evaluation.VerdictAccept {
			t.Errorf("the verdict is %+v, expected acceptance", verdict)
		}
		f.takeOver()
	}
}

func TestErasureMeetsItsDelay(t *testing.T) {
	const erasureDelay = 4 * time.Minute
	for _, condition := range []string{"idle", "busy", "taken over", "exported"} {
		t.Run(condition, func(t *testing.T) {
			f := newFixture(t, 1, storage.Config{
				ErasureDelay: erasureDelay, TableBytes: 64 << 10, SnapshotTimeout: time.Hour,
			})
			// Random bytes are stored as they are, so a search finds them.
			marker := generateBytes(f.random, 1000)
			f.fill("alice", 0, 300)
			f.write("erased-account", newPut("1", marker), newPut("2", marker[:500]))
			f.fill("zoe", 0, 300)
			f.checkpoint()
			if condition == "exported" {
				_, failure := f.read(record.Query{
					Kind: record.QueryExport, Account: []byte("erased-account"), Limit: 1,
				})
				expectCode(t, failure, record.CodeOK)
			}
			f.write("erased-account")
			for deadline := f.now + erasureDelay; f.now < deadline; f.advance(time.Second) {
				if condition != "idle" {
					f.write("bob", newPut("1", nil))
				}
				f.markDurable()
				if condition == "taken over" && f.now/time.Second%70 == 50 {
					f.takeOver()
				}
			}
			objects, _ := f.bucket.objects.List(t.Context(), "")
			for _, object := range objects {
				data := f.getObject(object.Key).Data
				if bytes.Contains(data, marker[:100]) || bytes.Contains(data, []byte("erased-account")) {
					t.Errorf("%s still has bytes of the deleted account", object.Key)
				}
			}
			if rewritten := f.owner.engine.GetStats().CompactionBytes; rewritten > 200<<10 {
				t.Errorf("%d bytes were rewritten, expected only the tables that hold the account", rewritten)
			}
		})
	}
}

func TestIdleShardReclaimsSpace(t *testing.T) {
	for _, recordCount := range []int{20, 200, 8000} {
		for _, percent := range []int{30, 60} {
			for _, isDelete := range []bool{false, true} {
				f := newFixture(t, uint64(recordCount+percent), storage.Config{})
				f.fill("alice", 0, recordCount)
				f.checkpoint()
				liveCount := recordCount
				for _, key := range f.random.Perm(recordCount)[:recordCount*percent/100] {
					operation := newPut(fmt.Sprintf("%07d", key), generateBytes(f.random, 1000))
					operation.Delete = isDelete
					if isDelete {
						liveCount--
					}
					f.write("alice", operation)
				}
				f.markDurable()
				f.advance(3 * time.Minute)
				if report := f.verify(); report.StoredBytes+report.OrphanBytes > int64(liveCount)*1300 {
					t.Errorf("%d live records of %d take %+v", liveCount, recordCount, report)
				}
			}
		}
	}
}

func TestHotShardStaysWithinMemory(t *testing.T) {
	const limitBytes, writesPerTick = 4 << 20, 25
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes, TableBytes: limitBytes / 12})
	f.requestLifetime, f.bucket.maxLatency = 5*time.Second, 250*time.Millisecond
	for tick := range 1200 {
		f.fill("alice", tick*writesPerTick, writesPerTick)
		if tick%20 == 0 {
			f.markDurable()
		}
		f.advance(tickInterval)
		if f.owner.engine.FreeBytes() <= 0 {
			t.Fatalf("the memtables are full after %v", f.now)
		}
	}
	if stats := f.owner.engine.GetStats(); stats.RunCount > 12 {
		t.Errorf("compaction has not kept up: %+v", stats)
	}
}

func TestLimitsRefuseReads(t *testing.T) {
	for name, query := range map[string]record.Query{
		"pending reads": newGet("alice", "0000001"),
		"exports":       {Kind: record.QueryExport, Account: []byte("alice"), Limit: 1},
	} {
		f := newFixture(t, 1, storage.Config{})
		f.fill("alice", 0, 2)
		f.checkpoint()
		refusedCount := 0
		for range 4097 {
			startRead(t, f.shard, query, func(_ record.Page, failure *record.Error) {
				if failure != nil && failure.Cause == record.CauseBucket {
					expectCode(t, failure, record.CodeBufferFull)
					refusedCount++
				} else if failure != nil {
					expectCode(t, failure, record.CodeUnavailable)
					refusedCount++
				}
			})
		}
		f.advance(2 * time.Minute)
		if _, failure := f.read(query); refusedCount == 0 || failure != nil {
			t.Errorf("%d %s were refused, and a later one gave %v", refusedCount, name, failure)
		}
	}
}

func TestLargeValuesCutPages(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	for key := range 6 {
		f.write("alice", newPut(fmt.Sprint(key), generateBytes(f.random, record.MaxValueBytes)))
	}
	for range 2 {
		page, failure := f.read(record.Query{
			Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"), Limit: 100,
		})
		expectCode(t, failure, record.CodeOK)
		if len(page.Rows) != 3 || !page.HasMore {
			t.Errorf("the page has %d rows and HasMore %v, expected 3 and true", len(page.Rows), page.HasMore)
		}
		f.checkpoint()
	}
}

func TestExportSurvivesCompaction(t *testing.T) {
	f := newFixture(t, 1, storage.Config{CollectionDelay: time.Millisecond})
	f.fill("alice", 0, 10)
	f.checkpoint()
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1}
	revision := f.log[9].Position()
	for index := range 10 {
		page, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		if page.Revision != revision || page.Rows[0].Revision != f.log[index].Position() {
			t.Fatalf("page %d is not from the snapshot: %s", index, describeResult(page, nil))
		}
		query.Snapshot, query.Collection, query.Key = page.Snapshot, page.Rows[0].Collection, page.Rows[0].Key
		f.fill("alice", 0, 10)
		f.checkpoint()
		f.advance(2 * time.Second)
	}
	f.advance(time.Minute)
	if f.owner.engine.GetStats().CompactionCount == 0 || f.verify().OrphanCount != 0 {
		t.Errorf("expected compactions and no garbage, got %+v and %+v", f.owner.engine.GetStats(), f.verify())
	}
	_, failure := f.read(query)
	expectCode(t, failure, record.CodeRequestExpired)
}

func TestBusyShardIsCheckpointedLongBeforeMemoryFills(t *testing.T) {
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 1 << 32, CheckpointAge: time.Hour, IdleDelay: time.Hour})
	value := generateBytes(f.random, 1<<20)
	for key := range 50 {
		f.write("alice", newPut(fmt.Sprint(key), value))
	}
	f.markDurable()
	f.advance(10 * time.Second)
	if len(f.listTables()) == 0 {
		t.Error("a shard with 50 MiB of log has no table")
	}
}

func TestNewOwnerWaitsBeforeItMerges(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.fill("alice", 0, 10)
	f.checkpoint()
	f.takeOver()
	for run := range 20 {
		f.fill("alice", 10*run, 10)
		f.checkpoint()
	}
	if count := f.owner.engine.GetStats().CompactionCount; count > 0 {
		t.Errorf("%d merges ran within %v of the takeover", count, f.now)
	}
	f.advance(time.Minute)
	if f.owner.engine.GetStats().CompactionCount == 0 {
		t.Error("no merge ran within a minute")
	}
}

func TestMaxLogBytesCheckpointsOnlyLargeShard(t *testing.T) {
	const maxLogBytes = 1 << 20
	f := newFixture(t, 1, storage.Config{
		MaxLogBytes: maxLogBytes, CheckpointAge: 100 * time.Hour, IdleDelay: time.Hour,
	})
	f.fill("alice", 0, 1)
	f.markDurable()
	var end, checkpointed record.Position
	large := f.owner.engine.Open(1, 1, record.Checkpoint{}, func(checkpoint record.Checkpoint) {
		checkpointed = checkpoint.Position
	})
	appendToLarge := func(sizeBytes int) {
		end = record.Position{Epoch: 1, Index: end.Index + 1}
		large.AppendWrite(end, f.newWrite("bob", newPut("k", make([]byte, sizeBytes))))
		large.SetDurable(end)
		f.advance(10 * time.Second)
	}
	appendToLarge(maxLogBytes * 2 / 3)
	if !checkpointed.IsZero() {
		t.Error("a checkpoint was written within MaxLogBytes")
	}
	appendToLarge(maxLogBytes * 2 / 3)
	if checkpointed != end || len(f.listTables()) != 1 {
		t.Errorf("the large shard is checkpointed through %v, and there are %d tables; expected %v and 1",
			checkpointed, len(f.listTables()), end)
	}
}

func TestRequestedCheckpointsArePacedByBytes(t *testing.T) {
	const shardCount, valueBytes, writeCount = 8, 1 << 20, 9
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 1 << 32})
	f.bucket.maxLatency = 10 * time.Second
	write := f.newWrite("alice", newPut("k", generateBytes(f.random, valueBytes)))
	for id := range record.ShardID(shardCount) {
		shard := f.owner.engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
		position := record.Position{Epoch: 1}
		for range writeCount {
			position.Index++
			shard.AppendWrite(position, write)
		}
		shard.SetDurable(position)
		shard.RequestCheckpoint(position.Index)
	}
	f.advance(2 * time.Second)
	if f.bucket.putCount != 2 {
		t.Errorf("%d checkpoints of 9 MiB run at once, expected 2", f.bucket.putCount)
	}
	f.waitUntil("all shards are checkpointed", func() bool {
		return f.owner.engine.GetStats().CheckpointCount == shardCount
	})
}
