package memtable

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"

	"github.com/wuhollow/qshard/internal/format/record"
)

// prefix is the first 16 bytes of a name, padded with zeros, as big-endian integers.
type prefix struct{ high, low uint64 }

func newPrefix(name []byte) prefix {
	var padded [16]byte
	copy(padded[:], name)
	return prefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (p prefix) compare(other prefix) int {
	if p.high != other.high {
		return cmp.Compare(p.high, other.high)
	}
	return cmp.Compare(p.low, other.low)
}

// keySummary decides most comparisons without reading an entry.
type keySummary struct {
	collectionHash   uint64
	collection, name prefix
}

func summarizeKey(collection, name []byte) keySummary {
	return keySummary{maphash.Bytes(hashSeed, collection), newPrefix(collection), newPrefix(name)}
}

// compare returns the order of two keys, or 0 if their summaries do not decide it.
func (s *keySummary) compare(other *keySummary) int {
	if s.collectionHash != other.collectionHash {
		return s.collection.compare(other.collection)
	}
	return s.name.compare(other.name)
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
