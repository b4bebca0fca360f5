package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// ReadMany begins with firstReadWindowSize reads in flight, and then keeps as many as would
	// return readWindowBytes at the mean size so far.
	firstReadWindowSize = 128
	readWindowBytes     = 8 << 20
	// A pending read leaves the window after maxWindowTime, so that a shard that does not answer holds up no other.
	maxWindowTime = 100 * time.Millisecond
)

// Read is a Get if it has a Key, and otherwise a List.
type Read struct {
	Account, Collection, Key string
	// ListOptions must be zero in a Get.
	ListOptions
}

// ReadResult has Err, or else the Record of a Get or the Page of a List.
type ReadResult struct {
	Record Record
	Page   Page
	Err    error
	// AccountRevision is what a ReadAtomic has seen, also with ErrNotFound. It is empty for an absent account.
	AccountRevision Revision
}

// ReadMany runs reads of any accounts concurrently, and returns their results in the same order.
// Each is linearizable by itself, and succeeds or fails by itself. As with List, a page can be short and have a Cursor.
func (c *Client) ReadMany(ctx context.Context, reads []Read) []ReadResult {
	return c.ReadManyWithin(ctx, reads, nil)
}

// ReadManyWithin is ReadMany for a caller that bounds its memory. It passes the size of each result
// to reserve, which must not block. If that returns false, the result is dropped, no further read
// is sent, and all of these fail with ErrNotReserved. reserve is not called after the return.
func (c *Client) ReadManyWithin(ctx context.Context, reads []Read, reserve func(sizeBytes int) bool) []ReadResult {
	plan := newReadList(reads)
	c.runReads(ctx, &plan, len(reads), reserve)
	return plan.results
}

// readPlan gives a readBatch its calls, and takes their results.
type readPlan interface {
	getAccount(index int) string
	newCall(index int, deadline time.Time) (*call, error)
	setResult(index int, reply nodeReply, err error)
}

// readList is a readPlan with one call for each read.
type readList struct {
	reads   []Read
	results []ReadResult
}

func newReadList(reads []Read) readList { return readList{reads, make([]ReadResult, len(reads))} }

func (c *Client) runReads(ctx context.Context, plan readPlan, callCount int, reserve func(sizeBytes int) bool) {
	b := &readBatch{client: c, plan: plan, windowSize: firstReadWindowSize}
	if reserve != nil {
		b.reserve = func(sizeBytes int) bool {
			isReserved := reserve(sizeBytes)
			if !isReserved {
				b.isFull.Store(true)
			}
			return isReserved
		}
	}
	for index := range callCount {
		b.sendRead(ctx, index, false)
	}
	for b.drainWindow(ctx, 0); b.maybeRepeatRefused(ctx) || len(b.overdue) > 0; b.drainWindow(ctx, 0) {
		for _, pending := range b.overdue {
			b.finishRead(ctx, pending)
		}
		b.overdue = nil
	}
}

type reservationKey struct{}

// WithReservation returns a context with which Get, GetIfChanged and List bound their memory like ReadManyWithin.
func WithReservation(ctx context.Context, reserve func(sizeBytes int) bool) context.Context {
	return context.WithValue(ctx, reservationKey{}, reserve)
}

// fetchReservedReply is fetchReply for the reads of WithReservation.
func (c *Client) fetchReservedReply(ctx context.Context, k *call) (nodeReply, error) {
	k.reserve, _ = ctx.Value(reservationKey{}).(func(int) bool)
	return c.fetchReply(ctx, k, nil)
}

// readBatch is the state of one runReads.
type readBatch struct {
	client *Client
	plan   readPlan
	// reserve runs on the Client's goroutines, and sets isFull.
	reserve func(sizeBytes int) bool
	isFull  atomic.Bool

	// window and overdue have the pending reads, oldest first.
	window, overdue           []pendingRead
	windowSize, receivedBytes int
	// answeredIndexes has the reads that their owner has served, and refusedIndexes those that have failed fast.
	answeredIndexes, refusedIndexes []int
}

type pendingRead struct {
	index  int
	call   *call
	sentAt time.Time
}

// sendRead first waits for capacity in the window.
func (b *readBatch) sendRead(ctx context.Context, index int, isRepeat bool) {
	b.drainWindow(ctx, b.windowSize-1)
	if b.isFull.Load() {
		b.plan.setResult(index, nodeReply{}, newDroppedReplyError())
		return
	}
	k, err := b.plan.newCall(index, getDeadline(ctx))
	if err != nil {
		b.plan.setResult(index, nodeReply{}, err)
		return
	}
	k.reserve, k.isStep = b.reserve, isRepeat
	b.client.submit(ctx, k)
	b.window = append(b.window, pendingRead{index, k, time.Now()})
}

// drainWindow waits until at most maxCount reads are in the window.
func (b *readBatch) drainWindow(ctx context.Context, maxCount int) {
	for ; len(b.window) > maxCount; b.window = b.window[1:] {
		if oldest := b.window[0]; oldest.call.waitUntil(oldest.sentAt.Add(maxWindowTime)) {
			b.finishRead(ctx, oldest)
		} else {
			b.overdue = append(b.overdue, oldest)
		}
	}
}

func (b *readBatch) finishRead(ctx context.Context, pending pendingRead) {
	isFailFast := pending.call.IsFailFast
	reply, err := b.client.waitForResult(ctx, pending.call)
	b.plan.setResult(pending.index, reply, err)
	if isFailFast && errors.Is(err, ErrBufferFull) && !errors.Is(err, ErrNotReserved) {
		b.refusedIndexes = append(b.refusedIndexes, pending.index)
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		return
	}
	b.answeredIndexes, b.receivedBytes = append(b.answeredIndexes, pending.index), b.receivedBytes+len(reply.body)
	// The window at most quadruples in a round trip, since the first results may be unusually small.
	b.windowSize = min(b.windowSize+3, max(readWindowBytes*len(b.answeredIndexes)/max(b.receivedBytes, 1), 2))
}

// maybeRepeatRefused sends the refused reads of each account that has had an answer, and lets them wait. The batch
// itself may have exceeded that account's share of an idle node.
func (b *readBatch) maybeRepeatRefused(ctx context.Context) (isRepeated bool) {
	if len(b.refusedIndexes) == 0 || ctx.Err() != nil {
		return false
	}
	hasAnswer := map[string]bool{}
	for _, index := range b.answeredIndexes {
		hasAnswer[b.plan.getAccount(index)] = true
	}
	indexes := b.refusedIndexes
	b.refusedIndexes = nil
	for _, index := range indexes {
		if hasAnswer[b.plan.getAccount(index)] {
			b.sendRead(ctx, index, true)
			isRepeated = true
		} else {
			b.refusedIndexes = append(b.refusedIndexes, index)
		}
	}
	return isRepeated
}

func (r *Read) newQuery() (record.Query, error) {
	switch {
	case r.Key == "":
		return newListQuery(r.Account, r.Collection, r.ListOptions)
	case r.ListOptions != ListOptions{}:
		return record.Query{},
			record.Errorf(record.CodeInvalidArgument, "the read has both a key and the options of a list")
	default:
		return newGetQuery(r.Account, r.Collection, r.Key), nil
	}
}

func (l *readList) getAccount(index int) string { return l.reads[index].Account }

func (l *readList) newCall(index int, deadline time.Time) (*call, error) {
	query, err := l.reads[index].newQuery()
	if err != nil {
		return nil, err
	}
	query.AcceptsCursorRow = query.Kind == record.QueryRecords
	return newQueryCall(&query, deadline)
}

func (l *readList) setResult(index int, reply nodeReply, err error) {
	r, result := &l.reads[index], &l.results[index]
	if r.Key == "" {
		result.Page, result.Err = decodePage(r.Collection, r.KeysOnly, reply, err)
	} else {
		result.Record, result.Err = decodeRecord(r.Collection, r.Key, reply, err)
	}
}

func newDroppedReplyError() error {
	return attachCause(record.Errorf(record.CodeBufferFull, "the result was dropped"), ErrNotReserved)
}
