package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

const smallDiskRunLength = 2000

// newSmallDiskFixture returns a new owner of one run of alice's records, with a disk for a sixth of them.
func newSmallDiskFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.fill("alice", 0, smallDiskRunLength)
	f.checkpoint()
	limitBytes := f.loadManifest().ComputeTotals().SizeBytes / 6
	f.config.Cache = newCache(t, cache.Config{DiskLimitBytes: limitBytes, FileSystem: new(cachetest.FileSystem)})
	f.takeOver()
	f.advance(5 * time.Second)
	return f
}

// isLocal reports whether the read of a record waits for no GET.
func (f *fixture) isLocal(key int) bool {
	coldCount := f.owner.engine.GetStats().ColdReadCount
	_, failure := f.read(newGet("alice", fmt.Sprintf("%07d", key)))
	expectCode(f.tb, failure, record.CodeOK)
	return f.owner.engine.GetStats().ColdReadCount == coldCount
}

func TestSmallDiskIsFilledWithFirstPages(t *testing.T) {
	f := newSmallDiskFixture(t)
	if !f.isLocal(smallDiskRunLength-10) || f.isLocal(smallDiskRunLength-200) {
		t.Error("expected the tenth highest record on disk, and not the 200th")
	}
}

func TestMergeKeepsRecordsThatWereRead(t *testing.T) {
	const popularKey, unreadKey = 1200, 1600
	f := newSmallDiskFixture(t)
	input := f.loadManifest().Runs[0][0].ID
	for range 4 {
		f.isLocal(popularKey)
		f.advance(time.Second)
	}
	for run := 1; run < 5; run++ {
		f.fill("alice", run*smallDiskRunLength, smallDiskRunLength)
		f.checkpoint()
	}
	f.advance(time.Minute)
	if f.loadManifest().CollectTableIDs()[input] {
		t.Fatal("the first run was not merged")
	}
	if !f.isLocal(popularKey) || f.isLocal(unreadKey) {
		t.Error("expected the popular record on disk after the merge, and not the unread one")
	}
}
