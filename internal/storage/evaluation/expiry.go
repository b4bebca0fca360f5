package evaluation

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// ExpiredRecords are records of one account that have expired, and are still the present ones of their keys at the end
// of the log. Their deletes must be the next entry.
type ExpiredRecords struct {
	// Keys may have duplicates.
	Keys         []row.Key
	LastExpiryMs int64
}

func (a *accountState) addExpired(key *row.Key, expiresAtMs int64) {
	var previous row.Key
	if count := len(a.expired.Keys); count > 0 {
		previous = a.expired.Keys[count-1]
	}
	clone, _ := key.CloneAfter(&previous)
	a.expired.Keys = append(a.expired.Keys, clone)
	a.expired.LastExpiryMs = max(a.expired.LastExpiryMs, expiresAtMs)
}

// replaceIfExpired replaces any verdict that has depended on an expired record.
func (a *accountState) replaceIfExpired(verdict *Verdict) {
	switch {
	case len(a.expired.Keys) == 0 || verdict.Kind == VerdictPending || verdict.Kind == VerdictRefused:
	case a.expired.LastExpiryMs > a.clock.DeletableMs:
		*verdict = Verdict{Kind: VerdictRefused, Failure: reads.ErrClocksDisagree}
	default:
		*verdict = Verdict{Kind: VerdictExpired, Expired: new(a.expired)}
	}
}

// accountExpiry is the result of a search for the expired records of an account.
type accountExpiry struct {
	// revision is that of the account, or zero without a search.
	revision record.Position
	// No record expires before firstMs, of which 0 stands for never.
	firstMs int64
}

// search is task code. It does nothing unless the condition of write holds for revision. Expired records make it fail,
// and the task then logs their deletes.
func (a *accountExpiry) search(
	source *reader.Source, view *reader.View, write *record.Write, revision record.Position, nowMs int64,
) error {
	if *a = (accountExpiry{}); !write.HasIfAccountRevision || revision != write.IfAccountRevision {
		return nil
	}
	if err := view.CheckUnexpired(source, write.Account, revision, nowMs); err != nil {
		return err
	}
	a.revision, a.firstMs = revision, source.GetFirstExpiryMs()
	return nil
}

// findExpiredInAccount is for a write whose IfAccountRevision holds at the end of the log. The delete of any expired
// record would make it fail.
func (e *Evaluator) findExpiredInAccount(write *record.Write, account *accountState) error {
	if account.lookup != nil {
		found := &account.lookup.expiry
		if found.revision == write.IfAccountRevision && (found.firstMs == 0 || found.firstMs > account.clock.DueMs) {
			return nil
		}
	}
	view := e.reads.AcquireView(write.Account)
	defer e.reads.ReleaseView(&view)
	return view.CheckUnexpired(account.source, write.Account, write.IfAccountRevision, account.clock.DueMs)
}

// NewExpiryProbe returns the argument of FindExpired for keys of one account. Its request ID is zero.
func NewExpiryProbe(keys []row.Key) *record.Write {
	return encodeOperations(record.WriteHeader{HasComputedOperations: true}, keys,
		record.Operation{Kind: record.OperationCheck, IfExists: true})
}

// EncodeDeletes returns the write that removes the records.
func (r *ExpiredRecords) EncodeDeletes(id record.RequestID) *record.Write {
	slices.SortFunc(r.Keys, func(a, b row.Key) int { return a.Compare(&b) })
	keys := slices.CompactFunc(r.Keys, func(a, b row.Key) bool { return a.Compare(&b) == 0 })
	return encodeOperations(record.WriteHeader{ID: id}, keys, record.Operation{Delete: true})
}

func encodeOperations(header record.WriteHeader, keys []row.Key, operation record.Operation) *record.Write {
	header.Account, header.OperationCount = keys[0].Account, len(keys)
	encoded, sizeBytes := record.AppendWriteHeader(nil, &header), 0
	for _, key := range keys {
		const overheadBytes = 7
		sizeBytes += overheadBytes + len(key.Collection) + len(key.Name)
	}
	encoded = slices.Grow(encoded, sizeBytes)
	for _, key := range keys {
		operation.Collection, operation.Key = key.Collection, key.Name
		encoded = record.AppendOperation(encoded, &operation)
	}
	return new(record.ViewWrite(encoded))
}

// FindExpired is Evaluate for a probe. It gives VerdictExpired if any of its records may be deleted, and otherwise
// VerdictChecked, VerdictPending or VerdictRefused.
func (e *Evaluator) FindExpired(probe *record.Write, lookup *Lookup) Verdict {
	var account accountState
	e.beginAccount(&account, probe, lookup)
	defer e.reads.ReleaseView(&account.view)
	account.clock.DueMs = account.clock.DeletableMs
	account.maybeUseLookup()
	for index, operation := range probe.Operations() {
		key := row.Key{Account: probe.Account, Collection: operation.Collection, Name: operation.Key}
		if _, err := account.findRecord(index, &key, operation.Kind); err != nil {
			return e.describeError(err)
		}
	}
	verdict := Verdict{Kind: VerdictChecked}
	account.replaceIfExpired(&verdict)
	return verdict
}

// resolveExpiry gives resolved the expiry that requested names. An add keeps that of an existing record. A record
// whose expiry has passed is deleted instead, so that no rollback or import brings it back.
func resolveExpiry(resolved, requested *record.Operation, previous recordState, clock reads.ExpiryClock) error {
	switch {
	case requested.Kind == record.OperationAdd && !previous.revision.IsZero():
		resolved.ExpiresAtMs = previous.expiresAtMs
	case requested.ExpiresInMs != 0 && clock.NowMs == 0:
		return reads.ErrClocksDisagree
	case requested.ExpiresInMs != 0:
		resolved.ExpiresAtMs = clock.NowMs + requested.ExpiresInMs
	case requested.ExpiresAtMs != 0 && requested.ExpiresAtMs <= clock.DeletableMs:
		resolved.Delete, resolved.Value = true, nil
	case requested.ExpiresAtMs != 0 && requested.ExpiresAtMs <= clock.ShardMs:
		// The shard may have deleted this record. Either the clocks are slow now, or one was fast then.
		return reads.ErrClocksDisagree
	default:
		resolved.ExpiresAtMs = requested.ExpiresAtMs
	}
	return nil
}
