package computed

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

// newValidHistory has two batches that add 3 and -1 to the stock, and one whose -3 is then rejected.
func newValidHistory() (*Account, []client.Record) {
	account := &Account{}
	var exported []client.Record
	for number, stock := range []int64{3, 2, 2} {
		start, position := time.Unix(int64(2*number), 0), record.Position{Epoch: 1, Index: uint64(number + 1)}
		attempt := Attempt{Attempt: history.Attempt{Call: start, Return: start.Add(time.Second)}}
		if key := logPrefix + position.String() + "0000"; number < 2 {
			attempt.Revision = position
			attempt.Results = []client.OperationResult{{Key: key}, {Sum: int64(number + 1)}, {Sum: stock}, {}}
			exported = append(exported, client.Record{
				Collection: logCollection, Key: key, Revision: client.Revision(position.String()),
				Value: []byte(strconv.Itoa(number)),
			})
		} else {
			attempt.Code, attempt.OperationIndex = record.CodeConditionFailed, stockIndex
		}
		account.Batches = append(account.Batches,
			&Batch{StockDelta: []int64{3, -1, -3}[number], Flag: FlagCheckAbsent, Attempts: []Attempt{attempt}})
	}
	return account, append(exported, client.Record{Key: "total", Value: []byte("2")},
		client.Record{Key: "stock", Value: []byte("2")})
}

func TestCheckFindsEachViolation(t *testing.T) {
	isNeverLost := func(history.Attempt) bool { return false }
	for expected, damage := range map[string]func(batches []*Batch, exported []client.Record){
		"":                     func([]*Batch, []client.Record) {},
		"logged batches give":  func(_ []*Batch, e []client.Record) { e[2].Value = []byte("3") },
		"applied again":        func(_ []*Batch, e []client.Record) { e[1].Value = e[0].Value },
		"have its revision":    func(_ []*Batch, e []client.Record) { e[1].Key += "0" },
		"operation -1 fails":   func(b []*Batch, _ []client.Record) { b[0].IfAccountExists = true },
		"operation 3 fails":    func(b []*Batch, _ []client.Record) { b[1].Flag = FlagCheckExists },
		"was refused":          func(b []*Batch, _ []client.Record) { b[1].Attempts[0].Code = record.CodeUnavailable },
		"expected the results": func(b []*Batch, _ []client.Record) { b[1].Attempts[0].Results[totalIndex].Sum++ },
		"none of the states":   func(b []*Batch, _ []client.Record) { b[2].StockDelta = -2 },
		"the log lacks it":     func(b []*Batch, _ []client.Record) { b[2].Attempts[0].Code = record.CodeOK },
		"has the index":        func(b []*Batch, _ []client.Record) { b[0].Attempts[0].Call = time.Unix(9, 0) },
	} {
		account, exported := newValidHistory()
		damage(account.Batches, exported)
		_, err := account.Check(exported, history.Loss{IsLost: isNeverLost, PrecedesRecovery: isNeverLost})
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Check returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestCheckAcceptsOnlyPermittedLoss(t *testing.T) {
	for _, isPermitted := range []bool{true, false} {
		account, exported := newValidHistory()
		// The second batch is lost, and with it the state in which the third was rejected.
		exported = []client.Record{exported[0], {Key: "total", Value: []byte("1")}, {Key: "stock", Value: []byte("3")}}
		isAffected := func(attempt history.Attempt) bool { return isPermitted && attempt.Call.Unix() > 0 }
		_, err := account.Check(exported, history.Loss{IsLost: isAffected, PrecedesRecovery: isAffected})
		if (err == nil) != isPermitted {
			t.Errorf("Check returned %v where the loss is permitted: %t", err, isPermitted)
		}
	}
}
