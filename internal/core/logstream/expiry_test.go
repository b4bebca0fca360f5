package logstream

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// newExpiringFixture has two segments with all shards, of which only shard 1 is checkpointed. The
// writer has not learned of that.
func newExpiringFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.checkpointAge = time.Minute
	f.flushAllShards(2)
	f.released[1] = 2
	return f
}

func (f *fixture) trimAsWriter(delay time.Duration) {
	f.advance(delay)
	f.executor.RunTasks()
}

// collect uses a map in which the process is down, and which shows no checkpoint.
func (f *fixture) collect(expiry Expiry) (isCollected bool, err error) {
	m := &clustermap.Map{
		Members: []clustermap.Member{
			{Identity: clustermap.Identity{Incarnation: testStreamID}, State: clustermap.Down},
		},
		Shards: make([]clustermap.Shard, testShardCount),
	}
	m.IndexMembers()
	return f.reader.Collect(f.Context(), m, expiry)
}

func (f *fixture) trimAsController(delay time.Duration) {
	f.Helper()
	f.executor.Time += delay
	if isCollected, err := f.collect(f.getExpiry()); err != nil || isCollected != (f.released == f.flushed) {
		f.Fatalf("Collect = %v, %v with checkpoints at %v of %v", isCollected, err, f.released, f.flushed)
	}
}

func (f *fixture) listRelocatedLogKeys() (keys []string) {
	objects, _ := f.store.List(f.Context(), getStreamPrefix(testStreamID)+relocatedLogPrefix)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func TestShardWithoutCheckpointDelaysNoOtherErasure(t *testing.T) {
	for name, trim := range map[string]func(*fixture, time.Duration){
		"writer": (*fixture).trimAsWriter, "controller": (*fixture).trimAsController,
	} {
		t.Run(name, func(t *testing.T) {
			f := newExpiringFixture(t)
			expectHeld := func(shard record.ShardID, expected bool) {
				t.Helper()
				f.expectMayHoldEntries(shard, 2, expected)
				if name == "writer" && f.writer.HoldsEntries(shard, record.Position{Epoch: 1, Index: 2}) != expected {
					t.Errorf("expected HoldsEntries(%d, 2) = %v", shard, expected)
				}
			}
			trim(f, time.Minute)
			f.flushAllShards(1)
			f.expectSlots(0, 1, 2)
			expectHeld(1, true)

			trim(f, 15*time.Second)
			f.expectSlots(2)
			// Only the next trim's listing shows that the deleted segments are gone.
			trim(f, 2*time.Second)
			expectHeld(0, true)
			expectHeld(1, false)
			contents := f.mustRead(false)
			f.expectIndexes(contents, 0, 1, 2, 3)
			f.expectIndexes(contents, 1, 3)
			if contents.GetFloor(1).Position != newPosition(2) {
				t.Errorf("the floor of shard 1 is %v, expected index 2", contents.GetFloor(1))
			}

			f.released[0] = 3
			trim(f, time.Minute)
			f.expectSlots()
			expectHeld(0, false)
			contents = f.mustRead(false)
			f.expectIndexes(contents, 2, 1, 2, 3)
			if contents.Logs[2].End != newPosition(3) {
				t.Errorf("shard 2 ends at %v, expected index 3", contents.Logs[2].End)
			}

			f.released = f.flushed
			trim(f, time.Second)
			if len(f.listRelocatedLogKeys()) > 0 {
				t.Errorf("the relocated logs %v outlive their checkpoints", f.listRelocatedLogKeys())
			}
		})
	}
}

func TestRelocatedLogsOutliveBound(t *testing.T) {
	f := newExpiringFixture(t)
	f.trimAsWriter(time.Hour)
	f.damage(getBoundKey(testStreamID), func([]byte) []byte { return nil })
	f.expectIndexes(f.mustRead(true), 0, 1, 2)
}

func TestDamagedRelocatedLogIsReported(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"lost":      func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)-1] },
		"foreign":   func([]byte) []byte { return wrapPayload(relocatedLogFormat, []byte{0}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newExpiringFixture(t)
			f.trimAsWriter(time.Hour)
			key := f.listRelocatedLogKeys()[0]
			f.damage(key, change)
			contents := f.mustRead(false)
			f.expectCorruption(contents.Logs[0].Damage, key)
			f.expectIndexes(contents, 2, 1, 2)
			report, err := Verify(t.Context(), f.reader.Client, nil)
			f.expectCorruption(errors.Join(append(report.Problems, err)...), key)
			f.trimAsWriter(time.Second)
			if len(f.writer.ListFailures()) != 1 || f.writer.ListFailures()[0].Object != key {
				t.Errorf("the writer has the failures %+v, expected one that names %s", f.writer.ListFailures(), key)
			}
		})
	}
}

func TestSegmentWithDamagedFragmentDoesNotExpire(t *testing.T) {
	f, key := newExpiringFixture(t), getSlotKey(testStreamID, 0)
	f.damage(key, func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
	f.executor.Time += time.Hour
	_, err := f.collect(f.getExpiry())
	f.expectCorruption(err, key)
	f.expectSlots(0)
}

func TestDamagedFragmentKeepsNeitherEarlierSegmentsNorRelocatedLogsOfOtherShards(t *testing.T) {
	f, key := newExpiringFixture(t), getSlotKey(testStreamID, 2)
	f.flushAllShards(2)
	flipLastBit := func(data []byte) []byte { data[len(data)-1] ^= 1; return data }
	f.damage(key, flipLastBit)
	f.executor.Time += time.Hour
	_, err := f.collect(f.getExpiry())
	f.expectCorruption(err, key)
	f.expectSlots(2)

	f.released[0], f.released[1] = f.flushed[0], f.flushed[1]
	_, err = f.collect(f.getExpiry())
	f.expectCorruption(err, key)
	if len(f.listRelocatedLogKeys()) != 1 {
		t.Errorf("the relocated logs are %v, expected only that of shard 2", f.listRelocatedLogKeys())
	}

	f.damage(key, flipLastBit)
	f.trimAsController(time.Second)
	// The retained segment is read before the relocated log, and stays until the shard's checkpoint.
	f.expectIndexes(f.mustRead(false), 2, 3, 1, 2, 4)
	f.released = f.flushed
	f.trimAsController(time.Second)
	f.expectSlots()
}

// The floor of an abandoned branch has a higher index than the entries that replace it.
func TestExpiryWithoutManifestKeepsFragmentsAfterFloor(t *testing.T) {
	f := newExpiringFixture(t)
	f.flush(0)
	start := record.Position{Epoch: 2, Index: 2}
	for _, previous := range []record.Position{newPosition(1), start} {
		entry := record.NewEntry(record.Position{Epoch: 2, Index: previous.Index + 1}, record.EntryStart, nil)
		f.writer.Submit(Batch{
			Fragments:     []ShardFragment{{0, record.Fragment{Previous: previous, Entries: []record.Entry{entry}}}},
			DurablePoints: []record.Position{{}}, OnFlushed: func() {},
		})
		f.writer.Release(0, record.Position{Epoch: 2})
	}
	f.executor.RunTasks()
	f.executor.Time += time.Hour
	expiry := f.getExpiry()
	expiry.ReadCheckpoint = func(context.Context, record.ShardID) (record.Position, error) {
		return record.Position{}, record.NewCorruptionError("manifest", errors.New("injected damage"))
	}
	if _, err := f.collect(expiry); err != nil {
		t.Fatal(err)
	}
	f.expectSlots()
	f.expectIndexes(f.mustRead(false), 0, 2, 3)
}

func TestReadSkipsGroupsThatExpireMeanwhile(t *testing.T) {
	f := newExpiringFixture(t)
	f.flushAllShards(3*groupSegmentCount - 1)
	sealed := f.mustRead(true).Layout
	f.trimAsController(time.Hour)
	f.readerStore.getCount.Store(0)
	log := f.mustDownload(&Request{Shards: []record.ShardID{0}, Layout: sealed, Window: &Window{}}).Logs[0]
	if getCount := f.readerStore.getCount.Load(); uint64(len(log.Fragments)) != f.flushed[0] ||
		getCount >= groupSegmentCount {
		t.Errorf("got %d fragments in %d GETs, expected %d in fewer than %d",
			len(log.Fragments), getCount, f.flushed[0], groupSegmentCount)
	}
}

func TestTrimDeletesRelocatedLogsOfConcurrentTrim(t *testing.T) {
	f := newExpiringFixture(t)
	objects, _ := f.store.List(t.Context(), KeyPrefix)
	f.trimAsController(time.Hour)
	bound := lowerBound{sequence: 2, floors: Floors{Positions: map[record.ShardID]record.Position{0: newPosition(2)}}}
	stored, err := f.reader.trim(t.Context(), objects, bound, nil)
	if err != nil || len(stored.relocatedLogs) != 1 || len(f.listRelocatedLogKeys()) != 1 {
		t.Errorf("trim = %+v, %v, and left %v; expected only the relocated log of shard 2",
			stored, err, f.listRelocatedLogKeys())
	}
}
