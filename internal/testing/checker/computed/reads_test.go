package computed

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

func newAttempt(second int64) history.Attempt {
	return history.Attempt{Call: time.Unix(second, 0), Return: time.Unix(second, 1)}
}

func TestCheckFindsEachViolationOfReadsAndExpiry(t *testing.T) {
	isNeverLost := func(history.Attempt) bool { return false }
	for expected, damage := range map[string]func(a *Account){
		"":                 func(*Account) {},
		"is not atomic":    func(a *Account) { a.Reads[0].Records["stock"] = "3" },
		"the log lacks":    func(a *Account) { a.Reads[0].Revision.Index++ },
		"has seen 1":       func(a *Account) { a.Reads[1].Revision.Index-- },
		"has ended early":  func(a *Account) { a.Reads[1].After = a.Reads[1].Revision },
		"absent too early": func(a *Account) { a.Expiry.Lists[1].Attempt = newAttempt(4) },
		"wrong expiry":     func(a *Account) { a.Expiry.Puts[0].ExpiresIn = time.Second },
		"after its expiry": func(a *Account) { a.Expiry.Lists[0].Attempt = newAttempt(8) },
		"listed again":     func(a *Account) { a.Expiry.Lists = append(a.Expiry.Lists, a.Expiry.Lists[0]) },
	} {
		account, exported := newValidHistory()
		seen := newAttempt(9)
		seen.Revision = record.Position{Epoch: 1, Index: 2}
		account.Reads = []Read{
			{Attempt: seen, Records: map[string]string{"total": "2", "stock": "2"}, LastKey: exported[1].Key},
			{Attempt: seen, IsWait: true},
		}
		account.Expiry = ExpiryHistory{
			Puts: []ExpiringPut{{newAttempt(0), 5 * time.Second}},
			Lists: []ExpiryList{
				{newAttempt(1), map[string]time.Time{"0": time.Unix(5, 0)}}, {Attempt: newAttempt(5)},
			},
		}
		damage(account)
		_, err := account.Check(exported, history.Loss{IsLost: isNeverLost, PrecedesRecovery: isNeverLost})
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Check returned %v, expected an error with %q", err, expected)
		}
	}
}
