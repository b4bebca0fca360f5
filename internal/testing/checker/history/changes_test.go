package history

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestEmissionsMustMatchHistory(t *testing.T) {
	getRevision := func(index uint64) record.Position { return record.Position{Epoch: 1, Index: index} }
	acknowledged := Operation{
		ID: 1, Changes: []Change{{Key: 0}, {Key: 1}}, Attempts: []Attempt{{Revision: getRevision(1)}},
	}
	unknown := Operation{ID: 2, DeleteAccount: true, Attempts: []Attempt{{Code: record.CodeOutcomeUnknown}}}
	refused := Operation{ID: 3, Changes: []Change{{Key: 0}}, Attempts: []Attempt{{Code: record.CodeUnavailable}}}
	account := Account{Operations: []Operation{acknowledged, unknown, refused}}
	whole, partial := Emission{getRevision(1), acknowledged.getEffect()}, Operation{ID: 1,
		Changes: acknowledged.Changes[:1]}
	for name, c := range map[string]struct {
		emissions []Emission
		isValid   bool
	}{
		"complete":  {[]Emission{whole}, true},
		"erased":    {[]Emission{{getRevision(2), unknown.getEffect()}}, true},
		"missing":   {nil, false},
		"partial":   {[]Emission{{getRevision(1), partial.getEffect()}}, false},
		"duplicate": {[]Emission{whole, {getRevision(2), whole.Effect}}, false},
		"refused":   {[]Emission{whole, {getRevision(2), refused.getEffect()}}, false},
	} {
		isLost := func(record.Position) bool { return false }
		if err := account.CheckEmissions(c.emissions, Loss{}, isLost); (err == nil) != c.isValid {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}
