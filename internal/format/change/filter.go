package change

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// MaxFilterCollectionCount bounds a Filter, which each cursor and each request repeats.
const MaxFilterCollectionCount = 64

// Filter selects a part of the stream. The zero value selects every write of every account that is not reserved.
// Loss reports pass every filter.
type Filter struct {
	AccountPrefix string
	// Collections is sorted and distinct. Unless it is empty, a write keeps only its operations in these, and is
	// omitted without any. Account deletions pass.
	Collections []string
}

// LossFilter passes only loss reports, since no reserved account passes a filter.
var LossFilter = Filter{AccountPrefix: record.ReservedAccountPrefix}

// NewFilter validates its arguments. It accepts collections in any order.
func NewFilter(accountPrefix string, collections []string) (Filter, error) {
	if len(collections) > MaxFilterCollectionCount {
		return Filter{}, record.Errorf(record.CodeTooLarge, "collections has %d names, the limit is %d",
			len(collections), MaxFilterCollectionCount)
	}
	// These are no names, but names can begin with them.
	if !slices.Contains([]string{"", ".", "..", LossFilter.AccountPrefix}, accountPrefix) {
		if err := record.ValidateName("account_prefix", []byte(accountPrefix), record.MaxAccountBytes); err != nil {
			return Filter{}, err
		}
	}
	for _, collection := range collections {
		if err := record.ValidateCollection([]byte(collection)); err != nil {
			return Filter{}, err
		}
	}
	return Filter{accountPrefix, slices.Compact(slices.Sorted(slices.Values(collections)))}, nil
}

// IsZero reports whether f has neither a prefix nor collections.
func (f *Filter) IsZero() bool { return f.AccountPrefix == "" && len(f.Collections) == 0 }

// IsForLosses reports whether f omits every write.
func (f *Filter) IsForLosses() bool { return f.AccountPrefix == LossFilter.AccountPrefix }

// CheckRepeatedBy requires that each member of requested is absent or equals that of f, the filter of subject.
func (f *Filter) CheckRepeatedBy(requested Filter, subject string) error {
	switch {
	case requested.AccountPrefix != "" && requested.AccountPrefix != f.AccountPrefix:
		return record.Errorf(record.CodeInvalidArgument, "%s has the account_prefix %.64q, not %.64q",
			subject, f.AccountPrefix, requested.AccountPrefix)
	case len(requested.Collections) > 0 && !slices.Equal(requested.Collections, f.Collections):
		return record.Errorf(record.CodeInvalidArgument, "%s has the collections %.64q, not %.64q",
			subject, f.Collections, requested.Collections)
	}
	return nil
}

// SelectsWrite reports whether any part of write passes.
func (f *Filter) SelectsWrite(write *record.Write) bool {
	prefixBytes := len(f.AccountPrefix)
	if len(write.Account) < prefixBytes || string(write.Account[:prefixBytes]) != f.AccountPrefix ||
		record.IsReservedAccount(write.Account) {
		return false
	}
	if len(f.Collections) == 0 || write.DeleteAccount {
		return true
	}
	for _, operation := range write.Operations() {
		if f.hasCollection(operation.Collection) {
			return true
		}
	}
	return false
}

func (f *Filter) hasCollection(name []byte) bool {
	return slices.ContainsFunc(f.Collections, func(collection string) bool { return collection == string(name) })
}

// EncodeSelection returns the Item.Write of a write that f selects, or nil if only its backfill marker had passed.
func (f *Filter) EncodeSelection(write *record.Write) []byte {
	encoded := write.EncodeAsChange()
	if len(f.Collections) == 0 || write.DeleteAccount {
		return encoded
	}
	whole := record.ViewWrite(encoded)
	header, sizeBytes := whole.WriteHeader, len(encoded)
	for _, operation := range whole.Operations() {
		if !f.hasCollection(operation.Collection) {
			header.OperationCount--
			sizeBytes -= len(operation.Collection) + len(operation.Key) + len(operation.Value)
		}
	}
	switch header.OperationCount {
	case 0:
		return nil
	case whole.OperationCount:
		return encoded
	}
	selection := record.AppendWriteHeader(make([]byte, 0, sizeBytes), &header)
	for _, operation := range whole.Operations() {
		if f.hasCollection(operation.Collection) {
			selection = record.AppendOperation(selection, &operation)
		}
	}
	return selection
}

func appendFilter(dst []byte, filter *Filter) []byte {
	if filter.IsZero() {
		return dst
	}
	dst = codec.AppendUvarint(codec.AppendBytes(dst, filter.AccountPrefix), uint64(len(filter.Collections)))
	for _, collection := range filter.Collections {
		dst = codec.AppendBytes(dst, collection)
	}
	return dst
}

func readFilter(d *codec.Decoder) Filter {
	prefix, collections := d.ReadString(), make([]string, d.ReadCountUpTo(MaxFilterCollectionCount))
	for index := range collections {
		collections[index] = d.ReadString()
	}
	filter, err := NewFilter(prefix, collections)
	if err != nil || filter.IsZero() {
		d.Fail()
	}
	return filter
}
