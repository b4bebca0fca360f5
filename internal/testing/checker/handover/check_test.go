package handover

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

var promotion = Period{time.Unix(10, 0), time.Unix(12, 0)}

func newSuccess(route Route, second, sum int64, key string) Attempt {
	start := time.Unix(second, 0)
	return Attempt{
		Route: route, Start: start, End: start.Add(1), Sum: sum, Key: key, IsOnStandby: start.After(promotion.End),
	}
}

// newAccount has two writes to the source, of which one is repeated after the promotion, a refused one and a later one.
func newAccount() *Account {
	return &Account{
		Writes: []Write{
			{Attempts: []Attempt{newSuccess(RouteBoth, 1, 1, "a")}, Read: new(newSuccess(RouteSource, 2, 1, ""))},
			{Attempts: []Attempt{newSuccess(RouteSource, 9, 2, "b"), newSuccess(RouteBoth, 13, 2, "b")}},
			{Attempts: []Attempt{{Route: RouteSource, Code: record.CodePermissionDenied}}},
			{Attempts: []Attempt{newSuccess(RouteStandby, 14, 3, "c")}},
		},
		Counter: 3, Rows: []Row{{"a", 0}, {"b", 1}, {"c", 3}},
	}
}

func loseSecondWrite(a *Account) {
	a.Writes[1].Attempts, a.Writes[3].Attempts[0].Sum = a.Writes[1].Attempts[:1], 2
	a.Counter, a.Rows = 2, []Row{{"a", 0}, {"c", 3}}
}

func TestCheckFindsEachViolation(t *testing.T) {
	for expected, change := range map[string]func(*Account){
		"is missing":              loseSecondWrite,
		"the counter is 4":        func(a *Account) { a.Counter++ },
		"is repeated":             func(a *Account) { a.Counter, a.Rows = 4, append(a.Rows, Row{"d", 3}) },
		"was refused":             func(a *Account) { a.Rows = slices.Insert(a.Rows, 2, Row{"x", 2}) },
		"and its retry":           func(a *Account) { a.Writes[1].Attempts[0].Key = "x" },
		"returned 0, expected 1":  func(a *Account) { a.Writes[0].Read.Sum = 0 },
		"the source served":       func(a *Account) { a.Writes[3].Read = new(newSuccess(RouteSource, 15, 3, "")) },
		"before any command":      func(a *Account) { a.Writes[0].Read.Route = RouteStandby },
		"no write was acknowledg": func(a *Account) { a.Writes, a.Counter, a.Rows = a.Writes[:1], 1, a.Rows[:1] },
		// A loss report does not permit a hole.
		"but is row 1": func(a *Account) { a.MayLose, a.Counter, a.Rows = true, 2, a.Rows[1:] },
	} {
		account := newAccount()
		change(account)
		found := Check([]*Account{account}, promotion).Violations
		if !strings.Contains(strings.Join(found, ";"), expected) {
			t.Errorf("the violations are %q, expected one with %q", found, expected)
		}
	}
}

func TestCheckAcceptsARetryAndAReportedLoss(t *testing.T) {
	lossy := newAccount()
	loseSecondWrite(lossy)
	lossy.MayLose = true
	summary := Check([]*Account{newAccount(), lossy}, promotion)
	if len(summary.Violations) > 0 || summary.LostCount != 1 || summary.RepeatedCount != 1 {
		t.Errorf("the summary is %+v, expected no violation, one lost write and one repeated", summary)
	}
}
