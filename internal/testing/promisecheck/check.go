package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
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
	promiseFailover   promise = "failover"
	promiseChanges    promise = "changes"
	promiseErasure    promise = "erasure"
	promiseRollback   promise = "rollback"
	promiseRestore    promise = "restore"
)

type outageSummary struct {
	LongestSeconds float64 `json:"longest_s"`
	Shard          int     `json:"shard"`
	// Requests are those within the longest outage. They tell an unwritable shard from a client that was reading or pausing.
	Requests []string `json:"requests,omitempty"`
	// ExemptCount counts the outages over failoverDeadline that the guarantees permit.
	ExemptCount int `json:"exempt_count"`
}

// verdict is the result of checking a recording. Outages are keyed by the latest fault's name.
type verdict struct {
	Violations map[promise][]string     `json:"violations"`
	Counts     map[string]int           `json:"counts"`
	Outages    map[string]outageSummary `json:"outages"`
	// FirstLossAt is the earliest acknowledgement of a write whose loss is permitted.
	FirstLossAt           time.Time `json:"first_loss_at,omitzero"`
	LongestErasureSeconds float64   `json:"longest_erasure_s"`
}

// checker compares an audited recording with the promises. It performs no I/O.
type checker struct {
	*recording
	verdict
	faults []fault
}

func checkRecording(r *recording, faults []fault, erasureDeadline time.Duration) verdict {
	c := &checker{recording: r, verdict: verdict{Violations: map[promise][]string{}, Counts: map[string]int{}, Outages: map[string]outageSummary{}}}
	c.faults = slices.SortedFunc(slices.Values(faults), func(a, b fault) int { return a.Start.Compare(b.Start) })
	for _, account := range r.Accounts {
		results := c.checkSteps(account)
		c.checkChanges(account, "live", account.Emitted)
		c.checkEmittedLosses(account)
		if account.IsReplayed {
			c.checkChanges(account, "replayed", account.Replayed)
		}
		if !r.BackupStart.IsZero() {
			c.checkRestored(account, results)
		}
	}
	for _, compared := range r.Comparisons {
		if c.Counts["comparisons for "+string(compared.Promise)]++; compared.Actual != compared.Expected {
			c.addViolation(compared.Promise, nil, "%s is %q, expected %q", compared.Subject, compared.Actual, compared.Expected)
		}
	}
	for _, e := range r.Erasures {
		c.checkErasure(e, erasureDeadline)
	}
	for _, name := range []string{"reads", "acknowledged via " + workload.RouteGo, "acknowledged via " + workload.RouteHTTP} {
		if c.Counts[name] == 0 {
			c.addViolation(promiseErrors, nil, "the count %q is 0, so the recording proves nothing", name)
		}
	}
	return c.verdict
}

func (c *checker) addViolation(p promise, account *accountHistory, format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	if account != nil {
		message = fmt.Sprintf("shard %d, account %s: %s", account.Shard, account.Name, message)
	}
	c.Violations[p] = append(c.Violations[p], message)
}

// indexStored maps each applied write's sequence number to its index in account.Stored.
func (c *checker) indexStored(account *accountHistory) map[int]int {
	indexes := map[int]int{}
	for index, stored := range account.Stored {
		if indexes[stored.Sequence] = index; stored.Sequence < 1 || stored.Sequence > len(account.Steps) {
			c.addViolation(promiseAtomicity, account, "the stored write %v was never sent", stored)
		}
		if index > 0 && !stored.Revision.IsAfter(account.Stored[index-1].Revision) {
			c.addViolation(promiseOrder, account, "the stored write %v reuses a revision", stored)
		}
	}
	return indexes
}

// checkSteps returns each write's result.
func (c *checker) checkSteps(account *accountHistory) (results []history.Attempt) {
	indexes := c.indexStored(account)
	isStored := func(e entry) bool {
		index, isFound := indexes[e.Sequence]
		return isFound && account.Stored[index] == e
	}
	var replies []reply
	var acknowledgedAt []time.Time
	for index, s := range account.Steps {
		sequence := index + 1
		result := c.resolveWrite(account, sequence)
		results = append(results, result)
		c.Counts["writes with "+result.Code.String()]++
		storedIndex, isApplied := indexes[sequence]
		switch {
		case result.Code == record.CodeOK:
			c.Counts["acknowledged via "+result.Route]++
			if !isStored(entry{sequence, result.Revision}) {
				c.addViolation(promiseDurability, account, "write %d is not stored as acknowledged: %v", sequence, result)
			}
			replies, acknowledgedAt = append(replies, reply{result, true}), append(acknowledgedAt, result.Return)
		case isApplied && result.Code != record.CodeOutcomeUnknown:
			c.addViolation(promiseRefusals, account, "write %d is stored, but was refused: %v", sequence, s.Attempts)
		}
		if !s.Condition.IsZero() {
			c.checkCondition(account, sequence, result, storedIndex, isApplied)
		}
		if c.checkCode(account, s.Read); s.Read.Code != record.CodeOK || c.isPermittedLoss(account.Shard, s.Observed.Revision, s.Read.Return) {
			continue
		}
		switch c.Counts["reads"]++; {
		case s.Observed.Sequence == foreignSequence:
			c.addViolation(promiseAtomicity, account, "a read returned no whole write at revision %v: %v", s.Observed.Revision, s.Read)
		case s.Observed != entry{} && !isStored(s.Observed):
			c.addViolation(promiseDurability, account, "a read returned write %v, which is not stored: %v", s.Observed, s.Read)
		}
		s.Read.Revision = s.Observed.Revision
		replies = append(replies, reply{s.Read, false})
	}
	c.checkOrder(account, replies)
	c.checkOutages(account, slices.SortedFunc(slices.Values(acknowledgedAt), time.Time.Compare))
	return results
}

// reply is an acknowledgement, or a read with the revision that it observed.
type reply struct {
	history.Attempt
	isWrite bool
}

// checkOrder requires that each reply follows all that ended before its request began. That is the order of
// the steps, except for a lost write whose repetition applied it again.
func (c *checker) checkOrder(account *accountHistory, replies []reply) {
	ended := slices.SortedFunc(slices.Values(replies), func(a, b reply) int { return a.Return.Compare(b.Return) })
	slices.SortFunc(replies, func(a, b reply) int { return a.Call.Compare(b.Call) })
	var highest record.Position
	for _, r := range replies {
		for ; len(ended) > 0 && ended[0].Return.Before(r.Call); ended = ended[1:] {
			highest = record.MaxPosition(highest, ended[0].Revision)
		}
		if highest.IsAfter(r.Revision) || r.isWrite && highest == r.Revision {
			c.addViolation(promiseOrder, account, "a reply (to a write: %t) does not follow revision %v: %v", r.isWrite, highest, r.Attempt)
		}
	}
}

// resolveWrite reduces a write's attempts to one. A result whose loss is permitted counts as an unknown outcome.
func (c *checker) resolveWrite(account *accountHistory, sequence int) history.Attempt {
	attempts := slices.Clone(account.Steps[sequence-1].Attempts)
	c.Counts["repeated attempts"] += len(attempts) - 1
	for index, attempt := range attempts {
		c.checkCode(account, attempt)
		isLost := attempt.Code == record.CodeOK && c.isPermittedLoss(account.Shard, attempt.Revision, attempt.Return)
		if isLost {
			if c.Counts["permitted losses"]++; c.FirstLossAt.IsZero() || attempt.Return.Before(c.FirstLossAt) {
				c.FirstLossAt = attempt.Return
			}
		}
		// A failed condition is a log entry too, but its reply has no revision.
		if isLost || attempt.Code == record.CodeConditionFailed && c.mayLose(account.Shard, attempt.Return) {
			attempts[index].Code = record.CodeOutcomeUnknown
		}
	}
	result, err := (&history.Operation{ID: history.WriteID(sequence), Attempts: attempts}).ResolveWrite()
	if err != nil {
		c.addViolation(promiseRetries, account, "%v", err)
	}
	return result
}

func (c *checker) checkCode(account *accountHistory, attempt history.Attempt) {
	switch attempt.Code {
	case record.CodeOK, record.CodeConditionFailed:
		return
	case record.CodeOutcomeUnknown, record.CodeUnavailable, record.CodeBufferFull, record.CodeRequestExpired:
	default:
		if attempt.Code != record.CodeDataCorrupt || !c.isDamaged(account.Shard, attempt.Return) {
			c.addViolation(promiseErrors, account, "a valid request failed: %v", attempt)
		}
	}
	c.Counts["attempts with "+attempt.Code.String()]++
}

// checkCondition requires that an applied write directly follows its condition, and that a failed one has a conflict.
func (c *checker) checkCondition(account *accountHistory, sequence int, result history.Attempt, storedIndex int, isApplied bool) {
	condition := account.Steps[sequence-1].Condition
	c.Counts["conditions"]++
	if isApplied && (storedIndex == 0 || account.Stored[storedIndex-1].Revision != condition) {
		c.addViolation(promiseConditions, account, "write %d was applied, but not directly after revision %v", sequence, condition)
	}
	isConflict := func(e entry) bool {
		isSent := e.Sequence >= 1 && e.Sequence <= len(account.Steps) && account.Steps[e.Sequence-1].Attempts[0].Call.Before(result.Return)
		return isSent && e.Sequence != sequence && e.Revision.IsAfter(condition)
	}
	isCondition := func(e entry) bool { return e.Revision == condition }
	if result.Code == record.CodeConditionFailed && slices.ContainsFunc(account.Stored, isCondition) && !slices.ContainsFunc(account.Stored, isConflict) {
		c.addViolation(promiseConditions, account, "write %d failed, although the account had revision %v", sequence, condition)
	}
}

func countCommonPrefix(a, b []entry) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// checkChanges requires exactly the stored writes, in order.
func (c *checker) checkChanges(account *accountHistory, pass string, emitted []entry) {
	const excerptLength = 3
	c.Counts[pass+" changes"] += len(emitted)
	if stored := account.Stored; !slices.Equal(emitted, stored) {
		index := countCommonPrefix(emitted, stored)
		c.addViolation(promiseChanges, account, "%d %s changes for %d stored writes; from index %d they are %v, expected %v", len(emitted), pass, len(stored),
			index, emitted[index:min(index+excerptLength, len(emitted))], stored[index:min(index+excerptLength, len(stored))])
	}
}

// checkEmittedLosses requires one loss in the change stream for each report that the shard got since the recording began.
func (c *checker) checkEmittedLosses(account *accountHistory) {
	var expected []client.Revision
	for _, report := range c.LossReports {
		if report.Shard == account.Shard && report.Time.After(c.Start) {
			expected = append(expected, client.Revision(report.LastRevision))
		}
	}
	slices.Sort(expected)
	if c.Counts["live losses"] += len(account.EmittedLosses); !slices.Equal(account.EmittedLosses, expected) {
		c.addViolation(promiseChanges, account, "the change stream has losses after revisions %v, expected %v", account.EmittedLosses, expected)
	}
}

// checkRestored requires a prefix of the stored writes with all that were flushed when the backup began.
// Writes that the source later discarded may follow it, but none that it acknowledged under that revision.
func (c *checker) checkRestored(account *accountHistory, results []history.Attempt) {
	c.Counts["restored writes"] += len(account.Restored)
	prefixLength := countCommonPrefix(account.Restored, account.Stored)
	var prefixEnd record.Position
	if prefixLength > 0 {
		prefixEnd = account.Stored[prefixLength-1].Revision
	}
	if index := slices.IndexFunc(results, func(result history.Attempt) bool {
		return result.Code == record.CodeOK && result.Revision.IsAfter(prefixEnd) && c.BackupStart.Sub(result.Return) > flushDeadline
	}); index >= 0 {
		c.addViolation(promiseRestore, account, "the restored prefix lacks write %d: %v", index+1, results[index])
	}
	for _, extra := range account.Restored[prefixLength:] {
		if extra.Sequence < 1 || extra.Sequence > len(results) || results[extra.Sequence-1].Code == record.CodeUnavailable || slices.Contains(account.Stored, extra) {
			c.addViolation(promiseRestore, account, "the restored write %v was never sent, was refused, or follows a gap", extra)
			break
		}
	}
	if slices.ContainsFunc(account.Stored, func(e entry) bool { return !account.RestoredRevision.IsAfter(e.Revision) }) {
		c.addViolation(promiseRestore, account, "the restored cluster gave revision %v, which is not above all of the source", account.RestoredRevision)
	}
}

func (c *checker) checkErasure(e erasure, deadline time.Duration) {
	end, state := e.ErasedAt, "finished"
	if end.IsZero() {
		end, state = c.End, "unfinished"
	}
	c.Counts[state+" erasures"]++
	duration := end.Sub(e.DeletedAt).Round(time.Millisecond)
	if c.LongestErasureSeconds = max(c.LongestErasureSeconds, duration.Seconds()); duration > deadline {
		c.addViolation(promiseErasure, nil, "the erasure of account %s of shard %d was %s after %v, the deadline is %v", e.Account, e.Shard, state, duration, deadline)
	}
}
