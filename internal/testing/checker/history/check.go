package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/wuhollow/qshard/internal/format/record"
)

// The errors of Check.
var (
	ErrNotLinearizable = errors.New("no order of the operations explains their results")
	// ErrUndecided is a failure too: a history that cannot be checked proves nothing.
	ErrUndecided     = errors.New("the linearizability check timed out")
	ErrRetryDiffers  = errors.New("attempts under one request ID had different results")
	ErrRefusedWrite  = errors.New("a read returned a write that was refused")
	ErrForeignValue  = errors.New("a read returned data that was never written")
	ErrRevisionReuse = errors.New("two writes have one revision")
	ErrUnexpected    = errors.New("a valid request failed with an unexpected code")
)

// Check returns nil if a linearizable store with atomic, exactly-once writes and rising revisions
// could have produced the history. It returns one error, and prefers those that a lost write cannot
// cause, so a caller that permits a loss hides no other defect.
func (a *Account) Check(timeout time.Duration) error {
	steps, retryErr := a.resolveSteps()
	valuesErr := checkValues(steps)
	if retryErr != nil && errors.Is(valuesErr, ErrRefusedWrite) {
		// The retry of a write whose rejection was lost may have been applied.
		valuesErr = nil
	}
	if err := cmp.Or(a.checkReplies(), valuesErr, retryErr); err != nil {
		return err
	}
	switch searchOrder(steps, timeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return ErrNotLinearizable
	default:
		return ErrUndecided
	}
}

// Visualize writes Porcupine's HTML view of the longest legal prefixes.
func (a *Account) Visualize(w io.Writer, timeout time.Duration) error {
	steps, _ := a.resolveSteps() // The steps are complete even if some attempts are inconsistent.
	_, info := porcupine.CheckOperationsVerbose(model, encodeSteps(steps), timeout)
	return porcupine.Visualize(model, info, w)
}

// checkReplies finds the replies that are wrong whatever the other operations did.
func (a *Account) checkReplies() error {
	for index := range a.Operations {
		operation := &a.Operations[index]
		for _, attempt := range operation.Attempts {
			if !isExpectedCode(operation.Kind, attempt.Code) {
				return fmt.Errorf("%w: %v: %v", ErrUnexpected, operation, attempt)
			}
		}
		if slices.ContainsFunc(operation.Cells[:], func(cell Cell) bool { return cell.Writer == ForeignValue }) {
			return fmt.Errorf("%w: %v", ErrForeignValue, operation)
		}
	}
	return nil
}

// resolveSteps drops the operations that constrain nothing: failed reads and refused writes.
func (a *Account) resolveSteps() (steps []step, retryErr error) {
	for index := range a.Operations {
		operation := &a.Operations[index]
		result := operation.Attempts[0]
		isRelevant := result.Code == record.CodeOK || result.Code == record.CodeNotFound
		if operation.Kind == KindWrite {
			var err error
			result, err = operation.ResolveWrite()
			retryErr, isRelevant = cmp.Or(retryErr, err), result.Code != record.CodeUnavailable
		}
		if isRelevant {
			steps = append(steps, step{operation, result})
		}
	}
	return steps, retryErr
}

func isExpectedCode(kind Kind, code record.Code) bool {
	switch code {
	case record.CodeOK, record.CodeUnavailable, record.CodeOutcomeUnknown, record.CodeNotOwner, record.CodeBufferFull:
		return true
	case record.CodeConditionFailed:
		return kind == KindWrite
	case record.CodeRequestExpired:
		return kind == KindWrite || kind == KindExport
	case record.CodeNotFound:
		return kind != KindWrite && kind != KindList
	default:
		return false
	}
}

// ResolveWrite reduces the attempts of a write to one, with CodeOK, CodeConditionFailed,
// CodeOutcomeUnknown or, if all were refused, CodeUnavailable. Its interval runs from the first
// attempt that was not refused to the first definite reply.
func (o *Operation) ResolveWrite() (Attempt, error) {
	result := Attempt{Code: record.CodeUnavailable}
	var firstCall time.Time
	var err error
	for _, attempt := range o.Attempts {
		isDefinite := attempt.Code == record.CodeOK || attempt.Code == record.CodeConditionFailed
		if !isDefinite && attempt.Code != record.CodeOutcomeUnknown {
			continue
		}
		if firstCall.IsZero() || attempt.Call.Before(firstCall) {
			firstCall = attempt.Call
		}
		switch {
		case result.Code == record.CodeUnavailable || result.Code == record.CodeOutcomeUnknown:
			result = attempt
		case !isDefinite:
		case attempt.Code != result.Code || attempt.Revision != result.Revision:
			err = fmt.Errorf("%w: %v: %v, and %v", ErrRetryDiffers, o, result, attempt)
		case attempt.Return.Before(result.Return):
			result = attempt
		}
	}
	result.Call = firstCall
	return result, err
}

// checkValues finds the violations that need no search, and names them better than a search can.
// It gives a write with an unknown outcome the revision at which a read saw it.
func checkValues(steps []step) error {
	writers := map[record.Position]WriteID{}
	claimRevision := func(cell Cell) error {
		if other, ok := writers[cell.Revision]; ok && other != cell.Writer && !cell.Revision.IsZero() {
			return fmt.Errorf("%w: w%d and %v", ErrRevisionReuse, other, cell)
		}
		writers[cell.Revision] = cell.Writer
		return nil
	}
	writes, mayApplyAfterLoss := map[WriteID]*step{}, map[WriteID]bool{}
	var retryErr error
	for index, s := range steps {
		if s.Kind != KindWrite || s.result.Code == record.CodeConditionFailed {
			mayApplyAfterLoss[s.ID] = s.mayApplyAfterLoss()
			continue
		}
		writes[s.ID] = &steps[index]
		if err := claimRevision(Cell{s.ID, s.result.Revision}); err != nil {
			return err
		}
	}
	for _, read := range steps {
		for _, found := range read.Cells {
			write := writes[found.Writer]
			switch {
			case found.Writer == 0:
				continue
			case mayApplyAfterLoss[found.Writer]:
				retryErr = fmt.Errorf("%w: the rejected w%d is in %v", ErrRetryDiffers, found.Writer, read.Operation)
			case write == nil:
				return fmt.Errorf("%w: w%d in %v", ErrRefusedWrite, found.Writer, read.Operation)
			case write.result.Code == record.CodeOutcomeUnknown && !found.Revision.IsZero() &&
				read.result.Return.After(write.result.Call):
				write.result.Code, write.result.Revision = record.CodeOK, found.Revision
				write.result.Return = read.result.Return
			}
			if err := claimRevision(found); err != nil {
				return err
			}
		}
	}
	return retryErr
}

// encodeSteps leaves a write with an unknown outcome open forever. Ordered last, it has no effect.
func encodeSteps(steps []step) []porcupine.Operation {
	operations := make([]porcupine.Operation, len(steps))
	for index, s := range steps {
		operations[index] = porcupine.Operation{
			Input: s, Call: s.result.Call.UnixNano(), Return: s.result.Return.UnixNano(),
		}
		if s.result.Code == record.CodeOutcomeUnknown {
			operations[index].Return = math.MaxInt64
		}
	}
	// The visualization draws one row for each client, whose operations must not overlap.
	slices.SortFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var rowEnds []int64
	for index := range operations {
		operation := &operations[index]
		operation.ClientId = slices.IndexFunc(rowEnds, func(end int64) bool { return end < operation.Call })
		if operation.ClientId < 0 {
			operation.ClientId, rowEnds = len(rowEnds), append(rowEnds, 0)
		}
		rowEnds[operation.ClientId] = operation.Return
	}
	return operations
}
