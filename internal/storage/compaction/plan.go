package compaction

import (
	"cmp"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// samplesPerTable makes each input err by at most this fraction of its share of a step.
	samplesPerTable = 8
	// rowOverheadBytes estimates the encoding of a row besides its names and value.
	rowOverheadBytes = 16
	// A plan holds the metadata of up to maxBatchCount tables within maxBatchBytes, or of minBatchCount tables if that
	// is no more than the size of one of them.
	minBatchCount, maxBatchCount = 16, 128
	maxBatchBytes                = 2 << 20
)

// partitioner divides the key space into ranges with about tableBytes of input each.
type partitioner struct {
	tableBytes, sampleBytes int64
	samples                 []inputSample
	// pendingBytes and pendingExtraBytes are the input since the last sample.
	pendingBytes, pendingExtraBytes int64
}

// inputSample also stands for extraBytes, which a step holds, but which do not count towards its end.
type inputSample struct {
	sample
	extraBytes int64
}

// sample stands for sizeBytes of one input that end at key.
type sample struct {
	key       row.Key
	sizeBytes int64
}

// estimateRowBytes returns the size of a row before compression. An account's name is
// stored about twice, in the directory and before its records.
func estimateRowBytes(next *row.Row) int64 {
	if next.IsAccount() {
		return int64(2*len(next.Account) + rowOverheadBytes)
	}
	return int64(len(next.Collection) + len(next.Name) + len(next.Value) + rowOverheadBytes)
}

func newPartitioner(tableBytes int64, inputCount int) *partitioner {
	return &partitioner{tableBytes: tableBytes, sampleBytes: tableBytes / int64(samplesPerTable*inputCount)}
}

func (p *partitioner) add(key *row.Key, sizeBytes int64) {
	p.pendingBytes += sizeBytes
	if p.pendingBytes >= p.sampleBytes {
		p.samples = append(p.samples, inputSample{sample{key.Clone(), p.pendingBytes}, p.pendingExtraBytes})
		p.pendingBytes, p.pendingExtraBytes = 0, 0
	}
}

func (p *partitioner) addRows(rows row.Iterator) (totalBytes int64) {
	// Iterators over memory do not fail.
	for next, _ := rows.Next(); next != nil; next, _ = rows.Next() {
		sizeBytes := estimateRowBytes(next)
		p.add(&next.Key, sizeBytes)
		totalBytes += sizeBytes
	}
	return totalBytes
}

func (p *partitioner) addTable(metadata *table.Metadata, bounds *row.Range) {
	// The directory has no index by size, so accounts are weighed one by one. Otherwise a table of
	// deleted accounts, which has no blocks, would count as empty.
	accountBytes := p.addRows(metadata.IterateAccounts(bounds))
	// The blocks share the rest of the metadata, which can exceed them. The larger of the two ends a step, so that
	// ordinary metadata makes no more tables, but the step reserves both.
	indexBytes := max(metadata.Info.MetadataBytes-accountBytes, 0) / int64(max(metadata.BlockCount(), 1))
	span := reader.NewSpan(metadata, bounds)
	for index := span.Start; index < span.End; index++ {
		key, blockBytes := metadata.GetLastKey(index), metadata.GetStoredBytes(index)
		p.pendingExtraBytes += min(blockBytes, indexBytes)
		p.add(&key, max(blockBytes, indexBytes))
	}
}

// createSteps returns steps of equal size that cover bounds.
func (p *partitioner) createSteps(source *input, bounds row.Range) []*Step {
	slices.SortStableFunc(p.samples, func(a, b inputSample) int { return a.key.Compare(&b.key) })
	totalBytes := p.pendingBytes
	for _, next := range p.samples {
		totalBytes += next.sizeBytes
	}
	stepBytes := totalBytes/(totalBytes/p.tableBytes+1) + p.sampleBytes
	last := &Step{InputBytes: p.pendingBytes + p.pendingExtraBytes, input: source, bounds: bounds}
	steps, weightBytes := []*Step{last}, p.pendingBytes
	for index, next := range p.samples {
		last.InputBytes, weightBytes = last.InputBytes+next.sizeBytes+next.extraBytes, weightBytes+next.sizeBytes
		if weightBytes >= stepBytes && index+1 < len(p.samples) &&
			next.key.Compare(&last.bounds.Start) > 0 && next.key.Compare(&bounds.End) < 0 {
			last.bounds.End = next.key
			last = &Step{input: source, bounds: row.Range{Start: next.key, End: bounds.End}}
			steps, weightBytes = append(steps, last), 0
		}
	}
	return steps
}

// PlanCheckpoint sorts frozen memtables and returns the steps that write them as one run.
func PlanCheckpoint(memtables []*memtable.Memtable, rules Rules, tableBytes int64) []*Step {
	source := &input{rules: rules}
	var totalBytes int64
	for _, frozen := range memtables {
		source.memtables = append(source.memtables, frozen.Sort())
		source.requests = append(source.requests,
			dedupe.NewRows(frozen.Requests(), rules.HorizonMs, rules.HasFullRequestKeys))
		source.sortedRows = append(source.sortedRows, dedupe.ListResultsRows(frozen.Entries()))
		totalBytes += frozen.SizeBytes()
	}
	if rules.KeepsVersions {
		var entries []record.Entry
		for index, frozen := range memtables {
			entries = append(entries, frozen.Entries()...)
			source.sortedRows = append(source.sortedRows, source.memtables[index].ListReplacedRows())
		}
		source.sortedRows = append(source.sortedRows, history.EncodeTimeline(entries))
	}
	if totalBytes <= tableBytes {
		return []*Step{{InputBytes: totalBytes, input: source, bounds: row.Everything}}
	}
	p := newPartitioner(tableBytes, len(memtables))
	for index, sorted := range source.memtables {
		p.addRows(source.requests[index].Iterate(&row.Everything))
		p.addRows(sorted.Iterate(&row.Everything, true))
	}
	for _, rows := range source.sortedRows {
		p.addRows(row.IterateSlice(rows, &row.Everything))
	}
	return p.createSteps(source, row.Everything)
}

// PlanHistoryMerge returns the step that writes what one checkpoint of the entries of merge would have written,
// but for the requests.
func PlanHistoryMerge(merge history.Merge, hasSeekableVersions bool) *Step {
	source := &input{rules: Rules{
		KeepsVersions: true, HasSeekableVersions: hasSeekableVersions, HorizonMs: math.MaxInt64,
	}}
	for _, interval := range merge.Inputs {
		source.runs = append(source.runs, interval.Runs...)
	}
	return &Step{
		InputBytes: slices.Concat(source.runs...).SizeBytes(), input: source, timeline: merge.Timeline.Encode(),
		bounds: row.Range{Start: row.Key{Account: []byte{0}}, End: row.Everything.End},
	}
}

// MergeRange selects the next part of a merge: the keys from Start on, with about SizeBytes of input.
type MergeRange struct {
	Start     row.Key
	SizeBytes int64
}

// selectTables returns the bounds of the range, and the tables of runs that overlap them.
func (r MergeRange) selectTables(runs []manifest.Run) (bounds row.Range, tables manifest.Run) {
	bounds = row.Range{Start: r.Start, End: row.Everything.End}
	for _, run := range runs {
		tables = append(tables, run.FindTables(&bounds)...)
	}
	slices.SortStableFunc(tables, func(a, b *table.Info) int { return a.Last.Compare(&b.Last) })
	for _, info := range tables {
		r.SizeBytes -= info.SizeBytes()
		if r.SizeBytes <= 0 && info.Last.Compare(&tables[len(tables)-1].Last) < 0 {
			bounds.End = info.GetRange().End
			break
		}
	}
	return bounds, slices.DeleteFunc(tables, func(info *table.Info) bool {
		return info.First.Compare(&bounds.End) >= 0
	})
}

// PlanMerge returns the steps that merge one range of adjacent runs, in key order.
func PlanMerge(source *reader.Source, runs []manifest.Run, rules Rules, tableBytes int64) ([]*Step, error) {
	keys := MergeRange{rules.Range.Start, cmp.Or(rules.Range.SizeBytes, math.MaxInt64)}
	if first := rules.getFirstKey(); keys.Start.Compare(&first) < 0 {
		keys.Start = first
	}
	shared := &input{rules: rules, runs: runs}
	bounds, tables := keys.selectTables(runs)
	if totalBytes := tables.SizeBytes(); totalBytes <= tableBytes {
		return []*Step{{InputBytes: totalBytes, input: shared, bounds: bounds}}, nil
	}
	p := newPartitioner(tableBytes, len(runs))
	err := visitMetadata(source, tables, func(metadata *table.Metadata) { p.addTable(metadata, &bounds) })
	if err != nil {
		return nil, err
	}
	return p.createSteps(shared, bounds), nil
}

// visitMetadata calls visit for each table in order, with few tables in memory at a time.
func visitMetadata(source *reader.Source, tables []*table.Info, visit func(*table.Metadata)) error {
	for len(tables) > 0 {
		count := countBatchTables(tables)
		loaded, err := source.LoadMetadata(tables[:count]...)
		if err != nil {
			return err
		}
		for _, metadata := range loaded {
			visit(metadata)
		}
		source.Close()
		tables = tables[count:]
	}
	return nil
}

func countBatchTables(tables []*table.Info) (count int) {
	var sizeBytes, largestTableBytes int64
	for ; count < min(len(tables), maxBatchCount); count++ {
		sizeBytes += tables[count].MetadataBytes
		largestTableBytes = max(largestTableBytes, tables[count].SizeBytes())
		if sizeBytes > maxBatchBytes && (count >= minBatchCount || sizeBytes > largestTableBytes) {
			break
		}
	}
	return count
}
