package logstream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/record"
)

const (
	maxParallelReads = 64
	// tailSegmentCount segments normally hold all of a shard's entries beyond its durable point.
	// A tail that does not is read again, tailSegmentCount times as long.
	tailSegmentCount = 8
)

// Request selects what Stream.Read returns.
type Request struct {
	Shards []record.ShardID
	// HeldIndexes has, for some shards, the index through which the reader holds the log. The read
	// goes back only to a run from that index, so the reader must ask again if it then lacks an entry.
	HeldIndexes map[record.ShardID]uint64
	// ShouldSeal seals the stream first. It is only for the stream of a dead process.
	ShouldSeal bool
	// Window is required unless Shards is empty.
	Window *Window
	// IsCancelled ends the read with context.Canceled once it is set. It does not interrupt sealing.
	IsCancelled atomic.Bool
}

// selectFirst returns the first segment of extent to read, or one beyond its last for none.
func (r *Request) selectFirst(extent Extent, tailCount Sequence) Sequence {
	heldIndex, isHeld := r.HeldIndexes[extent.Shard]
	switch {
	case !isHeld:
		return extent.First
	case extent.End.Index <= heldIndex:
		return extent.Last + 1
	}
	return max(extent.First+tailCount, extent.Last+1) - tailCount
}

// ShardLog is what a stream holds of one shard beyond the checkpoints that its writer knew.
type ShardLog struct {
	// Runs is in the order written.
	Runs         []record.Run
	End, Durable record.Position
	// Damage, unless nil, names a missing or damaged segment that may have held runs of the shard.
	// End is exact even then, so a reader can tell whether it lacks an entry.
	Damage *record.Error
}

// Contents is the result of reading a stream.
type Contents struct {
	IsSealed, IsClean bool
	// Logs has an element for each requested shard that the stream holds.
	Logs map[record.ShardID]*ShardLog
}

// Read returns the stream's entries of the requested shards. A missing or damaged
// object gives a *record.Error if it hides where the shards' logs end, and otherwise ShardLog.Damage.
func (s Stream) Read(ctx context.Context, request *Request) (Contents, error) {
	found, extents, err := s.open(ctx, request.ShouldSeal)
	if err != nil {
		return Contents{}, err
	}
	extents = slices.DeleteFunc(extents, func(extent Extent) bool { return !slices.Contains(request.Shards, extent.Shard) })
	contents := Contents{IsSealed: found.isSealed, IsClean: found.isClean, Logs: map[record.ShardID]*ShardLog{}}
	for tailCount := Sequence(tailSegmentCount); err == nil && len(extents) > 0; tailCount *= tailSegmentCount {
		err = s.readTails(ctx, request, found, extents, tailCount, contents.Logs)
		extents = slices.DeleteFunc(extents, func(extent Extent) bool {
			first := request.selectFirst(extent, tailCount)
			return first <= max(extent.First, found.bound) || first > extent.Last ||
				slices.ContainsFunc(contents.Logs[extent.Shard].Runs, func(run record.Run) bool { return run.Previous.Index <= request.HeldIndexes[extent.Shard] })
		})
	}
	return contents, err
}

// readTails replaces the logs of extents with what their selected segments hold.
func (s Stream) readTails(ctx context.Context, request *Request, found layout, extents []Extent, tailCount Sequence, logs map[record.ShardID]*ShardLog) error {
	firstSequences := map[record.ShardID]Sequence{}
	isNeeded := make([]bool, found.end-found.bound)
	for _, extent := range extents {
		logs[extent.Shard] = &ShardLog{End: extent.End, Durable: extent.Durable}
		firstSequences[extent.Shard] = max(request.selectFirst(extent, tailCount), found.bound)
		for sequence := firstSequences[extent.Shard]; sequence <= extent.Last; sequence++ {
			isNeeded[sequence-found.bound] = true
		}
	}
	runs, damages := make([][]ShardRun, len(isNeeded)), make([]*record.Error, len(isNeeded))
	err := s.Client.Runtime.RunParallel(ctx, len(runs), maxParallelReads, func(ctx context.Context, index int) (err error) {
		if !isNeeded[index] {
			return nil
		}
		if err := request.Window.acquire(ctx, s.Client.Runtime, found.segmentBytes[index]); err != nil {
			return err
		}
		defer request.Window.release(found.segmentBytes[index])
		if request.IsCancelled.Load() {
			return context.Canceled
		}
		runs[index], err = s.readRuns(ctx, found.bound+Sequence(index), firstSequences)
		if damage, isDamage := errors.AsType[*record.Error](err); isDamage {
			damages[index], err = damage, nil
		}
		return err
	})
	for _, extent := range extents {
		if log := logs[extent.Shard]; extent.Last >= found.bound {
			log.Damage = cmp.Or(damages[firstSequences[extent.Shard]-found.bound : extent.Last-found.bound+1]...)
		}
	}
	for _, run := range slices.Concat(runs...) {
		logs[run.Shard].Runs = append(logs[run.Shard].Runs, run.Run)
	}
	return err
}

// readRuns copies the needed runs out of a segment, so that the segment's buffer can be reused.
func (s Stream) readRuns(ctx context.Context, sequence Sequence, firstSequences map[record.ShardID]Sequence) ([]ShardRun, error) {
	data, err := s.readSlot(bucket.WithAllocator(ctx, bufferpool.Get), sequence)
	if errors.Is(err, errCollected) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(data)
	segment, err := s.decodeSlot(sequence, data)
	if err != nil {
		return nil, err
	}
	runs := slices.DeleteFunc(segment.Runs, func(run ShardRun) bool {
		first, isRequested := firstSequences[run.Shard]
		return !isRequested || sequence < first
	})
	for _, run := range runs {
		for index, entry := range run.Entries {
			run.Entries[index] = bytes.Clone(entry)
		}
	}
	return runs, nil
}
