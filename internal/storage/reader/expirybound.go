package reader

import (
	"cmp"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxExpiringRecordCount bounds the records of an ExpiryBound.
	maxExpiringRecordCount = 1000
	// If more than maxExpiryLookupCount of them have expired, a scan replaces their lookups.
	maxExpiryLookupCount = 256
	// expiringRecordBytes is the memory of an expiringRecord without the bytes of its key.
	expiringRecordBytes = 96
)

// ExpiryBound says that no present record of an account that was written through the log index Index expires before
// FirstMs, of which 0 stands for never, except those that it lists. Later writes cannot make it wrong.
type ExpiryBound struct {
	Index   uint64
	FirstMs int64
	// records is ordered by expiry, and immutable once the bound is shared. Some may be deleted or replaced by now.
	records []expiringRecord
}

type expiringRecord struct {
	key         row.Key
	expiresAtMs int64
}

// CountRecordBytes returns the memory of the listed records.
func (b *ExpiryBound) CountRecordBytes() (sizeBytes int) {
	for index := range b.records {
		key := &b.records[index].key
		sizeBytes += expiringRecordBytes + len(key.Account) + len(key.Collection) + len(key.Name)
	}
	return sizeBytes
}

// splitRecords returns the records that expire by nowMs, and the others.
func (b *ExpiryBound) splitRecords(nowMs int64) (passed, later []expiringRecord) {
	count := sort.Search(len(b.records), func(index int) bool { return b.records[index].expiresAtMs > nowMs })
	return b.records[:count], b.records[count:]
}

// addRecord copies key. sortRecords must follow the last call.
func (b *ExpiryBound) addRecord(key *row.Key, expiresAtMs int64) {
	if b.FirstMs != 0 && expiresAtMs >= b.FirstMs {
		return
	}
	b.records = append(b.records, expiringRecord{key.Clone(), expiresAtMs})
	if len(b.records) > 2*maxExpiringRecordCount {
		b.sortRecords()
	}
}

// sortRecords keeps the records that expire first, and lowers FirstMs to cover the others.
func (b *ExpiryBound) sortRecords() {
	compare := func(first, second expiringRecord) int {
		return cmp.Or(cmp.Compare(first.expiresAtMs, second.expiresAtMs), first.key.Compare(&second.key))
	}
	slices.SortFunc(b.records, compare)
	b.records = slices.CompactFunc(b.records, func(first, second expiringRecord) bool {
		return compare(first, second) == 0
	})
	if len(b.records) > maxExpiringRecordCount {
		b.FirstMs = table.SelectFirstExpiry(b.FirstMs, b.records[maxExpiringRecordCount].expiresAtMs)
	}
	if b.FirstMs != 0 {
		b.records, _ = b.splitRecords(b.FirstMs - 1)
	}
	b.records = slices.Clone(b.records)
}

// findDueRecords is task code. It returns the present records of the candidates' keys within bounds that have expired.
func (w *pageWriter) findDueRecords(candidates []expiringRecord, bounds *row.Range) ([]expiringRecord, error) {
	found := slices.DeleteFunc(slices.Clone(candidates), func(candidate expiringRecord) bool {
		return candidate.key.Compare(&bounds.Start) < 0 || candidate.key.Compare(&bounds.End) >= 0
	})
	if len(found) == 0 {
		return nil, nil
	}
	// A copy keeps the views of reads on the loop from escaping to the heap.
	view := *w.view
	groups := slices.Collect(slices.Chunk(found, (len(found)+lookupParallelism-1)/lookupParallelism))
	err := w.source.RunParallel(len(groups), func(source *Source, groupIndex int) (err error) {
		for index := 0; index < len(groups[groupIndex]) && err == nil; index++ {
			candidate := &groups[groupIndex][index]
			_, candidate.expiresAtMs, err = view.FindRecordRevision(source, &candidate.key)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(found, func(present expiringRecord) bool {
		return present.expiresAtMs == 0 || present.expiresAtMs > w.Query.NowMs
	}), nil
}
