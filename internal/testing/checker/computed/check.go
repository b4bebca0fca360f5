package computed

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

// replay is an account's final log in the model.
type replay struct {
	*Account
	// states[i] precedes log[i], and the last follows all.
	log    []client.Record
	states []state
	// batches has the batch of each element of log, and logIndexes is its inverse.
	batches    []*Batch
	logIndexes map[*Batch]int
	// firstAcknowledgements[i] is the earliest acknowledgement of log[i:], and lastCalls[i] the latest first attempt
	// of log[:i+1]. Both are sorted.
	firstAcknowledgements, lastCalls []time.Time
}

// Check compares every reply with the account's final export, and returns the number of applied batches.
func (a *Account) Check(exported []client.Record, loss history.Loss) (appliedCount int, _ error) {
	r, stored := replay{Account: a, states: []state{{}}, logIndexes: map[*Batch]int{}}, map[string]string{}
	for _, found := range exported {
		if found.Collection != logCollection {
			stored[found.Key] = string(found.Value)
		} else if err := r.applyRecord(found); err != nil {
			return 0, err
		}
	}
	if expected := r.states[len(r.log)].listRecords(); !maps.Equal(stored, expected) {
		return 0, fmt.Errorf("the records are %v, but the %d logged batches give %v", stored, len(r.log), expected)
	}
	r.indexTimes()
	for number, batch := range a.Batches {
		for _, attempt := range batch.Attempts {
			if problem := r.describeProblem(batch, &attempt, loss); problem != "" {
				return 0, fmt.Errorf("batch %d has the attempt %+v, %s", number, attempt, problem)
			}
		}
	}
	for _, read := range a.Reads {
		if problem := r.describeReadProblem(&read, loss); problem != "" {
			return 0, fmt.Errorf("the read %+v %s", read, problem)
		}
	}
	return len(r.log), a.Expiry.check(loss)
}

// applyRecord takes the records of the log in key order.
func (r *replay) applyRecord(found client.Record) error {
	number, err := strconv.Atoi(string(found.Value))
	if err != nil || number < 0 || number >= len(r.Batches) {
		return fmt.Errorf("key %s has the value %q, which no client sent", found.Key, found.Value)
	}
	batch, count := r.Batches[number], len(r.log)
	_, isRepeated := r.logIndexes[batch]
	next, failedIndex, isApplied := r.states[count].applyBatch(batch)
	switch {
	case found.Key != fmt.Sprintf("%s%s%04d", logPrefix, found.Revision, appendIndex):
		return fmt.Errorf("key %s does not have its revision %s", found.Key, found.Revision)
	case isRepeated:
		return fmt.Errorf("batch %d was applied again at revision %s", number, found.Revision)
	case !isApplied:
		return fmt.Errorf("batch %d was applied in the state %+v, in which operation %d fails",
			number, r.states[count], failedIndex)
	case !slices.ContainsFunc(batch.Attempts, func(attempt Attempt) bool {
		return attempt.Code == record.CodeOK || attempt.Code == record.CodeOutcomeUnknown
	}):
		return fmt.Errorf("batch %d was applied, although every attempt was refused", number)
	}
	r.log, r.batches, r.states = append(r.log, found), append(r.batches, batch), append(r.states, next)
	r.logIndexes[batch] = count
	return nil
}

func (r *replay) describeProblem(batch *Batch, attempt *Attempt, loss history.Loss) string {
	index, isLogged := r.logIndexes[batch]
	isRejected := attempt.Code == record.CodeConditionFailed
	switch {
	case isRejected && loss.PrecedesRecovery(attempt.Attempt), !isRejected && attempt.Code != record.CodeOK:
		return ""
	case isRejected && isLogged:
		return "but was applied"
	case isRejected:
		first, last := r.findWindow(batch.Attempts[0].Call, attempt.Return)
		for index := first; index <= last; index++ {
			if _, failedIndex, isApplied := r.states[index].applyBatch(batch); !isApplied &&
				failedIndex == attempt.OperationIndex {
				return ""
			}
		}
		return fmt.Sprintf("but that operation fails in none of the states from %d through %d", first, last)
	case !isLogged || workload.ParseRevision(r.log[index].Revision) != attempt.Revision:
		if loss.IsLost(attempt.Attempt) {
			return ""
		}
		return "but the log lacks it at that revision"
	}
	if first, last := r.findWindow(batch.Attempts[0].Call, attempt.Return); index < first || index > last {
		return fmt.Sprintf("but has the index %d in the log, expected %d through %d", index, first, last)
	}
	after := r.states[index+1]
	expected := []client.OperationResult{{Key: r.log[index].Key}, {Sum: after.total}, {Sum: after.stock}, {}}
	if !slices.Equal(attempt.Results, expected) {
		return fmt.Sprintf("but expected the results %+v", expected)
	}
	return ""
}

// findWindow returns the indexes of the states that a request can have seen: after all batches that were acknowledged
// before it was first sent, and before those that were first sent after its reply.
func (r *replay) findWindow(sentAt, repliedAt time.Time) (first, last int) {
	first = sort.Search(len(r.log), func(index int) bool { return !r.firstAcknowledgements[index].Before(sentAt) })
	return first, sort.Search(len(r.log), func(index int) bool { return r.lastCalls[index].After(repliedAt) })
}

func (r *replay) indexTimes() {
	r.firstAcknowledgements, r.lastCalls = make([]time.Time, len(r.log)), make([]time.Time, len(r.log))
	var latest time.Time
	for index, batch := range r.batches {
		if call := batch.Attempts[0].Call; call.After(latest) {
			latest = call
		}
		r.lastCalls[index] = latest
	}
	earliest := latest.AddDate(1, 0, 0)
	for index, batch := range slices.Backward(r.batches) {
		for _, attempt := range batch.Attempts {
			if attempt.Revision == workload.ParseRevision(r.log[index].Revision) && attempt.Return.Before(earliest) {
				earliest = attempt.Return
			}
		}
		r.firstAcknowledgements[index] = earliest
	}
}
