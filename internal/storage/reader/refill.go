package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxRefillCount bounds the GETs and the memory that one rewrite of the heads spends on refills.
	maxRefillCount    = 512
	refillParallelism = 16
	refillChunkBytes  = 4 << 20
)

// CollectRefills reads the history of the collections within bounds whose heads the recent tables of m leave short.
// Whatever it cannot read it leaves out, which only costs later lists of that collection a GET.
func CollectRefills(s *Source, m *manifest.Manifest, bounds *row.Range) heads.Refills {
	view := &View{Manifest: m}
	var cutoffs []row.Key
	for _, collection := range listDeletingCollections(s, m, bounds) {
		if len(cutoffs) == maxRefillCount {
			break
		}
		key, isShort := view.findShortHead(s, getCollectionRange(collection.Account, collection.Collection))
		if isShort {
			cutoffs = append(cutoffs, key)
		}
	}
	pages := make([][]byte, len(cutoffs))
	_ = s.RunParallel(min(refillParallelism, len(cutoffs)), func(source *Source, index int) error {
		for ; index < len(cutoffs); index += refillParallelism {
			pages[index] = view.readRefill(source, &cutoffs[index])
			// No budget covers what these Sources retain.
			source.dropDecoded()
			source.dropFetched()
		}
		return nil
	})
	refills := heads.Refills{}
	for index, encoded := range pages {
		// A page this small has ended at its limit or at the lowest record.
		if page, err := record.ParsePage(encoded, nil); err == nil {
			refills[heads.GetRefillKey(&cutoffs[index])] = page.Rows
		}
	}
	return refills
}

// readRefill returns nil if the page below cutoff is unreadable or too large for a head. It measures the values by
// their keys first, because a page can have megabytes.
func (v *View) readRefill(s *Source, cutoff *row.Key) []byte {
	query := &record.Query{
		Kind: record.QueryRecords, Account: cutoff.Account, Collection: cutoff.Collection, End: cutoff.Name,
		Limit: heads.RefillRowCount, Reverse: true, KeysOnly: true,
	}
	request := Request{Query: query, Recorder: new(EmptyRangeRecorder), maxValueBytes: heads.MaxHeadBytes}
	if _, _, err := v.AppendPage(nil, s, request); err != nil {
		return nil
	}
	query.KeysOnly = false
	page, _, _ := v.AppendPage(nil, s, request)
	if len(page) > heads.MaxHeadBytes {
		return nil
	}
	return page
}

// listDeletingCollections returns the collections with a tombstone within bounds that the heads of m do not reflect.
func listDeletingCollections(s *Source, m *manifest.Manifest, bounds *row.Range) (collections []row.Key) {
	var tables []*table.Info
	for _, run := range m.Runs {
		tables = append(tables, run.FindTables(bounds)...)
	}
	for _, info := range tables {
		if len(m.Heads) == 0 || info.TombstoneBytes == 0 || !heads.IsRecent(m, info) {
			continue
		}
		loaded, err := s.LoadMetadata(info)
		if err != nil {
			continue
		}
		var last row.Key
		rows := s.StreamRows(loaded[0], refillChunkBytes)
		for next, _ := rows.Next(); next != nil; next, _ = rows.Next() {
			key := row.Key{Account: next.Account, Collection: next.Collection}
			isWithinBounds := next.Compare(&bounds.Start) >= 0 && next.Compare(&bounds.End) < 0
			if next.IsTombstone && isWithinBounds && key.Compare(&last) != 0 &&
				!bytes.Equal(key.Collection, row.MaxName) {
				last = key.Clone()
				collections = append(collections, last)
			}
		}
	}
	slices.SortFunc(collections, func(a, b row.Key) int { return a.Compare(&b) })
	return slices.CompactFunc(collections, func(a, b row.Key) bool { return a.Compare(&b) == 0 })
}

// findShortHead returns the key of a collection's cutoff row if too few records are above it.
func (v *View) findShortHead(s *Source, collection row.Range) (cutoffKey row.Key, isShort bool) {
	w := pageWriter{
		Request: Request{Query: &record.Query{KeysOnly: true}, Recorder: new(EmptyRangeRecorder)}, source: s, view: v,
		limit: table.MaxHeadRowCount,
	}
	resident, lowest, err := w.findResidentLayers(collection, true)
	if err != nil || !lowest.isPresent {
		return row.Key{}, false
	}
	err = w.writeLayers(resident, row.Range{Start: lowest.key, End: collection.End}, true)
	cutoffKey = lowest.key.Clone()
	cutoffKey.Name = cutoffKey.Name[:len(cutoffKey.Name)-1]
	return cutoffKey, err == nil && w.rowCount < w.limit
}
