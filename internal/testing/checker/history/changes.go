package history

import (
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Emission is a write as the change stream emitted it.
type Emission struct {
	Revision record.Position
	Effect
}

// Effect is what a write does to an account.
type Effect struct {
	DeleteAccount bool
	// Writers has, for each key in IsChanged, the value put, or 0 for a deletion.
	IsChanged [KeyCount]bool
	Writers   [KeyCount]WriteID
}

func (o *Operation) getEffect() Effect {
	effect := Effect{DeleteAccount: o.DeleteAccount}
	for _, change := range o.Changes {
		effect.IsChanged[change.Key] = true
		if !change.Delete {
			effect.Writers[change.Key] = o.ID
		}
	}
	return effect
}

// CheckEmissions requires that each emission is a different, whole write that may have been applied,
// and that each revision that a client saw was emitted, erased by an emitted deletion, or isLost.
func (a *Account) CheckEmissions(emissions []Emission, loss Loss, isLost func(record.Position) bool) error {
	isEmitted, isMatched := map[record.Position]bool{}, map[WriteID]bool{}
	var lastDeletion record.Position
	for _, emission := range emissions {
		write := a.findEmittedWrite(emission, isMatched, loss, isLost)
		if write == nil {
			return fmt.Errorf("the change %+v is no write that may have been applied, or is emitted twice", emission)
		}
		isEmitted[emission.Revision], isMatched[write.ID] = true, true
		if emission.DeleteAccount {
			lastDeletion = emission.Revision
		}
	}
	var seen []record.Position
	for _, operation := range a.Operations {
		for _, attempt := range operation.Attempts {
			seen = append(seen, attempt.Revision)
			if operation.DeleteAccount && isLost(attempt.Revision) {
				lastDeletion = record.MaxPosition(lastDeletion, attempt.Revision)
			}
		}
		for _, cell := range operation.Cells {
			seen = append(seen, cell.Revision)
		}
	}
	for _, revision := range seen {
		if revision.IsAfter(lastDeletion) && !isEmitted[revision] && !isLost(revision) {
			return fmt.Errorf("revision %s was not emitted", formatRevision(revision))
		}
	}
	return nil
}

// findEmittedWrite prefers the write that was acknowledged with the emission's revision.
func (a *Account) findEmittedWrite(
	emission Emission, isMatched map[WriteID]bool, loss Loss, isLost func(record.Position) bool,
) (found *Operation) {
	for index := range a.Operations {
		write := &a.Operations[index]
		if write.Kind != KindWrite || isMatched[write.ID] || write.getEffect() != emission.Effect {
			continue
		}
		if slices.ContainsFunc(write.Attempts, func(attempt Attempt) bool {
			return attempt.Revision == emission.Revision
		}) {
			return write
		}
		result, _ := write.ResolveWrite() // Check reports inconsistent attempts.
		isReopened := isLost(result.Revision) || write.mayApplyAfterLoss() && loss.MayLoseRejection(result)
		if result.Code == record.CodeOutcomeUnknown || isReopened {
			found = write
		}
	}
	return found
}
