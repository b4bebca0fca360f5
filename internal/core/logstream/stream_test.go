package logstream

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestOnlyGapFreePrefixIsFlushed(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.submit(0)
	}
	f.executor.RunTask(2)
	f.executor.RunTask(0)
	if f.flushed[0] != 1 || f.writer.IsIdle() {
		t.Errorf("flushed index is %d, expected 1 while slot 1 is free", f.flushed[0])
	}
	f.expectIndexes(f.mustRead(false), 0, 1)
	f.executor.RunTasks()
	if f.flushed[0] != 3 || !f.writer.IsIdle() {
		t.Errorf("flushed index is %d, expected 3", f.flushed[0])
	}
	f.expectIndexes(f.mustRead(false), 0, 1, 2, 3)
}

func TestSealTakesFirstGapAndFencesWriter(t *testing.T) {
	f := newFixture(t)
	f.flush(0)
	f.submit(0)
	f.submit(0)
	f.executor.RunTask(1)
	for range 2 {
		contents := f.mustRead(true)
		if !contents.IsSealed || contents.IsClean {
			t.Errorf("got %+v, expected an unclean seal", contents)
		}
		f.expectIndexes(contents, 0, 1)
		f.executor.RunTasks()
	}
	if !errors.Is(f.fatalErr, ErrSealed) || f.flushed[0] != 1 {
		t.Errorf("the writer has error %v and flushed index %d, expected ErrSealed and 1", f.fatalErr, f.flushed[0])
	}
}

func TestCleanSeal(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 1)
	if hasSeal, err := f.reader.HasSeal(t.Context()); hasSeal || err != nil {
		t.Errorf("HasSeal = %v, %v before the seal", hasSeal, err)
	}
	f.sealCleanly()
	if contents := f.mustRead(true); !contents.IsSealed || !contents.IsClean || f.fatalErr != nil {
		t.Errorf("got %+v and error %v, expected a clean seal", contents, f.fatalErr)
	}
	f.expectSlots(0, 1, 2)

	f = newFixture(t)
	f.mustRead(true)
	f.sealCleanly()
	if !errors.Is(f.fatalErr, ErrSealed) || f.mustRead(false).IsClean {
		t.Errorf("a clean seal after another process's seal gave %v, expected ErrSealed", f.fatalErr)
	}
}

func TestSealListsAgainWhenManySegmentsFollowItsListing(t *testing.T) {
	const lateSegmentCount, maxPutCount = 20, 3
	f, putCount := newFixture(t), 0
	f.readerStore.beforeRequest = func(method, _ string) {
		if method != "PUT" {
			return
		}
		putCount++
		if putCount == 1 {
			f.flushAllShards(lateSegmentCount)
		}
	}
	contents := f.mustRead(true)
	if !contents.IsSealed || len(listIndexes(contents, 0)) != lateSegmentCount || putCount > maxPutCount {
		t.Errorf("got %d entries after %d PUTs, expected %d and a seal after at most %d",
			len(listIndexes(contents, 0)), putCount, lateSegmentCount, maxPutCount)
	}
}

func TestSealBelowBoundIsVoid(t *testing.T) {
	f := newFixture(t)
	f.flush(0)
	f.readerStore.beforeRequest = func(method, _ string) {
		if method == "PUT" {
			f.readerStore.beforeRequest = nil
			f.flush(0, 0, 0)
			f.release(0, 3)
			f.executor.RunTasks()
		}
	}
	f.expectIndexes(f.mustRead(true), 0, 4)
	// Slot 1 holds the void seal, and slot 4 the real one.
	f.expectSlots(1, 3, 4)
	f.expectIndexes(f.mustRead(true), 0, 4)
}

// After an empty listing, no missing header shows the collection.
func TestPreviewDoesNotEndAtCollectedSlot(t *testing.T) {
	f := newFixture(t)
	listing, err := f.reader.List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	f.flush(0, 0, 0, 0)
	f.release(0, 3)
	f.executor.RunTasks()
	f.sealCleanly()
	contents, err := f.reader.Read(t.Context(), &Request{Listing: listing})
	if err != nil || !contents.IsClean {
		t.Errorf("the preview ends at %s, expected the clean seal; the error is %v", contents.EndKey, err)
	}
}

func TestReadFromListingDoesNotFollowRunningWriter(t *testing.T) {
	const maxRequestCount = 50
	f, requestCount := newFixture(t), 0
	f.flush(0)
	listing, err := f.reader.List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	f.flushAllShards(8)
	flushedCount := int(f.flushed[0])
	f.readerStore.beforeRequest = func(_, _ string) {
		if requestCount++; requestCount <= maxRequestCount {
			f.flush(0)
		}
	}
	request := &Request{Listing: listing, Shards: []record.ShardID{0}, Window: &Window{}}
	contents, err := f.reader.Read(t.Context(), request)
	if count := len(listIndexes(contents, 0)); err != nil || count < flushedCount || requestCount > maxRequestCount {
		t.Errorf("got %d entries and %v after %d requests, expected at least %d after at most %d",
			count, err, requestCount, flushedCount, maxRequestCount)
	}
}

// The writer submits, stores out of order, trims and expires segments between any two requests of the reader.
func TestReadReturnsEveryFlushedEntryUnderRaces(t *testing.T) {
	for seed := range uint64(1000) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		remainingStepCount := 300
		if seed%4 >= 2 {
			f.checkpointAge = time.Second
		}
		runWriter := func(_, _ string) {
			for count := random.IntN(12); count > 0 &&
				remainingStepCount > 0; count, remainingStepCount = count-1, remainingStepCount-1 {
				switch shard := record.ShardID(random.IntN(testShardCount)); {
				case f.executor.CountTasks() > 0 && random.IntN(2) == 0:
					f.executor.RunTask(random.IntN(f.executor.CountTasks()))
				case random.IntN(8) == 0:
					f.advance(time.Minute)
				case random.IntN(2) == 0:
					f.release(shard, f.flushed[shard])
				case f.writer.CanSubmit():
					f.submit(shard)
				}
			}
		}
		for range random.IntN(8) {
			runWriter("", "")
		}
		f.readerStore.beforeRequest = runWriter
		flushed, shouldSeal := f.flushed, seed%2 == 0
		contents, err := f.read(shouldSeal)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		released := f.released
		if shouldSeal {
			f.flush(0, 1, 2)
			flushed = f.flushed
		}
		for shard := range record.ShardID(testShardCount) {
			for index := released[shard] + 1; index <= flushed[shard]; index++ {
				if !slices.Contains(listIndexes(contents, shard), index) {
					t.Fatalf("seed %d: flushed entry %d of shard %d is neither read nor released", seed, index, shard)
				}
			}
		}
	}
}

func TestDamageIsReportedAndNeverSealedOver(t *testing.T) {
	changes := map[string]func([]byte) []byte{
		"lost":                   func([]byte) []byte { return nil },
		"flipped bit":            func(data []byte) []byte { data[len(data)-5] ^= 1; return data },
		"truncated":              func(data []byte) []byte { return data[:len(data)-1] },
		"truncated to seal size": func(data []byte) []byte { return data[:sealBytes] },
		"other slot's segment": func([]byte) []byte {
			return AppendSegment(nil, &Segment{Stream: testStreamID, Sequence: 9})
		},
	}
	for name, change := range changes {
		// Only the seal proves that the last segment, in slot 2, was written.
		for sequence := range Sequence(3) {
			t.Run(fmt.Sprint(name, " ", sequence), func(t *testing.T) {
				f, key := newFixture(t), getSlotKey(testStreamID, sequence)
				f.flush(0, 0, 0)
				if sequence == 2 {
					f.sealCleanly()
				}
				f.damage(key, change)
				contents, err := f.read(true)
				// A segment that is first and missing, of a seal's size, or last and without its content hides
				// the stream's start or end, and fails the read.
				if name == "flipped bit" || name == "truncated" || name == "other slot's segment" && sequence < 2 ||
					name == "lost" && sequence == 1 {
					if err != nil || contents.Logs[0].End != newPosition(3) || contents.Logs[0].Damage == nil {
						t.Fatalf("Read = %+v, %v; expected a damaged log that ends at index 3", contents.Logs[0], err)
					}
					f.expectIndexes(contents, 0, slices.Delete([]uint64{1, 2, 3}, int(sequence), int(sequence)+1)...)
					err = contents.Logs[0].Damage
				}
				f.expectCorruption(err, key)
				report, err := Verify(t.Context(), f.reader.Client, nil)
				problems := report.Problems
				if err != nil || len(problems) != 1 {
					t.Fatalf("Verify = %v, %v; expected one problem", problems, err)
				}
				f.expectCorruption(problems[0], key)
			})
		}
	}
}

func TestFlippedBitInLastDirectoryFailsRead(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 2)
	f.flush(0, 0, 0)
	f.damage(key, func(data []byte) []byte { data[getHeaderBytes(data)-5] ^= 1; return data })
	_, err := f.read(true)
	f.expectCorruption(err, key)
	report, err := Verify(t.Context(), f.reader.Client, nil)
	if err != nil || len(report.Problems) != 1 {
		t.Fatalf("Verify = %v, %v; expected one problem", report.Problems, err)
	}
	f.expectCorruption(report.Problems[0], key)
}

func TestDamagedSegmentSparesOtherShards(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 1)
	f.flush(0, 1, 2, 1)
	f.damage(key, func(data []byte) []byte { return data[:len(data)-1] })
	contents := f.mustRead(true)
	f.expectIndexes(contents, 0, 1)
	f.expectIndexes(contents, 1, 2)
	f.expectIndexes(contents, 2, 1)
	if contents.Logs[0].Damage != nil || contents.Logs[1].Damage == nil || contents.Logs[2].Damage != nil {
		t.Fatalf("got damage %v, %v and %v; expected it only for shard 1",
			contents.Logs[0].Damage, contents.Logs[1].Damage, contents.Logs[2].Damage)
	}
	f.expectCorruption(contents.Logs[1].Damage, key)
}

func TestDamagedBoundIsReported(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 0)
	f.release(0, 1)
	f.executor.RunTasks()
	f.damage(getBoundKey(testStreamID), func(data []byte) []byte { return data[1:] })
	_, err := f.read(true)
	f.expectCorruption(err, getBoundKey(testStreamID))
}

func TestTrimDeletesOnlyReleasedPrefix(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 1, 0, 1)
	f.release(0, 2)
	f.executor.RunTasks()
	f.expectSlots(1, 2, 3)
	contents := f.mustRead(false)
	f.expectIndexes(contents, 1, 1, 2)
	if log := contents.Logs[1]; log.End != newPosition(2) || log.Durable != newPosition(1) {
		t.Errorf("end is %v and durable point %v, expected indexes 2 and 1", log.End, log.Durable)
	}
	f.release(1, 2)
	f.executor.RunTasks()
	f.expectSlots()
	if contents := f.mustRead(true); len(contents.Logs) != 0 {
		t.Errorf("got logs %v, expected none", contents.Logs)
	}
	f.expectSlots(4)
	report, err := Verify(t.Context(), f.reader.Client, nil)
	if report.ObjectCount != 2 || report.Problems != nil || err != nil {
		t.Errorf("Verify = %+v, %v; expected the bound and the seal, intact", report, err)
	}
}

func TestReadSkipsSegmentsOfOtherShards(t *testing.T) {
	f := newFixture(t)
	f.flush(1, 0, 1, 1)
	f.readerStore.beforeRequest = func(_, key string) {
		if key == getSlotKey(testStreamID, 0) || key == getSlotKey(testStreamID, 2) {
			t.Errorf("read %s, which holds only shard 1", key)
		}
	}
	contents, err := f.reader.Read(t.Context(), &Request{Window: &Window{}, Shards: []record.ShardID{0}})
	if err != nil || len(contents.Logs) != 1 {
		t.Fatalf("got %+v, %v; expected only shard 0", contents, err)
	}
	f.expectIndexes(contents, 0, 1)
}

func TestCollect(t *testing.T) {
	for name, test := range map[string]struct {
		state         clustermap.MemberState
		oldestEpoch   record.Epoch
		expectedSlots []Sequence
		isFenced      bool
	}{
		"down and needed":       {clustermap.Down, 1, []Sequence{1, 3}, false},
		"down and checkpointed": {clustermap.Down, 2, nil, false},
		"dead and needed":       {clustermap.Dead, 1, []Sequence{1, 2}, true},
		"dead and checkpointed": {clustermap.Dead, 2, []Sequence{2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.flush(0, 1)
			f.submit(0)
			f.submit(0)
			f.executor.RunTask(1)
			m := &clustermap.Map{
				Members: []clustermap.Member{
					{Identity: clustermap.Identity{Incarnation: testStreamID}, State: test.state},
				},
				Shards: []clustermap.Shard{
					{Configs: []clustermap.Config{{Epoch: 2}}},
					{Configs: []clustermap.Config{{Epoch: test.oldestEpoch}}},
				},
			}
			m.IndexMembers()
			isCollected, err := f.reader.Collect(t.Context(), m, Expiry{})
			if err != nil || isCollected != (test.oldestEpoch == 2) {
				t.Errorf("Collect = %v, %v", isCollected, err)
			}
			f.expectSlots(test.expectedSlots...)
			f.executor.RunTasks()
			if errors.Is(f.fatalErr, ErrSealed) != test.isFenced {
				t.Errorf("the writer has error %v, expected isFenced %v", f.fatalErr, test.isFenced)
			}
		})
	}
}

func TestSealInSlotOfLostSegmentCausesNoDeletion(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 0)
	f.flush(0, 0)
	f.damage(key, func([]byte) []byte { return f.reader.encodeSeal(false) })
	// The true seal appears only after Collect has opened the stream.
	f.readerStore.beforeRequest = func(_, requested string) {
		if requested == key {
			f.sealCleanly()
		}
	}
	_, err := f.collect(Expiry{})
	f.expectCorruption(err, key)
	_, err = Sweep(t.Context(), f.reader.Client, &clustermap.Map{})
	f.expectCorruption(err, key)
	_, err = f.read(true)
	f.expectCorruption(err, key)
	f.expectSlots(0, 1, 2)
}

func TestVoidSealInPlaceOfCollectedSegmentIsNoDamage(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 0)
	sealed := f.mustRead(true).Layout
	f.release(0, 1)
	f.executor.RunTasks()
	if err := f.reader.Client.Create(t.Context(), getSlotKey(testStreamID, 0), f.reader.encodeSeal(false)); err != nil {
		t.Fatal(err)
	}
	contents := f.mustDownload(&Request{Shards: []record.ShardID{0}, Layout: sealed, Window: &Window{}})
	f.expectIndexes(contents, 0, 2)
	if contents.Logs[0].Damage != nil {
		t.Errorf("got the damage %v, expected none", contents.Logs[0].Damage)
	}
}
