package row

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A version row keeps a record or tombstone that a later write has replaced. Its key is
//
//	(account, MaxName, collection 0 name 0 ^replacement's index, replacement's epoch, ^own index, is tombstone)
//
// so an account's versions follow its records, where no list or export meets them. They are in the
// order of the records, and the newest first. The version of a tombstone is no tombstone itself, since
// it is not garbage.

// versionSuffixBytes is the size of what follows the names in a version row's name.
const versionSuffixBytes = 8 + 4 + 8 + 1

// IsVersion reports whether k is the key of a version row.
func (k *Key) IsVersion() bool { return len(k.Collection) == 1 && k.Collection[0] == MaxName[0] }

// GetFirstVersionKey returns a key just before the versions of the record k.
func (k *Key) GetFirstVersionKey() Key {
	name := make([]byte, 0, len(k.Collection)+len(k.Name)+2+versionSuffixBytes)
	return Key{k.Account, MaxName, append(append(append(append(name, k.Collection...), 0), k.Name...), 0)}
}

// GetVersionKey returns the key of the version row for r, which the write at replacement has replaced.
func (r *Row) GetVersionKey(replacement record.Position) Key {
	key := r.GetFirstVersionKey()
	key.Name = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key.Name, ^replacement.Index),
		uint32(replacement.Epoch))
	key.Name = codec.AppendBool(binary.BigEndian.AppendUint64(key.Name, ^r.Revision.Index), r.IsTombstone)
	return key
}

// ParseVersionKey is the inverse of GetVersionKey. The result aliases k. A malformed name has no replacement.
func (k *Key) ParseVersionKey() (original Key, replacement record.Position) {
	collection, rest, _ := bytes.Cut(k.Name, []byte{0})
	name, suffix, _ := bytes.Cut(rest, []byte{0})
	if len(suffix) == versionSuffixBytes {
		replacement = record.Position{
			Epoch: record.Epoch(binary.BigEndian.Uint32(suffix[8:])), Index: ^binary.BigEndian.Uint64(suffix),
		}
	}
	return Key{k.Account, collection, name}, replacement
}

// GetOriginal returns the row that the version row r keeps, and the revision that replaced it.
func (r *Row) GetOriginal() (original Row, replacement record.Position) {
	key, replacement := r.ParseVersionKey()
	return Row{
		Key: key, Value: r.Value, Revision: r.Revision, ExpiresAtMs: r.ExpiresAtMs,
		IsTombstone: bytes.HasSuffix(r.Name, []byte{1}),
	}, replacement
}

// FullMerger is an ascending Merge that also returns the replaced rows of each key, the newest first.
// An input may itself have several rows of a record, if another input has a newer one.
type FullMerger struct {
	merger Merger
	// replacement is the revision of the previous row if an older row of its key, previousKey, may follow.
	replacement record.Position
	previousKey Key
}

// NewFullMerger returns the merger of inputs.
func NewFullMerger(inputs []Iterator) *FullMerger {
	return &FullMerger{merger: Merger{unstarted: inputs, heap: make([]cursor, 0, len(inputs))}}
}

// Next returns a row like Iterator.Next, and the revision that has replaced it, or zero.
func (f *FullMerger) Next() (next *Row, replacement record.Position, err error) {
	m := &f.merger
	if m.unstarted != nil {
		err = m.start()
	} else if len(m.heap) > 0 {
		err = m.advance(0)
	}
	if err != nil || len(m.heap) == 0 {
		return nil, replacement, err
	}
	next = m.heap[0].row
	if !f.replacement.IsZero() && next.Compare(&f.previousKey) == 0 {
		replacement, f.replacement = f.replacement, next.Revision
		return next, replacement, nil
	}
	f.replacement = (record.Position{})
	if f.absorbDeletions(next, 0) {
		f.replacement = next.Revision
		f.previousKey.Set(&next.Key)
	}
	return next, replacement, nil
}

// absorbDeletions gives newest the highest DeletionIndex among the rows of its key below the heap's
// element parent, and reports whether there are any.
func (f *FullMerger) absorbDeletions(newest *Row, parent int) (hasOlder bool) {
	heap := f.merger.heap
	for child := 2*parent + 1; child < min(2*parent+3, len(heap)); child++ {
		if heap[child].row.Compare(&newest.Key) == 0 {
			newest.DeletionIndex, hasOlder = max(newest.DeletionIndex, heap[child].row.DeletionIndex), true
			f.absorbDeletions(newest, child)
		}
	}
	return hasOlder
}

// SortVersions sorts rows by key, and those of one key the newest first.
func SortVersions(rows []Row) {
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(a.Compare(&b.Key), b.Revision.Compare(a.Revision)) })
}

// IterateSlice returns the sorted rows that are within bounds.
func IterateSlice(rows []Row, bounds *Range) Iterator {
	search := func(key *Key) int {
		return sort.Search(len(rows), func(index int) bool { return rows[index].Compare(key) >= 0 })
	}
	return &sliceIterator{rows: rows[search(&bounds.Start):search(&bounds.End)]}
}

type sliceIterator struct {
	rows []Row
	// current is a copy, which the caller may change.
	current Row
}

func (i *sliceIterator) Next() (*Row, error) {
	if len(i.rows) == 0 {
		return nil, nil
	}
	i.current, i.rows = i.rows[0], i.rows[1:]
	return &i.current, nil
}
