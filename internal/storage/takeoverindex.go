package storage

import (
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/memtable"
)

// memtableBuilder indexes consecutive entries without a Shard, and so on any thread.
type memtableBuilder struct {
	maxBytes int64
	// frozen is in log order, and indexed. active is nil until it has an entry.
	frozen []*memtable.Memtable
	active *memtable.Memtable
}

func (b *memtableBuilder) addEntry(entry record.Entry) {
	if b.active == nil {
		b.active = new(memtable.Memtable)
	}
	switch entry.Kind() {
	case record.EntryWrite:
		write := entry.Write()
		request := dedupe.DescribeWrite(entry.Position(), &write)
		b.active.Add(entry, &request, write.OperationCount)
	case record.EntryRejection, record.EntryCheck:
		b.active.Add(entry, new(dedupe.DescribeRejection(entry)), 0)
	default:
		b.active.Add(entry, nil, 0)
	}
	if b.active.IsFull() || b.active.SizeBytes() >= b.maxBytes {
		b.active.Index()
		b.frozen, b.active = append(b.frozen, b.active), nil
	}
}

// listMemtables indexes all entries, and returns their memtables in log order.
func (b *memtableBuilder) listMemtables() []*memtable.Memtable {
	if b.active == nil {
		return b.frozen
	}
	b.active.Index()
	return append(b.frozen, b.active)
}

// TakeoverIndex holds the memtables of a shard that this node may come to own, so that its takeover need not index the
// log. It starts no task and serves nothing. Until Open, all its memory is the caller's: it takes no part of
// MemtableLimitBytes and causes no checkpoint, and the caller discards it by dropping the reference.
type TakeoverIndex struct {
	engine     *Engine
	shard      record.ShardID
	base       record.Checkpoint
	indexBytes atomic.Int64

	// mutex guards the remaining fields. Only Open can contend for it, and then waits for one Apply.
	mutex     sync.Mutex
	isOpen    bool
	memtables memtableBuilder
	applied   record.Position
	// timeUs is the last commit time.
	timeUs                    int64
	entryBytes, deletionBytes int64
	// statefulWrites affect more of a Shard than its memtables: the deletions of accounts, the first write, and the
	// first with a commit time.
	statefulWrites []record.Entry
}

// NewTakeoverIndex returns a TakeoverIndex for the entries after base, which is as for Engine.Open.
func (e *Engine) NewTakeoverIndex(shard record.ShardID, base record.Checkpoint) *TakeoverIndex {
	return &TakeoverIndex{
		engine: e, shard: shard, base: base, applied: base.Position, timeUs: base.TimeUs,
		memtables: memtableBuilder{maxBytes: int64(e.config.TableBytes)},
	}
}

// CountIndexBytes returns the memory beside that of the entries. It is 0 for a nil TakeoverIndex.
func (b *TakeoverIndex) CountIndexBytes() int64 {
	if b == nil {
		return 0
	}
	return b.indexBytes.Load()
}

// Apply adds the next entries of the log, which need not be committed, and keeps references to them. It may run in a
// task. After Open it does nothing.
func (b *TakeoverIndex) Apply(entries []record.Entry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isOpen {
		return
	}
	for _, entry := range entries {
		b.memtables.addEntry(entry)
		b.applied, b.timeUs = entry.Position(), max(b.timeUs, entry.TimeUs())
		b.entryBytes += int64(len(entry))
		if entry.Kind() == record.EntryWrite {
			b.noteWrite(entry)
		}
	}
	sizeBytes := b.deletionBytes - b.entryBytes
	for _, indexed := range b.memtables.listMemtables() {
		sizeBytes += indexed.SizeBytes()
	}
	b.indexBytes.Store(sizeBytes)
}

func (b *TakeoverIndex) noteWrite(entry record.Entry) {
	count := len(b.statefulWrites)
	if write := entry.Write(); write.DeleteAccount {
		b.deletionBytes += estimateDeletionBytes(write.Account)
	} else if count > 0 && (entry.TimeUs() == 0 || b.statefulWrites[count-1].TimeUs() != 0) {
		return
	}
	b.statefulWrites = append(b.statefulWrites, entry)
}

// Open is Engine.Open, followed by Apply of the TakeoverIndex's entries. Those end at applied.
func (b *TakeoverIndex) Open(
	epoch record.Epoch, onCheckpoint func(record.Checkpoint),
) (_ *Shard, applied record.Position) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isOpen = true
	s := b.engine.Open(b.shard, epoch, b.base, onCheckpoint)
	s.frozen, s.active = b.memtables.frozen, b.memtables.active
	s.engine.pressure.appliedBytes += b.entryBytes
	// The node's index cannot free one shard's requests, so they enter it only now, and only those of the log's
	// last seconds: clients retry the writes that were in flight.
	minTimeMs := b.timeUs/1000 - minEvictedAge.Milliseconds()
	for _, indexed := range b.memtables.listMemtables() {
		s.noteDirty()
		s.addMemtableBytes(indexed.SizeBytes())
		s.evaluator.InheritRequests(indexed.Requests(), minTimeMs)
		if last := indexed.GetLastSource(); last != nil {
			s.maybeNoteSource(last)
		}
	}
	for _, entry := range b.statefulWrites {
		s.applied, s.timeUs = entry.Position(), max(s.timeUs, entry.TimeUs())
		s.noteInheritedWrite(entry.TimeUs())
		s.maybeNoteDeletion(new(entry.Write()))
	}
	s.applied, s.timeUs = b.applied, b.timeUs
	return s, s.applied
}
