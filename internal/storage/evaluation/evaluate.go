package evaluation

import (
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// VerdictKind says what to do with a write.
type VerdictKind uint8

const (
	// VerdictAccept says to append the write.
	VerdictAccept VerdictKind = iota
	// VerdictConditionFailed says to append an EntryRejection for OperationIndex.
	VerdictConditionFailed
	// VerdictDuplicate says that the log has the request already, at Position.
	VerdictDuplicate
	// VerdictRefused says to reply with Failure and append nothing.
	VerdictRefused
	// VerdictPending says to call Prefetch, and then Evaluate again with its Lookup.
	VerdictPending
)

// Verdict is the result of Evaluate.
type Verdict struct {
	Kind VerdictKind
	// Position is that of the first entry of a duplicate, and IsRejection is true if that is an
	// EntryRejection.
	Position    record.Position
	IsRejection bool
	// OperationIndex is the failed condition of a rejection, or record.NoOperation for the account's.
	OperationIndex int
	Failure        *record.Error
}

// maxInlineConditionCount bounds the conditions of a write that are looked up in tables on the loop.
const maxInlineConditionCount = 32

var (
	errRequestExpired = record.Errorf(record.CodeRequestExpired,
		"the request ID is older than those that the shard remembers")
	errRequestReused = record.Errorf(record.CodeInvalidArgument,
		"the request ID was already used for a different write to this account")
)

// Evaluate checks a write against the end of an open shard's log: first for a duplicate, then its conditions.
// lookup is nil, or the result of a Prefetch or a DetachedLookup of the same write.
func (e *Evaluator) Evaluate(write *record.Write, lookup *Lookup) Verdict {
	if lookup != nil && lookup.evaluator != e {
		lookup = nil
	}
	key := dedupe.NewKey(write.ID, record.HashAccount(write.Account))
	// This arrives while the caller admits the write.
	e.requests.Prefetch(e.scope, key)
	requestLookup := lookup
	if lookup != nil && lookup.lacksRequest {
		requestLookup = nil
	}
	request, err := e.findRequest(key, requestLookup)
	switch {
	case err != nil:
		return e.describeError(err)
	case request.isFound && !write.MatchesDigest(request.outcome.Digest):
		return Verdict{Kind: VerdictRefused, Failure: errRequestReused}
	case request.isFound:
		operationIndex, isRejection := request.outcome.GetRejection()
		return Verdict{
			Kind: VerdictDuplicate, Position: request.outcome.Position(), IsRejection: isRejection,
			OperationIndex: operationIndex,
		}
	case !HasCondition(write):
		return Verdict{Kind: VerdictAccept}
	}
	return e.checkConditions(write, lookup)
}

func (e *Evaluator) describeError(err error) Verdict {
	if errors.Is(err, reader.ErrWouldBlock) {
		return Verdict{Kind: VerdictPending}
	}
	return Verdict{Kind: VerdictRefused, Failure: e.store.DescribeFailure(err)}
}

func isConditional(operation *record.Operation) bool {
	return operation.IfAbsent || operation.HasIfRevision
}

// HasCondition reports whether evaluating write reads its account.
func HasCondition(write *record.Write) bool {
	for _, operation := range write.Operations() {
		if isConditional(&operation) {
			return true
		}
	}
	return write.HasIfAccountRevision || !write.IfUnchangedAfter.IsZero()
}

// matchesRevision reports whether an account or record exists with the expected revision.
func matchesRevision(actual, expected record.Position) bool {
	return !actual.IsZero() && actual == expected
}

func (e *Evaluator) checkConditions(write *record.Write, lookup *Lookup) Verdict {
	source, view := e.reads.BeginSource(), e.reads.AcquireView(write.Account)
	defer e.reads.ReleaseView(&view)
	if !write.IfUnchangedAfter.IsZero() && !e.isUnchanged(write, view.Memtables) {
		return Verdict{Kind: VerdictConditionFailed, OperationIndex: record.NoOperation}
	}
	hasLookup := lookup != nil && lookup.coveredIndex == e.store.GetState().CoveredIndex
	if hasLookup {
		// What the memtables do not decide has not changed since the lookup.
		for _, retired := range slices.Backward(lookup.retired) {
			view.AddMemtable(retired, memtable.NewAccountKey(write.Account))
		}
		view.Manifest = nil
	}
	if write.HasIfAccountRevision {
		revision, err := view.FindRevision(source, write.Account)
		if err != nil && !hasLookup {
			return e.describeError(err)
		} else if err != nil {
			revision = lookup.accountRevision
		}
		if !matchesRevision(revision, write.IfAccountRevision) {
			return Verdict{Kind: VerdictConditionFailed, OperationIndex: record.NoOperation}
		}
	}
	conditionCount := 0
	for index, operation := range write.Operations() {
		if !isConditional(&operation) {
			continue
		}
		conditionCount++
		if conditionCount > maxInlineConditionCount {
			view.Manifest = withoutTables(view.Manifest)
		}
		key := row.Key{Account: write.Account, Collection: operation.Collection, Name: operation.Key}
		revision, err := view.FindRecordRevision(source, &key)
		if err != nil && !hasLookup {
			return e.describeError(err)
		} else if err != nil {
			revision = lookup.revisions[index]
		}
		if operation.IfAbsent && !revision.IsZero() ||
			operation.HasIfRevision && !matchesRevision(revision, operation.IfRevision) {
			return Verdict{Kind: VerdictConditionFailed, OperationIndex: index}
		}
	}
	return Verdict{Kind: VerdictAccept}
}

// withoutTables returns m if reading it costs nothing, and otherwise nil.
func withoutTables(m *manifest.Manifest) *manifest.Manifest {
	if m != nil && len(m.Runs) == 0 {
		return m
	}
	return nil
}
