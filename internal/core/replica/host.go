// Package replica is the replication protocol: the logs of a node's shards, commit, epoch change,
// and the decision of what to flush. It is a deterministic state machine without I/O.
//
// For each shard a process is the owner, a recovering owner, a follower, a witness, a former
// replica that still holds entries, or nothing. The cluster map alone decides which. The rules
// that make commit and recovery intersect are in package quorum.
package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/histogram"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task"
)

// Limits bounds a Host's memory.
type Limits struct {
	// BufferBytes bounds the unflushed entries of owned shards. Those of other shards may take
	// twice as much.
	BufferBytes int64
	// FollowerLogBytes is the size beyond which followers drop durable entries. A takeover is
	// then slower, because it must fetch them.
	FollowerLogBytes int64
	// SegmentBytes is the amount of new entries that triggers a flush early.
	SegmentBytes int64
	// BackfillBytes is how much of the durable log a follower is sent. One that lacks more skips
	// to the durable point, and a checkpoint closes its gap.
	BackfillBytes int64
	// TransferBytes bounds the entries in one fetch, and the backlog of a link.
	TransferBytes int64
	// StreamReadBytes bounds the segments that recoveries download at once.
	StreamReadBytes int64
}

// Config connects a Host to the rest of the node.
type Config struct {
	Self     clustermap.Incarnation
	Limits   Limits
	Executor task.Executor
	// Bucket must retry without a bound.
	Bucket bucket.Client
	Peers  *peer.Table
	Stream *logstream.Writer
	Engine *storage.Engine
	// HasHeapRoom, unless nil, reports whether the process has the memory for a write.
	HasHeapRoom func(sizeBytes int) bool
	Logger      *slog.Logger
}

// Stats are a Host's cumulative measurements.
type Stats struct {
	WriteResults, ReadResults   [record.CodeCount]uint64
	CommitLatency, RecoveryTime histogram.Histogram
	FollowerFlushCount          uint64
	MarkCount                   uint64
	// MarkedTime sums the time that followers of owned shards were marked.
	MarkedTime time.Duration
	// HedgeCount counts the times that an owner turned to its witnesses.
	HedgeCount uint64
	// The bytes are those of the entries sent to followers, to witnesses, and to close followers' gaps.
	AppendBytes, HedgeBytes, BackfillBytes uint64
	// BucketAnswerCount counts the times that this process stored its answers in the bucket.
	BucketAnswerCount uint64
}

// shard is what this process holds of one shard.
type shard struct {
	id     record.ShardID
	config clustermap.Config
	log    shardLog
	// durable is the highest known durable point: an entry that was committed and flushed, with all
	// its predecessors, by the owner of its own epoch. The log contains it.
	durable    record.Position
	checkpoint record.Checkpoint
	// submittedIndex is the last index that needs no flush by this process: it is durable, or in
	// one of this process's segments.
	submittedIndex uint64
	marks          []storedMarks

	// At most one of owner and recovery is set.
	owner    *owner
	recovery *recovery
	parked   []parkedRequest
	// parkedBytes sums the payloads of parked.
	parkedBytes int64
}

func (s *shard) getHeader() header { return header{s.id, s.config.Epoch} }

// Host runs the protocol for all shards of one process. All methods run on the event loop.
type Host struct {
	Stats Stats

	Config
	current *clustermap.Map
	// shards is indexed by ID, and nil where this process holds nothing. held lists the rest.
	shards []*shard
	held   []*shard

	admission admission
	flusher   flusher
	chunks    chunkPool
	// dirty owners have something to send, and blocked ones wait for a link's backlog to drain.
	dirty          []*owner
	blocked        []*blockedLink
	indexer        indexer
	latenessChecks queue[latenessCheck]
	streamReads    []*streamRead
	streamWindow   logstream.Window

	isStopped   bool
	needsReport bool
	heldBytes   int64
	entryBuffer []record.Entry
	pageBuffer  []byte
}

// NewHost returns a Host that holds nothing. The caller then passes it the map with AdoptMap.
func NewHost(config Config, shardCount int) *Host {
	return &Host{
		Config: config, shards: make([]*shard, shardCount), streamWindow: logstream.Window{LimitBytes: config.Limits.StreamReadBytes},
		chunks: chunkPool{maxCount: int(config.Limits.FollowerLogBytes / 8 / chunkBytes)},
	}
}

// AdoptMap moves every shard to its configuration in current. From here on the process takes no
// part in older epochs.
func (h *Host) AdoptMap(current *clustermap.Map) {
	h.current = current
	h.held = h.held[:0]
	for index := range current.Shards {
		entry := &current.Shards[index]
		h.Stream.Release(record.ShardID(index), entry.CheckpointedThrough())
		isParticipant := entry.Current().HasParticipant(h.Self)
		if h.shards[index] == nil && isParticipant {
			h.shards[index] = &shard{id: record.ShardID(index)}
		}
		s := h.shards[index]
		if s == nil {
			continue
		}
		h.adoptShard(s, entry)
		if isParticipant || !s.log.end.IsZero() || len(s.marks) > 0 {
			h.held = append(h.held, s)
		} else {
			h.shards[index] = nil
		}
	}
	h.needsReport = true
}

func (h *Host) adoptShard(s *shard, entry *clustermap.Shard) {
	isNewEpoch := entry.Current().Epoch != s.config.Epoch
	s.config = *entry.Current()
	s.marks = slices.DeleteFunc(s.marks, func(marks storedMarks) bool { return marks.epoch < entry.DurableEpoch })
	isOwner := s.config.Owner() == h.Self && !h.isStopped
	if isNewEpoch {
		s.recovery = nil
		if s.owner != nil && (!isOwner || !h.maybeContinueOwnership(s, entry)) {
			h.endOwnership(s)
		}
	}
	if !s.config.HasReplica(h.Self) && s.log.end.Epoch < entry.DurableEpoch {
		s.resetLog(record.Position{})
		s.checkpoint = record.Checkpoint{}
	}
	switch {
	case !isOwner:
		h.dispatchParked(s)
	case s.recovery != nil:
		h.advanceRecovery(s)
	case s.owner == nil:
		h.beginRecovery(s)
	}
}

// resetLog replaces the log with an empty one that starts at the durable point base.
func (s *shard) resetLog(base record.Position) {
	s.log, s.durable, s.submittedIndex = newShardLog(base), base, base.Index
}

// HandleFrame processes a protocol message. An error means that the payload is malformed.
func (h *Host) HandleFrame(from *peer.Link, frameType wire.FrameType, payload []byte) error {
	d := codec.NewDecoder(payload)
	target := readHeader(&d)
	if d.Failed() || int(target.shard) >= len(h.shards) {
		return codec.ErrMalformed
	}
	s := h.shards[target.shard]
	if s == nil {
		if frameType != wire.FrameLogQuery && frameType != wire.FrameFetch {
			return nil
		}
		s = &shard{id: target.shard, config: *h.current.Shards[target.shard].Current()}
	}
	if target.epoch != s.config.Epoch {
		return nil
	}
	return h.dispatchFrame(s, from, frameType, &d)
}

func (h *Host) dispatchFrame(s *shard, from *peer.Link, frameType wire.FrameType, d *codec.Decoder) error {
	switch frameType {
	case wire.FrameAppend:
		if message := readAppend(d, h.entryBuffer); d.Finish() == nil {
			h.entryBuffer = message.run.Entries
			h.handleAppend(s, from, &message)
		}
	case wire.FrameAppendReply:
		if message := readAppendReply(d); d.Finish() == nil && s.owner != nil {
			h.handleAppendReply(s.owner, from, &message)
		}
	case wire.FrameLogQuery:
		from.Send(wire.FrameLogAnswer, s.describeLog().appendTo)
	case wire.FrameLogAnswer:
		if message := readLogAnswer(d); d.Finish() == nil && s.recovery != nil {
			h.handleLogAnswer(s, from, &message)
		}
	case wire.FrameFetch:
		if message := readFetch(d); d.Finish() == nil {
			h.handleFetch(s, from, &message)
		}
	case wire.FrameFetchReply:
		if message := readFetch(d); d.Finish() == nil && s.recovery != nil {
			h.handleFetchReply(s, from, &message)
		}
	case wire.FrameMark:
		if message := readMark(d); d.Finish() == nil {
			h.handleMark(s, from, &message)
		}
	case wire.FrameMarkReply:
		if message := readMark(d); d.Finish() == nil && s.owner != nil {
			h.handleMarkReply(s.owner, from, &message)
		}
	default:
		return fmt.Errorf("frame type %d is unknown", frameType)
	}
	return d.Finish()
}

// HandleConnected resends what an earlier connection of link may have lost.
func (h *Host) HandleConnected(link *peer.Link) {
	for _, s := range h.held {
		switch {
		case s.recovery != nil:
			h.sendQueries(s, link)
		case s.owner != nil:
			h.resendTo(s.owner, link)
		}
	}
}

// Tick runs the timers that need no better resolution than the node's tick.
func (h *Host) Tick(clusterTimeMs int64) {
	h.admission.clusterTimeMs = clusterTimeMs
	for _, s := range h.held {
		switch {
		case s.owner != nil:
			h.tickOwner(s.owner)
		case s.recovery != nil:
			h.tickRecovery(s)
		}
		h.expireParked(s)
	}
	h.limitFollowerLogs()
	h.tickFlush()
}

// Advance ends an iteration of the event loop: it sends what the iteration's events produced, so
// that one write to each peer carries the messages of all shards. It returns the time at which it
// must be called again, if that is before limit.
func (h *Host) Advance(limit time.Duration) time.Duration {
	h.startStreamReads()
	isIndexing := h.indexInherited()
	limit = h.runLatenessChecks(limit)
	h.sendAppends()
	h.maybeFlushEarly()
	if isIndexing {
		return h.Executor.Now()
	}
	return limit
}

// Stop ends the process's part in every epoch: it accepts, commits, confirms and marks no more,
// and flushes all that it holds. It still answers new owners.
func (h *Host) Stop() {
	h.isStopped = true
	for _, s := range h.held {
		s.recovery = nil
		if s.owner != nil {
			h.endOwnership(s)
		}
		h.dispatchParked(s)
	}
}

// SetWriteRefusal makes the process refuse every new write with failure, until it is called with nil.
func (h *Host) SetWriteRefusal(failure *record.Error) { h.admission.refusal = failure }

// ListFailures returns the recoveries whose last attempt failed.
func (h *Host) ListFailures() (failures []status.Failure) {
	for _, s := range h.held {
		if s.recovery != nil && s.recovery.failure != nil {
			failures = append(failures, status.Failure{Job: status.JobRecovery, Shard: int(s.id), Message: s.recovery.failure.Message, RefusesWrites: true})
		}
	}
	return failures
}
