package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func (f *fixture) checkErasure(account string, deletion record.Position) (isErased bool, failure *record.Error) {
	f.tb.Helper()
	f.waitUntil("the index is erased", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
	isDone := false
	f.shard.CheckStoredTables([]byte(account), deletion, func(result bool, err *record.Error) {
		isErased, failure, isDone = result, err, true
	})
	f.waitUntil("the check ends", func() bool { return isDone })
	return isErased, failure
}

func TestOnlyDeletionInLogIsReportedErased(t *testing.T) {
	for variant := range 8 {
		isLost, isWrittenAgain, retention := variant&1 > 0, variant&2 > 0, time.Duration(variant/4)*testRetention
		name := fmt.Sprintf("lost=%t,writtenAgain=%t,retention=%v", isLost, isWrittenAgain, retention)
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay, HistoryRetention: retention})
			f.fill("alice", 0, 3)
			f.checkpoint()
			deletion, expected := f.write("alice"), record.CodeOK
			if isLost {
				f.log, expected = f.log[:deletion.Index-1], record.CodeNotFound
			}
			f.takeOver()
			for range 8 {
				f.fill("bob", 0, 3)
				if isWrittenAgain {
					f.fill("alice", 0, 2)
				}
				f.checkpoint()
			}
			f.advance(testErasureDelay)
			isErased, failure := f.checkErasure("alice", deletion)
			if isErased == isLost {
				t.Errorf("isErased is %t, expected %t", isErased, !isLost)
			}
			expectCode(t, failure, expected)
		})
	}
}

func TestErasureChecksShareOneSearch(t *testing.T) {
	countGets := func(checkCount int) int {
		f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay})
		deletion := f.write("alice")
		f.checkpoint()
		f.advance(testErasureDelay)
		// The account's keys begin after the table's first block.
		f.fill("aaron", 0, 2000)
		f.fill("alice", 0, 2000)
		f.checkpoint()
		f.advance(testErasureDelay)
		startCount, erasedCount := f.bucket.getCount, 0
		for range checkCount {
			f.shard.CheckStoredTables([]byte("alice"), deletion, func(isErased bool, _ *record.Error) {
				if isErased {
					erasedCount++
				}
			})
		}
		f.waitUntil("all checks confirm the erasure", func() bool { return erasedCount == checkCount })
		return f.bucket.getCount - startCount
	}
	if count, expected := countGets(4), countGets(1); count != expected || expected == 0 {
		t.Errorf("four checks made %d GETs, expected the %d of one", count, expected)
	}
}

func TestErasureCheckWithoutBucketIsUnavailable(t *testing.T) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay})
	deletion := f.write("alice")
	f.checkpoint()
	f.advance(testErasureDelay)
	f.bucket.isDown = true
	_, failure := f.checkErasure("alice", deletion)
	f.bucket.isDown = false
	expectCode(t, failure, record.CodeUnavailable)
}

func TestFinishedErasureIsNotPendingAfterTakeover(t *testing.T) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay})
	deletion := f.write("alice")
	f.checkpoint()
	f.advance(testErasureDelay)
	f.takeOver()
	f.waitUntil("the erased index is known", func() bool { return !f.shard.IsErasedIndexUnknown(deletion.Index) })
	if index := f.shard.GetErasedIndex(); index < deletion.Index {
		t.Errorf("the erased index is %d, expected at least %d", index, deletion.Index)
	}
}
