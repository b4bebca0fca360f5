package aged

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
)

// shardOwner is the node that last answered for a shard.
type shardOwner struct {
	address string
	// movedAt is the time of its first answer. It is zero if the shard has not moved in this phase.
	movedAt time.Time
}

// intervalPartCount locks keep the replies of a large load from waiting for each other.
const intervalPartCount = 16

// openInterval is an interval that may lack replies.
type openInterval struct {
	start        time.Time
	pendingCount atomic.Int64
	parts        [intervalPartCount]intervalPart
}

// intervalPart adds its calls to the histograms in batches. One call touches eight histograms, which are otherwise
// in the cache of another processor.
type intervalPart struct {
	mutex   sync.Mutex
	samples []sample
	interval
}

const sampleBatchSize = 512

// sample is one call.
type sample struct {
	outcome
	sendDelay                                 time.Duration
	kind                                      requestKind
	isOrdinary, isMoved, isMovedInFirstSecond bool
}

func (p *intervalPart) recordSamples() {
	recordIf := func(group string, isMember func(*sample) bool) {
		var latencies *latencies
		for index := range p.samples {
			if s := &p.samples[index]; isMember(s) {
				if latencies == nil {
					latencies = p.getGroup(group)
				}
				latencies.record(s.outcome)
			}
		}
	}
	recordIf(groupWrites, func(s *sample) bool { return s.kind.isWrite() })
	recordIf(groupConditional, func(s *sample) bool { return s.kind.isConditional() })
	recordIf(groupReads, func(s *sample) bool { return !s.kind.isWrite() })
	recordIf(groupRecent, func(s *sample) bool { return s.kind.isRecentRead() })
	recordIf(groupMoved, func(s *sample) bool { return s.isMoved })
	recordIf(groupMovedFirstSecond, func(s *sample) bool { return s.isMovedInFirstSecond })
	recordIf(groupOrdinary, func(s *sample) bool { return s.isOrdinary })
	sendDelays, queueWaits := p.getGroup(groupSendDelays), p.getGroup(groupQueueWaits)
	replicationWaits := p.getGroup(groupReplicationWaits)
	for _, s := range p.samples {
		p.getGroup(string(s.kind)).record(s.outcome)
		sendDelays.record(outcome{latency: s.sendDelay})
		queueWaits.record(outcome{latency: s.queueWait})
		replicationWaits.record(outcome{latency: s.replicationWait})
		if s.kind.isWrite() {
			p.WriteStages.record(&s)
		} else {
			p.ReadStages.record(&s)
		}
	}
	p.samples = p.samples[:0]
}

func (o *openInterval) merge(phaseName string) *interval {
	merged := &interval{Phase: phaseName, Time: o.start}
	for index := range o.parts {
		o.parts[index].recordSamples()
		merged.addRequests(&o.parts[index].interval)
		for address, count := range o.parts[index].StallCounts {
			merged.StallCounts.add(address, count)
		}
	}
	return merged
}

// recorder collects the latencies of one phase, and keeps an interval only until its last reply.
type recorder struct {
	phaseName      string
	startedAt      time.Time
	intervalLength time.Duration

	openMutex sync.Mutex
	// open is in time order.
	open []*openInterval

	// owners is indexed by shard.
	owners []atomic.Pointer[shardOwner]

	// The other fields belong to the caller of takeFinished.
	total interval
	// readsSlowUntil is the end of the last interval whose read p99 missed latencyTarget.
	readsSlowUntil time.Duration
}

// beginRequest returns the interval of a request that is about to be sent. Intervals follow the wall
// clock, so that those of several generators can be merged.
func (r *recorder) beginRequest(scheduledAt time.Time) *openInterval {
	start := scheduledAt.Truncate(r.intervalLength)
	r.openMutex.Lock()
	defer r.openMutex.Unlock()
	if len(r.open) == 0 || start.After(r.open[len(r.open)-1].start) {
		r.open = append(r.open, &openInterval{start: start})
	}
	current := r.open[len(r.open)-1]
	current.pendingCount.Add(1)
	return current
}

func (r *recorder) endRequest(i *openInterval) { i.pendingCount.Add(-1) }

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

// trackOwner returns the address to which the shard's calls go now, and the node that last answered for it.
func (r *recorder) trackOwner(sent *request, isAnswered bool) (address string, _ *shardOwner) {
	if sent.client == nil {
		return "", new(shardOwner)
	}
	address, owner := sent.client.FindOwner(sent.account).Address, &r.owners[sent.shard]
	if previous := owner.Load(); isAnswered && address != "" && address != previous.address {
		owner.CompareAndSwap(previous, &shardOwner{address, sent.repliedAt})
	}
	return address, owner.Load()
}

func (r *recorder) recordCall(sent *request, sendDelay time.Duration, result outcome) {
	address, owner := r.trackOwner(sent, result.failure == nil)
	cause := describeFailure(sent, result.failure)
	part := &sent.interval.parts[rand.IntN(intervalPartCount)]
	part.mutex.Lock()
	defer part.mutex.Unlock()
	i := &part.interval
	if result.failure != nil && i.Failure == "" {
		i.Failure = result.failure.Error()
	}
	if result.failure != nil {
		i.FailureCounts.add(cause, 1)
	}
	if result.latency-sendDelay >= minStall {
		i.StallCounts.add(address, 1)
	}
	isRead := !sent.kind.isWrite()
	part.samples = append(part.samples, sample{
		outcome: result, sendDelay: sendDelay, kind: sent.kind, isOrdinary: sent.accountIndex >= hotAccountCount,
		isMoved:              isRead && !owner.movedAt.IsZero(),
		isMovedInFirstSecond: isRead && sent.repliedAt.Before(owner.movedAt.Add(time.Second)),
	})
	if len(part.samples) == sampleBatchSize {
		part.recordSamples()
	}
}

// takeFinished removes and returns the intervals that have all replies. The last one stays while isSending.
func (r *recorder) takeFinished(isSending bool) (finished []*interval) {
	// minSlowCount keeps a few reads from deciding the p99 of a phase's partial last interval.
	const minSlowCount = 10
	r.openMutex.Lock()
	count := 0
	for count < len(r.open) && r.open[count].pendingCount.Load() == 0 && (count+1 < len(r.open) || !isSending) {
		count++
	}
	closed := slices.Clone(r.open[:count])
	r.open = slices.Delete(r.open, 0, count)
	r.openMutex.Unlock()

	for _, open := range closed {
		next := open.merge(r.phaseName)
		finished = append(finished, next)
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
