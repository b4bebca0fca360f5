package logstream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/histogram"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// maxPendingSegments bounds the PUTs in flight. A 4 s PUT at the shortest delay needs 9.
	maxPendingSegments = 16
	// extentBytes estimates the encoding of an extent, of a fragment without its entries, or of two directory rows.
	extentBytes = 40
)

// ErrSealed reports that the cluster has declared this process dead and sealed its stream.
var ErrSealed = errors.New("this process was declared dead and its log stream is sealed")

// WriterConfig configures a Writer.
type WriterConfig struct {
	// Stream's client must retry without a bound.
	Stream       Stream
	ShardCount   int
	TrimInterval time.Duration
	// BrownoutLatency is the PUT latency above which a brownout begins. 0 is DefaultBrownoutLatency.
	BrownoutLatency time.Duration
	// GetExpiry may be nil, and segments then never expire.
	GetExpiry func() Expiry
	// GetMap returns the adopted map, and tasks call it. It may be nil, and no entry is then obsolete.
	GetMap func() *clustermap.Map
	// LacksPermit, unless nil, reports whether a PUT would go without an expiry for lack of a map. Tasks call it.
	LacksPermit func() bool
	// OnFatal is called when the stream can no longer be written.
	OnFatal func(error)
	// OnDamage, unless nil, is called when an object of the stream is found missing or damaged. The
	// flushed entries are then safe only once they are checkpointed.
	OnDamage func()
	Logger   *slog.Logger
}

// Batch is the content of the next segment.
type Batch struct {
	Fragments []ShardFragment
	// DurablePoints has the durable point of the shard of each fragment.
	DurablePoints []record.Position
	SizeBytes     int64
	// OnFlushed runs once the segment and all before it are stored.
	OnFlushed func()
}

type pendingSegment struct {
	// overtakenAt is when a later PUT was seen to have ended in time, or 0.
	overtakenAt time.Duration
	submittedAt time.Duration
	onFlushed   func()
	isStored    bool
	object      bucket.ObjectInfo
	upload      bucket.UploadMonitor
}

type writtenFragment struct {
	sequence   Sequence
	first, end record.Position
}

// shardHistory lists a shard's fragments that are not known to be checkpointed.
type shardHistory struct {
	fragments    []writtenFragment
	end, durable record.Position
	// floor is the end of the released fragments, and storedFloor its value in the stored bound.
	floor, storedFloor record.Position
	// released has the fragments that are checkpointed, until their segments are gone. See settling.
	released []writtenFragment
	// lowest is the lowest position in released and fragments, or zero if both are empty.
	lowest record.Position
}

func (h *shardHistory) includePosition(position record.Position) {
	if h.lowest.IsZero() || h.lowest.IsAfter(position) {
		h.lowest = position
	}
}

// forgetFragments drops the released fragments whose segments, those below bound, are gone.
func (h *shardHistory) forgetFragments(bound Sequence) {
	h.released = slices.DeleteFunc(h.released, func(fragment writtenFragment) bool { return fragment.sequence < bound })
	h.lowest = record.Position{}
	for _, fragments := range [...][]writtenFragment{h.released, h.fragments} {
		for _, fragment := range fragments {
			h.includePosition(fragment.first)
		}
	}
}

// Writer appends to this process's own stream. It runs on the event loop.
type Writer struct {
	Policy
	// PutLatency measures segment PUTs.
	PutLatency histogram.Histogram

	config   WriterConfig
	executor task.Executor
	// pending holds the segments from flushedCount on.
	pending      []*pendingSegment
	flushedCount Sequence
	histories    []shardHistory
	// directories describes the submitted segments of the current group.
	directories []directory
	maintenance maintenance
	brownout    brownout
}

// NewWriter returns the Writer of an empty stream.
func NewWriter(config WriterConfig, executor task.Executor) *Writer {
	if config.GetExpiry == nil {
		config.GetExpiry = func() Expiry { return Expiry{} }
	}
	return &Writer{
		config: config, executor: executor, histories: make([]shardHistory, config.ShardCount),
		brownout: brownout{latency: cmp.Or(config.BrownoutLatency, DefaultBrownoutLatency)},
	}
}

// CanSubmit reports whether another PUT may start. One that has expired from the start may not, since the map that
// renews it can supersede its entries.
func (w *Writer) CanSubmit() bool {
	ctx := bucket.WithPriority(context.Background(), bucket.PriorityFlush)
	_, err := bucket.GetExpiry(w.config.Stream.Client.WithFixedExpiry(ctx))
	return err == nil && len(w.pending) < maxPendingSegments
}

// CountSegments returns how many segments should share a flush of sizeBytes, since each has only one connection.
// It leaves slots for the next flushes. flushBytes is the size at which the caller flushes early.
func (w *Writer) CountSegments(sizeBytes, flushBytes int64) int {
	count := 1 + sizeBytes/max(w.getTransferBytes(), min(2*flushBytes, undividedBytes))
	return max(min(int(count), (maxPendingSegments-len(w.pending))/2), 1)
}

// IsIdle reports whether every submitted segment is flushed.
func (w *Writer) IsIdle() bool { return len(w.pending) == 0 }

// GetPendingAge returns the age of the oldest PUT that is not flushed, or 0.
func (w *Writer) GetPendingAge() time.Duration {
	if w.IsIdle() {
		return 0
	}
	return w.executor.Now() - w.pending[0].submittedAt
}

// IsTooSlow reports whether a new write would miss its deadline, estimated from the last PUT and those in flight.
// Each write that a full link accepts before MaxUnflushedAge is reached must cross it up to three times.
func (w *Writer) IsTooSlow() bool {
	if w.HoldsAcknowledgements() && w.getLastLatency() > maxHeldLatency ||
		!w.HoldsAcknowledgements() && w.Policy.IsTooSlow() {
		return true
	}
	return slices.ContainsFunc(w.pending,
		func(segment *pendingSegment) bool { return !segment.isStored && segment.upload.IsLate.Load() })
}

// Submit starts the PUT of the next segment. It never gives up on it, because a gap would hide
// every later segment.
func (w *Writer) Submit(batch Batch) {
	segment := &Segment{
		Stream: w.config.Stream.ID, Sequence: w.flushedCount + Sequence(len(w.pending)),
		FlushedCount: w.flushedCount, Fragments: batch.Fragments,
	}
	if segment.Sequence%groupSegmentCount == 0 {
		w.directories = nil
	}
	expiry := w.config.GetExpiry()
	w.directories = append(w.directories, newDirectory(batch.Fragments, expiry.NowMs))
	segment.directories = w.directories
	for index, fragment := range batch.Fragments {
		history := &w.histories[fragment.Shard]
		history.fragments = append(history.fragments,
			writtenFragment{segment.Sequence, fragment.First(), fragment.End()})
		history.includePosition(fragment.First())
		history.end = record.MaxPosition(history.end, fragment.End())
		history.durable = record.MaxPosition(history.durable, batch.DurablePoints[index])
	}
	for shard := range w.histories {
		history := &w.histories[shard]
		if history.floor.IsAfter(history.storedFloor) {
			segment.Floors.raise(record.ShardID(shard), history.floor)
		}
		if !history.lowest.IsZero() {
			segment.LowestPositions = append(segment.LowestPositions,
				LowestPosition{record.ShardID(shard), history.lowest})
		}
		if len(history.fragments) > 0 {
			first, last := history.fragments[0].sequence, history.fragments[len(history.fragments)-1].sequence
			segment.Extents = append(segment.Extents,
				Extent{record.ShardID(shard), first, last, history.end, history.durable})
		}
	}
	pending := &pendingSegment{submittedAt: w.executor.Now(), onFlushed: batch.OnFlushed}
	pending.upload.MaxDuration = MaxUnflushedAge - maxOwnerDelay
	w.pending, w.maintenance.bytesSinceTrim = append(w.pending, pending), w.maintenance.bytesSinceTrim+batch.SizeBytes
	w.executor.Spawn(func(ctx context.Context) func() {
		// The size of a batch counts more for each entry than its encoding takes.
		elementCount := len(segment.Extents) + len(segment.Floors.Positions) +
			len(segment.Fragments) + len(segment.LowestPositions)
		for _, listed := range segment.directories {
			elementCount += len(listed.fragments)/2 + 1
		}
		buffer := bufferpool.Get(int(batch.SizeBytes) + elementCount*extentBytes)
		buffer = AppendSegment(buffer[:0], segment)
		object, err := w.storeSegment(bucket.WithUploadMonitor(ctx, &pending.upload), segment, buffer, expiry)
		bufferpool.Put(buffer)
		return func() { w.completePut(pending, object, err) }
	})
}

func (w *Writer) createSlot(ctx context.Context, sequence Sequence, data []byte) (object bucket.ObjectInfo, err error) {
	stream := w.config.Stream
	object = bucket.ObjectInfo{Key: getSlotKey(stream.ID, sequence), SizeBytes: int64(len(data))}
	object.ETag, err = stream.Client.Swap(bucket.WithPriority(ctx, bucket.PriorityFlush), object.Key, data, "")
	switch conflict, isConflict := errors.AsType[*bucket.ConflictError](err); {
	case !isConflict:
	case IsSeal(len(conflict.Current.Data)):
		err = ErrSealed
	case bytes.Equal(conflict.Current.Data, stream.encodeFiller(sequence)), isEarlierForm(conflict.Current.Data, data):
		// Checkpoints cover every entry of data, or an earlier attempt has stored them.
		object.SizeBytes, object.ETag, err = int64(len(conflict.Current.Data)), conflict.Current.ETag, nil
	}
	return object, err
}

func (w *Writer) completePut(segment *pendingSegment, object bucket.ObjectInfo, err error) {
	if err != nil {
		w.config.OnFatal(fmt.Errorf("flush: %w", err))
		return
	}
	segment.object = object
	segment.isStored = true
	latency := w.executor.Now() - segment.submittedAt
	w.recordPut(object.SizeBytes, latency)
	w.brownout.recordPut(segment.submittedAt, latency)
	w.PutLatency.Observe(latency)
	for len(w.pending) > 0 && w.pending[0].isStored {
		flushed := w.pending[0]
		w.pending = slices.Delete(w.pending, 0, 1)
		w.flushedCount++
		w.maintenance.segments = append(w.maintenance.segments, flushed.object)
		w.maintenance.submitTimes = append(w.maintenance.submitTimes, flushed.submittedAt)
		w.maintenance.settling.expiryTimes = append(w.maintenance.settling.expiryTimes,
			w.executor.Now()+w.config.GetExpiry().SettlingTime)
		flushed.onFlushed()
	}
}

// SealCleanly ends an idle stream. The process must hold no unflushed entry and accept no more.
func (w *Writer) SealCleanly(done func(error)) {
	sequence := w.flushedCount
	w.executor.Spawn(func(ctx context.Context) func() {
		_, err := w.createSlot(ctx, sequence, w.config.Stream.encodeSeal(true))
		return func() { done(err) }
	})
}

// Release records that the tables of shard make its entries through checkpointed redundant.
func (w *Writer) Release(shard record.ShardID, checkpointed record.Position) {
	history := &w.histories[shard]
	for len(history.fragments) > 0 && !history.fragments[0].end.IsAfter(checkpointed) {
		history.released = append(history.released, history.fragments[0])
		history.floor = record.MaxPosition(history.floor, history.fragments[0].end)
		history.fragments = history.fragments[1:]
	}
}
