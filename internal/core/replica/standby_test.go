package replica

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const standbyEntryCount = 20 * minIndexBatchCount

// newStandbyFixture returns a follower that has indexed a long log, which ends with a write to the account "a".
func newStandbyFixture(t *testing.T) (f *fixture, lastWrite []byte) {
	f = newFixture(t, processes{2, 1, 3}, processes{})
	f.host.Limits.BufferBytes, f.host.Limits.TransferBytes = 1<<30, 1<<30
	lastWrite = f.encodeWrite("a", 1)
	fragment := newFragment(at(0, 0), slices.Repeat([]record.Epoch{1}, standbyEntryCount-1)...)
	fragment.Entries = append(fragment.Entries, record.NewWriteEntry(nil, at(1, standbyEntryCount), 1, lastWrite))
	f.receiveAppend(2, fragment, at(0, 0))
	passCount := 0
	for ; len(f.host.PrepareTakeovers([]record.ShardID{0})) == 0; passCount++ {
		f.advance(standbyInterval)
		if passCount == standbyEntryCount {
			t.Fatal("the takeover is never prepared")
		}
	}
	if passCount < 2 {
		t.Fatalf("the takeover was prepared after %d iterations, expected several batches", passCount)
	}
	return f, lastWrite
}

func TestPreparedTakeoverServesAtOnceAndKnowsRequests(t *testing.T) {
	f, lastWrite := newStandbyFixture(t)
	f.beginEpoch(processes{1, 2, 3}, processes{})
	f.host.PrepareTakeovers(nil)
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, standbyEntryCount)})
	f.sendWrite(lastWrite)
	f.expectLogEnd(at(2, standbyEntryCount+1))
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectLogEnd(at(2, standbyEntryCount+2))
}

func TestTakeoverDiscardsStandbyOfReplacedEntries(t *testing.T) {
	f, lastWrite := newStandbyFixture(t)
	f.beginEpoch(processes{3, 1, 4}, processes{})
	f.receiveAppend(3, newFragment(at(1, standbyEntryCount-1), 2), at(0, 0))
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(2, standbyEntryCount)})
	for !f.host.shards[0].owner.isIndexed() {
		f.advance(0)
	}
	f.sendWrite(lastWrite)
	f.expectLogEnd(at(3, standbyEntryCount+2))
}

func TestStandbyReturnsItsMemory(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"cancelled move": func(f *fixture) { f.host.PrepareTakeovers(nil) },
		"checkpoint": func(f *fixture) {
			last := at(1, standbyEntryCount)
			f.receive(2, wire.FrameAppend, &protocol.Append{
				Header: f.getHeader(), Fragment: newFragment(last), Durable: last,
				Checkpoint: record.Checkpoint{Position: last},
			})
			f.advance(standbyInterval)
		},
		"ended ownership": func(f *fixture) {
			f.beginEpoch(processes{1, 2, 3}, processes{})
			f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, standbyEntryCount)})
			f.beginEpoch(processes{2, 1, 3}, processes{})
		},
	} {
		f, _ := newStandbyFixture(t)
		before := f.host.Engine.GetStats()
		end(f)
		after := f.host.Engine.GetStats()
		if before.MemtableBytes <= before.RequestBytes || after.MemtableBytes != after.RequestBytes {
			t.Errorf("%s: the memtables went from %d to %d bytes, expected from some to none",
				name, before.MemtableBytes-before.RequestBytes, after.MemtableBytes-after.RequestBytes)
		}
	}
}
