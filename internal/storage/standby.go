package storage

import "github.com/wuhollow/qshard/internal/format/record"

// Standby holds the memtables of a shard that this node may come to own, so that its takeover need not index the
// log. It starts no task and serves nothing. Until Open, all its memory is the caller's: it takes no part of
// MemtableLimitBytes and causes no checkpoint, and the caller discards it by dropping the reference.
type Standby struct {
	shard      *Shard
	entryBytes int64
	// firstWrite is nil until an entry is a write.
	firstWrite record.Entry
}

// NewStandby returns a Standby for the entries after base, which is as for Engine.Open.
func (e *Engine) NewStandby(shard record.ShardID, base record.Checkpoint) *Standby {
	s := e.newShard(shard, base)
	s.isStandby = true
	return &Standby{shard: s}
}

// GetSpan returns the position of the base, and that of the last applied entry.
func (b *Standby) GetSpan() (base, end record.Position) {
	return b.shard.base.Position, b.shard.applied
}

// CountIndexBytes returns the memory beside that of the entries. It is 0 for a nil Standby.
func (b *Standby) CountIndexBytes() int64 {
	if b == nil {
		return 0
	}
	return b.shard.memtableBytes - b.entryBytes + b.shard.erasures.schedule.SizeBytes()
}

// Apply adds the next entries of the log, which need not be committed. It keeps references to them.
func (b *Standby) Apply(entries []record.Entry) {
	e := b.shard.engine
	defer func(deletionBytes int64) { e.deletionBytes = deletionBytes }(e.deletionBytes)
	for _, entry := range entries {
		b.shard.Apply(entry)
		b.entryBytes += int64(len(entry))
		if b.firstWrite == nil && entry.Kind() == record.EntryWrite {
			b.firstWrite = entry
		}
	}
}

// Open is Engine.Open, followed by Apply of the Standby's entries.
func (b *Standby) Open(epoch record.Epoch, onCheckpoint func(record.Checkpoint)) *Shard {
	s, e := b.shard, b.shard.engine
	s.isStandby = false
	s.open(epoch, onCheckpoint)
	e.memtableBytes += s.memtableBytes
	e.pressure.appliedBytes += b.entryBytes
	e.deletionBytes += s.erasures.schedule.SizeBytes()
	if s.memtableBytes == 0 {
		return s
	}
	// The node's index cannot free one shard's requests, so they enter it only now, and only those of the log's
	// last seconds: clients retry the writes that were in flight.
	minTimeMs := s.timeUs/1000 - minEvictedAge.Milliseconds()
	for _, frozen := range s.frozen {
		s.evaluator.InheritRequests(frozen.Requests(), minTimeMs)
	}
	if s.active != nil {
		s.evaluator.InheritRequests(s.active.Requests(), minTimeMs)
	}
	// The delay of the first checkpoint counts from the takeover, not from the indexing.
	s.startCheckpointAge()
	if b.firstWrite != nil {
		s.limitCheckpointAge(b.firstWrite.TimeUs())
	}
	return s
}
