package shardlog

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/record/recordtest"
)

// checkLog compares log with model, which holds the entry of index i at i-1 and is never trimmed.
func checkLog(t *testing.T, log *Log, model []record.Entry, maxBytes int64) {
	if log.end.Index != uint64(len(model)) {
		t.Fatalf("the log ends at %v, expected index %d", log.end, len(model))
	}
	for offset, entry := range model {
		position, otherEpoch := entry.Position(), entry.Position()
		otherEpoch.Epoch++
		if log.Contains(position) != (position.Index >= log.base.Index) || log.Contains(otherEpoch) {
			t.Fatalf("contains is wrong at %v, with base %v", position, log.base)
		}
		if position.Index <= log.base.Index {
			continue
		}
		if log.CountBytesAfter(uint64(offset)) != CountEntryBytes(model[offset:]) ||
			log.GetArrival(position.Index) != time.Duration(len(entry)) {
			t.Fatalf("the size or the arrival time is wrong at %v", position)
		}
		expectedCount := 1
		for offset+expectedCount < len(model) && CountEntryBytes(model[offset:offset+expectedCount+1]) <= maxBytes {
			expectedCount++
		}
		fragment := log.GetFragmentAfter(uint64(offset), maxBytes)
		if !reflect.DeepEqual(fragment.Entries, model[offset:offset+expectedCount]) ||
			offset > 0 && fragment.Previous != model[offset-1].Position() {
			t.Fatalf("the fragment after index %d has %d entries after %v, expected %d",
				offset, len(fragment.Entries), fragment.Previous, expectedCount)
		}
	}
}

func TestLogMatchesModelAndNeverChangesEarlierFragments(t *testing.T) {
	for seed := range uint64(30) {
		random, log, epoch := rand.New(rand.NewPCG(seed, 0)), New(record.Position{}), record.Epoch(1)
		var model []record.Entry
		var aliases, copies [][]record.Entry
		for range 200 {
			switch index := log.base.Index + random.Uint64N(log.end.Index-log.base.Index+1); random.IntN(10) {
			case 0:
				log.Truncate(index)
				model, epoch = model[:index], epoch+1
			case 1:
				log.Trim(index)
			case 2:
				fragment := log.GetFragment(log.base.Index, index)
				log.Trim(index)
				log.Prepend(fragment)
				for offset, entry := range fragment.Entries {
					log.infos[offset].arrivedAt = time.Duration(len(entry))
				}
			default:
				entry := record.NewEntry(record.Position{Epoch: epoch, Index: log.end.Index + 1},
					record.EntryWrite, make([]byte, random.IntN(200)))
				log.Append(entry, time.Duration(len(entry)))
				model = append(model, entry)
			}
			checkLog(t, &log, model, random.Int64N(1000))
			entries := log.GetFragment(log.base.Index, log.end.Index).Entries
			aliases, copies = append(aliases, entries), append(copies, slices.Clone(entries))
		}
		if !reflect.DeepEqual(aliases, copies) {
			t.Fatalf("seed %d: a fragment that a flush task could hold was overwritten", seed)
		}
	}
}

func TestChainFollowsPredecessorsAndSkipsStaleFragments(t *testing.T) {
	// Epoch 1 wrote indexes 1 to 4, and epoch 2 took over after index 2.
	fragments := []record.Fragment{
		recordtest.NewFragment(recordtest.NewPosition(0, 0), 1, 1, 1),
		recordtest.NewFragment(recordtest.NewPosition(1, 2), 2, 2),
		recordtest.NewFragment(recordtest.NewPosition(1, 3), 1),
		recordtest.NewFragment(recordtest.NewPosition(2, 3), 2, 2, 2),
	}
	for seed := range uint64(20) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(fragments), reflect.Swapper(fragments))
		c := NewChain(recordtest.NewPosition(2, 5))
		for c.MaybePrependAny(fragments) {
		}
		actual := c.GetFragment().Entries
		expected := recordtest.NewFragment(recordtest.NewPosition(0, 0), 1, 1, 2, 2, 2).Entries
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: the chain is %v, expected %v", seed, actual, expected)
		}
	}
}

func TestChunkReuseNeverOverwritesLiveOrSharedEntries(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(1, 0)), &ChunkPool{maxCount: 8}
	var logs [2]Log
	var shared []record.Entry
	reuseCount := 0
	newEntry := func(position record.Position) record.Entry {
		return record.NewEntry(position, record.EntryWrite,
			bytes.Repeat([]byte{byte(position.Index)}, int(position.Index*997%5000)))
	}
	checkEntries := func(entries []record.Entry) {
		for _, entry := range entries {
			if !bytes.Equal(entry, newEntry(entry.Position())) {
				t.Fatalf("entry %v was overwritten", entry.Position())
			}
		}
	}
	for step := range record.Epoch(20_000) {
		log := &logs[random.IntN(len(logs))]
		switch index := log.base.Index + random.Uint64N(log.end.Index-log.base.Index+1); random.IntN(200) {
		case 0:
			log.Truncate(index)
		case 1:
			log.ShareEntries()
			shared = append(shared, log.entries...)
		case 2, 3, 4, 5:
			checkEntries(log.entries)
			log.Trim(index)
			log.ReleaseChunks(pool)
			reuseCount += len(pool.free)
		default:
			log.Append(log.CopyEntry(newEntry(recordtest.NewPosition(step, log.end.Index+1)), pool), 0)
		}
	}
	checkEntries(shared)
	if reuseCount == 0 {
		t.Error("no chunk was released")
	}
}
