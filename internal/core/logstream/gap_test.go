package logstream

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// newGapFixture has hung PUTs of shard 0 in slots 1 and 2, and shards 1 and 2 in slot 3. All have expired,
// and checkpoints cover only slot 0.
func newGapFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.checkpointAge = time.Minute
	f.flush(0)
	f.released = f.flushed
	f.submit(0)
	f.submit(0)
	f.submit(1, 2)
	f.executor.RunTask(2)
	f.executor.Time += time.Hour
	return f
}

func (f *fixture) expectCollected(expected bool) {
	f.Helper()
	if isCollected, err := f.collect(f.getExpiry()); err != nil || isCollected != expected {
		f.Fatalf("Collect = %v, %v, expected %v", isCollected, err, expected)
	}
}

func TestGapWithoutCheckpointStaysFreeForWriter(t *testing.T) {
	f := newGapFixture(t)
	f.released = [...]uint64{2, 1, 1}
	f.expectCollected(false)
	f.expectSlots(3)
	f.executor.RunTasks()
	f.expectIndexes(f.mustRead(true), 0, 2, 3)
}

func TestSegmentAfterCheckpointedGapIsErased(t *testing.T) {
	f := newGapFixture(t)
	f.released = [...]uint64{3, 1, 0}
	f.expectCollected(false)
	f.expectSlots()
	f.expectMayHoldEntries(1, 1, false)
	contents := f.mustRead(false)
	f.expectIndexes(contents, 2, 1)
	if contents.GetFloor(0).Position != newPosition(3) {
		t.Errorf("the floor of shard 0 is %v, expected index 3", contents.GetFloor(0))
	}

	// The hung PUTs apply, and the writer continues.
	f.flush(0)
	f.trimAsWriter(time.Second)
	f.expectSlots(4)
	if f.fatalErr != nil || len(f.writer.ListFailures()) > 0 {
		t.Errorf("the writer has the fatal error %v and the failures %+v", f.fatalErr, f.writer.ListFailures())
	}
	f.expectIndexes(f.mustRead(true), 0, 4)
}

func TestFillerAtEndOfGroupExpires(t *testing.T) {
	f := newFixture(t)
	f.checkpointAge = time.Minute
	f.flushAllShards(groupSegmentCount - 1)
	f.submit(0)
	f.submit(0)
	f.released = f.submitted
	f.submit(0)
	f.executor.RunTask(2)
	f.executor.RunTask(1)
	f.executor.Time += time.Hour
	f.expectCollected(false)
	f.expectSlots()
	f.expectIndexes(f.mustRead(false), 0, f.submitted[0])
}

// Another party acts before each request of the trim in turn.
func TestFillerRacesWithWriterAndSeal(t *testing.T) {
	for _, shouldSeal := range []bool{false, true} {
		for requestIndex, hasActed := 0, true; hasActed; requestIndex++ {
			f, requestCount := newGapFixture(t), 0
			f.released, hasActed = f.submitted, false
			f.readerStore.beforeRequest = func(string, string) {
				requestCount++
				if requestCount != requestIndex+1 {
					return
				}
				hasActed = true
				if shouldSeal {
					f.mustRead(true)
				}
				f.flush(0)
			}
			if _, err := f.collect(f.getExpiry()); err != nil {
				t.Fatalf("with a seal %t before request %d, Collect failed: %v", shouldSeal, requestIndex, err)
			}
			f.readerStore.beforeRequest = nil
			if !hasActed {
				continue
			}
			if shouldSeal {
				if !errors.Is(f.fatalErr, ErrSealed) || f.flushed[0] > f.released[0] || !f.mustRead(false).IsSealed {
					t.Errorf("after a seal before request %d, the writer has flushed %v with the error %v",
						requestIndex, f.flushed, f.fatalErr)
				}
				continue
			}
			f.trimAsWriter(time.Second)
			if f.fatalErr != nil || f.flushed != f.submitted || len(f.writer.ListFailures()) > 0 {
				t.Errorf("before request %d, the writer has flushed %v with the error %v and the failures %+v",
					requestIndex, f.flushed, f.fatalErr, f.writer.ListFailures())
			}
			f.expectCollected(false)
			f.expectIndexes(f.mustRead(true), 0, 4)
		}
	}
}

// The reader lists the stream before a trim moves shard 1 to a relocated log, and seals it after the trim's
// first filler.
func TestSealDuringFillingKeepsEndOfRelocatedLog(t *testing.T) {
	f := newFixture(t)
	f.checkpointAge = time.Minute
	f.flush(1)
	for range 3 {
		f.submit(0)
	}
	f.released[0] = f.submitted[0]
	f.executor.RunTask(2)
	f.executor.Time += time.Hour
	found, err := f.reader.findLayout(t.Context())
	fillerCount := 0
	f.readerStore.beforeRequest = func(method, key string) {
		if _, _, isSlot := ParseSlotKey(key); isSlot && method == "PUT" {
			fillerCount++
			if fillerCount == 2 {
				err = errors.Join(err, f.reader.readEnd(t.Context(), &found, f.reader.seal))
			}
		}
	}
	f.expectCollected(false)
	hasExtent := slices.ContainsFunc(found.extents, func(extent Extent) bool { return extent.Shard == 1 })
	if !errors.Is(err, errCollected) && (err != nil || !hasExtent) {
		t.Errorf("readEnd = %v with the extents %+v, expected errCollected or an extent of shard 1", err, found.extents)
	}
	f.expectIndexes(f.mustRead(true), 1, 1)
}
