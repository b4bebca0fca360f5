package evaluation

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// VerdictKind says what to do with a write.
type VerdictKind uint8

const (
	// VerdictAccept says to append the write, or Resolved if that is not nil.
	VerdictAccept VerdictKind = iota
	// VerdictChecked says to append an EntryCheck, because the write has only checks and they hold.
	VerdictChecked
	// VerdictConditionFailed says to append an EntryRejection for OperationIndex. A Failure names the exact cause.
	VerdictConditionFailed
	// VerdictDuplicate says that the log has the request already, at Position.
	VerdictDuplicate
	// VerdictRefused says to reply with Failure and append nothing.
	VerdictRefused
	// VerdictPending says to call Prefetch, and then Evaluate again with its Lookup.
	VerdictPending
	// VerdictExpired says to append the deletes of Expired, and then to Evaluate again.
	VerdictExpired
	// VerdictReused says that the log has a different write under the request's ID, at Position.
	VerdictReused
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
	Resolved       *record.Write
	Expired        *ExpiredRecords
	// Results follows the revision in the reply to an accepted or duplicate write.
	Results []byte
}

var (
	errRequestExpired = record.Errorf(record.CodeRequestExpired,
		"the request ID is older than those that the shard remembers")
	errResultsErased = record.Errorf(record.CodeRequestExpired,
		"the write was applied earlier, and its sums were erased with the account")
)

// Evaluate checks a write against the end of an open shard's log: first for a duplicate, then its conditions.
// lookup is nil, or the result of a Prefetch or a DetachedLookup of the same write. next is the revision of the log's
// next entry, and is used only if the write satisfies NeedsResolution.
func (e *Evaluator) Evaluate(write *record.Write, lookup *Lookup, next record.Revision) Verdict {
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
	request, err := e.findRequest(write, key, requestLookup)
	switch {
	case err != nil:
		return e.describeError(err)
	case request.IsFound && !write.MatchesDigest(request.Outcome.Digest):
		verdict := Verdict{Kind: VerdictReused, Position: request.Outcome.Position()}
		verdict.OperationIndex, verdict.IsRejection = request.Outcome.GetRejection()
		verdict.Failure = record.NewReuseError(verdict.IsRejection)
		return verdict
	case request.IsFound:
		return e.describeDuplicate(write, key, request, requestLookup)
	case !write.HasComputedOperations && !HasCondition(write):
		return Verdict{Kind: VerdictAccept}
	}
	var account accountState
	e.beginAccount(&account, write, lookup)
	verdict := e.checkConditions(write, &account, next)
	e.reads.ReleaseView(&account.view)
	if account.hasExpectedRevision && verdict.Kind != VerdictPending && verdict.Kind != VerdictRefused {
		if err := e.findExpiredInAccount(write, &account); err != nil {
			return e.describeError(err)
		}
	}
	account.replaceIfExpired(&verdict)
	return verdict
}

func (e *Evaluator) describeDuplicate(
	write *record.Write, key dedupe.Key, request reader.StoredRequest, lookup *Lookup,
) Verdict {
	verdict := Verdict{Kind: VerdictDuplicate, Position: request.Outcome.Position(), Results: request.Results}
	verdict.OperationIndex, verdict.IsRejection = request.Outcome.GetRejection()
	if !verdict.IsRejection && len(verdict.Results) == 0 && write.HasResults() {
		var err error
		if verdict.Results, err = e.findResults(write, key, request.Outcome, lookup); err != nil {
			return e.describeError(err)
		}
	}
	return verdict
}

func (e *Evaluator) describeError(err error) Verdict {
	if errors.Is(err, reader.ErrWouldBlock) {
		return Verdict{Kind: VerdictPending}
	}
	return Verdict{Kind: VerdictRefused, Failure: e.store.DescribeFailure(err)}
}

func readsRecord(operation *record.Operation) bool {
	return operation.HasCondition() || operation.Kind != record.OperationPlain
}

func hasAccountCondition(write *record.Write) bool {
	return write.HasIfAccountRevision || write.IfAccountExists
}

// HasCondition reports whether evaluating write reads its account.
func HasCondition(write *record.Write) bool {
	return write.ReadsRecords() || hasAccountCondition(write) || !write.IfUnchangedAfter.IsZero()
}

// beginAccount leaves out a lookup that a checkpoint has made stale. The caller must release the view.
func (e *Evaluator) beginAccount(account *accountState, write *record.Write, lookup *Lookup) {
	if lookup != nil && lookup.coveredIndex != e.store.GetState().CoveredIndex {
		lookup = nil
	}
	var searchedIndex uint64
	if lookup != nil && write.IfUnchangedAfter.IsZero() {
		searchedIndex = lookup.searchedIndex
	}
	account.source, account.lookup, account.clock = e.reads.BeginSource(), lookup, e.reads.GetExpiryClock()
	account.view = e.reads.AcquireViewAfter(write.Account, searchedIndex)
}

func (e *Evaluator) checkConditions(write *record.Write, account *accountState, next record.Revision) Verdict {
	if !write.IfUnchangedAfter.IsZero() && !e.isUnchanged(write, account.view.Memtables) {
		return Verdict{Kind: VerdictConditionFailed, OperationIndex: record.NoOperation}
	}
	account.maybeUseLookup()
	if isSatisfied, err := account.satisfiesAccountConditions(write); err != nil {
		return e.describeError(err)
	} else if !isSatisfied {
		return Verdict{Kind: VerdictConditionFailed, OperationIndex: record.NoOperation}
	}
	account.hasExpectedRevision = write.HasIfAccountRevision
	if write.NeedsResolution() {
		return e.resolveOperations(write, account, next)
	}
	for index, operation := range write.Operations() {
		if !operation.HasCondition() {
			continue
		}
		key := row.Key{Account: write.Account, Collection: operation.Collection, Name: operation.Key}
		if state, err := account.findRecord(index, &key, operation.Kind); err != nil {
			return e.describeError(err)
		} else if !state.satisfies(&operation) {
			return Verdict{Kind: VerdictConditionFailed, OperationIndex: index}
		}
	}
	return Verdict{Kind: VerdictAccept}
}
