package memtable

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"

	"github.com/wuhollow/qshard/internal/format/record"
)

// keySummary decides most comparisons within a collection without reading an entry.
type keySummary struct {
	collectionHash uint64
	// namePrefix is the first 16 bytes of the name, padded with zeros, as big-endian integers.
	namePrefix [2]uint64
}

func summarizeKey(collection, name []byte) keySummary {
	var prefix [16]byte
	copy(prefix[:], name)
	return keySummary{
		maphash.Bytes(hashSeed, collection),
		[2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])},
	}
}

// compare returns the order of two keys, or 0 if their summaries do not decide it.
func (s *keySummary) compare(other *keySummary) int {
	switch {
	case s.collectionHash != other.collectionHash:
		return 0
	case s.namePrefix[0] != other.namePrefix[0]:
		return cmp.Compare(s.namePrefix[0], other.namePrefix[0])
	}
	return cmp.Compare(s.namePrefix[1], other.namePrefix[1])
}

// recordKey is the key of a record within its account.
type recordKey struct {
	summary          keySummary
	collection, name []byte
}

func newRecordKey(collection, name []byte) recordKey {
	return recordKey{summarizeKey(collection, name), collection, name}
}

func (l *rowLocation) getKey(entries []record.Entry) recordKey {
	entry := entries[l.entry]
	return recordKey{l.summary, entry[l.collectionOffset:][:l.collectionLength], entry[l.nameOffset:][:l.nameLength]}
}
