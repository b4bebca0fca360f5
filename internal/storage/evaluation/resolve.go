package evaluation

import (
	"bytes"
	"strconv"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// resolution turns the operations of one request into puts and deletes. See journal/decisions/resolved-operations.md.
type resolution struct {
	// account stands in for a pointer to the write, which would move every write to the heap.
	account  []byte
	revision record.Revision
	// operations has one element for each key that is written. written has its index, or is nil if no key can repeat.
	operations []record.Operation
	written    map[recordName]int
	results    []byte
	// encoded replaces operations for a write of several appends and nothing else, whose keys can then share a buffer.
	encoded []byte
	// appendRange is the getAppendRange of the last append, which had appendPrefix.
	appendRange  row.Range
	appendPrefix []byte
	// failure, unless nil, says why an add was not applied.
	failure *record.Error
}

type recordName struct{ collection, key string }

// viewRecordName aliases the names of operation, which outlive a resolution. Copies would be as large as the write.
func viewRecordName(operation *record.Operation) recordName {
	return recordName{
		unsafe.String(unsafe.SliceData(operation.Collection), len(operation.Collection)),
		unsafe.String(unsafe.SliceData(operation.Key), len(operation.Key)),
	}
}

// resolveOperations evaluates the operations in order, so that each sees the effects of those before it.
func (e *Evaluator) resolveOperations(write *record.Write, account *accountState, next record.Revision) Verdict {
	r := resolution{account: write.Account, revision: next}
	if write.OperationCount > 1 && hasOnlyAppends(write) {
		r.encoded = write.BeginResolved(write.OperationCount, nil)
	} else if r.operations = make([]record.Operation, 0, write.OperationCount); write.OperationCount > 1 {
		r.written = make(map[recordName]int, write.OperationCount)
	}
	for index, operation := range write.Operations() {
		if isApplied, err := r.applyOperation(account, index, operation); err != nil {
			return e.describeError(err)
		} else if !isApplied {
			return Verdict{Kind: VerdictConditionFailed, OperationIndex: index, Failure: r.failure}
		}
	}
	if r.encoded == nil {
		if len(r.operations) == 0 && !write.DeleteAccount {
			return Verdict{Kind: VerdictChecked}
		}
		r.encoded = write.EncodeResolved(r.operations, r.results)
	}
	return Verdict{Kind: VerdictAccept, Resolved: new(record.ViewWrite(r.encoded)), Results: r.results}
}

// updateAppendRange allocates nothing for a repeated prefix if the earlier keys are already in r.encoded.
func (r *resolution) updateAppendRange(operation *record.Operation, index int) {
	bounds := &r.appendRange
	if r.encoded != nil && index > 0 && bytes.Equal(operation.Key, r.appendPrefix) &&
		bytes.Equal(operation.Collection, bounds.Start.Collection) {
		bounds.Start.Name = record.AppendKeySuffix(bounds.Start.Name[:len(operation.Key)], r.revision, index)
		return
	}
	*bounds, r.appendPrefix = getAppendRange(r.account, operation, r.revision, index), operation.Key
}

// hasOnlyAppends implies that all keys differ, since each ends in its operation's index.
func hasOnlyAppends(write *record.Write) bool {
	for _, operation := range write.Operations() {
		if operation.Kind != record.OperationAppend {
			return false
		}
	}
	return true
}

func (r *resolution) applyOperation(
	account *accountState, index int, operation record.Operation,
) (isApplied bool, err error) {
	if operation.Kind == record.OperationAppend {
		r.updateAppendRange(&operation, index)
		bounds := r.appendRange
		if mustFail, err := account.precedesAppendedKey(index, operation.Key, &bounds); mustFail || err != nil {
			return false, err
		}
		// An earlier operation of the write may have put the key.
		operation.Key, operation.IfAbsent = bounds.Start.Name, true
	}
	var state recordState
	slot, isWritten := r.written[viewRecordName(&operation)]
	switch {
	case isWritten && !r.operations[slot].Delete:
		state = newRecordState(r.revision.Position, r.operations[slot].Value, r.operations[slot].ExpiresAtMs)
	case !isWritten && readsRecord(&operation) && operation.Kind != record.OperationAppend:
		key := row.Key{Account: r.account, Collection: operation.Collection, Name: operation.Key}
		state, err = account.findRecord(index, &key, operation.Kind)
	}
	if err != nil {
		return false, err
	} else if !state.satisfies(&operation) {
		if operation.Kind == record.OperationAdd {
			r.failure = record.NewConditionError(index)
		}
		return false, nil
	}
	resolved := record.Operation{
		Collection: operation.Collection, Key: operation.Key, Value: operation.Value, Delete: operation.Delete,
	}
	if operation.Kind == record.OperationAdd {
		sum, isValid := operation.GetAddition().ComputeSum(state.integer)
		if !isValid || state.isNotInteger {
			r.failure = operation.NewAddError(index, state.isNotInteger)
			return false, nil
		}
		resolved.Value, r.results = strconv.AppendInt(nil, sum, 10), record.AppendSum(r.results, sum)
	}
	if err := resolveExpiry(&resolved, &operation, state, account.clock); err != nil {
		return false, err
	}
	switch {
	case operation.Kind == record.OperationCheck:
	case r.encoded != nil:
		r.encoded = record.AppendOperation(r.encoded, &resolved)
	case isWritten:
		r.operations[slot] = resolved
	default:
		if r.written != nil {
			r.written[viewRecordName(&operation)] = len(r.operations)
		}
		r.operations = append(r.operations, resolved)
	}
	return true, nil
}
