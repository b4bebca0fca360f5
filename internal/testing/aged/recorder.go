package aged

import (
	"io"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
)

// shardOwner is the node that last answered for a shard.
type shardOwner struct {
	address string
	// movedAt is the time of its first answer. It is zero if the shard has not moved in this phase.
	movedAt time.Time
}

// recorder collects the latencies of one phase, and keeps an interval only until its last reply.
type recorder struct {
	phaseName      string
	startedAt      time.Time
	intervalLength time.Duration

	openMutex sync.Mutex
	// open is in time order.
	open []*interval

	// mutex also guards the figures of the open intervals.
	mutex sync.Mutex
	// owners is indexed by shard.
	owners []shardOwner

	// The other fields belong to the caller of takeFinished.
	total interval
	// readsSlowUntil is the end of the last interval whose read p99 missed latencyTarget.
	readsSlowUntil time.Duration
}

// beginRequest returns the interval of a request that is about to be sent. Intervals follow the wall
// clock, so that those of several generators can be merged.
func (r *recorder) beginRequest(scheduledAt time.Time) *interval {
	start := scheduledAt.Truncate(r.intervalLength)
	r.openMutex.Lock()
	defer r.openMutex.Unlock()
	if len(r.open) == 0 || start.After(r.open[len(r.open)-1].Time) {
		r.open = append(r.open, &interval{Phase: r.phaseName, Time: start})
	}
	current := r.open[len(r.open)-1]
	current.pendingCount.Add(1)
	return current
}

func (r *recorder) endRequest(i *interval) { i.pendingCount.Add(-1) }

// describeFailure omits the digits of err, so that addresses and durations do not multiply the causes.
func describeFailure(sent *request, err error) string {
	if err == nil {
		return ""
	}
	calls, accounts := groupReads, groupOrdinary
	if sent.kind.isWrite() {
		calls = groupWrites
	}
	if sent.collection.AccountIndex < hotAccountCount {
		accounts = "hot accounts"
	}
	return calls + " of " + accounts + ": " + strings.Join(strings.FieldsFunc(err.Error(), unicode.IsDigit), "N")
}

func (r *recorder) recordCall(sent *request, sendDelay time.Duration, result outcome) {
	address, i := sent.client.FindOwner(sent.account).Address, sent.interval
	cause := describeFailure(sent, result.failure)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := &r.owners[sent.shard]
	if result.failure == nil && address != "" && address != owner.address {
		*owner = shardOwner{address, sent.repliedAt}
	}
	if result.failure != nil && i.Failure == "" {
		i.Failure = result.failure.Error()
	}
	if result.failure != nil {
		i.FailureCounts.add(cause, 1)
	}
	if result.latency-sendDelay >= minStall {
		i.StallCounts.add(address, 1)
	}
	i.getGroup(groupSendDelays).record(outcome{latency: sendDelay})
	isRead := !sent.kind.isWrite()
	recordIf := func(isMember bool, group string) {
		if isMember {
			i.getGroup(group).record(result)
		}
	}
	recordIf(true, string(sent.kind))
	recordIf(!isRead, groupWrites)
	recordIf(sent.kind.isConditional(), groupConditional)
	recordIf(isRead, groupReads)
	recordIf(isRead && !owner.movedAt.IsZero(), groupMoved)
	recordIf(isRead && sent.repliedAt.Before(owner.movedAt.Add(time.Second)), groupMovedFirstSecond)
	recordIf(sent.collection.AccountIndex >= hotAccountCount, groupOrdinary)
}

// takeFinished removes and returns the intervals that have all replies. The last one stays while isSending.
func (r *recorder) takeFinished(isSending bool) []*interval {
	// minSlowCount keeps a few reads from deciding the p99 of a phase's partial last interval.
	const minSlowCount = 10
	r.openMutex.Lock()
	count := 0
	for count < len(r.open) && r.open[count].pendingCount.Load() == 0 && (count+1 < len(r.open) || !isSending) {
		count++
	}
	finished := slices.Clone(r.open[:count])
	r.open = slices.Delete(r.open, 0, count)
	r.openMutex.Unlock()

	for _, next := range finished {
		r.total.addRequests(next)
		for _, name := range []string{groupReads, groupMoved} {
			if reads := next.Groups[name]; reads != nil && reads.SlowCount > max(reads.Count/100, minSlowCount) {
				r.readsSlowUntil = next.Time.Add(r.intervalLength).Sub(r.startedAt)
			}
		}
	}
	return finished
}

func (r *recorder) printSummary(w io.Writer) {
	printLine(w, "%s, %.0f s: the read p99 was within %v after %.1f s",
		r.phaseName, time.Since(r.startedAt).Seconds(), latencyTarget, r.readsSlowUntil.Seconds())
	r.total.printSummary(w)
}
