package aged

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

var errUnsent = fmt.Errorf("not sent, because %d requests are pending: %w", maxPendingCount, client.ErrBufferFull)

// isFailure reports whether err is a refusal or a timeout. Any other error is a wrong answer.
func isFailure(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrBufferFull) ||
		errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, httpclient.ErrPoolExhausted)
}

// request is reused by its worker.
type request struct {
	*Load
	*worker
	mix     *mix
	results *recorder
	ticket

	shard      int
	ledger     *ledger
	account    string
	collection dataset.Collection
	// key is that of a get, or the highest of a list.
	key         dataset.Key
	pageLimit   int
	hasNextPage bool
	// written is the record of a write.
	written entry

	// span and repliedAt describe the latest call.
	span      span
	repliedAt time.Time
}

func (r *request) run(t ticket) {
	*r = request{Load: r.Load, worker: r.worker, mix: r.mix, results: r.results, ticket: t}
	defer r.results.endRequest(r.interval)
	r.chooseTarget()
	pendingCount := &r.pendingReadCount
	if r.kind.isWrite() {
		pendingCount = &r.pendingWriteCount
	}
	count := pendingCount.Add(1)
	defer pendingCount.Add(-1)
	switch {
	case count > maxPendingCount:
		r.measureCall(r.refuse)
	case r.kind.isWrite():
		r.measureCall(r.write)
	case r.pageLimit == 0:
		r.measureCall(r.get)
	default:
		r.measureCall(r.list)
		if r.hasNextPage {
			r.kind, r.scheduledAt = kindNextPage, time.Now()
			r.measureCall(r.list)
		}
	}
}

// measureCall runs call, which must call noteReply before it checks the answer.
func (r *request) measureCall(call func(context.Context) error) {
	ctx := r.beginCall(r.scheduledAt)
	r.span = r.ledger.beginSpan()
	sendDelay := time.Since(r.scheduledAt)
	err := call(ctx)
	reported := r.timing.GetLongest()
	result := outcome{
		latency: r.repliedAt.Sub(r.scheduledAt), bucketWait: reported.Bucket,
		queueWait: reported.Queued, replicationWait: reported.Replicating,
	}
	if isFailure(err) {
		result.failure = err
		r.failureCount.Add(1)
	} else if err != nil {
		r.config.OnMismatch(r.newMismatch(err))
	}
	if result.latency > latencyTarget {
		r.slowCount.Add(1)
	}
	r.results.recordCall(r, sendDelay, result)
}

func (r *request) noteReply() { r.repliedAt, r.span.end = time.Now(), r.ledger.getTime() }

func (r *request) newMismatch(err error) bench.Mismatch {
	m := bench.Mismatch{
		Account: r.account, Key: r.collection.FormatKey(r.key), Scheduled: r.scheduledAt,
		Cause: fmt.Sprintf("%s in %v at %s: %v",
			r.kind, r.collection.Kind, r.scheduledAt.UTC().Format(time.StampMicro), err),
	}
	if missing, ok := errors.AsType[*missingWriteError](err); ok {
		m.IsMissing, m.Key, m.Position, m.Scheduled = true, missing.key, missing.revision, missing.scheduled
	}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		m.Code = failure.Code
	}
	return m
}

func (r *request) refuse(context.Context) error {
	r.noteReply()
	if r.kind.isWrite() {
		r.ledger.resolveWrite(&r.collection, r.written, record.Position{})
	}
	return errUnsent
}

func (r *request) write(ctx context.Context) error {
	c := &r.collection
	operation := client.Operation{Collection: c.Kind.String(), Key: c.FormatKey(r.written.Key)}
	if r.kind == kindDelete {
		operation.Delete, operation.IfRevision = true, client.Revision(r.written.Revision.String())
	} else {
		r.value = c.AppendValue(r.value[:0], r.written.Key)
		operation.Value, operation.IfAbsent = r.value, r.kind == kindCreate
	}
	text, err := r.caller.Write(ctx, client.Write{Account: r.account, Operations: []client.Operation{operation}})
	r.noteReply()
	var revision record.Position
	if err == nil {
		revision, err = record.ParsePosition(string(text))
	}
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		r.ledger.resolveWrite(&r.collection, r.written, revision)
	}
	if r.config.OnWrite != nil {
		r.config.OnWrite(bench.WriteOutcome{
			Shard: r.shard, Scheduled: r.scheduledAt, Completed: r.repliedAt, Position: revision, Err: err,
		})
	}
	switch {
	case r.kind != kindDelete || !errors.Is(err, client.ErrConditionFailed):
		return err
	case r.written.CreatedAt == never:
		return nil // An earlier load has deleted the record.
	}
	return r.written.newMissingCreation(c)
}

func (r *request) get(ctx context.Context) error {
	key := r.collection.FormatKey(r.key)
	found, err := r.caller.Get(ctx, r.account, r.collection.Kind.String(), key)
	r.noteReply()
	if errors.Is(err, client.ErrNotFound) {
		return r.ledger.checkRange(&r.collection, r.span, r.key, r.key, nil)
	}
	if err != nil {
		return err
	}
	if found.Key != key {
		return fmt.Errorf("the reply has the key %s, expected %s", found.Key, key)
	}
	observations, err := r.parseRecords([]client.Record{found})
	if err != nil {
		return err
	}
	return r.ledger.checkRange(&r.collection, r.span, r.key, r.key, observations)
}

// list leaves the start of the next page in r.key.
func (r *request) list(ctx context.Context) error {
	options := client.ListOptions{Limit: r.pageLimit, Reverse: true}
	if r.key != dataset.MaxKey {
		options.Cursor = r.collection.FormatKey(r.key + 1)
	}
	page, err := r.caller.List(ctx, r.account, r.collection.Kind.String(), options)
	r.noteReply()
	r.hasNextPage = r.hasNextPage && page.Cursor != ""
	if err != nil {
		return err
	}
	lowest, err := r.checkPage(page)
	r.key = lowest - 1
	return err
}

// checkPage returns the lowest key that the page covers.
func (r *request) checkPage(page client.Page) (lowest dataset.Key, _ error) {
	count := len(page.Records)
	if count > r.pageLimit || page.Cursor != "" && (count < r.pageLimit || page.Cursor != page.Records[count-1].Key) {
		return 0, fmt.Errorf("a page of limit %d has %d records and the cursor %q", r.pageLimit, count, page.Cursor)
	}
	observations, err := r.parseRecords(page.Records)
	if err != nil {
		return 0, err
	}
	if page.Cursor != "" {
		lowest = observations[count-1].key
	}
	return lowest, r.ledger.checkRange(&r.collection, r.span, lowest, r.key, observations)
}

// parseRecords checks each value, and that the keys descend from r.key.
func (r *request) parseRecords(records []client.Record) ([]observation, error) {
	if err := r.verified.check(&r.collection, records); err != nil {
		return nil, err
	}
	r.observations = r.observations[:0]
	highest := r.key
	for index := range records {
		key := dataset.DecodeKey(records[index].Key)
		if key > highest {
			return nil, fmt.Errorf("the key %q is out of order", records[index].Key)
		}
		revision, err := record.ParsePosition(string(records[index].Revision))
		if err != nil {
			return nil, err
		}
		r.observations, highest = append(r.observations, observation{key, revision}), key-1
	}
	return r.observations, nil
}
