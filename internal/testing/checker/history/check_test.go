package history

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func newRevision(index uint64) record.Position { return record.Position{Epoch: 1, Index: index} }

func newAttempt(call, end int64, code record.Code) Attempt {
	return Attempt{Call: time.Unix(call, 0), Return: time.Unix(end, 0), Code: code}
}

func newAcknowledgement(call, end int64, index uint64) Attempt {
	attempt := newAttempt(call, end, record.CodeOK)
	attempt.Revision = newRevision(index)
	return attempt
}

func newWrite(id WriteID, changes []Change, attempts ...Attempt) Operation {
	return Operation{Kind: KindWrite, ID: id, Changes: changes, Attempts: attempts}
}

func newList(call int64, cells ...Cell) Operation {
	operation := Operation{Kind: KindList, Attempts: []Attempt{newAttempt(call, call+1, record.CodeOK)}}
	copy(operation.Cells[:], cells)
	return operation
}

func newAccountRead(attempt Attempt) Operation {
	return Operation{Kind: KindAccountRevision, Attempts: []Attempt{attempt}}
}

var (
	putFirst    = []Change{{Key: 0}}
	putBoth     = []Change{{Key: 0}, {Key: 1}}
	deleteFirst = []Change{{Key: 0, Delete: true}}
	createFirst = []Change{{Key: 0, IfAbsent: true}}
	firstWrite  = newWrite(1, putFirst, newAcknowledgement(1, 2, 10))
	firstCell   = Cell{1, newRevision(10)}
	secondCell  = Cell{2, newRevision(20)}
	unknown     = newAttempt(3, 4, record.CodeOutcomeUnknown)
	refused     = newAttempt(3, 4, record.CodeUnavailable)
	rejected    = newAttempt(3, 4, record.CodeConditionFailed)
	deletion    = Operation{
		Kind: KindWrite, ID: 2, DeleteAccount: true, Attempts: []Attempt{newAcknowledgement(3, 4, 20)},
	}
)

// Every history begins with firstWrite.
func checkHistories(t *testing.T, expected error, histories map[string][]Operation) {
	t.Helper()
	for name, operations := range histories {
		account := Account{Name: name, Operations: append([]Operation{firstWrite}, operations...)}
		if err := account.Check(time.Minute); !errors.Is(err, expected) {
			t.Errorf("result is %v, expected %v for %v", err, expected, &account)
		}
		if err := errors.Join(account.Validate(), account.Visualize(io.Discard, time.Minute)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestLegalHistoriesPass(t *testing.T) {
	checkHistories(t, nil, map[string][]Operation{
		"concurrent read is old": {
			newWrite(2, putFirst, newAcknowledgement(3, 9, 20)), newList(4, firstCell), newList(6, secondCell),
		},
		"unknown never applies": {newWrite(2, putFirst, unknown), newList(5, firstCell)},
		"unknown applies late":  {newWrite(2, putFirst, unknown), newList(5, firstCell), newList(7, secondCell)},
		"unknown delete applies": {
			newWrite(2, deleteFirst, unknown), newList(5), newAccountRead(newAcknowledgement(7, 8, 20)),
		},
		"unknown condition fails": {newWrite(2, createFirst, unknown), newList(5, firstCell)},
		"refusal follows unknown": {
			newWrite(2, putFirst, unknown, newAttempt(5, 6, record.CodeBufferFull)), newList(7, secondCell),
		},
		"retry returns old success": {
			newWrite(2, putFirst, unknown, newAcknowledgement(9, 10, 20)), newList(5, secondCell),
		},
		"condition fails":    {newWrite(2, createFirst, rejected), newList(5, firstCell)},
		"account is deleted": {deletion, newList(5), newAccountRead(newAttempt(7, 8, record.CodeNotFound))},
		"failed read":        {{Kind: KindList, Attempts: []Attempt{refused}}},
	})
}

func TestPlantedViolationsAreRejected(t *testing.T) {
	secondWrite := newWrite(2, putFirst, newAcknowledgement(3, 4, 20))
	conditional := newWrite(2, putFirst, newAcknowledgement(3, 4, 20))
	conditional.IfAccountRevision = newRevision(9)
	tornExport := newList(5, Cell{Writer: 2})
	tornExport.Kind = KindExport
	checkHistories(t, ErrNotLinearizable, map[string][]Operation{
		"lost write": {newList(5)},
		"stale read": {secondWrite, newList(5, firstCell)},
		"stale get": {
			{Kind: KindGet, Attempts: []Attempt{newAttempt(5, 6, record.CodeNotFound)}},
		},
		"stale account revision": {secondWrite, newAccountRead(newAcknowledgement(5, 6, 10))},
		"read goes backward": {
			newWrite(2, putFirst, unknown), newList(5, secondCell), newList(7, firstCell),
		},
		"read precedes write": {
			newList(3, secondCell), newWrite(2, putFirst, newAttempt(8, 9, record.CodeOutcomeUnknown)),
		},
		"revision goes backward": {newWrite(2, putFirst, newAcknowledgement(3, 4, 5))},
		"unknown revision is low": {
			newWrite(2, deleteFirst, unknown), newAccountRead(newAcknowledgement(5, 6, 5)),
		},
		"revision falls after account deletion": {deletion, newWrite(3, putFirst, newAcknowledgement(5, 6, 15))},
		"torn batch": {
			newWrite(2, putBoth, newAcknowledgement(3, 9, 20)), newList(5, secondCell),
		},
		"torn export":          {newWrite(2, putBoth, unknown), tornExport},
		"if-absent is ignored": {newWrite(2, createFirst, newAcknowledgement(3, 4, 20))},
		"if-revision is ignored": {
			newWrite(2, []Change{{IfRevision: newRevision(9)}}, newAcknowledgement(3, 4, 20)),
		},
		"account condition":       {conditional},
		"true condition fails":    {newWrite(2, []Change{{IfRevision: newRevision(10)}}, rejected)},
		"record outlives account": {deletion, newList(5, firstCell)},
		"refused delete applies":  {newWrite(2, deleteFirst, refused), newList(5)},
		"write applies twice": {
			newWrite(2, putFirst, unknown), newList(5, secondCell), newList(7, Cell{2, newRevision(30)}),
		},
	})
	checkHistories(t, ErrRetryDiffers, map[string][]Operation{
		"two revisions":           {newWrite(2, putFirst, newAcknowledgement(3, 4, 20), newAcknowledgement(5, 6, 30))},
		"success after rejection": {newWrite(2, createFirst, rejected, newAcknowledgement(5, 6, 30))},
	})
	checkHistories(t, ErrRefusedWrite, map[string][]Operation{
		"refused":  {newWrite(2, putFirst, refused), newList(5, secondCell)},
		"rejected": {newWrite(2, createFirst, rejected), newList(5, secondCell)},
	})
	checkHistories(t, ErrForeignValue, map[string][]Operation{"damaged": {newList(5, Cell{Writer: ForeignValue})}})
	checkHistories(t, ErrRevisionReuse, map[string][]Operation{
		"reused": {newWrite(2, putFirst, newAcknowledgement(3, 4, 10))},
	})
	checkHistories(t, ErrUnexpected, map[string][]Operation{
		"corrupt": {newWrite(2, putFirst, newAttempt(3, 4, record.CodeDataCorrupt))},
	})
}

func TestDifferingRetryHidesNoOtherDefect(t *testing.T) {
	retried := newWrite(2, putFirst, newAcknowledgement(3, 4, 20), newAcknowledgement(5, 6, 30))
	for expected, defect := range map[error]Operation{
		ErrUnexpected:    newWrite(3, putFirst, newAttempt(7, 8, record.CodeDataCorrupt)),
		ErrForeignValue:  newList(7, Cell{Writer: ForeignValue}),
		ErrRevisionReuse: newWrite(3, putFirst, newAcknowledgement(7, 8, 10)),
	} {
		account := Account{Operations: []Operation{firstWrite, retried, defect}}
		if err := account.Check(time.Minute); !errors.Is(err, expected) || errors.Is(err, ErrRetryDiffers) {
			t.Errorf("result is %v, expected only %v", err, expected)
		}
	}
	checkHistories(t, ErrRetryDiffers, map[string][]Operation{
		"applied after a lost rejection": {
			newWrite(2, createFirst, rejected, newAcknowledgement(5, 6, 20)), newList(7, secondCell),
		},
	})
}

func TestTimeoutIsNotAPass(t *testing.T) {
	// No subset of these concurrent writes explains the read, and there are 2^60 subsets.
	account := Account{Operations: []Operation{firstWrite, newList(5)}}
	for id := range WriteID(60) {
		account.Operations = append(account.Operations, newWrite(id+2, []Change{{Key: 1}}, unknown))
	}
	if err := account.Check(10 * time.Millisecond); !errors.Is(err, ErrUndecided) {
		t.Errorf("result is %v, expected %v", err, ErrUndecided)
	}
}
