package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/record"
)

const (
	// minWakeInterval bounds a generator's wake-ups, and so its CPU at high rates. Requests that
	// fall due sooner wait, and the wait counts in their latency.
	minWakeInterval = 100 * time.Microsecond
	// maxSleep bounds how late a generator notices the end of the run.
	maxSleep = 50 * time.Millisecond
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

	// Only the sending goroutine writes these. It rereads completedCount only near maxInFlight, so
	// that sending a write shares no cache line of the generator with the connections' goroutines.
	_                   cpu.CacheLinePad
	sentCount           atomic.Int64
	knownCompletedCount int64
	id                  uint32
	random              *rand.Rand
	schedule            schedule
	operations          [1]client.Operation

	_              cpu.CacheLinePad
	completedCount atomic.Int64
	// mutex guards the rest, which the connections' goroutines update.
	mutex        sync.Mutex
	measurements *Measurements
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
		measurements: NewMeasurements(), receipts: newReceiptStore(r.config, generatorCount),
	}
	g.schedule = newSchedule(r.config, g.random, generatorCount)
	g.operations[0] = client.Operation{Collection: getCollection(r.shape.HasFixedKeys), Value: make([]byte, r.config.ValueBytes)}
	g.requests.New = func() any {
		q := &request{}
		q.onWrite = func(revision client.Revision, err error) { g.completeWrite(q, revision, err) }
		q.onGet = func(found client.Record, err error) { g.completeGet(q, found, err) }
		q.onList = func(page client.Page, err error) { g.completeList(q, page, err) }
		return q
	}
	return g
}

// sendLoad follows the schedule until it or ctx ends. It does not wait for replies.
func (g *generator) sendLoad(ctx context.Context) error {
	sleeper, err := newSleeper()
	if err != nil {
		return err
	}
	defer sleeper.Close()
	var lastWake time.Duration
	done := ctx.Done()
	for offset, kind, ok := g.schedule.drawArrival(); ok; {
		select {
		case <-done:
			return nil
		default:
		}
		now := time.Since(g.start)
		if offset > now {
			if err := sleeper.sleep(min(max(offset, lastWake+minWakeInterval)-now, maxSleep)); err != nil {
				return err
			}
			lastWake = time.Since(g.start)
			continue
		}
		if offset >= g.config.Warmup {
			// No other goroutine touches this histogram.
			g.measurements.SendDelay.Record(now-offset, false)
		}
		g.sendRequest(offset, kind)
		offset, kind, ok = g.schedule.drawArrival()
	}
	return nil
}

func (g *generator) sendRequest(offset time.Duration, kind requestKind) {
	receipt, ok := g.chooseRecord(offset, kind)
	if !ok {
		return
	}
	q := g.requests.Get().(*request)
	q.expectation, q.kind, q.offset = newExpectation(g.shape, receipt), kind, offset
	sentCount := g.sentCount.Add(1)
	if sentCount-g.knownCompletedCount > g.maxInFlight {
		g.knownCompletedCount = g.completedCount.Load()
	}
	isOverLimit := sentCount-g.knownCompletedCount > g.maxInFlight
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
		g.target.ListAsync(q.account, operation.Collection, client.ListOptions{Limit: g.config.ListLimit, Reverse: true}, deadline, q.onList)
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
		if q.Position, err = record.ParseRevision(string(revision)); err != nil {
			g.reportMismatch(q.newMismatch(false, "%v", err))
			return
		}
	}
	scheduled := g.start.Add(q.offset)
	outcome := WriteOutcome{
		Shard:     SelectShard(q.account, g.shardCount),
		Scheduled: scheduled, Completed: scheduled.Add(latency), Position: q.Position, Err: err, IsHot: q.kind == kindHotWrite,
	}
	if g.config.OnWrite != nil {
		g.config.OnWrite(outcome)
	}
	isMeasured := q.offset >= g.config.Warmup
	if err != nil && isMeasured {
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
	m.MaxOutage = max(m.MaxOutage, latency)
	m.Writes.Record(latency, isFailed)
	if g.shardGroups != nil {
		group := g.shardGroups[outcome.Shard]
		if outcome.IsHot {
			group = GroupHot
		}
		getHistogram(m.Groups, group, reportDigits).Record(latency, isFailed)
	}
	if g.config.RecordTimeline {
		getHistogram(m.Timeline, outcome.Scheduled.UnixNano()/int64(TimelineInterval), timelineDigits).Record(latency, isFailed)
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
	if mismatch != nil {
		g.reportMismatch(mismatch)
	}
	if q.offset < g.config.Warmup {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.measurements
	m.Reads.Record(latency, err != nil)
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

// waitForReplies requires that sending has ended. Every request completes by its deadline.
func (g *generator) waitForReplies() {
	for g.countInFlight() > 0 {
		time.Sleep(time.Millisecond)
	}
}
