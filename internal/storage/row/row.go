// Package row defines the sorted key space that memtables and tables share.
//
// It holds these kinds of row, told apart by their names:
//
//	("", "", request key)        the outcome of a recent request; see package dedupe
//	(account, "", "")            an account's revision and last deletion
//	(account, collection, name)  a record or its tombstone
//	(account, 0xff, ...)         a replaced version of a record; see IsVersion
//	(account, 0xffff, request)   the results of a recent request; see IsResults
//
// Among rows with one key, the highest revision wins.
package row

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// MaxName sorts after every valid name, because 0xff never occurs in UTF-8.
var MaxName = []byte{0xff}

// GetNextName returns the lowest byte string that sorts after name.
func GetNextName(name []byte) []byte { return slices.Concat(name, []byte{0}) }

// Key identifies a row. The zero Key precedes every row.
type Key struct{ Account, Collection, Name []byte }

// Compare orders keys by account, collection and name.
func (k *Key) Compare(other *Key) int {
	if order := bytes.Compare(k.Account, other.Account); order != 0 {
		return order
	}
	if order := bytes.Compare(k.Collection, other.Collection); order != 0 {
		return order
	}
	return bytes.Compare(k.Name, other.Name)
}

// IsRequest reports whether k is the key of a request row.
func (k *Key) IsRequest() bool { return len(k.Account) == 0 }

// IsAccount reports whether k is the key of an account row.
func (k *Key) IsAccount() bool { return len(k.Account) > 0 && len(k.Collection) == 0 }

// ResultsCollection follows an account's records and versions, where no read meets it.
var ResultsCollection = []byte{0xff, 0xff}

// IsResults reports whether k is the key of a results row. It has the name of its request's row, and expires with that.
// Results derive from the account's values, so the row belongs to the account, and its deletion removes it.
func (k *Key) IsResults() bool { return bytes.Equal(k.Collection, ResultsCollection) }

// Hash returns the hash that table filters hold. It is part of the stored format.
func (k *Key) Hash() uint64 {
	return bits.RotateLeft64(xxhash.Sum64(k.Account),
		42) ^ bits.RotateLeft64(xxhash.Sum64(k.Collection), 21) ^ xxhash.Sum64(k.Name)
}

// Clone returns a key that shares no memory with k.
func (k *Key) Clone() Key {
	return Key{bytes.Clone(k.Account), bytes.Clone(k.Collection), bytes.Clone(k.Name)}
}

// CloneAfter is Clone for one of many keys. It shares the account and the collection of previous, an earlier clone or
// the zero Key, where they are equal. It also returns the bytes that it has copied.
func (k *Key) CloneAfter(previous *Key) (clone Key, copiedBytes int) {
	clone, copiedBytes = Key{previous.Account, previous.Collection, bytes.Clone(k.Name)}, len(k.Name)
	if !bytes.Equal(k.Account, previous.Account) {
		clone.Account, copiedBytes = bytes.Clone(k.Account), copiedBytes+len(k.Account)
	}
	if !bytes.Equal(k.Collection, previous.Collection) {
		clone.Collection, copiedBytes = bytes.Clone(k.Collection), copiedBytes+len(k.Collection)
	}
	return clone, copiedBytes
}

// Set copies other into the buffers of k.
func (k *Key) Set(other *Key) {
	k.Account = append(k.Account[:0], other.Account...)
	k.Collection = append(k.Collection[:0], other.Collection...)
	k.Name = append(k.Name[:0], other.Name...)
}

// AppendKey appends the encoding of key.
func AppendKey(dst []byte, key *Key) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, key.Account), key.Collection), key.Name)
}

// ReadKey is the inverse of AppendKey.
func ReadKey(d *codec.Decoder) Key { return Key{d.ReadBytes(), d.ReadBytes(), d.ReadBytes()} }

// Range is the keys from Start up to, but excluding, End.
type Range struct{ Start, End Key }

// IsEmpty reports whether r contains no key.
func (r *Range) IsEmpty() bool { return r.Start.Compare(&r.End) >= 0 }

// Intersect returns the keys that are in both r and other.
func (r *Range) Intersect(other *Range) Range {
	result := *r
	if other.Start.Compare(&r.Start) > 0 {
		result.Start = other.Start
	}
	if other.End.Compare(&r.End) < 0 {
		result.End = other.End
	}
	return result
}

// GetOrigin returns the bound at which a scan begins: Start, or End if isReverse.
func (r *Range) GetOrigin(isReverse bool) *Key {
	if isReverse {
		return &r.End
	}
	return &r.Start
}

// Everything contains every row.
var Everything = Range{End: Key{Account: MaxName}}

// Row is one version of a key.
type Row struct {
	Key
	Value    []byte
	Revision record.Position
	// DeletionIndex, in an account row, is the log index of the account's last deletion, or 0. It
	// hides the account's rows with a lower index.
	DeletionIndex uint64
	// ExpiresAtMs, unless 0, is the Unix time from which the record is due for deletion.
	ExpiresAtMs int64
	IsTombstone bool
	// IsExpiry marks a tombstone, or the version of one, that an owner has logged for an expired record. Tables keep
	// it from cluster version 6 on.
	IsExpiry bool
	// Loader, unless nil, has yet to set Value. Only an iterator that was asked to defer values sets it.
	Loader ValueLoader
	// Origin, unless nil, lets a rewrite copy the compressed block of Value. It is valid as long as the row.
	Origin *ValueOrigin
}

// ValueOrigin locates a value in a table. Each pass over a table has its own, which it updates for each row.
type ValueOrigin struct {
	// Stored is the block at BlockOffset. It decodes to DecodedBytes, of which the value begins at ValueOffset.
	Stored                    []byte
	BlockOffset               int64
	DecodedBytes, ValueOffset int
}

// ValueLoader is an iterator that reads a value only on request.
type ValueLoader interface {
	// LoadValue sets the Value of the row that Next has returned last.
	LoadValue() error
}

// IsDue reports whether the record has an expiry that nowMs has reached.
func (r *Row) IsDue(nowMs int64) bool { return r.ExpiresAtMs != 0 && r.ExpiresAtMs <= nowMs }

// IsDeletedAccount reports whether the last write of an account row's account deleted it.
func (r *Row) IsDeletedAccount() bool { return r.DeletionIndex == r.Revision.Index }
