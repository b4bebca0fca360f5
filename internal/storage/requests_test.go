package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

func TestRequestIDsLeaveMemoryForWrites(t *testing.T) {
	const limitBytes = 64 << 10
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes})
	// The IDs of these 50 s would take twice the limit.
	for range 50 {
		for range 50 {
			f.write("alice", newPut("1", nil))
		}
		f.markDurable()
		f.advance(time.Second)
		if f.owner.engine.FreeBytes() <= 0 {
			t.Fatalf("the memory is full after %v: %+v", f.now, f.owner.engine.GetStats())
		}
	}
	for index := 0; index < len(f.log); index += 111 {
		verdict := f.evaluate(new(f.log[index].Write()))
		if verdict.Kind != evaluation.VerdictDuplicate || verdict.Position != f.log[index].Position() {
			t.Fatalf("the verdict on the retry of write %d is %+v, expected a duplicate", index, verdict)
		}
	}
}
