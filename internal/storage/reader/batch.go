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

// maxBatchLookupCount bounds the memory of a Batch, and keeps what it loads within a processor's cache.
const maxBatchLookupCount = 64

// Batch searches the metadata for several reads at once, so that their misses of the processor's caches overlap. It
// changes no result. One thread adds the reads of each view in turn, calls Prefetch, runs the reads, and calls Reset.
// Until then the views and the names must stay unchanged and on that thread. The zero Batch is empty.
type Batch struct {
	// lookups and targets have an element for each key or account.
	lookups  []batchLookup
	targets  []target
	probes   []probe
	searches []memtableSearch
}

type batchLookup struct {
	view *View
	// needsTables is false once memtables or mergedRows are expected to suffice. Otherwise the lookup has probes.
	needsTables bool
	probes      row.Interval
	// mergedKey is meaningful if mayHaveMergedRows.
	mayHaveMergedRows bool
	mergedKey         cache.Key
	merged            *mergedRows
}

type memtableSearch struct {
	memtable.SearchPrefetcher
	lookupIndex int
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
		if l := b.addLookup(v, bounds.GetOrigin(query.Reverse), false); l != nil {
			b.addSearches(v, &bounds.Start)
			b.addSearches(v, &bounds.End)
			l.mayHaveMergedRows = query.Reverse
		}
	}
}

// AddKey adds the lookup of v.FindRecord or v.FindRecordRevision.
func (b *Batch) AddKey(v *View, key *row.Key) {
	if l := b.addLookup(v, key, true); l != nil {
		b.addSearches(v, key)
		l.mayHaveMergedRows = true
	}
}

// AddAccount adds the lookup of v.FindRevision.
func (b *Batch) AddAccount(v *View, account []byte) {
	if len(v.Memtables) == 0 {
		b.addLookup(v, &row.Key{Account: account}, false)
	}
}

// addLookup returns nil if b is full.
func (b *Batch) addLookup(v *View, key *row.Key, isKeyLookup bool) *batchLookup {
	index := len(b.lookups)
	if index == maxBatchLookupCount {
		return nil
	}
	if v.batch != b {
		v.batch, v.batchIndexes.Start = b, index
	}
	v.batchIndexes.End = index + 1
	b.lookups = append(b.lookups, batchLookup{view: v, needsTables: v.Manifest != nil && !v.hidesTables()})
	b.targets = append(b.targets, target{key: *key, isKeyLookup: isKeyLookup})
	if v.Manifest != nil {
		prefetch.Load(&v.Manifest.Shard)
		prefetch.Load(&v.Manifest.Runs)
	}
	return &b.lookups[index]
}

// addSearches adds to the last lookup.
func (b *Batch) addSearches(v *View, key *row.Key) {
	for index := range v.Memtables {
		b.searches = append(b.searches, memtableSearch{lookupIndex: len(b.lookups) - 1})
		b.searches[len(b.searches)-1].Start(&v.Memtables[index], key)
	}
}

// Prefetch takes a Source that cannot block, and reads only its memory cache.
func (b *Batch) Prefetch(s *Source) {
	if s.cache == nil {
		return
	}
	b.searchMemtables()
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
	b.prefetchBlocks(s)
}

func (b *Batch) searchMemtables() {
	for hasNextStep := true; hasNextStep; {
		hasNextStep = false
		for index := range b.searches {
			hasNextStep = b.searches[index].Step() || hasNextStep
		}
	}
	for index := range b.searches {
		if search := &b.searches[index]; search.IsLikelyFound() && b.targets[search.lookupIndex].isKeyLookup {
			b.lookups[search.lookupIndex].needsTables = false
		}
	}
}

func (b *Batch) findMergedRows(s *Source) {
	for index := range b.lookups {
		l, key := &b.lookups[index], &b.targets[index].key
		if l.needsTables {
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

// prefetchBlocks loads the cache's entries of the blocks at the targets' keys.
func (b *Batch) prefetchBlocks(s *Source) {
	for index := range b.probes {
		if p := &b.probes[index]; p.needsBlock {
			blockIndex := p.partition.SearchCandidates(p.candidates, &b.targets[p.targetIndex].key)
			if p.needsBlock = blockIndex < p.partition.Count(); p.needsBlock {
				p.cacheKey.Offset = p.partition.GetLocation(blockIndex).Offset
				s.cache.Prefetch(p.cacheKey)
			}
		}
	}
	for index := range b.probes {
		if p := &b.probes[index]; p.needsBlock {
			s.cache.PrefetchEntry(p.cacheKey)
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
	clear(b.searches)
	*b = Batch{b.lookups[:0], b.targets[:0], b.probes[:0], b.searches[:0]}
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
