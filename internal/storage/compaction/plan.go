package compaction

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/dedupe"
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
	// metadataBatchCount bounds the tables whose metadata a plan holds at once.
	metadataBatchCount = 16
)

// partitioner divides the key space into ranges with about tableBytes of input each.
type partitioner struct {
	tableBytes, sampleBytes int64
	samples                 []sample
	// pendingBytes is the input since the last sample.
	pendingBytes int64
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
	if p.pendingBytes += sizeBytes; p.pendingBytes >= p.sampleBytes {
		p.samples, p.pendingBytes = append(p.samples, sample{key.Clone(), p.pendingBytes}), 0
	}
}

func (p *partitioner) addRows(rows row.Iterator) {
	// Iterators over memory do not fail.
	for next, _ := rows.Next(); next != nil; next, _ = rows.Next() {
		p.add(&next.Key, estimateRowBytes(next))
	}
}

func (p *partitioner) addTable(metadata *table.Metadata, bounds *row.Range) {
	// The directory has no index by size, so accounts are weighed one by one. Otherwise a table of
	// deleted accounts, which has no blocks, would count as empty.
	p.addRows(metadata.IterateAccounts(bounds))
	span := reader.NewSpan(metadata, bounds)
	for index := span.Start; index < span.End; index++ {
		key := metadata.GetLastKey(index)
		p.add(&key, int64(metadata.GetLocation(index).StoredBytes))
	}
}

// createSteps returns steps of equal size that cover the bounds of the rules.
func (p *partitioner) createSteps(source *input) []*Step {
	slices.SortStableFunc(p.samples, func(a, b sample) int { return a.key.Compare(&b.key) })
	totalBytes := p.pendingBytes
	for _, next := range p.samples {
		totalBytes += next.sizeBytes
	}
	stepBytes := totalBytes/(totalBytes/p.tableBytes+1) + p.sampleBytes
	last := &Step{InputBytes: p.pendingBytes, input: source, bounds: source.rules.getBounds()}
	steps := []*Step{last}
	for index, next := range p.samples {
		last.InputBytes += next.sizeBytes
		if last.InputBytes >= stepBytes && index+1 < len(p.samples) && next.key.Compare(&last.bounds.Start) > 0 {
			last.bounds.End = next.key
			last = &Step{input: source, bounds: row.Range{Start: next.key, End: row.Everything.End}}
			steps = append(steps, last)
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
		source.requests = append(source.requests, dedupe.NewRows(frozen.Requests(), rules.HorizonMs))
		totalBytes += frozen.SizeBytes()
	}
	if totalBytes <= tableBytes {
		return []*Step{{InputBytes: totalBytes, input: source, bounds: rules.getBounds()}}
	}
	p := newPartitioner(tableBytes, len(memtables))
	for index, sorted := range source.memtables {
		p.addRows(source.requests[index].Iterate(&row.Everything))
		p.addRows(sorted.Iterate(&row.Everything, true))
	}
	return p.createSteps(source)
}

// PlanMerge returns the steps that merge adjacent runs into one.
func PlanMerge(source *reader.Source, runs []manifest.Run, rules Rules, tableBytes int64) ([]*Step, error) {
	shared, bounds, tables := &input{rules: rules, runs: runs}, rules.getBounds(), slices.Concat(runs...)
	if totalBytes := tables.SizeBytes(); totalBytes <= tableBytes {
		return []*Step{{InputBytes: totalBytes, input: shared, bounds: bounds}}, nil
	}
	p := newPartitioner(tableBytes, len(runs))
	if err := visitMetadata(source, tables, func(metadata *table.Metadata) { p.addTable(metadata, &bounds) }); err != nil {
		return nil, err
	}
	return p.createSteps(shared), nil
}

// visitMetadata calls visit for each table in order, with few tables in memory at a time.
func visitMetadata(source *reader.Source, tables []*table.Info, visit func(*table.Metadata)) error {
	for batch := range slices.Chunk(tables, metadataBatchCount) {
		loaded, err := source.LoadMetadata(batch...)
		if err != nil {
			return err
		}
		for _, metadata := range loaded {
			visit(metadata)
		}
		source.Close()
	}
	return nil
}

// PlanErasure returns a step for each table of m that has bytes of a deleted account. Together
// they remove the account's name too, since its deletion has nothing to hide once they are applied.
func PlanErasure(source *reader.Source, m *manifest.Manifest) ([]*Step, error) {
	tables := slices.Concat(m.Runs...)
	withDeletions := slices.DeleteFunc(slices.Clone(tables), func(info *table.Info) bool { return info.MaxDeletionIndex <= m.ErasedIndex })
	rules := Rules{deletions: map[string]uint64{}}
	var deleted []string
	err := visitMetadata(source, withDeletions, func(metadata *table.Metadata) {
		accounts := metadata.IterateAccounts(&row.Everything)
		for next, _ := accounts.Next(); next != nil; next, _ = accounts.Next() {
			if next.DeletionIndex > max(m.ErasedIndex, rules.deletions[string(next.Account)]) {
				deleted = append(deleted, string(next.Account))
				rules.deletions[deleted[len(deleted)-1]] = next.DeletionIndex
			}
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(deleted)
	selectCovered := func(info *table.Info) []string {
		start, _ := slices.BinarySearch(deleted, string(info.First.Account))
		end, _ := slices.BinarySearch(deleted, string(row.GetSuccessor(info.Last.Account)))
		return deleted[start:end]
	}
	var steps []*Step
	tables = slices.DeleteFunc(tables, func(info *table.Info) bool { return len(selectCovered(info)) == 0 })
	err = visitMetadata(source, tables, func(metadata *table.Metadata) {
		info := metadata.Info
		if slices.ContainsFunc(selectCovered(info), func(name string) bool {
			var account row.Row
			return metadata.FindAccount([]byte(name), &account) && account.Revision.Index <= rules.deletions[name]
		}) {
			single := &input{rules: rules, runs: []manifest.Run{{info}}}
			steps = append(steps, &Step{InputBytes: info.SizeBytes(), Replaces: info.ID, input: single, bounds: info.GetRange()})
		}
	})
	return steps, err
}
