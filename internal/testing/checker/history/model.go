package history

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"github.com/wuhollow/qshard/internal/format/record"
)

// accountCell is the index of the cell that holds the account's last write.
const accountCell = KeyCount

// state is the sequential specification of an account. A write whose reply was lost leaves cells
// with a zero revision, which the first read to see one fills in.
type state struct {
	cells [KeyCount + 1]Cell
	// lowerBounds holds, for a cell without a revision, the highest revision known to precede it.
	lowerBounds [KeyCount + 1]record.Position
	highest     record.Position
}

// step is an operation with the result that all its attempts amount to.
type step struct {
	*Operation
	result Attempt
}

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(current, input, _ any) (bool, any) {
		next := current.(state)
		isLegal := next.applyStep(input.(step))
		return isLegal, next
	},
	DescribeOperation: func(input, _ any) string {
		s := input.(step)
		return fmt.Sprintf("%v: %s %s", s.Operation, s.result.Code, formatRevision(s.result.Revision))
	},
	DescribeState: func(current any) string { return fmt.Sprint(current.(state).cells) },
}

// applyStep reports whether the step's result is possible in s.
func (s *state) applyStep(step step) bool {
	switch step.Kind {
	case KindWrite:
		return s.applyWrite(step.Operation, step.result)
	case KindGet:
		return s.observeCell(step.Key, step.Cells[step.Key])
	case KindAccountRevision:
		last := s.cells[accountCell].Writer
		if step.result.Code == record.CodeNotFound || last == 0 {
			return step.result.Code == record.CodeNotFound && last == 0
		}
		return s.observeCell(accountCell, Cell{last, step.result.Revision})
	case KindList, KindExport:
	}
	for key, found := range step.Cells {
		isWithoutRevision := step.Kind == KindExport && found.Revision.IsZero()
		if found.Writer != s.cells[key].Writer || !isWithoutRevision && !s.observeCell(key, found) {
			return false
		}
	}
	return true
}

func (s *state) observeCell(index int, found Cell) bool {
	current := s.cells[index]
	if current.Writer == 0 || current.Writer != found.Writer || !current.Revision.IsZero() {
		return current == found
	}
	if !found.Revision.IsAfter(s.lowerBounds[index]) {
		return false
	}
	for other := range s.cells {
		if s.cells[other] == current {
			s.cells[other], s.lowerBounds[other] = found, record.Position{}
		}
	}
	s.highest = record.MaxPosition(s.highest, found.Revision)
	return true
}

// holdsCondition evaluates the condition of one change, or of the account for record.NoOperation.
// Clients learn the revisions in conditions from completed operations, so a cell that still lacks
// its revision matches none of them.
func (s *state) holdsCondition(write *Operation, index int) bool {
	if index == record.NoOperation {
		return write.IfAccountRevision.IsZero() || write.IfAccountRevision == s.cells[accountCell].Revision
	}
	change := write.Changes[index]
	cell := s.cells[change.Key]
	return (!change.IfAbsent || cell.Writer == 0) && (change.IfRevision.IsZero() || change.IfRevision == cell.Revision)
}

func (s *state) applyWrite(write *Operation, result Attempt) bool {
	if result.Code == record.CodeConditionFailed {
		index := result.OperationIndex
		return index >= record.NoOperation && index < len(write.Changes) && !s.holdsCondition(write, index)
	}
	isAcknowledged := result.Code == record.CodeOK
	for index := record.NoOperation; index < len(write.Changes); index++ {
		if !s.holdsCondition(write, index) {
			return !isAcknowledged
		}
	}
	lowerBound := s.highest
	if isAcknowledged {
		if !result.Revision.IsAfter(s.highest) {
			return false
		}
		s.highest, lowerBound = result.Revision, record.Position{}
	}
	if write.DeleteAccount {
		*s = state{highest: s.highest}
		return true
	}
	written := Cell{write.ID, result.Revision}
	s.cells[accountCell], s.lowerBounds[accountCell] = written, lowerBound
	for _, change := range write.Changes {
		s.cells[change.Key], s.lowerBounds[change.Key] = written, lowerBound
		if change.Delete {
			s.cells[change.Key], s.lowerBounds[change.Key] = Cell{}, record.Position{}
		}
	}
	return true
}
