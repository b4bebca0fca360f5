package history

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// writeOverheadBytes covers what an entry of ReadWrites has beside its account, its key and its value.
const writeOverheadBytes = record.EntryHeaderBytes + record.EntryTimeBytes + record.MaxCollectionBytes + 32

// Merge is consecutive intervals that can become one.
type Merge struct {
	Inputs   []manifest.Interval
	Timeline Timeline
}

// SelectMerge returns the first two or more of candidates whose writes take at most maxBytes together, or else no
// inputs. Stored sizes do not bound that, and ReadWrites holds a whole interval. None of the first skippedCount
// candidates fits with the next one.
func SelectMerge(
	source *reader.Source, candidates []manifest.Interval, maxBytes int64,
) (merge Merge, skippedCount int, err error) {
	// The source retains what this reads, for the passes below.
	tables := (&manifest.History{Intervals: candidates}).ListTables()
	loaded, err := source.LoadMetadataForPass(&row.Everything, tables...)
	if err != nil {
		return Merge{}, 0, err
	}
	var totalBytes int64
	end := 0
	for ; end < len(candidates); end++ {
		tableCount := len(slices.Concat(candidates[end].Runs...))
		sizeBytes := boundWriteBytes(loaded[:tableCount])
		loaded = loaded[tableCount:]
		if totalBytes += sizeBytes; totalBytes > maxBytes {
			if end-skippedCount > 1 {
				break
			}
			skippedCount, totalBytes = end, sizeBytes
		}
	}
	if end-skippedCount < 2 {
		return Merge{}, skippedCount, nil
	}
	merge.Inputs = candidates[skippedCount:end]
	for index := range merge.Inputs {
		timeline, err := ReadTimeline(source, &merge.Inputs[index])
		if err != nil {
			return Merge{}, 0, err
		}
		merge.Timeline.extend(timeline)
	}
	return merge, skippedCount, nil
}

// boundWriteBytes returns an upper bound of the result of ReadWrites for the tables of an interval. Each entry repeats
// names that a table stores once.
func boundWriteBytes(tables []*table.Metadata) (sizeBytes int64) {
	for _, metadata := range tables {
		accounts, maxAccountBytes, writeCount := metadata.IterateAccounts(&row.Everything), 0, metadata.Info.RowCount
		for next, _ := accounts.Next(); next != nil; next, _ = accounts.Next() {
			maxAccountBytes = max(maxAccountBytes, len(next.Account))
			if next.DeletionIndex != 0 {
				writeCount++
			}
		}
		sizeBytes += reader.NewSpan(metadata, &row.Everything).DecodedBytes() +
			writeCount*int64(maxAccountBytes+writeOverheadBytes)
	}
	return sizeBytes
}
