package storage

import "github.com/wuhollow/qshard/internal/format/record"

// Standby holds the memtables of a shard that this node is about to own, so that a planned takeover
// need not index the log. It starts no task and serves nothing. Its index counts against
// MemtableLimitBytes, but its entries are the caller's until Open. It must end with Open or Close.
type Standby struct {
	shard      *Shard
	entryBytes int64
}

// NewStandby returns a Standby for the entries after base, which is as for Engine.Open.
func (e *Engine) NewStandby(shard record.ShardID, base record.Checkpoint) *Standby {
	s := e.newShard(shard, base)
	s.delayMerges()
	return &Standby{shard: s}
}

// HasRoomForStandbys keeps half of the reserve for writes, since no checkpoint can free a Standby's memory.
func (e *Engine) HasRoomForStandbys() bool {
	return e.FreeBytes() > e.pressure.getReserveBytes(e.config.MemtableLimitBytes)/2
}

// GetSpan returns the position of the base, and that of the last applied entry.
func (b *Standby) GetSpan() (base, end record.Position) {
	return b.shard.base.Position, b.shard.applied
}

// Apply adds the next entries of the log, which need not be committed. It keeps references to them.
func (b *Standby) Apply(entries []record.Entry) {
	var sizeBytes int64
	for _, entry := range entries {
		b.shard.Apply(entry)
		sizeBytes += int64(len(entry))
	}
	b.entryBytes += sizeBytes
	b.shard.engine.memtableBytes -= sizeBytes
}

// Open is Engine.Open, followed by Apply of the Standby's entries.
func (b *Standby) Open(epoch record.Epoch, onCheckpoint func(record.Checkpoint)) *Shard {
	b.shard.engine.memtableBytes += b.entryBytes
	b.shard.open(epoch, onCheckpoint)
	return b.shard
}

// Close frees the index. Its request IDs expire as usual, and match no later ownership.
func (b *Standby) Close() { b.shard.engine.memtableBytes -= b.shard.memtableBytes - b.entryBytes }
