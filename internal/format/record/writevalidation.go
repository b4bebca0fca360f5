package record

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// ParseWrite decodes untrusted bytes and checks every rule and limit of the data model. The caller decides who
// may write a reserved account.
func ParseWrite(encoded []byte) (Write, error) {
	write := ViewWrite(encoded)
	switch {
	case write.OperationCount < 0 || write.IsResolved:
		return write, Errorf(CodeInvalidArgument, "the write header is malformed")
	case !write.ID.IsValid():
		return write, Errorf(CodeInvalidArgument, "the request ID is not a UUIDv7")
	case write.OperationCount > MaxOperationCount:
		return write, Errorf(CodeTooLarge, "the write has %d operations, the limit is %d",
			write.OperationCount, MaxOperationCount)
	case write.DeleteAccount && write.OperationCount > 0 && !write.hasOnlyMarker():
		return write, Errorf(CodeInvalidArgument, "an account deletion must have no operations")
	case !write.DeleteAccount && write.OperationCount == 0:
		return write, Errorf(CodeInvalidArgument, "the write has no operations")
	}
	if err := validateStoredAccount(write.Account, true); err != nil {
		return write, err
	}
	return write, write.validateOperations()
}

func (w *Write) validateOperations() error {
	d := codec.NewDecoder(w.operations)
	valueBytes, nameBytes, hasComputedOperations := 0, 0, false
	for index := range w.OperationCount {
		operation := readOperation(&d)
		if d.Failed() {
			break
		}
		if err := operation.Validate(index); err != nil {
			return err
		}
		valueBytes += len(operation.Value)
		nameBytes += len(operation.Collection) + len(operation.Key)
		if operation.Kind == OperationAppend {
			nameBytes += appendedSuffixBytes
		}
		hasComputedOperations = hasComputedOperations || operation.NeedsResolution()
	}
	switch {
	case d.Finish() != nil || hasComputedOperations != w.HasComputedOperations:
		return Errorf(CodeInvalidArgument, "the operations are malformed")
	case valueBytes > MaxWriteValueBytes:
		return Errorf(CodeTooLarge, "the write has %d bytes of values, the limit is %d", valueBytes, MaxWriteValueBytes)
	case valueBytes+nameBytes > MaxWriteBytes:
		return Errorf(CodeTooLarge, "the write has %d bytes of collections, keys and values, the limit is %d",
			valueBytes+nameBytes, MaxWriteBytes)
	case w.OperationCount > 1:
		return w.validateDistinctKeys()
	}
	return nil
}

// Validate makes the checks of ParseWrite that concern only this operation, which errors name by index.
func (o *Operation) Validate(index int) error {
	err := ValidateCollection(o.Collection)
	if o.Kind == OperationAppend {
		err = cmp.Or(err, validateKeyPrefix(o.Key))
	} else {
		err = cmp.Or(err, ValidateKey(o.Key))
	}
	switch {
	case err != nil:
		return err
	case len(o.Value) > MaxValueBytes:
		return Errorf(CodeTooLarge, "the value of operation %d has %d bytes, the limit is %d",
			index, len(o.Value), MaxValueBytes)
	case o.IfAbsent && o.HasIfRevision:
		return Errorf(CodeInvalidArgument, "operation %d has both if_absent and if_revision", index)
	case !o.Delete && o.hasMarkerName():
		return Errorf(CodeInvalidArgument, "key %q of collection %q is reserved for backfills", o.Key, o.Collection)
	case o.NeedsResolution():
		return o.validateComputed(index)
	}
	return nil
}

// validateDistinctKeys refuses two puts or deletes of one key, of which the first would have no effect.
func (w *Write) validateDistinctKeys() error {
	names := make([][2][]byte, 0, w.OperationCount)
	for _, operation := range w.Operations() {
		if operation.Kind == OperationPlain {
			names = append(names, [2][]byte{operation.Collection, operation.Key})
		}
	}
	compareNames := func(a, b [2][]byte) int { return cmp.Or(bytes.Compare(a[0], b[0]), bytes.Compare(a[1], b[1])) }
	slices.SortFunc(names, compareNames)
	for index := 1; index < len(names); index++ {
		if compareNames(names[index-1], names[index]) == 0 {
			return Errorf(CodeInvalidArgument,
				"the write has two operations on key %q of collection %q that are puts or deletes; the limit is one",
				names[index][1], names[index][0])
		}
	}
	return nil
}
