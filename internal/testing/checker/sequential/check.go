package sequential

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

type promise string

const (
	promiseDurability promise = "durability"
	promiseOrder      promise = "order"
	promiseAtomicity  promise = "atomicity"
	promiseConditions promise = "conditions"
	promiseRetries    promise = "retries"
	promiseRefusals   promise = "refusals"
	promiseErrors     promise = "errors"
	promiseChanges    promise = "changes"
	promiseErasure    promise = "erasure"
	promiseRollback   promise = "rollback"
	promiseRestore    promise = "restore"
)

// Policy says what the injected faults permit.
type Policy struct {
	// Routes must each have acknowledged a write.
	Routes []string
	// HasChanges says that each Account.Emitted is complete.
	HasChanges      bool
	ErasureDeadline time.Duration
	DescribeLoss    func(shard int) history.Loss
	IsDamaged       func(shard int, at time.Time) bool
	// CheckOutage receives each time between two acknowledgements.
	CheckOutage func(account *Account, start, end time.Time)
}

// checker compares an audited recording with the promises. It performs no I/O.
type checker struct {
	*Recording
	Policy
	reporter *verdict.Reporter
	counts   map[string]int
}

// Check must follow Audit. Each violation begins with the name of its promise.
func (r *Recording) Check(reporter *verdict.Reporter, policy Policy) {
	c := &checker{r, policy, reporter, map[string]int{}}
	for _, account := range r.Accounts {
		account.results = c.checkSteps(account)
		if c.HasChanges {
			c.checkChanges(account, "live", account.Emitted)
		}
		if account.IsReplayed {
			c.checkChanges(account, "replayed", account.Replayed)
		}
	}
	var erasureTimes []time.Duration
	for _, e := range r.Erasures {
		erasureTimes = append(erasureTimes, c.checkErasure(e))
	}
	required := []string{"reads"}
	for _, route := range c.Routes {
		required = append(required, "acknowledged via "+route)
	}
	for _, name := range required {
		if c.counts[name] == 0 {
			c.addViolation(promiseErrors, nil, "the count %q is 0, so the recording proves nothing", name)
		}
	}
	reporter.AddMeasurement("sequential clients", "%s", c.formatCounts())
	if len(r.Erasures) > 0 {
		reporter.AddMeasurement("longest erasure", "%v", slices.Max(erasureTimes))
		reporter.AddMeasurement("erasure times", "%v", erasureTimes)
	}
}

// CheckRestored must follow Check and AuditRestored.
func (r *Recording) CheckRestored(reporter *verdict.Reporter, backupStart time.Time) {
	c := &checker{Recording: r, reporter: reporter, counts: map[string]int{}}
	for _, account := range r.Accounts {
		c.checkRestored(account, backupStart)
	}
	reporter.AddMeasurement("restored cluster", "%s", c.formatCounts())
}

func (c *checker) formatCounts() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		parts = append(parts, fmt.Sprint(c.counts[name], " ", name))
	}
	return strings.Join(parts, ", ")
}

func (c *checker) addViolation(p promise, account *Account, format string, arguments ...any) {
	if account != nil {
		format, arguments = "shard %d, account %s: "+format, append([]any{account.Shard, account.Name}, arguments...)
	}
	c.reporter.AddViolation(verdict.Safety, string(p)+": "+format, arguments...)
}

// mayBeLost reports whether a reply depends on a log entry whose loss is permitted.
func (c *checker) mayBeLost(account *Account, attempt history.Attempt) bool {
	loss := c.DescribeLoss(account.Shard)
	if attempt.Code == record.CodeConditionFailed {
		return loss.MayLoseRejection(attempt)
	}
	return attempt.Code == record.CodeOK && loss.IsLost(attempt)
}

// indexStored maps each applied write's sequence number to its index in account.Stored.
func (c *checker) indexStored(account *Account) map[int]int {
	indexes := map[int]int{}
	for index, stored := range account.Stored {
		indexes[stored.Sequence] = index
		if stored.Sequence < 1 || stored.Sequence > len(account.Steps) {
			c.addViolation(promiseAtomicity, account, "the stored write %v was never sent", stored)
		}
		if index > 0 && !stored.Revision.IsAfter(account.Stored[index-1].Revision) {
			c.addViolation(promiseOrder, account, "the stored write %v reuses a revision", stored)
		}
	}
	return indexes
}

// checkSteps returns each write's result.
func (c *checker) checkSteps(account *Account) (results []history.Attempt) {
	indexes := c.indexStored(account)
	isStored := func(e Entry) bool {
		index, isFound := indexes[e.Sequence]
		return isFound && account.Stored[index] == e
	}
	var replies []reply
	var acknowledgedAt []time.Time
	for index, s := range account.Steps {
		sequence := index + 1
		result := c.resolveWrite(account, sequence)
		results = append(results, result)
		c.counts["writes with "+result.Code.String()]++
		storedIndex, isApplied := indexes[sequence]
		switch {
		case result.Code == record.CodeOK:
			c.counts["acknowledged via "+result.Route]++
			if !isStored(Entry{sequence, result.Revision}) {
				c.addViolation(promiseDurability, account, "write %d is not stored as acknowledged: %v",
					sequence, result)
			}
			replies, acknowledgedAt = append(replies, reply{result, true}), append(acknowledgedAt, result.Return)
		case isApplied && result.Code != record.CodeOutcomeUnknown:
			c.addViolation(promiseRefusals, account, "write %d is stored, but was refused: %v", sequence, s.Attempts)
		}
		if first := s.Attempts[0]; first.Code == record.CodeConditionFailed {
			// The rejection is a new entry, which is admitted, committed and held like a write.
			acknowledgedAt = append(acknowledgedAt, first.Return)
		}
		if !s.Condition.IsZero() {
			c.checkCondition(account, sequence, result, storedIndex, isApplied)
		}
		c.checkCode(account, s.Read)
		s.Read.Revision = s.Observed.Revision
		if s.Read.Code != record.CodeOK || c.mayBeLost(account, s.Read) {
			continue
		}
		c.counts["reads"]++
		switch {
		case s.Observed.Sequence == foreignSequence:
			c.addViolation(promiseAtomicity, account, "a read returned no whole write at revision %v: %v",
				s.Observed.Revision, s.Read)
		case s.Observed != Entry{} && !isStored(s.Observed):
			c.addViolation(promiseDurability, account, "a read returned write %v, which is not stored: %v",
				s.Observed, s.Read)
		}
		replies = append(replies, reply{s.Read, false})
	}
	c.checkOrder(account, replies)
	slices.SortFunc(acknowledgedAt, time.Time.Compare)
	start := c.Start
	for _, end := range append(acknowledgedAt, c.End) {
		c.CheckOutage(account, start, end)
		start = end
	}
	return results
}

// reply is an acknowledgement, or a read with the revision that it observed.
type reply struct {
	history.Attempt
	isWrite bool
}

// checkOrder requires that each reply follows all that ended before its request began. That is the order of
// the steps, except for a lost write whose repetition applied it again.
func (c *checker) checkOrder(account *Account, replies []reply) {
	ended := slices.SortedFunc(slices.Values(replies), func(a, b reply) int { return a.Return.Compare(b.Return) })
	slices.SortFunc(replies, func(a, b reply) int { return a.Call.Compare(b.Call) })
	var highest record.Position
	for _, r := range replies {
		for ; len(ended) > 0 && ended[0].Return.Before(r.Call); ended = ended[1:] {
			highest = record.MaxPosition(highest, ended[0].Revision)
		}
		if highest.IsAfter(r.Revision) || r.isWrite && highest == r.Revision {
			c.addViolation(promiseOrder, account, "a reply (to a write: %t) does not follow revision %v: %v",
				r.isWrite, highest, r.Attempt)
		}
	}
}

// resolveWrite reduces a write's attempts to one. A result whose loss is permitted counts as an unknown outcome.
func (c *checker) resolveWrite(account *Account, sequence int) history.Attempt {
	attempts := slices.Clone(account.Steps[sequence-1].Attempts)
	c.counts["repeated attempts"] += len(attempts) - 1
	for index, attempt := range attempts {
		c.checkCode(account, attempt)
		if c.mayBeLost(account, attempt) {
			c.counts["permitted losses"]++
			attempts[index].Code = record.CodeOutcomeUnknown
		}
	}
	result, err := (&history.Operation{ID: history.WriteID(sequence), Attempts: attempts}).ResolveWrite()
	if err != nil {
		c.addViolation(promiseRetries, account, "%v", err)
	}
	return result
}

func (c *checker) checkCode(account *Account, attempt history.Attempt) {
	switch attempt.Code {
	case record.CodeOK, record.CodeConditionFailed:
		return
	case record.CodeOutcomeUnknown, record.CodeUnavailable, record.CodeBufferFull, record.CodeRequestExpired:
	default:
		if attempt.Code != record.CodeDataCorrupt || !c.IsDamaged(account.Shard, attempt.Return) {
			c.addViolation(promiseErrors, account, "a valid request failed: %v", attempt)
		}
	}
	c.counts["attempts with "+attempt.Code.String()]++
}

// checkCondition requires that an applied write directly follows its condition, and that a failed one has a conflict.
func (c *checker) checkCondition(
	account *Account, sequence int, result history.Attempt, storedIndex int, isApplied bool,
) {
	condition := account.Steps[sequence-1].Condition
	c.counts["conditions"]++
	if isApplied && (storedIndex == 0 || account.Stored[storedIndex-1].Revision != condition) {
		c.addViolation(promiseConditions, account, "write %d was applied, but not directly after revision %v",
			sequence, condition)
	}
	isConflict := func(e Entry) bool {
		isSent := e.Sequence >= 1 && e.Sequence <= len(account.Steps) &&
			account.Steps[e.Sequence-1].Attempts[0].Call.Before(result.Return)
		return isSent && e.Sequence != sequence && e.Revision.IsAfter(condition)
	}
	isCondition := func(e Entry) bool { return e.Revision == condition }
	if result.Code == record.CodeConditionFailed && slices.ContainsFunc(account.Stored, isCondition) &&
		!slices.ContainsFunc(account.Stored, isConflict) {
		c.addViolation(promiseConditions, account, "write %d failed, although the account had revision %v",
			sequence, condition)
	}
}

func countCommonPrefix(a, b []Entry) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// checkChanges requires exactly the stored writes, in order.
func (c *checker) checkChanges(account *Account, pass string, emitted []Entry) {
	const excerptLength = 3
	c.counts[pass+" changes"] += len(emitted)
	if stored := account.Stored; !slices.Equal(emitted, stored) {
		index := countCommonPrefix(emitted, stored)
		c.addViolation(promiseChanges, account,
			"%d %s changes for %d stored writes; from index %d they are %v, expected %v",
			len(emitted), pass, len(stored),
			index, emitted[index:min(index+excerptLength, len(emitted))], stored[index:min(index+excerptLength,
				len(stored))])
	}
}

// checkRestored requires a prefix of the stored writes with all that were flushed when the backup began.
// Writes that the source later discarded may follow it, but none that it acknowledged under that revision.
func (c *checker) checkRestored(account *Account, backupStart time.Time) {
	results := account.results
	c.counts["restored writes"] += len(account.Restored)
	prefixLength := countCommonPrefix(account.Restored, account.Stored)
	var prefixEnd record.Position
	if prefixLength > 0 {
		prefixEnd = account.Stored[prefixLength-1].Revision
	}
	if index := slices.IndexFunc(results, func(result history.Attempt) bool {
		return result.Code == record.CodeOK && result.Revision.IsAfter(prefixEnd) &&
			backupStart.Sub(result.Return) > guarantee.FlushDeadline
	}); index >= 0 {
		c.addViolation(promiseRestore, account, "the restored prefix lacks write %d: %v", index+1, results[index])
	}
	for _, extra := range account.Restored[prefixLength:] {
		if extra.Sequence < 1 || extra.Sequence > len(results) ||
			results[extra.Sequence-1].Code == record.CodeUnavailable || slices.Contains(account.Stored, extra) {
			c.addViolation(promiseRestore, account,
				"the restored write %v was never sent, was refused, or follows a gap", extra)
			break
		}
	}
	if slices.ContainsFunc(account.Stored, func(e Entry) bool {
		return !account.RestoredRevision.IsAfter(e.Revision)
	}) {
		c.addViolation(promiseRestore, account,
			"the restored cluster gave revision %v, which is not above all of the source", account.RestoredRevision)
	}
}

func (c *checker) checkErasure(e Erasure) time.Duration {
	end, state := e.ErasedAt, "finished"
	if end.IsZero() {
		end, state = c.End, "unfinished"
	}
	c.counts[state+" erasures"]++
	duration := end.Sub(e.DeletedAt).Round(time.Millisecond)
	if duration > c.ErasureDeadline {
		c.addViolation(promiseErasure, nil, "the erasure of account %s of shard %d was %s after %v, the deadline is %v",
			e.Account, e.Shard, state, duration, c.ErasureDeadline)
	}
	return duration
}
