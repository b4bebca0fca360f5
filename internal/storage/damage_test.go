package storage_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func (f *fixture) hasFailure(job status.Job, object string) bool {
	return slices.ContainsFunc(f.owner.engine.ListFailures(), func(failure status.Failure) bool {
		return failure.Job == job && failure.Object == object
	})
}

func (f *fixture) expectNoFailure() {
	f.tb.Helper()
	if failures := f.owner.engine.ListFailures(); len(failures) > 0 || f.shard.CheckWritable() != nil {
		f.tb.Fatalf("the failures are %+v and CheckWritable returns %v, expected neither",
			failures, f.shard.CheckWritable())
	}
}

// The old manifest has the newest checkpoint, so no floor contradicts it.
func TestManifestFromBeforeMergeIsCorrupt(t *testing.T) {
	f, key := newFixture(t, 1, storage.Config{}), manifest.GetObjectKey(0)
	for range 2 {
		f.fill("alice", 0, 10)
		f.checkpoint()
	}
	older := f.getObject(key)
	f.advance(5 * time.Minute)
	newest, merged := f.getObject(key), f.listTables()
	f.replaceObject(key, older.Data)
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)
	if !f.hasFailure(status.JobCheckpoint, key) || f.getObject(key).ETag != older.ETag ||
		!slices.Contains(f.listTables(), merged[0]) || len(f.verify().Problems) != 3 {
		t.Fatalf("got failures %+v, tables %v and %+v; expected no change to the bucket",
			f.owner.engine.ListFailures(), f.listTables(), f.verify())
	}
	f.replaceObject(key, newest.Data)
	f.advance(10 * time.Second)
	f.expectNoFailure()
	f.checkpoint()
	_, failure := f.read(newGet("alice", "0000001"))
	expectCode(t, failure, record.CodeOK)
}

// No table is missing yet when the next owner builds on the old manifest, so only the former owner can avoid the loss.
func TestFormerOwnerKeepsTablesOfRolledBackManifest(t *testing.T) {
	for name, depose := range map[string]func(*fixture){
		"closed":        func(f *fixture) { f.shard.Close() },
		"lease expired": func(f *fixture) { f.owner.engine.IsIsolated = true },
	} {
		t.Run(name, func(t *testing.T) {
			f, key := newFixture(t, 1, storage.Config{}), manifest.GetObjectKey(0)
			for range 2 {
				f.fill("alice", 0, 10)
				f.checkpoint()
			}
			older := f.getObject(key)
			f.waitUntil("the runs are merged", func() bool { return len(f.loadManifest().Runs) == 1 })
			f.advance(time.Second)
			depose(f)
			f.replaceObject(key, older.Data)
			f.open(f.startNode(), f.checkpoints[len(f.checkpoints)-1])
			f.fill("bob", 0, 1000) // Keeps the new owner from repeating the merge at once.
			f.checkpoint()
			f.advance(time.Hour)
			f.expectNoFailure()
			_, failure := f.read(newGet("alice", "0000001"))
			expectCode(t, failure, record.CodeOK)
			if report := f.verify(); len(report.Problems) > 0 {
				t.Errorf("the bucket has the problems %v", report.Problems)
			}
		})
	}
}

func TestCorruptShardLeavesMemoryForOthers(t *testing.T) {
	const limitBytes = 1 << 20
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes})
	f.fill("alice", 0, 1)
	f.checkpoint()
	f.deleteObject(manifest.GetObjectKey(0))
	for key := 0; f.owner.engine.FreeBytes() > 0; key++ {
		f.fill("alice", key, 1)
	}
	f.markDurable()
	f.advance(5 * time.Second)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)
	if freeBytes := f.owner.engine.FreeBytes(); freeBytes < limitBytes/8 {
		t.Errorf("FreeBytes is %d, expected at least %d", freeBytes, limitBytes/8)
	}
}

func TestFailedJobsAreListedUntilTheySucceed(t *testing.T) {
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 1 << 20})
	for f.owner.engine.GetStats().CompactionCount == 0 {
		f.fill("alice", 0, 10)
		f.checkpoint()
	}
	f.fill("alice", 0, 10)
	f.checkpoint()
	f.bucket.isDown = true
	f.advance(2 * time.Minute)
	f.fill("alice", 0, 600)
	f.markDurable()
	f.advance(2 * time.Minute)
	for _, job := range []status.Job{status.JobCheckpoint, status.JobCompaction, status.JobCollection} {
		if !f.hasFailure(job, "") {
			t.Errorf("the failures %+v lack the job %s", f.owner.engine.ListFailures(), job)
		}
	}
	expectCode(t, f.shard.CheckWritable(), record.CodeBufferFull)
	f.bucket.isDown = false
	f.advance(time.Minute)
	f.expectNoFailure()
}

func TestCheckpointEndsIfConflictPrecedesFirstLoad(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.fill("alice", 0, 3)
	f.checkpoint()
	f.owner.isDead, f.bucket.isDown = true, true
	f.open(f.startNode(), record.Checkpoint{})
	f.waitUntil("the first load has failed", func() bool { return f.hasFailure(status.JobRead, "") })
	f.bucket.isDown = false
	f.checkpoint()
}

func TestOwnerSavesManifestThatBucketHasLost(t *testing.T) {
	f, key := newFixture(t, 1, storage.Config{}), manifest.GetObjectKey(0)
	f.fill("alice", 0, 3)
	f.checkpoint()
	f.deleteObject(key)
	f.fill("alice", 3, 1)
	f.advance(time.Minute)
	f.takeOver()
	f.advance(time.Minute)
	f.replaceObject(key, f.getObject(key+".1-1").Data)
	f.advance(5 * time.Second)
	f.expectNoFailure()
	_, failure := f.read(newGet("alice", "0000001"))
	expectCode(t, failure, record.CodeOK)
}

// Encoding a manifest of format version 1 again changes its ETag but not its meaning.
func TestManifestRestoredUnderNewETagEndsCorruption(t *testing.T) {
	f, key := newFixture(t, 1, storage.Config{}), manifest.GetObjectKey(0)
	if err := f.loadGoldenBucket(goldenDirectory); err != nil {
		t.Fatal(err)
	}
	original := f.loadManifest()
	f.open(f.startNode(), original.Checkpoint)
	f.waitUntil("the manifest is loaded", func() bool { return f.owner.engine.GetStats().TableCount > 0 })
	f.deleteObject(key)
	f.waitUntil("the shard is marked corrupt", func() bool { return f.shard.CheckWritable() != nil })
	f.replaceObject(key, original.Encode())
	f.checkpoint()
	f.expectNoFailure()
}

func TestIntactAccountsAreListedBesideDamagedTables(t *testing.T) {
	for name, damageTable := range map[string]func(*fixture, *table.Info){
		"lost":      func(f *fixture, info *table.Info) { f.deleteObject(info.ID.ObjectKey()) },
		"root":      func(f *fixture, info *table.Info) { f.damageTablePart(info, info.GetRootLocation()) },
		"partition": func(f *fixture, info *table.Info) { f.damageTablePart(info, info.GetMetadataLocation()) },
	} {
		t.Run(name, func(t *testing.T) {
			const accountCount = 200
			f := newFixture(t, 1, storage.Config{BlockBytes: 512})
			formatName := func(index int) string { return fmt.Sprintf("user%03d", index) }
			writeRun := func(start, end, step int) *table.Info {
				for index := start; index < end; index += step {
					f.fill(formatName(index), 0, 1)
				}
				f.write(formatName(start + step))
				f.checkpoint()
				return f.loadManifest().Runs[0].FindTable(&row.Key{Account: []byte(formatName(start))})
			}
			writeRun(0, accountCount, 1)
			damaged := []*table.Info{writeRun(20, 90, 2), writeRun(110, 180, 2)}
			writeRun(0, accountCount, 7)
			for _, info := range damaged {
				damageTable(f, info)
			}
			f.takeOver()
			_, failure := f.read(record.Query{Kind: record.QueryAccounts, Limit: accountCount})
			expectCode(t, failure, record.CodeDataCorrupt)

			var listed, expected []string
			for query, hasMore := (record.Query{Kind: record.QueryIntactAccounts, Limit: 30}), true; hasMore; {
				page, failure := f.read(query)
				expectCode(t, failure, record.CodeOK)
				for _, account := range page.Rows {
					listed = append(listed, fmt.Sprint(string(account.Key), "@", account.Revision))
					query.Account = account.Key
				}
				hasMore = page.HasMore
			}
			for index := range accountCount {
				page, failure := f.read(record.Query{Kind: record.QueryAccount, Account: []byte(formatName(index))})
				if failure == nil {
					expected = append(expected, fmt.Sprint(formatName(index), "@", page.Revision))
				}
			}
			if !slices.Equal(listed, expected) || len(expected) == 0 {
				t.Errorf("the list is %v, expected the readable accounts %v", listed, expected)
			}
		})
	}
}

func (f *fixture) damageTablePart(info *table.Info, location table.Location) {
	data := slices.Clone(f.getObject(info.ID.ObjectKey()).Data)
	data[location.Offset+int64(location.StoredBytes)/2] ^= 1
	f.replaceObject(info.ID.ObjectKey(), data)
}

func TestCorruptShardDelaysNoOtherCheckpoint(t *testing.T) {
	const checkpointAge = 10 * time.Second
	f := newFixture(t, 1, storage.Config{CheckpointAge: checkpointAge})
	f.fill("alice", 0, 1)
	f.checkpoint()
	for range 17 {
		f.write("alice", newPut("photo", make([]byte, 1<<20)))
	}
	f.deleteObject(manifest.GetObjectKey(0))
	f.markDurable()
	f.shard.RequestCheckpoint(uint64(len(f.log)))
	f.advance(checkpointAge)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)

	isCheckpointed, position := false, record.Position{Epoch: 1, Index: 1}
	other := f.owner.engine.Open(1, 1, record.Checkpoint{}, func(record.Checkpoint) { isCheckpointed = true })
	other.AppendWrite(position, f.newWrite("bob", newPut("1", nil)))
	other.SetDurable(position)
	f.advance(checkpointAge + time.Second)
	if !isCheckpointed {
		t.Errorf("the other shard has no checkpoint after %v", checkpointAge)
	}
}

func TestOwnerSavesManifestAgainAfterItsCopyWasMoved(t *testing.T) {
	f, key := newFixture(t, 1, storage.Config{IdleDelay: time.Hour, CheckpointAge: time.Hour}), manifest.GetObjectKey(0)
	f.fill("alice", 0, 1)
	f.checkpoint()
	for round := range 2 {
		f.deleteObject(key)
		f.fill("alice", 0, 1)
		f.advance(time.Minute)
		saved := f.getObject(key + ".1-1").Data
		if saved == nil {
			t.Fatalf("the bucket has no copy of the manifest in round %d", round)
		}
		f.replaceObject(key, saved)
		f.deleteObject(key + ".1-1")
		f.advance(5 * time.Second)
		f.expectNoFailure()
	}
}

func TestErasureRemovesCopyOfManifest(t *testing.T) {
	for _, event := range []string{"none", "takeover", "late PUT"} {
		f, key := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay}), manifest.GetObjectKey(0)
		f.fill("alice", 0, 1)
		f.checkpoint()
		f.deleteObject(key)
		f.fill("bob", 0, 1)
		f.advance(time.Minute)
		copyKey := key + ".1-1"
		saved := f.getObject(copyKey).Data
		if saved == nil {
			t.Fatal("the bucket has no copy of the manifest")
		}
		f.replaceObject(key, saved)
		f.advance(5 * time.Second)
		if event == "takeover" {
			f.takeOver()
		}
		deletion := f.write("alice")
		f.markDurable()
		f.advance(testErasureDelay)
		if event == "late PUT" {
			f.replaceObject(copyKey, saved)
			if isErased, failure := f.checkErasure("alice", deletion); isErased || failure != nil {
				t.Errorf("with the copy, the check gave %v and %v", isErased, failure)
			}
			f.advance(5 * time.Second)
		}
		if f.getObject(copyKey).Data != nil {
			t.Errorf("with the event %q, the copy has outlasted the erasure", event)
		}
		if isErased, failure := f.checkErasure("alice", deletion); !isErased {
			t.Errorf("with the event %q, the erasure is not confirmed: %v", event, failure)
		}
	}
}

// staleManifestStore answers the first staleCount GETs of shard 0's manifest with an earlier version.
type staleManifestStore struct {
	bucket.Store
	stale      bucket.Object
	staleCount atomic.Int64
}

func (s *staleManifestStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if key == manifest.GetObjectKey(0) && s.staleCount.Add(-1) >= 0 {
		return s.stale, nil
	}
	return s.Store.Get(ctx, key, byteRange)
}

func TestVerifierReportsOnlyManifestsThatStayBelowTheirFloor(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	stale := f.getObject(manifest.GetObjectKey(0))
	floor := record.Floor{Position: f.write("alice", newPut("2", nil))}
	f.checkpoint()
	for name, test := range map[string]struct {
		staleCount    int64
		shards        []record.ShardID
		expectedCount int
	}{
		"checkpoint during the check": {1, []record.ShardID{0}, 0},
		"old manifest":                {2, []record.ShardID{0}, 1},
		"shard without objects":       {0, nil, 1},
		"two batches":                 {2, []record.ShardID{0, 1}, 2},
	} {
		objects := &staleManifestStore{Store: f.bucket.objects, stale: stale}
		objects.staleCount.Store(test.staleCount)
		verifier := integrity.Verifier{
			Client: f.getAuditClient(), Shards: test.shards, BatchObjectCount: 1,
			Map: &clustermap.Map{ClusterID: f.config.ClusterID},
		}
		verifier.Client.Store = objects
		verifier.ReadConstraints = func(context.Context) ([]integrity.Constraint, error) {
			return []integrity.Constraint{{Epoch: f.epoch, Floor: floor}, {Shard: 1, Epoch: f.epoch, Floor: floor}}, nil
		}
		if report, err := verifier.Run(t.Context()); err != nil || len(report.Problems) != test.expectedCount {
			t.Errorf("%s: Run returned %+v and %v, expected %d problems", name, report, err, test.expectedCount)
		}
	}
}
