package reader

import (
	"bytes"
	"math/bits"
	"sort"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A first page with random keys takes a few records from every run, and so two blocks of each. For a collection that is
// listed often, the memory cache therefore keeps the highest records of all runs together. That takes a fraction of the
// blocks' memory, and a list then searches no table. Writes change nothing, since a list adds the memtables.
// See journal/decisions/merged-rows.md.
const (
	// mergedRows have the records of a hot section, up to maxMergedBytes.
	maxMergedBytes = 48 << 10
	// recentListCount lists without mergedRows pass in about a second on a busy worker.
	recentListCount = 2048
	// mergedAdmissionInterval has the purpose of blockAdmissionInterval.
	mergedAdmissionInterval = 5
	// One in mergedHitInterval lists reads the tables nevertheless, or the disk cache would take them for unread.
	mergedHitInterval = 61
)

// manifestVersion identifies the content of a shard's tables.
type manifestVersion struct {
	epoch      record.Epoch
	sequence   uint64
	checkpoint record.Position
}

func getManifestVersion(m *manifest.Manifest) manifestVersion {
	return manifestVersion{m.Epoch, m.Sequence, m.Checkpoint.Position}
}

// mergedRows has the highest records that the tables of one manifest have of a collection. It is immutable.
type mergedRows struct {
	version             manifestVersion
	account, collection []byte
	// rows is in descending order. With isComplete, the tables have no other record of the collection.
	rows       []mergedRow
	isComplete bool
	// data has the account, the collection, and each row's name and value.
	data []byte
}

// mergedRow has its name in mergedRows.data from start to valueStart.
type mergedRow struct {
	revision               record.Position
	expiresAtMs            int64
	start, valueStart, end uint32
}

func (m *mergedRows) getName(index int) []byte {
	return m.data[m.rows[index].start:m.rows[index].valueStart]
}

func (m *mergedRows) getSizeBytes() int64 {
	return int64(cap(m.data) + cap(m.rows)*int(unsafe.Sizeof(mergedRow{})))
}

// split divides bounds, which are within the collection, into the keys that m covers and the lower ones.
func (m *mergedRows) split(bounds row.Range) (covered, rest row.Range) {
	covered, rest = bounds, bounds
	switch {
	case m.isComplete:
		rest.End = rest.Start
	case len(m.rows) == 0:
		covered.Start = covered.End
	default:
		lowest := row.Key{Account: m.account, Collection: m.collection, Name: m.getName(len(m.rows) - 1)}
		covered = bounds.Intersect(&row.Range{Start: lowest, End: bounds.End})
		rest = bounds.Intersect(&row.Range{Start: bounds.Start, End: lowest})
	}
	return covered, rest
}

// countRowsFrom returns the number of rows whose name is at least name.
func (m *mergedRows) countRowsFrom(name []byte) int {
	if len(m.rows) == 0 || bytes.Compare(m.getName(0), name) < 0 {
		return 0
	}
	return sort.Search(len(m.rows), func(index int) bool { return bytes.Compare(m.getName(index), name) < 0 })
}

// iterate returns the rows within bounds, which are within the collection, in descending order.
func (m *mergedRows) iterate(bounds *row.Range) mergedIterator {
	return mergedIterator{
		merged: m, current: row.Row{Key: row.Key{Account: m.account, Collection: m.collection}},
		indexes: row.Interval{Start: m.countRowsFrom(bounds.End.Name), End: m.countRowsFrom(bounds.Start.Name)},
	}
}

type mergedIterator struct {
	merged  *mergedRows
	indexes row.Interval
	current row.Row
}

func (i *mergedIterator) Next() (*row.Row, error) {
	if i.indexes.IsEmpty() {
		return nil, nil
	}
	next, data := &i.merged.rows[i.indexes.TakeNext(false)], i.merged.data
	i.current.Name, i.current.Value = data[next.start:next.valueStart], data[next.valueStart:next.end]
	i.current.Revision, i.current.ExpiresAtMs = next.revision, next.expiresAtMs
	return &i.current, nil
}

// mergingState is the part of a loopState that decides about mergedRows and builds them.
type mergingState struct {
	// recentLists has hashes of collections, each at its remainder.
	recentLists     [recentListCount]uint32
	hits, admission sampler
	rows            []mergedRow
	data            []byte
}

// admitCollection notes a list of the collection with hash, and reports whether that should get mergedRows.
func (m *mergingState) admitCollection(hash uint64, hasFreeMemory bool) bool {
	slot, check := &m.recentLists[hash%recentListCount], uint32(hash>>32)
	isRepeated := *slot == check
	*slot = check
	return isRepeated && (hasFreeMemory || m.admission.selectOne(mergedAdmissionInterval))
}

// findMergedRows returns those of a QueryRecords, or nil. A first page builds them if its collection has had any, or
// was listed a short time ago.
func (v *View) findMergedRows(s *Source, query *record.Query) *mergedRows {
	m := v.Manifest
	if !query.Reverse || s.canBlock() || s.cache == nil || m == nil || len(m.Runs) == 0 || v.hidesTables() {
		return nil
	}
	hash := xxhash.Sum64(query.Account) ^ bits.RotateLeft64(xxhash.Sum64(query.Collection), 32)
	key, state := cache.GetShardKey(m.Shard, hash), &s.loop.merging
	found, isPresent := s.cache.Get(key).(*mergedRows)
	if isPresent && found.version == getManifestVersion(m) && bytes.Equal(found.account, query.Account) &&
		bytes.Equal(found.collection, query.Collection) {
		if state.hits.selectOne(mergedHitInterval) {
			return nil
		}
		s.hitCounter.CountHits(1)
		return found
	}
	isFirstPage := len(query.Key)+len(query.Start)+len(query.End) == 0
	if query.KeysOnly || !isFirstPage || !isPresent && !state.admitCollection(hash, s.cache.HasFreeMemory()) {
		return nil
	}
	built := s.mergeRows(m, query.Account, query.Collection)
	s.cache.TryReplace(key, built, built.getSizeBytes())
	return built
}

// mergeRows ends at whatever the caches lack or would take long, and leaves that and any failure to the list itself.
func (s *Source) mergeRows(m *manifest.Manifest, account, collection []byte) *mergedRows {
	state, remainingBytes := &s.loop.merging, s.loop.remainingBytes
	state.rows, state.data = state.rows[:0], append(append(state.data[:0], account...), collection...)
	isComplete := state.appendRows(s, &View{Manifest: m}, getCollectionRange(account, collection))
	// An attempt that has used up the allowance must not send the list to a task.
	s.loop.remainingBytes = remainingBytes
	data := bytes.Clone(state.data)
	return &mergedRows{
		version: getManifestVersion(m), rows: append([]mergedRow(nil), state.rows...), isComplete: isComplete,
		account: data[:len(account)], collection: data[len(account):][:len(collection)], data: data,
	}
}

// appendRows appends the highest records of tables within bounds, and reports whether those are all.
func (m *mergingState) appendRows(s *Source, tables *View, bounds row.Range) (isComplete bool) {
	layers, err := tables.appendLayers(nil, s, &bounds.End)
	if err != nil {
		return false
	}
	c := &scan{
		source: s, layers: layers, bounds: bounds, isReverse: true, expectedRowCount: table.MaxHotRecordCount,
		defersValues: true,
	}
	rows, skippedCount := c.open(nil), 0
	for len(m.rows) < table.MaxHotRecordCount && skippedCount < minEmptyRangeRowCount {
		next, err := rows.Next()
		switch {
		case next == nil:
			return err == nil
		case next.IsTombstone:
			skippedCount++
			continue
		case next.Loader.LoadValue() != nil || len(m.data)+len(next.Name)+len(next.Value) > maxMergedBytes:
			return false
		}
		start := uint32(len(m.data))
		m.data = append(append(m.data, next.Name...), next.Value...)
		m.rows = append(m.rows,
			mergedRow{next.Revision, next.ExpiresAtMs, start, start + uint32(len(next.Name)), uint32(len(m.data))})
	}
	return false
}
