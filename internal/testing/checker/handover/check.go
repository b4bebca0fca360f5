// Package handover checks a switchover or a promotion from a record of clients' requests. Revisions differ between the
// two clusters, so its model needs none: each write adds 1 to its account's counter, and appends its own number.
package handover

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Route says which endpoints the client of an attempt has.
type Route string

// The routes.
const (
	RouteSource  Route = "source"
	RouteStandby Route = "standby"
	RouteBoth    Route = "both"
)

// Attempt is one call. Sum is the counter that it returned, and Key that of a write's appended record.
type Attempt struct {
	Route      Route
	Start, End time.Time
	Code       record.Code
	Sum        int64
	Key        string
	// IsOnStandby says that the route's Go client was bound to the standby by End.
	IsOnStandby bool
}

// Write has the attempts of one request ID, and the read of the counter that followed them, if any.
type Write struct {
	Attempts []Attempt
	Read     *Attempt
}

// Row is an appended record. Number is an index into Account.Writes.
type Row struct {
	Key    string
	Number int
}

// Account is the record of one sequential client, and what the new primary has of it in the end.
type Account struct {
	Name    string
	Writes  []Write
	Counter int64
	Rows    []Row
	// MayLose says that the source was destroyed, and that the account's shard has a loss report.
	MayLose bool
}

// Summary is the result of Check.
type Summary struct {
	Violations []string
	// RepeatedCount writes reached the source, and were then answered by the new primary under the same request ID.
	AcknowledgedCount, RepeatedCount, LostCount int
	// LongestLoss is the time from the acknowledgement of the first lost write to that of the source's last.
	LongestLoss time.Duration
	// LastResumption is when the last account got its first acknowledgement after the promotion.
	LastResumption time.Time
}

// Period lasts from the operator's first command to the success of the last.
type Period struct{ Start, End time.Time }

type checker struct {
	Summary
	promotion                   Period
	firstLostTime, lastLostTime time.Time
}

// Check returns what the accounts show about a promotion.
func Check(accounts []*Account, promotion Period) Summary {
	c := &checker{promotion: promotion}
	c.checkExclusion(accounts)
	for _, account := range accounts {
		c.checkAccount(account)
	}
	c.LongestLoss = c.lastLostTime.Sub(c.firstLostTime)
	return c.Summary
}

func (c *checker) addViolation(account *Account, format string, arguments ...any) {
	c.Violations = append(c.Violations, "account "+account.Name+": "+fmt.Sprintf(format, arguments...))
}

func (w *Write) listSuccesses() []Attempt {
	return slices.DeleteFunc(slices.Clone(w.Attempts), func(a Attempt) bool { return a.Code != record.CodeOK })
}

func visitSuccesses(accounts []*Account, route Route, visit func(*Account, Attempt)) {
	for _, account := range accounts {
		for _, write := range account.Writes {
			attempts := write.listSuccesses()
			if write.Read != nil && write.Read.Code == record.CodeOK {
				attempts = append(attempts, *write.Read)
			}
			for _, attempt := range attempts {
				if attempt.Route == route {
					visit(account, attempt)
				}
			}
		}
	}
}

// checkExclusion requires that the standby serves only after the command, and the source nothing from then on.
func (c *checker) checkExclusion(accounts []*Account) {
	firstTime := c.promotion.End
	visitSuccesses(accounts, RouteStandby, func(account *Account, attempt Attempt) {
		if attempt.End.Before(c.promotion.Start) {
			c.addViolation(account, "the standby served a call before any command")
		}
		if attempt.End.Before(firstTime) {
			firstTime = attempt.End
		}
	})
	visitSuccesses(accounts, RouteSource, func(account *Account, attempt Attempt) {
		if attempt.Start.After(firstTime) {
			c.addViolation(account, "the source served a call that began %v after the promotion",
				attempt.Start.Sub(firstTime))
		}
	})
}

func (c *checker) checkAccount(account *Account) {
	if account.Counter != int64(len(account.Rows)) {
		c.addViolation(account, "the counter is %d, but there are %d rows", account.Counter, len(account.Rows))
	}
	sums := map[int]int64{}
	for index, row := range account.Rows {
		if index > 0 && row.Number <= account.Rows[index-1].Number || row.Number >= len(account.Writes) {
			c.addViolation(account, "write %d is repeated, out of order or unknown at row %d", row.Number, index)
		}
		sums[row.Number] = int64(index + 1)
	}
	var resumedAt time.Time
	var lastSum int64
	for number := range account.Writes {
		write := &account.Writes[number]
		successes := write.listSuccesses()
		if len(successes) > 0 {
			c.checkAcknowledged(account, number, successes, sums[number])
			lastSum = successes[len(successes)-1].Sum
			if resumedAt.IsZero() && successes[0].End.After(c.promotion.End) {
				resumedAt = successes[0].End
			}
		} else if sums[number] != 0 && !slices.ContainsFunc(write.Attempts, isAmbiguous) {
			c.addViolation(account, "write %d was refused, but has a row", number)
		}
		if read := write.Read; read != nil && read.Code == record.CodeOK && read.Sum != lastSum &&
			(read.Sum > lastSum || !account.MayLose || read.End.Before(c.promotion.Start)) {
			c.addViolation(account, "a read after write %d returned %d, expected %d", number, read.Sum, lastSum)
		}
	}
	if resumedAt.IsZero() {
		c.addViolation(account, "no write was acknowledged after the promotion")
	} else if resumedAt.After(c.LastResumption) {
		c.LastResumption = resumedAt
	}
}

func isAmbiguous(attempt Attempt) bool { return attempt.Code == record.CodeOutcomeUnknown }

// checkAcknowledged takes the sum that the write's row implies, or 0 without a row. Since each sum counts all earlier
// writes, equal sums also show that a loss has left a prefix.
func (c *checker) checkAcknowledged(account *Account, number int, successes []Attempt, sum int64) {
	first, last := successes[0], successes[len(successes)-1]
	mayLose := func(attempt Attempt) bool {
		return account.MayLose && attempt.Route != RouteStandby && attempt.Start.Before(c.promotion.Start)
	}
	c.AcknowledgedCount++
	switch {
	case sum == 0 && !mayLose(last):
		c.addViolation(account, "write %d was acknowledged through %s, and is missing", number, last.Route)
	case sum == 0:
		if c.LostCount++; c.LostCount == 1 || last.End.Before(c.firstLostTime) {
			c.firstLostTime = last.End
		}
		if last.End.After(c.lastLostTime) {
			c.lastLostTime = last.End
		}
	case sum != last.Sum || account.Rows[sum-1].Key != last.Key:
		c.addViolation(account, "write %d returned sum %d and key %s, but is row %d with key %s",
			number, last.Sum, last.Key, sum, account.Rows[sum-1].Key)
	case first.Sum == last.Sum && first.Key == last.Key:
		if !first.IsOnStandby && last.IsOnStandby {
			c.RepeatedCount++
		}
	case !mayLose(first):
		c.addViolation(account, "write %d returned sum %d and key %s, and its retry %d and %s",
			number, first.Sum, first.Key, last.Sum, last.Key)
	}
}
