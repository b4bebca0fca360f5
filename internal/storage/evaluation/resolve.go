package evaluation

import (
	"strconv"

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
	// failure, unless nil, says why an add was not applied.
	failure *record.Error
}

type recordName struct{ collection, key string }

// resolveOperations evaluates the operations in order, so that each sees the effects of those before it.
func (e *Evaluator) resolveOperations(write *record.Write, account *accountState, next record.Revision) Verdict {
	r := resolution{account: write.Account, revision: next}
	r.operations = make([]record.Operation, 0, write.OperationCount)
	if write.OperationCount > 1 && !hasOnlyAppends(write) {
		r.written = make(map[recordName]int, write.OperationCount)
	}
	for index, operation := range write.Operations() {
		if isApplied, err := r.applyOperation(account, index, operation); err != nil {
			return e.describeError(err)
		} else if !isApplied {
			return Verdict{Kind: VerdictConditionFailed, OperationIndex: index, Failure: r.failure}
		}
	}
	if len(r.operations) == 0 && !write.DeleteAccount {
		return Verdict{Kind: VerdictChecked}
	}
	return Verdict{
		Kind: VerdictAccept, Resolved: new(record.ViewWrite(write.EncodeResolved(r.operations, r.results))),
		Results: r.results,
	}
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
		bounds := getAppendRange(r.account, &operation, r.revision, index)
		if mustFail, err := account.precedesAppendedKey(index, operation.Key, &bounds); mustFail || err != nil {
			return false, err
		}
		// An earlier operation of the write may have put the key.
		operation.Key, operation.IfAbsent = bounds.Start.Name, true
	}
	var state recordState
	slot, isWritten := r.written[recordName{string(operation.Collection), string(operation.Key)}]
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
	case isWritten:
		r.operations[slot] = resolved
	default:
		if r.written != nil {
			r.written[recordName{string(operation.Collection), string(operation.Key)}] = len(r.operations)
		}
		r.operations = append(r.operations, resolved)
	}
	return true, nil
}
