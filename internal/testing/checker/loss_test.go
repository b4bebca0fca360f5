package checker

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

// In each history the writes after index 2 of epoch 2 are lost, between the seconds 10 and 20.
func TestHistoriesAroundAPermittedLoss(t *testing.T) {
	first, second := record.Position{Epoch: 2, Index: 1}, record.Position{Epoch: 2, Index: 2}
	lost, recovered := record.Position{Epoch: 2, Index: 3}, record.Position{Epoch: 3, Index: 4}
	policy := lossPolicy{reports: []status.LossReport{{Epoch: 3, LastRevision: second.String(), Time: getSecond(20)}}}
	policy.allowed.add(getSecond(10), getSecond(20), nil)
	newFailure := func(at int64, code record.Code) history.Attempt {
		return history.Attempt{Call: getSecond(at), Return: getSecond(at), Code: code}
	}
	newSuccess := func(at int64, revision record.Position) history.Attempt {
		return history.Attempt{Call: getSecond(at), Return: getSecond(at), Revision: revision}
	}
	newWrite := func(id history.WriteID, change history.Change, attempts ...history.Attempt) history.Operation {
		return history.Operation{ID: id, Changes: []history.Change{change}, Attempts: attempts}
	}
	newGet := func(at int64, writer history.WriteID, revision record.Position) history.Operation {
		return history.Operation{
			Kind: history.KindGet, Cells: [history.KeyCount]history.Cell{{Writer: writer, Revision: revision}},
			Attempts: []history.Attempt{newSuccess(at, record.Position{})},
		}
	}
	const rejected, unknown = record.CodeConditionFailed, record.CodeOutcomeUnknown
	put, create := history.Change{}, history.Change{IfAbsent: true}
	for name, test := range map[string]struct {
		isValid    bool
		operations []history.Operation
	}{
		"only a read reveals the revision of a condition": {true, []history.Operation{
			newWrite(1, put, newFailure(11, unknown)), newGet(12, 1, first),
			newWrite(2, history.Change{IfRevision: first}, newSuccess(13, second)),
			newWrite(3, put, newSuccess(14, lost)), newGet(21, 2, second),
		}},
		"a surviving rejection is repeated": {true, []history.Operation{
			newWrite(1, put, newSuccess(11, first)),
			newWrite(2, create, newFailure(12, rejected), newFailure(22, rejected)),
			newWrite(3, history.Change{Delete: true}, newSuccess(13, second)),
			newWrite(4, put, newSuccess(14, lost)), newGet(21, 0, record.Position{}),
		}},
		"a retry applies after its rejection was lost": {true, []history.Operation{
			newWrite(1, put, newSuccess(11, lost)),
			newWrite(2, create, newFailure(12, rejected), newFailure(21, unknown)), newGet(22, 2, recovered),
		}},
		"a rejected write appears without a retry": {false, []history.Operation{
			newWrite(1, put, newSuccess(11, lost)),
			newWrite(2, create, newFailure(12, rejected)), newGet(22, 2, recovered),
		}},
		"a retry applies although its rejection was flushed": {false, []history.Operation{
			newWrite(1, put, newSuccess(1, first)), newWrite(3, history.Change{Delete: true}, newSuccess(3, second)),
			newWrite(2, create, newFailure(2, rejected), newFailure(21, unknown)), newGet(22, 2, recovered),
		}},
	} {
		if _, err := policy.checkHistory(&history.Account{Operations: test.operations}); (err == nil) != test.isValid {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}
