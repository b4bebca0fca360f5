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
//	(account, MaxName, collection 0 name 0 suffix)
//
// so an account's versions follow its records, where no list or export meets them, and are in the order of
// the records. The version of a tombstone is no tombstone itself, since it is not garbage.
//
// From cluster version 5 on, new versions are seekable. The suffix of one is
//
//	0, ^own index, ^replacement's index, replacement's epoch, is tombstone
//
// The others follow those of their record, and merges leave them as they are. Their suffix is
//
//	^replacement's index, replacement's epoch, ^own index, is tombstone
//
// That order allows no seek: a merge takes the replacement from the next run's last row of the record, so it
// is only an upper bound.

const (
	unseekableSuffixBytes = 8 + 4 + 8 + 1
	seekableSuffixBytes   = 1 + unseekableSuffixBytes
)

// IsVersion reports whether k is the key of a version row.
func (k *Key) IsVersion() bool { return len(k.Collection) == 1 && k.Collection[0] == MaxName[0] }

// GetFirstVersionKey returns a key just before the versions of the record k.
func (k *Key) GetFirstVersionKey() Key {
	name := make([]byte, 0, len(k.Collection)+len(k.Name)+2+seekableSuffixBytes)
	return Key{k.Account, MaxName, append(append(append(append(name, k.Collection...), 0), k.Name...), 0)}
}

// GetVersionSeekKey returns a key of the record k that follows its seekable versions after logIndex, and precedes
// all its other versions.
func (k *Key) GetVersionSeekKey(logIndex uint64) Key {
	key := k.GetFirstVersionKey()
	key.Name = binary.BigEndian.AppendUint64(append(key.Name, 0), ^logIndex)
	return key
}

// GetVersionKey returns the key of the version row for r, which the write at replacement has replaced.
func (r *Row) GetVersionKey(replacement record.Position, isSeekable bool) (key Key) {
	if isSeekable {
		key = r.GetVersionSeekKey(r.Revision.Index)
		key.Name = appendReplacement(key.Name, replacement)
	} else {
		key = r.GetFirstVersionKey()
		key.Name = binary.BigEndian.AppendUint64(appendReplacement(key.Name, replacement), ^r.Revision.Index)
	}
	key.Name = codec.AppendBool(key.Name, r.IsTombstone)
	return key
}

func appendReplacement(dst []byte, replacement record.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, ^replacement.Index),
		uint32(replacement.Epoch))
}

func readReplacement(data []byte) record.Position {
	return record.Position{
		Epoch: record.Epoch(binary.BigEndian.Uint32(data[8:])), Index: ^binary.BigEndian.Uint64(data),
	}
}

func (k *Key) splitVersionKey() (original Key, suffix []byte) {
	collection, rest, _ := bytes.Cut(k.Name, []byte{0})
	name, suffix, _ := bytes.Cut(rest, []byte{0})
	return Key{k.Account, collection, name}, suffix
}

// IsSeekableVersion reports whether the key k of a version row sorts by the version's own log index.
func (k *Key) IsSeekableVersion() bool {
	_, suffix := k.splitVersionKey()
	return len(suffix) == seekableSuffixBytes
}

// ParseVersionKey is the inverse of GetVersionKey. The result aliases k. A malformed name has no replacement.
func (k *Key) ParseVersionKey() (original Key, replacement record.Position) {
	original, suffix := k.splitVersionKey()
	switch len(suffix) {
	case seekableSuffixBytes:
		replacement = readReplacement(suffix[1+8:])
	case unseekableSuffixBytes:
		replacement = readReplacement(suffix)
	}
	return original, replacement
}

// GetOriginal returns the row that the version row r keeps, and the revision that replaced it.
func (r *Row) GetOriginal() (original Row, replacement record.Position) {
	key, replacement := r.ParseVersionKey()
	return Row{
		Key: key, Value: r.Value, Revision: r.Revision, ExpiresAtMs: r.ExpiresAtMs,
		IsTombstone: bytes.HasSuffix(r.Name, []byte{1}), IsExpiry: r.IsExpiry,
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
