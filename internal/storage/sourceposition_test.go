package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// appendSourcePosition appends a standby's entry that only moves its position in the source's log.
func (f *fixture) appendSourcePosition(nextIndex uint64, horizonMs int64) record.SourcePosition {
	source := record.SourcePosition{Phase: record.SourceFollowing, NextIndex: nextIndex, HorizonMs: horizonMs}
	position := record.Position{Epoch: f.epoch, Index: uint64(len(f.log)) + 1}
	entry := record.AppendSourceEntry(nil, record.EntryMinTime, 1, &source, nil)
	f.log = append(f.log, f.shard.AppendFromSource(position, entry))
	return source
}

func TestOpenedTakeoverIndexKnowsItsSourcePosition(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.appendSourcePosition(10, 0)
	expected := f.appendSourcePosition(20, 0)
	f.takeOverWithIndex(time.Second)
	if actual, isKnown := f.shard.GetSource(); !isKnown || actual != expected {
		t.Errorf("GetSource returned %+v and %v, expected %+v", actual, isKnown, expected)
	}
}

func TestEachCheckpointStoresSourcePositionAndHorizon(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	for count := range 2 {
		// The horizon is later than any that the shard's own requests give.
		expected := f.appendSourcePosition(uint64(10+count), 1<<45+int64(count))
		f.checkpoint()
		if m := f.loadManifest(); m.Source != expected || m.HorizonMs != expected.HorizonMs {
			t.Errorf("the manifest has the position %+v and the horizon %d, expected %+v",
				m.Source, m.HorizonMs, expected)
		}
	}
}
