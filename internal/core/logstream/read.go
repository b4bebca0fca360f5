package logstream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	maxParallelReads = 64
	// tailSegmentCount segments normally hold all of a shard's entries beyond its durable point.
	// A tail that does not is extended to tailSegmentCount times its length.
	tailSegmentCount = 8
)

// Request selects what Stream.Read returns.
type Request struct {
	Shards []record.ShardID
	// HeldIndexes has, for some shards, the index through which the reader holds the log. The read
	// goes back only to a run from that index, so the reader must ask again if it then lacks an entry.
	HeldIndexes map[record.ShardID]uint64
	// Admit, unless nil, is called before a run is copied, from any task. If it refuses, the read drops
	// that run and the shard's earlier ones. OnDrop, unless nil, gets the size of those.
	Admit  func(shard record.ShardID, sizeBytes int64) bool
	OnDrop func(shard record.ShardID, sizeBytes int64)
	// ShouldSeal seals the stream first. It is only for the stream of a dead process.
	ShouldSeal bool
	// Sealed, unless nil, is that of an earlier read of the stream. It saves the requests that open it.
	Sealed *SealedLayout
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

// SealedLayout is where a sealed stream holds which shards. Only collection changes that.
type SealedLayout struct {
	found   layout
	extents []Extent
}

func (s Stream) openForRequest(ctx context.Context, request *Request) (layout, []Extent, error) {
	if known := request.Sealed; known != nil {
		return known.found, known.extents, nil
	}
	return s.open(ctx, request.ShouldSeal)
}

// Contents is the result of reading a stream.
type Contents struct {
	IsSealed, IsClean bool
	// Sealed is nil unless IsSealed.
	Sealed *SealedLayout
	// Logs has an element for each requested shard that the stream holds.
	Logs   map[record.ShardID]*ShardLog
	floors Floors
}

// GetFloor returns what the stream has dropped of shard. A manifest that is read later must cover it.
func (c *Contents) GetFloor(shard record.ShardID) record.Floor { return c.floors.Get(shard) }

// Read returns the stream's entries of the requested shards. A missing or damaged
// object gives a *record.Error if it hides where the shards' logs end, and otherwise ShardLog.Damage.
func (s Stream) Read(ctx context.Context, request *Request) (Contents, error) {
	found, extents, err := s.openForRequest(ctx, request)
	if err != nil {
		return Contents{}, err
	}
	contents := Contents{IsSealed: found.isSealed, IsClean: found.isClean, Logs: map[record.ShardID]*ShardLog{}, floors: found.floors}
	if found.isSealed {
		contents.Sealed = &SealedLayout{found, extents}
	}
	extents = slices.DeleteFunc(slices.Clone(extents), func(extent Extent) bool { return !slices.Contains(request.Shards, extent.Shard) })
	reader := segmentReader{
		Stream: s, request: request, found: found, firstSequences: map[record.ShardID]Sequence{},
		results: make([]segmentResult, found.end-found.bound), keptBytes: map[record.ShardID]int64{},
	}
	for _, extent := range extents {
		reader.firstSequences[extent.Shard] = extent.First
	}
	for tailCount := Sequence(tailSegmentCount); len(extents) > 0; tailCount *= tailSegmentCount {
		if err := reader.readTails(ctx, extents, tailCount); err != nil {
			return Contents{}, err
		}
		extents = slices.DeleteFunc(extents, func(extent Extent) bool {
			first := max(request.selectFirst(extent, tailCount), found.bound)
			log := reader.collectLog(extent, first)
			contents.Logs[extent.Shard] = log
			return first == max(extent.First, found.bound) || first > extent.Last ||
				slices.ContainsFunc(log.Runs, func(run record.Run) bool { return run.Previous.Index <= request.HeldIndexes[extent.Shard] })
		})
	}
	return contents, nil
}

// segmentReader downloads each segment of one request at most once, and keeps what any of its shards may need.
type segmentReader struct {
	Stream
	request *Request
	found   layout
	// firstSequences has the start of each requested shard's extent.
	firstSequences map[record.ShardID]Sequence
	// results has an element for each segment of found.
	results []segmentResult
	// mutex guards keptBytes and the runs of results while segments are downloaded.
	mutex     sync.Mutex
	keptBytes map[record.ShardID]int64
}

type segmentResult struct {
	isRead bool
	runs   []ShardRun
	damage *record.Error
}

// readTails downloads the selected segments of extents that it has not read yet.
func (r *segmentReader) readTails(ctx context.Context, extents []Extent, tailCount Sequence) error {
	var offsets []Sequence
	var totalBytes int64
	for _, extent := range extents {
		for sequence := max(r.request.selectFirst(extent, tailCount), r.found.bound); sequence <= extent.Last; sequence++ {
			if offset := sequence - r.found.bound; !r.results[offset].isRead {
				r.results[offset].isRead, offsets = true, append(offsets, offset)
				totalBytes += r.found.segmentBytes[offset]
			}
		}
	}
	// A read claims about one window, so that a short one does not queue behind much of a long one.
	limit := min(r.request.Window.LimitBytes*int64(len(offsets))/max(totalBytes, 1)+1, maxParallelReads)
	return r.Client.Runtime.RunParallel(ctx, len(offsets), int(limit), func(ctx context.Context, index int) error {
		err := r.readRuns(ctx, r.found.bound+offsets[index])
		if errors.As(err, &r.results[offsets[index]].damage) {
			return nil
		}
		return err
	})
}

func (r *segmentReader) readRuns(ctx context.Context, sequence Sequence) error {
	ctx, cancel := context.WithCancel(bucket.WithAllocator(ctx, bufferpool.Get))
	defer cancel()
	windowed := r.Stream
	windowed.Client.Store = windowedStore{r.Client.Store, r.Client.Runtime, r.request, r.found.segmentBytes[sequence-r.found.bound], cancel}
	data, err := windowed.readSlot(ctx, sequence)
	if errors.Is(err, errCollected) {
		return nil
	}
	if err != nil {
		return err
	}
	defer bufferpool.Put(data)
	segment, err := r.decodeSlot(sequence, data)
	if err != nil {
		return err
	}
	for _, run := range segment.Runs {
		if first, isRequested := r.firstSequences[run.Shard]; isRequested && sequence >= first && run.End().Index >= r.request.HeldIndexes[run.Shard] {
			r.maybeKeepRun(&r.results[sequence-r.found.bound], run)
		}
	}
	return nil
}

// maybeKeepRun copies an admitted run, so that its segment's buffer can be reused.
func (r *segmentReader) maybeKeepRun(result *segmentResult, run ShardRun) {
	sizeBytes := shardlog.CountEntryBytes(run.Entries)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch keptBytes := r.keptBytes[run.Shard]; {
	case r.request.Admit == nil || r.request.Admit(run.Shard, sizeBytes):
		shardlog.DetachEntries(run.Entries)
		result.runs, r.keptBytes[run.Shard] = append(result.runs, run), keptBytes+sizeBytes
	case keptBytes > 0:
		for index := range r.results {
			r.results[index].runs = slices.DeleteFunc(r.results[index].runs, func(other ShardRun) bool { return other.Shard == run.Shard })
		}
		if delete(r.keptBytes, run.Shard); r.request.OnDrop != nil {
			r.request.OnDrop(run.Shard, keptBytes)
		}
	}
}

// collectLog returns what the segments of extent hold of its shard, from the sequence first on.
func (r *segmentReader) collectLog(extent Extent, first Sequence) *ShardLog {
	log := &ShardLog{End: extent.End, Durable: extent.Durable}
	for sequence := first; sequence <= extent.Last; sequence++ {
		result := &r.results[sequence-r.found.bound]
		log.Damage = cmp.Or(log.Damage, result.damage)
		for _, run := range result.runs {
			if run.Shard == extent.Shard {
				log.Runs = append(log.Runs, run.Run)
			}
		}
	}
	return log
}
