package reader

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A first page with random keys takes a few records from every run, and so two blocks of each. For a collection that is
// listed often, the memory cache therefore keeps the highest records of all runs together. That takes a fraction of the
// blocks' memory, and a list then searches no table, nor does the lookup of a key in their range. Writes change
// nothing, since each read adds the memtables. See journal/decisions/merged-rows.md.
const (
	// mergedRows have the records of a hot section, up to maxMergedBytes.
	maxMergedBytes = 48 << 10
	// recentListCount lists without mergedRows pass in about a second on a busy worker.
	recentListCount = 2048
	// mergedAdmissionInterval has the purpose of blockAdmissionInterval.
	mergedAdmissionInterval = 5
	// One in mergedHitInterval reads uses the tables nevertheless, or the disk cache would take them for unread.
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

// mergingState is the part of a loopState that decides about mergedRows and builds them.
type mergingState struct {
	// recentLists has hashes of collections, each at its remainder.
	recentLists     [recentListCount]uint32
	hits, admission sampler
	rows            encodedRows
}

// admitCollection notes a list of the collection with hash, and reports whether that should get mergedRows.
func (m *mergingState) admitCollection(hash uint64, hasFreeMemory bool) bool {
	slot, check := &m.recentLists[hash%recentListCount], uint32(hash>>32)
	isRepeated := *slot == check
	*slot = check
	return isRepeated && (hasFreeMemory || m.admission.selectOne(mergedAdmissionInterval))
}

func getMergedRowsKey(m *manifest.Manifest, account, collection []byte) cache.Key {
	return cache.GetShardKey(m.Shard, xxhash.Sum64(account)^bits.RotateLeft64(xxhash.Sum64(collection), 32))
}

func (v *View) canUseMergedRows(s *Source) bool {
	return !s.canBlock() && s.cache != nil && v.Manifest != nil && len(v.Manifest.Runs) > 0 && !v.hidesTables()
}

// isCurrent reports whether the rows are those of the collection in tables. It accepts a nil m.
func (m *mergedRows) isCurrent(tables *manifest.Manifest, account, collection []byte) bool {
	if m == nil {
		return false
	}
	m.prefetch()
	return m.version == getManifestVersion(tables) && bytes.Equal(m.account, account) &&
		bytes.Equal(m.collection, collection)
}

// takeMergedHit reports whether a read that mergedRows can serve should use them.
func (s *Source) takeMergedHit() bool {
	if s.loop.merging.hits.selectOne(mergedHitInterval) {
		return false
	}
	s.hitCounter.CountHits(1)
	return true
}

// findMergedRow reads the tables' record of key into dst. isKnown is false if that takes a search of the tables.
func (v *View) findMergedRow(s *Source, key *row.Key, dst *row.Row) (isFound, isKnown bool) {
	if !v.canUseMergedRows(s) {
		return false, false
	}
	found, _ := s.cache.Get(getMergedRowsKey(v.Manifest, key.Account, key.Collection)).(*mergedRows)
	if !found.isCurrent(v.Manifest, key.Account, key.Collection) || !found.covers(key.Name) || !s.takeMergedHit() {
		return false, false
	}
	count, isFound := found.countRowsFrom(key.Name)
	if isFound {
		found.readRow(count-1, dst)
	}
	return isFound, true
}

// findMergedRows returns those of a QueryRecords, or nil. A first page builds them if its collection has had any, or
// was listed a short time ago.
func (v *View) findMergedRows(s *Source, query *record.Query) *mergedRows {
	if !query.Reverse || !v.canUseMergedRows(s) {
		return nil
	}
	key := getMergedRowsKey(v.Manifest, query.Account, query.Collection)
	found, isPresent := s.cache.Get(key).(*mergedRows)
	if found.isCurrent(v.Manifest, query.Account, query.Collection) {
		if !s.takeMergedHit() {
			return nil
		}
		return found
	}
	isFirstPage := len(query.Key)+len(query.Start)+len(query.End) == 0
	if query.KeysOnly || !isFirstPage ||
		!isPresent && !s.loop.merging.admitCollection(uint64(key.Offset), s.cache.HasFreeMemory()) {
		return nil
	}
	built := s.mergeRows(v.Manifest, query.Account, query.Collection)
	s.cache.TryReplace(key, built, built.getSizeBytes())
	return built
}

// mergeRows ends at whatever the caches lack or would take long, and leaves that and any failure to the list itself.
func (s *Source) mergeRows(m *manifest.Manifest, account, collection []byte) *mergedRows {
	rows, remainingBytes := &s.loop.merging.rows, s.loop.remainingBytes
	rows.reset()
	isComplete := rows.addHighest(s, &View{Manifest: m}, getCollectionRange(account, collection))
	// An attempt that has used up the allowance must not send the list to a task.
	s.loop.remainingBytes = remainingBytes
	built := newMergedRows(getManifestVersion(m), account, collection, rows)
	built.isComplete = isComplete
	return built
}

// addHighest appends the highest records of tables within bounds, and reports whether those are all.
func (e *encodedRows) addHighest(s *Source, tables *View, bounds row.Range) (isComplete bool) {
	layers, err := tables.appendLayers(nil, s, &bounds.End)
	if err != nil {
		return false
	}
	c := &scan{
		source: s, layers: layers, bounds: bounds, isReverse: true, expectedRowCount: table.MaxHotRecordCount,
		defersValues: true,
	}
	rows, skippedCount := c.open(nil), 0
	for e.getCount() < table.MaxHotRecordCount && skippedCount < minEmptyRangeRowCount {
		next, err := rows.Next()
		switch {
		case next == nil:
			return err == nil
		case next.IsTombstone:
			skippedCount++
			continue
		case next.Loader.LoadValue() != nil || len(e.page)+len(next.Name)+len(next.Value) > maxMergedBytes:
			return false
		}
		e.add(next)
	}
	return false
}
