// Package changelog serves the retained history of the shards that a node owns: their changes, and accounts as of a
// past time. Package history decodes the tables.
package changelog

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

var errStartUnstored = record.Errorf(record.CodeUnavailable, "the shard has yet to store the start of its history")

// Config configures a Node.
type Config struct {
	Executor task.Executor
	// NewSource returns the Source of a background task.
	NewSource func(context.Context, bucket.Priority) *reader.Source
	// GetTimeUs returns the commit time that a write would get now.
	GetTimeUs func() int64
	// CountExcessBytes returns the memory that the buffers of the engine take from writes.
	CountExcessBytes func() int64
	// MaxIntervalBytes and MaxTailBytes bound the loaded intervals and the tails of all shards.
	MaxIntervalBytes, MaxTailBytes int64
}

// Node holds what the change streams of all shards share. Its methods, and those of Shard, belong to the event loop.
type Node struct {
	config Config
	// intervals have memory, and those in queue wait for it.
	intervals, queue []*loadedInterval
	tailBytes        int64
}

// NewNode returns a Node without shards.
func NewNode(config Config) *Node { return &Node{config: config} }

// GetBufferBytes returns the memory of the tails and the loaded intervals.
func (n *Node) GetBufferBytes() int64 {
	sizeBytes := n.tailBytes
	for _, loaded := range n.intervals {
		sizeBytes += loaded.sizeBytes
	}
	return sizeBytes
}

// Store is the part of reads.Store that a Shard needs.
type Store interface {
	GetState() reads.State
	ResolveMissingTable(id table.ID, done func(*record.Error))
	DescribeFailure(error) *record.Error
}

// Shard serves the changes and the past states of one Store.
type Shard struct {
	node  *Node
	id    record.ShardID
	store Store
	reads *reads.Shard

	// With hasUntimedWrites, untimedEndUs is the History.StartTimeUs of a manifest that has none. A stored one
	// follows all untimed writes.
	untimedEndUs     int64
	hasUntimedWrites bool
	resolved         resolvedTime
	// timeWaiters has, for each time that a read is resolving, the other reads that wait for it.
	timeWaiters map[int64][]*reads.Task

	// intervals is the shard's part of Node.intervals and Node.queue.
	intervals []*loadedInterval
	// epochStarts has the results of listEpochStarts.
	epochStarts map[indexRange][]record.Position
	// tails is in log order.
	tails          []tail
	keepsTailUntil time.Duration
	// deletions has the sorted log indexes of each account's deletions above prunedIndex: of those applied
	// here, and with hasStoredDeletions of those in the tables too.
	deletions          map[string][]uint64
	prunedIndex        uint64
	hasStoredDeletions bool
}

// NewShard returns the Shard of store, whose current reads are served by current.
func (n *Node) NewShard(id record.ShardID, store Store, current *reads.Shard) *Shard {
	return &Shard{node: n, id: id, store: store, reads: current, untimedEndUs: n.config.GetTimeUs()}
}

// Close frees the tails.
func (s *Shard) Close() { s.Tick(math.MaxInt64) }

// NoteUntimedWrites starts the retained history after the writes of format version 1, which have no commit time.
func (s *Shard) NoteUntimedWrites() { s.hasUntimedWrites = true }

// NoteInheritedWrite takes the commit time of an earlier owner's write, or 0. All untimed writes precede all timed
// ones, because that upgrade stops all nodes.
func (s *Shard) NoteInheritedWrite(timeUs int64) {
	if timeUs == 0 {
		s.NoteUntimedWrites()
	} else {
		s.untimedEndUs = min(s.untimedEndUs, timeUs-1)
	}
}

// IsStartUnstored reports whether m lacks the history's start. The next owner may choose a later one, so
// no time is accepted yet.
func (s *Shard) IsStartUnstored(m *manifest.Manifest) bool {
	return m.History.StartTimeUs != s.GetStartTimeUs(m)
}

// GetStartTimeUs returns a time after which m retains every write.
func (s *Shard) GetStartTimeUs(m *manifest.Manifest) int64 {
	if s.hasUntimedWrites && m.History.StartTimeUs == 0 {
		return s.untimedEndUs
	}
	return m.History.StartTimeUs
}

// ReadStartTime calls done later with HistoryRange.CompleteAfterUs.
func (s *Shard) ReadStartTime(caller reads.Caller, done func(timeUs int64, failure *record.Error)) {
	var timeUs int64
	t := &reads.Task{Caller: caller, NeedsOwnManifest: true}
	t.Prepare = func() (reads.TableRead, *record.Error) {
		m := s.store.GetState().Manifest
		if s.IsStartUnstored(m) {
			return nil, errStartUnstored
		}
		timeUs = m.History.StartTimeUs
		return func(*reader.Source) error { return nil }, nil
	}
	t.Done = func(failure *record.Error) { done(timeUs, failure) }
	s.reads.StartTask(t, nil, record.DefaultQueryTimeout)
}

func (s *Shard) newExpiredError(m *manifest.Manifest) *record.Error {
	start := time.UnixMicro(s.GetStartTimeUs(m)).UTC().Format(time.RFC3339Nano)
	return record.Errorf(record.CodeCursorExpired, "shard %d retains only the history after %s", s.id, start)
}

// FindLastWrite returns the last EntryWrite among entries, or nil.
func FindLastWrite(entries []record.Entry) record.Entry {
	for _, entry := range slices.Backward(entries) {
		if entry.Kind() == record.EntryWrite {
			return entry
		}
	}
	return nil
}
