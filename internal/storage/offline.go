package storage

import (
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Checkpointer writes the log of a shard that has no owner as tables, of the newest format and for the smallest
// node. It drops no history and no request. The same fields and entries always give the same objects.
type Checkpointer struct {
	// Manifest is replaced by each checkpoint. The caller stores the last.
	Manifest *manifest.Manifest
	// The tables get the numbers after LastTableNumber.
	LastTableNumber uint64
	// UntimedEndUs is a time after all writes of format version 1.
	UntimedEndUs int64
	StoreTable   func(info *table.Info, object []byte) error
}

// AddEntries writes one checkpoint of entries, which must directly follow that of Manifest.
func (c *Checkpointer) AddEntries(entries []record.Entry) error {
	previous, next, memtables := c.Manifest, *c.Manifest, indexEntries(entries)
	end, interval := advanceCheckpoint(previous.Checkpoint, memtables)
	next.Checkpoint, next.Epoch, next.Sequence = end, max(next.Epoch, end.Position.Epoch), next.Sequence+1
	advanceSource(&next, memtables)

	config := Config{MemtableLimitBytes: 1}.withDefaults()
	hasWrite := interval.EndIndex > 0
	rules := compaction.Rules{
		CoveredIndex: previous.Checkpoint.Position.Index, KeepsVersions: hasWrite, HasSeekableVersions: true,
	}
	steps := compaction.PlanCheckpoint(memtables, rules, int64(config.TableBytes))
	output, err := pipeline.EncodeCheckpoint(steps, func() pipeline.TableOptions {
		c.LastTableNumber++
		id := table.ID{Shard: next.Shard, Epoch: next.Epoch, Number: c.LastTableNumber}
		return pipeline.TableOptions{ID: id, BlockBytes: config.BlockBytes, Version: table.Version4}
	}, c.StoreTable)
	if err != nil {
		return err
	}
	interval.Runs = output.ListRuns()
	next.ReplaceRuns(0, 0, interval.Runs)
	if hasWrite {
		next.History.Append(interval)
	}
	if next.History.StartTimeUs == 0 && slices.ContainsFunc(entries, isUntimedWrite) {
		next.History.StartTimeUs = c.UntimedEndUs
	}
	_, err = next.EncodeValidated(manifest.Change{Previous: previous, Outputs: slices.Concat(interval.Runs...)})
	if err == nil {
		c.Manifest = &next
	}
	return err
}

func isUntimedWrite(entry record.Entry) bool {
	return entry.Kind() == record.EntryWrite && entry.TimeUs() == 0
}

func indexEntries(entries []record.Entry) []*memtable.Memtable {
	builder := memtableBuilder{maxBytes: math.MaxInt64}
	for _, entry := range entries {
		builder.addEntry(entry)
	}
	return builder.listMemtables()
}
