package logstream

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestBadSegmentKeepsNoLaterOneOfCheckpointedShard(t *testing.T) {
	for name, test := range map[string]struct {
		change        func([]byte) []byte
		expectedSlots []Sequence
	}{
		"damaged": {func(data []byte) []byte { data[len(data)-1] ^= 1; return data }, []Sequence{1, 2}},
		"missing": {func([]byte) []byte { return nil }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f, originals := newExpiringFixture(t), map[string][]byte{}
			f.flushAllShards(2)
			f.flush(1)
			f.released[1] = f.flushed[1]
			keys := []string{getSlotKey(testStreamID, 1), getSlotKey(testStreamID, 2)}
			for _, key := range keys {
				f.damage(key, func(data []byte) []byte { originals[key] = bytes.Clone(data); return test.change(data) })
			}
			f.executor.Time += 24 * time.Hour
			_, err := f.collect(f.getExpiry())
			f.expectCorruption(err, keys[0])
			mayHold, err := f.reader.MayHoldEntries(t.Context(), 1, newPosition(f.flushed[1]))
			_, sweepErr := Sweep(t.Context(), f.reader.Client, &clustermap.Map{})
			err = errors.Join(err, sweepErr)
			if err != nil || mayHold != (test.expectedSlots != nil) {
				t.Errorf("MayHoldEntries = %t, %v with the slots %v", mayHold, err, test.expectedSlots)
			}
			f.expectSlots(test.expectedSlots...)
			for _, key := range keys {
				_, err = f.collect(f.getExpiry())
				f.expectCorruption(err, key)
				if log := f.mustRead(false).Logs[2]; log.Damage == nil || log.End != newPosition(4) {
					t.Fatalf("shard 2 has %+v, expected a damaged log that ends at index 4", log)
				}
				if err := errors.Join(f.store.Delete(t.Context(), []string{key}),
					f.reader.Client.Create(t.Context(), key, originals[key])); err != nil {
					t.Fatal(err)
				}
			}
			if log := f.mustRead(false).Logs[2]; log.Damage != nil || len(log.Fragments) != 4 {
				t.Errorf("after the repair, shard 2 has %+v, expected 4 fragments", log)
			}
			f.released = f.flushed
			f.trimAsController(time.Second)
			f.expectSlots()
		})
	}
}

func TestWriterConfirmsNoErasureWhileItRetainsASegment(t *testing.T) {
	f, key := newExpiringFixture(t), getSlotKey(testStreamID, 0)
	f.damage(key, func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
	for range 3 {
		f.trimAsWriter(time.Hour)
	}
	f.expectSlots(0)
	f.expectOnlyProblem(key)
	if !f.writer.HoldsEntries(1, newPosition(2)) || len(f.writer.ListFailures()) == 0 {
		t.Errorf("the writer ignores %s; its failures are %v", key, f.writer.ListFailures())
	}
	f.released = f.flushed
	f.trimAsWriter(time.Hour)
	f.expectSlots()
	if f.writer.HoldsEntries(1, newPosition(2)) {
		t.Error("the writer holds entries of an empty stream")
	}
}

func TestVerifyNamesASegmentOnceThatSeveralShardsRetain(t *testing.T) {
	f, key := newExpiringFixture(t), getSlotKey(testStreamID, 1)
	f.flushAllShards(2)
	f.damage(key, func([]byte) []byte { return nil })
	f.executor.Time += 24 * time.Hour
	_, err := f.collect(f.getExpiry())
	f.expectCorruption(err, key)
	f.expectOnlyProblem(key)
}

func TestSegmentWithRebuiltHeaderExpires(t *testing.T) {
	f := newExpiringFixture(t)
	f.damage(getSlotKey(testStreamID, 1), func(data []byte) []byte { data[0] ^= 1; return data })
	f.trimAsController(time.Hour)
	f.expectSlots()
	f.expectIndexes(f.mustRead(false), 0, 1, 2)
}

func TestTrimKeepsLostSegmentFromDamagingOtherShards(t *testing.T) {
	for name, trim := range map[string]func(*fixture){
		"writer": func(f *fixture) {
			// The first audit that finds the damage postpones the trim.
			f.writer.Release(0, newPosition(2))
			f.trimAsWriter(time.Minute)
			f.trimAsWriter(time.Minute)
		},
		"controller": func(f *fixture) {
			m := &clustermap.Map{Shards: []clustermap.Shard{{Configs: []clustermap.Config{{Epoch: 2}}}}}
			if _, err := f.reader.Collect(f.Context(), m, Expiry{}); err != nil {
				f.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, key := newFixture(t), getSlotKey(testStreamID, 2)
			f.flush(0, 0, 1, 2, 2)
			f.damage(key, func([]byte) []byte { return nil })
			trim(f)
			contents := f.mustRead(true)
			f.expectSlots(1, 3, 4, 5)
			f.expectIndexes(contents, 2, 1, 2)
			f.expectCorruption(contents.Logs[1].Damage, key)
		})
	}
}

// Each segment is a minute younger than the one before, so a trim meets every slot before and after its expiry.
func TestRepeatedTrimsPassLostSegment(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		f, key := newFixture(t), getSlotKey(testStreamID, 2)
		f.checkpointAge = 10 * time.Minute
		for _, shard := range []record.ShardID{0, 1, 2, 1, 1} {
			f.flush(shard)
			f.executor.Time += time.Minute
		}
		// The map shows the checkpoint of shard 0, and only its manifest that of shard 1.
		m := &clustermap.Map{Shards: []clustermap.Shard{{Configs: []clustermap.Config{{Epoch: 2}}}, {}, {}}}
		f.released[1] = f.flushed[1]
		if isLost {
			f.damage(key, func([]byte) []byte { return nil })
		}
		for range 30 {
			if _, err := f.reader.Collect(t.Context(), m, f.getExpiry()); err != nil {
				f.expectCorruption(err, key)
			}
			if log := f.mustRead(false).Logs[2]; (log.Damage != nil) != isLost {
				t.Fatalf("with isLost %t, shard 2 has %+v", isLost, log)
			}
			f.executor.Time += 30 * time.Second
		}
		// Only the seal is left.
		f.expectSlots(5)
	}
}
