package bench

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// recentReceiptCount is how many of the latest acknowledged writes the reads are aimed at.
	recentReceiptCount = 1 << 14
	// One read in newestReadPeriod is aimed at the very latest, where a stale answer is likeliest.
	newestReadPeriod = 4
	// hotAccountKeyCount bounds the keys that a hot account overwrites.
	hotAccountKeyCount = 1024
)

var errInFlightLimit = errors.New("the request was not sent: the in-flight limit is reached")

// generator sends one share of the load through its own connections.
type generator struct {
	*runner
	target      target
	maxInFlight int64
	requests    sync.Pool

	// Only the sending goroutine writes these.
	sentCount  atomic.Int64
	id         uint32
	random     *rand.Rand
	schedule   schedule
	nextOffset time.Duration
	nextKind   requestKind
	hasNext    bool
	// unflushedOffsets belong to the measured requests that the target has only queued.
	unflushedOffsets []time.Duration
	operations       [1]client.Operation

	completedCount atomic.Int64
	// mutex guards the rest, since the target's own goroutines complete some requests.
	mutex        sync.Mutex
	measurements *Measurements
	causes       causeCache
	receipts     receiptStore
	recentCount  int
	recent       [recentReceiptCount]Receipt
}

// request is reused together with its callbacks, so that sending allocates only the names.
type request struct {
	expectation
	kind    requestKind
	offset  time.Duration
	onWrite func(client.Revision, error)
	onGet   func(client.Record, error)
	onList  func(client.Page, error)
}

func newGenerator(r *runner, target target, index, generatorCount int) *generator {
	g := &generator{
		runner: r, target: target, id: rand.Uint32(), random: rand.New(rand.NewPCG(r.seed, uint64(index))),
		maxInFlight:  max(1, r.config.InFlightBytes/int64(generatorCount*(r.config.ValueBytes+requestOverheadBytes))),
		measurements: NewMeasurements(), causes: causeCache{}, receipts: newReceiptStore(r.config, generatorCount),
	}
	g.schedule = newSchedule(r.config, g.random, generatorCount)
	g.operations[0] = client.Operation{
		Collection: getCollection(r.shape.HasFixedKeys), Value: make([]byte, r.config.ValueBytes),
	}
	g.requests.New = func() any {
		q := &request{}
		q.onWrite = func(revision client.Revision, err error) { g.completeWrite(q, revision, err) }
		q.onGet = func(found client.Record, err error) { g.completeGet(q, found, err) }
		q.onList = func(page client.Page, err error) { g.completeList(q, page, err) }
		return q
	}
	return g
}

func (g *generator) sendRequest(offset time.Duration, kind requestKind) {
	receipt, ok := g.chooseRecord(offset, kind)
	if !ok {
		return
	}
	q := g.requests.Get().(*request)
	q.expectation, q.kind, q.offset = newExpectation(g.shape, receipt), kind, offset
	isOverLimit := g.sentCount.Add(1)-g.completedCount.Load() > g.maxInFlight
	deadline := g.start.Add(offset + g.config.Timeout)
	operation := &g.operations[0]
	switch {
	case isOverLimit && (kind == kindGet || kind == kindList):
		g.completeRead(q, nil, errInFlightLimit)
	case isOverLimit:
		g.completeWrite(q, "", errInFlightLimit)
	case kind == kindGet:
		g.target.GetAsync(q.account, operation.Collection, q.key, deadline, q.onGet)
	case kind == kindList:
		g.target.ListAsync(q.account, operation.Collection,
			client.ListOptions{Limit: g.config.ListLimit, Reverse: true}, deadline, q.onList)
	default:
		operation.Key = q.key
		fillValue(operation.Value, q.account, q.key, q.Version)
		g.target.WriteAsync(client.Write{Account: q.account, Operations: g.operations[:]}, deadline, q.onWrite)
	}
}

// chooseRecord returns false for a read that precedes the first acknowledgement.
func (g *generator) chooseRecord(offset time.Duration, kind requestKind) (Receipt, bool) {
	if kind == kindGet || kind == kindList {
		return g.chooseRecentReceipt()
	}
	write := Write{KeyTag: g.id, Version: uint64(g.start.UnixNano() + offset.Nanoseconds())}
	var keyCount int
	if kind == kindHotWrite {
		write.AccountIndex, keyCount = maxAccountCount, min(g.config.KeyCount, hotAccountKeyCount)
		if period := g.config.HotAccountPeriod; period > 0 {
			write.AccountIndex += uint32(offset / period % maxAccountCount)
		}
	} else {
		write.AccountIndex = g.accounts.drawIndex(g.random)
		// The fixed keys are dealt to the accounts in turn.
		keyCount = (g.config.KeyCount - int(write.AccountIndex) + g.config.AccountCount - 1) / g.config.AccountCount
	}
	if g.shape.HasFixedKeys {
		write.KeyTag = g.random.Uint32N(uint32(keyCount))
	}
	return Receipt{Write: write}, true
}

func (g *generator) chooseRecentReceipt() (Receipt, bool) {
	age := 0
	if g.random.IntN(newestReadPeriod) > 0 {
		age = g.random.IntN(recentReceiptCount)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.recentCount == 0 {
		return Receipt{}, false
	}
	return g.recent[(g.recentCount-1-age%g.recentCount)%recentReceiptCount], true
}

// IsRefusal reports whether err promises that a write was not applied.
func IsRefusal(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Code != record.CodeOutcomeUnknown
}

func (g *generator) completeWrite(q *request, revision client.Revision, err error) {
	defer g.releaseRequest(q)
	latency := time.Since(g.start) - q.offset
	if err == nil {
		q.Position, err = record.ParsePosition(string(revision))
		if err != nil {
			g.reportMismatch(q.newMismatch(false, "%v", err))
			return
		}
	}
	scheduled := g.start.Add(q.offset)
	outcome := WriteOutcome{
		Shard: SelectShard(q.account, g.shardCount), Scheduled: scheduled, Completed: scheduled.Add(latency),
		Position: q.Position, Err: err, IsHot: q.kind == kindHotWrite,
	}
	if g.config.OnWrite != nil {
		g.config.OnWrite(outcome)
	}
	isMeasured := q.offset >= g.config.Warmup
	if err == nil {
		g.outages.recordSuccess(&outcome)
	} else if isMeasured {
		g.outages.recordFailure(q.account, outcome)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err == nil && g.config.ReadRatio > 0 {
		g.recent[g.recentCount%recentReceiptCount] = q.Receipt
		g.recentCount++
	}
	if isMeasured {
		g.measureWrite(q.Receipt, &outcome, latency)
	}
}

// isOrdinary relies on the accounts being numbered by rank, with those of a hot spot beyond them.
func (g *generator) isOrdinary(accountIndex uint32) bool {
	return g.config.HottestCount > 0 && g.config.HottestCount <= accountIndex && accountIndex < maxAccountCount
}

// measureOrdinary requires g.mutex.
func (g *generator) measureOrdinary(group string, scheduled time.Time, latency time.Duration, isFailed bool) {
	getHistogram(g.measurements.Groups, group, reportDigits).Record(latency, isFailed)
	if g.config.RecordTimeline {
		waits, interval := g.measurements.OrdinaryWaits, scheduled.UnixNano()/int64(TimelineInterval)
		waits[interval] = max(waits[interval], latency)
	}
}

// measureWrite requires g.mutex.
func (g *generator) measureWrite(receipt Receipt, outcome *WriteOutcome, latency time.Duration) {
	m, isFailed := g.measurements, outcome.Err != nil
	switch {
	case !isFailed:
		m.Acknowledged++
		// A backlog that drains after the schedule's end lowers the reported rate.
		m.Duration = max(m.Duration, outcome.Completed.Sub(g.start)-g.config.Warmup)
		g.receipts.add(receipt)
	case errors.Is(outcome.Err, errInFlightLimit):
		m.Refused++
		m.Unsent++
	case IsRefusal(outcome.Err):
		m.Refused++
		if g.config.VerifyAll && !g.shape.HasFixedKeys {
			g.receipts.add(receipt)
		}
	default:
		m.Unknown++
	}
	if isFailed {
		m.FailureCounts[g.causes.getCause("write", outcome.Err)]++
	}
	m.MaxOutage = max(m.MaxOutage, latency)
	m.Writes.Record(latency, isFailed)
	if g.isOrdinary(receipt.AccountIndex) {
		g.measureOrdinary(GroupOrdinary, outcome.Scheduled, latency, isFailed)
	}
	if g.shardGroups != nil {
		group := g.shardGroups[outcome.Shard]
		if outcome.IsHot {
			group = GroupHot
		}
		getHistogram(m.Groups, group, reportDigits).Record(latency, isFailed)
	}
	if g.config.RecordTimeline {
		getHistogram(m.Timeline, outcome.Scheduled.UnixNano()/int64(TimelineInterval), timelineDigits).Record(latency,
			isFailed)
	}
}

func (g *generator) completeGet(q *request, found client.Record, err error) {
	if isAnswer(err) {
		g.completeRead(q, q.checkGet(found, err == nil), nil)
	} else {
		g.completeRead(q, nil, err)
	}
}

func (g *generator) completeList(q *request, page client.Page, err error) {
	if isAnswer(err) {
		g.completeRead(q, q.checkList(page, g.config.ListLimit), nil)
	} else {
		g.completeRead(q, nil, err)
	}
}

func (g *generator) completeRead(q *request, mismatch *Mismatch, err error) {
	defer g.releaseRequest(q)
	latency := time.Since(g.start) - q.offset
	if mismatch.isWrongFor(g.target, g.clusterID) {
		g.reportMismatch(mismatch)
	}
	if q.offset < g.config.Warmup {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.measurements
	if err != nil {
		m.FailureCounts[g.causes.getCause("read", err)]++
	}
	m.Reads.Record(latency, err != nil)
	if g.isOrdinary(q.AccountIndex) {
		g.measureOrdinary(groupOrdinaryReads, g.start.Add(q.offset), latency, err != nil)
	}
	switch {
	case errors.Is(err, errInFlightLimit):
		m.FailedReads++
		m.Unsent++
	case err != nil:
		m.FailedReads++
	case q.kind == kindGet:
		m.Gets++
	default:
		m.Lists++
	}
}

func (g *generator) reportMismatch(mismatch *Mismatch) {
	if g.config.OnMismatch != nil {
		g.config.OnMismatch(*mismatch)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.measurements.recordMismatch(*mismatch)
}

func (g *generator) releaseRequest(q *request) {
	g.requests.Put(q)
	g.completedCount.Add(1)
}

func (g *generator) countInFlight() int64 {
	completedCount := g.completedCount.Load()
	return g.sentCount.Load() - completedCount
}
