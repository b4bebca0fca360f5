package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/wuhollow/qshard/internal/format/record"
)

// drawHistory returns overlapping writes with arbitrary results, and reads of arbitrary earlier puts.
func drawHistory(random *rand.Rand) *Account {
	account, cells := &Account{}, [2][]Cell{{{}}, {{}}}
	for index := range int64(10) {
		id, key := WriteID(index+1), random.IntN(len(cells))
		call, end := 2*index+1, 2*index+2+random.Int64N(3)
		attempt := newAttempt(call, end, record.CodeOutcomeUnknown)
		change := Change{Key: key, Delete: random.IntN(2) == 0}
		switch random.IntN(8) {
		case 0:
			attempt = newAcknowledgement(call, end, uint64(id))
		case 1:
			attempt.Code, change = record.CodeConditionFailed, Change{Key: key, IfAbsent: true}
		case 2, 3:
			first, second := cells[0][random.IntN(len(cells[0]))], cells[1][random.IntN(len(cells[1]))]
			account.Operations = append(account.Operations, newList(call, first, second))
			continue
		}
		if !change.Delete {
			cells[key] = append(cells[key], Cell{id, newRevision(uint64(id))})
		}
		account.Operations = append(account.Operations, newWrite(id, []Change{change}, attempt))
	}
	return account
}

func TestSearchAgreesWithTheFullModel(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 0)), map[porcupine.CheckResult]int{}
	for range 2000 {
		account := drawHistory(random)
		steps, _ := account.resolveSteps()
		expected := porcupine.CheckOperationsTimeout(model, encodeSteps(steps), 0)
		if actual := searchOrder(steps, time.Minute); actual != expected {
			t.Fatalf("result is %v, expected %v for %v", actual, expected, account)
		}
		counts[expected]++
	}
	if min(counts[porcupine.Ok], counts[porcupine.Illegal]) < 400 {
		t.Errorf("the results are %v, expected at least 400 of each", counts)
	}
}
