package storage

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// prefixBatchCost is the index cost of one call, which bounds its delay of the event loop.
const prefixBatchCost = 10_000

// PrefixWriter checkpoints a durable prefix of a log that is too long for the node's memory. It is an ownership
// that serves nothing.
type PrefixWriter struct {
	shard     *Shard
	unapplied []record.Entry
	endIndex  uint64
}

// GetMemtableLimit returns Config.MemtableLimitBytes.
func (e *Engine) GetMemtableLimit() int64 { return e.config.MemtableLimitBytes }

// NewPrefixWriter is like Open. entries directly follow base, and must be durable.
func (e *Engine) NewPrefixWriter(
	shard record.ShardID, epoch record.Epoch, base record.Checkpoint, entries []record.Entry,
) *PrefixWriter {
	entries = trimAtStop(entries)
	return &PrefixWriter{
		shard: e.Open(shard, epoch, base, func(record.Checkpoint) {}), unapplied: entries,
		endIndex: base.Position.Index + uint64(len(entries)),
	}
}

// trimAtStop leaves in the log a stop entry that may still be in force, because tables have none.
func trimAtStop(entries []record.Entry) []record.Entry {
	count := len(entries)
	for index, entry := range slices.Backward(entries) {
		switch entry.Kind() {
		case record.EntryWrite, record.EntryRejection:
			return entries[:count]
		case record.EntryStop:
			count = index
		default:
		}
	}
	return entries[:count]
}

// Advance takes the next step. It returns the stored checkpoint once that covers the prefix, and until then nil.
func (w *PrefixWriter) Advance() (*record.Checkpoint, *record.Error) {
	s := w.shard
	if failure := cmp.Or(s.failure, s.getCorruption()); failure != nil {
		return nil, failure
	}
	if s.manifest != nil && !s.loads.isNeeded && s.getCoveredIndex() >= w.endIndex {
		return new(s.manifest.Checkpoint), nil
	}
	batch, _ := SelectIndexBatch(w.unapplied, prefixBatchCost)
	for _, entry := range batch {
		s.Apply(entry)
	}
	w.unapplied = w.unapplied[len(batch):]
	s.SetDurable(s.applied)
	s.RequestCheckpoint(w.endIndex)
	s.schedule(s.engine.executor.Now())
	return nil, nil
}

// Close ends the ownership and frees its memory.
func (w *PrefixWriter) Close() { w.shard.Close() }
