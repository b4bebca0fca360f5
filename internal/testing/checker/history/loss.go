package history

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Loss describes the suffixes of a shard's log that were lost as the guarantees permit.
type Loss struct {
	// IsLost reports whether the write that attempt acknowledged is in such a suffix.
	IsLost func(attempt Attempt) bool
	// PrecedesRecovery reports whether the owner of such a suffix may have answered attempt before its
	// next owner started.
	PrecedesRecovery func(attempt Attempt) bool
}

// ExcludeLoss returns the history with a refusal for each result that may depend on a lost entry. All
// other results remain, so they must still be linearizable.
func (a *Account) ExcludeLoss(loss Loss) *Account {
	firstLossAt, hasLoss := a.findFirstLoss(loss)
	isAcknowledged := map[record.Position]bool{}
	for _, operation := range a.Operations {
		for _, attempt := range operation.Attempts {
			isAcknowledged[attempt.Revision] = isAcknowledged[attempt.Revision] || operation.Kind == KindWrite
		}
	}
	kept := &Account{Name: a.Name, Shard: a.Shard}
	for _, operation := range a.Operations {
		original := operation.Attempts
		operation.Attempts = slices.Clone(original)
		for index, attempt := range operation.Attempts {
			var isExcluded bool
			switch {
			case operation.Kind != KindWrite:
				isExcluded = hasLoss && attempt.Return.After(firstLossAt) && loss.PrecedesRecovery(attempt)
			case attempt.Code == record.CodeOK:
				isExcluded = loss.IsLost(attempt)
			case attempt.Code == record.CodeConditionFailed:
				isExcluded = loss.MayLoseRejection(attempt)
			}
			if isExcluded && operation.Kind != KindWrite {
				kept.Operations = append(kept.Operations, operation.listRevealingReads(loss, isAcknowledged)...)
			}
			if isExcluded {
				operation.Attempts[index].Code = record.CodeUnavailable
				operation.Attempts[index].Revision = record.Position{}
			}
		}
		// A kept rejection may repeat an excluded one that has survived after all.
		if index := slices.IndexFunc(operation.Attempts, isRejection); index >= 0 {
			operation.Attempts[index].Call = original[slices.IndexFunc(original, isRejection)].Call
		}
		kept.Operations = append(kept.Operations, operation)
	}
	return kept
}

func isRejection(attempt Attempt) bool { return attempt.Code == record.CodeConditionFailed }

// mayApplyAfterLoss reports whether a write whose condition failed has an attempt with an unknown outcome, which
// may have been applied if the rejection was lost.
func (o *Operation) mayApplyAfterLoss() bool {
	isUnknown := func(attempt Attempt) bool { return attempt.Code == record.CodeOutcomeUnknown }
	return slices.ContainsFunc(o.Attempts, isRejection) && slices.ContainsFunc(o.Attempts, isUnknown)
}

// MayLoseRejection reports whether the log entry of a failed condition may be in a lost suffix. Its reply has no
// revision that would tell.
func (l Loss) MayLoseRejection(attempt Attempt) bool {
	return l.PrecedesRecovery(attempt)
}

// listRevealingReads returns a read of each revision that o saw of a surviving write with an unknown outcome. A
// later condition may name that revision, which only a read reveals.
func (o *Operation) listRevealingReads(loss Loss, isAcknowledged map[record.Position]bool) (reads []Operation) {
	isRevealed := func(revision record.Position) bool {
		attempt := o.Attempts[0]
		attempt.Revision = revision
		return !revision.IsZero() && !isAcknowledged[revision] && !loss.IsLost(attempt)
	}
	if isRevealed(o.Attempts[0].Revision) {
		reads = append(reads, Operation{Kind: KindAccountRevision, Attempts: slices.Clone(o.Attempts)})
	}
	for key, cell := range o.Cells {
		if isRevealed(cell.Revision) {
			get := Operation{Kind: KindGet, Key: key, Attempts: slices.Clone(o.Attempts)}
			get.Cells[key] = cell
			reads = append(reads, get)
		}
	}
	return reads
}

// findFirstLoss returns the call time of the first write that was lost, or may have been applied and lost.
func (a *Account) findFirstLoss(loss Loss) (first time.Time, isFound bool) {
	for _, operation := range a.Operations {
		for _, attempt := range operation.Attempts {
			// A client's own retries can follow a lost application with one in a later epoch.
			returned := Attempt{Call: attempt.Return, Return: attempt.Return}
			isAmbiguous := attempt.Code == record.CodeOutcomeUnknown || !loss.PrecedesRecovery(returned)
			mayBeLost := attempt.Code == record.CodeOK && loss.IsLost(attempt) ||
				isAmbiguous && loss.PrecedesRecovery(attempt)
			if operation.Kind == KindWrite && mayBeLost && (!isFound || attempt.Call.Before(first)) {
				first, isFound = attempt.Call, true
			}
		}
	}
	return first, isFound
}
