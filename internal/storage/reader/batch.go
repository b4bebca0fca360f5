package reader

import (
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// BatchReadCount is the best number of reads for a Batch. With more, the first evict what the last need from the
	// processor's cache.
	BatchReadCount = 8
	// maxBatchLookupCount bounds the memory of a Batch, since a write may have many conditions.
	maxBatchLookupCount = 4 * BatchReadCount
)

// Batch searches the metadata for several reads at once, so that their misses of the processor's caches overlap. It
// changes no result. One thread adds the reads of each view in turn, calls Prefetch, runs the reads, and calls Reset.
// Until then the views and the names must stay unchanged and on that thread. The zero Batch is empty.
type Batch struct {
	// lookups and targets have an element for each key or account.
	lookups []batchLookup
	targets []target
	probes  []probe
}

type batchLookup struct {
	view *View
	// needsTables is false if no run is visible, or mergedRows are expected to suffice. Otherwise there are probes.
	needsTables bool
	probes      row.Interval
	// mergedKey is meaningful if mayHaveMergedRows.
	mayHaveMergedRows bool
	mergedKey         cache.Key
	merged            *mergedRows
}

// AddQuery adds the first lookup of v.AppendPage.
func (b *Batch) AddQuery(v *View, query *record.Query) {
	switch query.Kind {
	case record.QueryRecord:
		b.AddKey(v, &row.Key{Account: query.Account, Collection: query.Collection, Name: query.Key})
	case record.QueryAccount:
		b.AddAccount(v, query.Account)
	case record.QueryRecords:
		bounds := getListRange(query)
		b.addLookup(v, &target{key: *bounds.GetOrigin(query.Reverse)}, query.Reverse)
	}
}

// AddKey adds the lookup of v.FindRecord or v.FindRecordRevision.
func (b *Batch) AddKey(v *View, key *row.Key) {
	b.addLookup(v, &target{key: *key, isKeyLookup: true}, true)
}

// AddAccount adds the lookup of v.FindRevision.
func (b *Batch) AddAccount(v *View, account []byte) {
	if len(v.Memtables) == 0 {
		b.addLookup(v, &target{key: row.Key{Account: account}}, false)
	}
}

// addLookup does nothing if b is full.
func (b *Batch) addLookup(v *View, t *target, mayHaveMergedRows bool) {
	index := len(b.lookups)
	if index == maxBatchLookupCount {
		return
	}
	if v.batch != b {
		v.batch, v.batchIndexes.Start = b, index
	}
	v.batchIndexes.End = index + 1
	b.lookups = append(b.lookups, batchLookup{view: v, mayHaveMergedRows: mayHaveMergedRows})
	b.targets = append(b.targets, *t)
	prefetch.LoadSlice(v.Memtables, 2*int(unsafe.Sizeof(memtable.Account{})))
	if v.Manifest != nil {
		prefetch.Load(&v.Manifest.Shard)
		prefetch.Load(&v.Manifest.Runs)
	}
}

// Prefetch takes a Source that cannot block, and reads only its memory cache.
func (b *Batch) Prefetch(s *Source) {
	if s.cache == nil {
		return
	}
	b.prefetchMemtables()
	b.findMergedRows(s)
	for index := range b.lookups {
		if l, t := &b.lookups[index], &b.targets[index]; l.needsTables {
			l.probes.Start = len(b.probes)
			b.probes = appendProbes(b.probes, l.view.Manifest, index)
			l.probes.End = len(b.probes)
			if t.isKeyLookup {
				t.keyHash = t.key.Hash()
			}
		}
	}
	s.resolveProbes(b.probes, b.targets)
	searchPartitions(b.probes, b.targets)
}

func (b *Batch) prefetchMemtables() {
	for _, prefetchPart := range [...]func(*memtable.Account){
		(*memtable.Account).PrefetchOrder, (*memtable.Account).PrefetchHighestRows,
	} {
		for index := range b.lookups {
			parts := b.lookups[index].view.Memtables
			for partIndex := range parts {
				prefetchPart(&parts[partIndex])
			}
		}
	}
}

func (b *Batch) findMergedRows(s *Source) {
	for index := range b.lookups {
		l, key := &b.lookups[index], &b.targets[index].key
		if l.needsTables = l.view.Manifest != nil && !l.view.hidesTables(); l.needsTables {
			prefetch.LoadSlice(l.view.Manifest.Runs, expectedRunCount*int(unsafe.Sizeof(manifest.Run{})))
		}
		if l.mayHaveMergedRows = l.mayHaveMergedRows && l.needsTables; l.mayHaveMergedRows {
			l.mergedKey = getMergedRowsKey(l.view.Manifest, key.Account, key.Collection)
			s.cache.Prefetch(l.mergedKey)
		}
	}
	for index := range b.lookups {
		if l := &b.lookups[index]; l.mayHaveMergedRows {
			s.cache.PrefetchEntry(l.mergedKey)
		}
	}
	for index := range b.lookups {
		if l := &b.lookups[index]; l.mayHaveMergedRows {
			if l.merged, _ = s.cache.Peek(l.mergedKey).(*mergedRows); l.merged != nil {
				prefetch.Load(l.merged)
			}
		}
	}
	for index := range b.lookups {
		if l := &b.lookups[index]; l.merged != nil && l.merged.version == getManifestVersion(l.view.Manifest) {
			l.merged.prefetch()
		} else {
			l.merged = nil
		}
	}
	for index := range b.lookups {
		if l, t := &b.lookups[index], &b.targets[index]; l.merged != nil {
			l.needsTables = t.isKeyLookup && !l.merged.covers(t.key.Name)
		}
	}
}

// Reset empties b, which then keeps no view, memtable or metadata in memory.
func (b *Batch) Reset() {
	for index := range b.lookups {
		v := b.lookups[index].view
		v.batch, v.batchIndexes = nil, row.Interval{}
	}
	clear(b.lookups)
	clear(b.targets)
	clear(b.probes)
	*b = Batch{b.lookups[:0], b.targets[:0], b.probes[:0]}
}

// findBatchedProbes returns the resolved probes of key, or nil.
func (v *View) findBatchedProbes(key *row.Key) []probe {
	for index := v.batchIndexes.Start; index < v.batchIndexes.End; index++ {
		l := &v.batch.lookups[index]
		if l.view == v && !l.probes.IsEmpty() && v.batch.targets[index].key.Compare(key) == 0 {
			return v.batch.probes[l.probes.Start:l.probes.End]
		}
	}
	return nil
}
