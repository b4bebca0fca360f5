// Package importer writes a stream of JSON Lines to a cluster in bounded memory. Each account's
// lines apply in order, and different accounts proceed concurrently.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	firstBackoff       = 50 * time.Millisecond
	maxBackoff         = 2 * time.Second
	maxBackpressure    = 10 * time.Minute
	defaultTimeout     = 20 * time.Second
	defaultWriterCount = 256
	// maxBurstDuration of Config.Rate is the most that one write, or one burst of writes, has.
	maxBurstDuration = 200 * time.Millisecond
	// No node accepts a write maxWriteDelay after it was sent, even if the sender's clock is ahead.
	maxWriteDelay = record.RequestIDLifetime + record.MaxRequestIDLead
)

// Writer is a client.LossTracker. Its client should have FailFastWhenFull, so that
// the import backs off for longer than the applications with which it shares the cluster.
type Writer interface {
	Write(ctx context.Context, write client.Write) (client.Revision, error)
	CheckLosses(ctx context.Context) error
}

// Config configures an import. Zero values select the defaults.
type Config struct {
	Writer Writer
	// Backfill, unless nil, takes the writes instead of Writer.
	Backfill *client.Backfill
	// Concurrency is the most writes in flight.
	Concurrency int
	// Rate is the most lines written in a second. The default is no limit.
	Rate float64
	// Timeout bounds each write, apart from its waits under backpressure.
	Timeout time.Duration
	// KeepDeletedAccounts skips the Jetstream events that delete an account.
	KeepDeletedAccounts bool
	// OnBadLine, if set, is told of each bad line, and the import continues after it.
	OnBadLine func(*LineError)
}

// Counts classifies the lines handled so far. Blank lines are not counted.
type Counts struct {
	// Put, Deleted and AccountsDeleted count acknowledged lines.
	Put             int64 `json:"put"`
	Deleted         int64 `json:"deleted"`
	AccountsDeleted int64 `json:"accounts_deleted"`
	// Skipped counts the Jetstream events that change nothing, and the lines in Kept.
	Skipped int64 `json:"skipped"`
	// Kept counts the lines that a backfill has skipped to keep a newer change.
	Kept int64 `json:"kept,omitzero"`
	Bad  int64 `json:"bad"`
}

// LineError reports a line that cannot be imported. Lines are numbered from 1.
type LineError struct {
	Line  int64
	Cause error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *LineError) Unwrap() error { return e.Cause }

// IncompleteError reports an import that stopped before the end of its input.
type IncompleteError struct {
	// ResumeLine is the first line that is not known to be imported. Importing again from it
	// gives the same records as an uninterrupted import.
	ResumeLine int64
	// Cause matches client.ErrOutcomeUnknown if any write may still apply, and so overwrite those of the next run.
	Cause error
	// AreLossesUnknown says that a shard has not told whether it has lost lines before ResumeLine.
	AreLossesUnknown bool
}

func (e *IncompleteError) Error() string {
	wait, alternative := "", ""
	if e.AreLossesUnknown && e.ResumeLine > 1 {
		alternative = ", or from the start if `qshard status` shows a loss once all shards serve"
	}
	if errors.Is(e.Cause, client.ErrOutcomeUnknown) {
		wait = fmt.Sprintf("wait %.0f s, until no unanswered write can apply, and then ", maxWriteDelay.Seconds())
	}
	return fmt.Sprintf("%v (the import is incomplete; %sresume from line %d%s)",
		e.Cause, wait, e.ResumeLine, alternative)
}
func (e *IncompleteError) Unwrap() error { return e.Cause }

// Importer runs one import.
type Importer struct {
	config  Config
	queue   *queue
	limiter *rate.Limiter
	// lineNumber is the line being queued. All earlier lines are queued or counted.
	lineNumber int64
	// unknownOutcome is the error of a write that may still apply, or nil.
	unknownOutcome atomic.Pointer[error]
	ambiguous      ambiguousAccounts

	putCount, deleteCount, accountDeletionCount, skipCount, keptCount, badCount atomic.Int64
}

// New returns an Importer that has not started.
func New(config Config) *Importer {
	config.Concurrency = cmp.Or(config.Concurrency, defaultWriterCount)
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	limit := cmp.Or(rate.Limit(config.Rate), rate.Inf)
	batchLineCount := int(max(min(float64(limit)*maxBurstDuration.Seconds(), maxBatchLineCount), 1))
	return &Importer{config: config, queue: newQueue(batchLineCount), limiter: rate.NewLimiter(limit, batchLineCount)}
}

// GetCounts may be called during Run.
func (i *Importer) GetCounts() Counts {
	return Counts{
		Put: i.putCount.Load(), Deleted: i.deleteCount.Load(), AccountsDeleted: i.accountDeletionCount.Load(),
		Skipped: i.skipCount.Load(), Kept: i.keptCount.Load(), Bad: i.badCount.Load(),
	}
}

// Run imports input and closes it. Closing must interrupt a blocked Read. An early end gives an
// *IncompleteError. If its cause is a bad line, exactly the lines before it are imported. Whatever
// stops the import, Run waits for the writes in flight and then for loss reports, each for up to Config.Timeout.
func (i *Importer) Run(ctx context.Context, input io.ReadCloser) error {
	err := i.writeLines(ctx, input)
	incomplete := &IncompleteError{ResumeLine: i.queue.findFirstPendingLine(i.lineNumber), Cause: err}
	switch lossErr := i.checkLosses(ctx); {
	case errors.Is(lossErr, client.ErrOutcomeUnknown):
		incomplete.ResumeLine, incomplete.Cause = 1, joinInLine(err, lossErr)
	case lossErr != nil:
		incomplete.AreLossesUnknown = true
		incomplete.Cause = cmp.Or(err, fmt.Errorf("check for losses: %w", lossErr))
	case err == nil:
		return i.ambiguous.checkEmpty()
	}
	return joinInLine(i.ambiguous.checkEmpty(), incomplete)
}

// joinInLine is errors.Join without the line break. Only first may be nil.
func joinInLine(first, second error) error {
	if first == nil {
		return second
	}
	return fmt.Errorf("%w; %w", first, second)
}

func (i *Importer) checkLosses(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), i.config.Timeout)
	defer cancel()
	if i.config.Backfill != nil {
		return i.config.Backfill.CheckLosses(ctx)
	}
	return i.config.Writer.CheckLosses(ctx)
}

func (i *Importer) writeLines(ctx context.Context, input io.ReadCloser) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	workers.Go(func() {
		<-ctx.Done()
		input.Close()
	})
	for range i.config.Concurrency {
		workers.Go(func() { cancel(i.writeBatches(ctx)) })
	}
	blocks := make(chan *block, readAheadBlockCount)
	workers.Go(func() { readBlocks(ctx, input, blocks, &workers) })
	err := i.queueLines(ctx, blocks)
	if i.queue.waitUntilEmpty(ctx) != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	workers.Wait()
	if unknown := i.unknownOutcome.Load(); unknown != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		err = joinInLine(err, *unknown)
	}
	return err
}

// queueLines handles the lines of blocks in order, until the last or an error.
func (i *Importer) queueLines(ctx context.Context, blocks <-chan *block) error {
	i.lineNumber = 1
	for b := range blocks {
		<-b.isParsed
		for _, line := range b.lines {
			if err := i.handleLine(ctx, line.change, line.err); err != nil {
				return err
			}
			i.lineNumber++
		}
		if b.readErr != nil {
			return b.readErr
		}
	}
	return context.Cause(ctx)
}

func (i *Importer) handleLine(ctx context.Context, parsed change, err error) error {
	if errors.Is(err, errBlankLine) {
		return nil
	}
	if errors.Is(err, errNoCommit) || err == nil && parsed.isAccountDeletion && i.config.KeepDeletedAccounts {
		i.skipCount.Add(1)
		return nil
	}
	if err == nil {
		return i.queue.push(ctx, parsed, i.lineNumber)
	}
	i.badCount.Add(1)
	lineError := &LineError{Line: i.lineNumber, Cause: err}
	if i.config.OnBadLine == nil {
		return lineError
	}
	i.config.OnBadLine(lineError)
	return nil
}

// writeBatches returns when ctx ends or a write fails.
func (i *Importer) writeBatches(ctx context.Context) error {
	// Each write's timeout locks its parent context, so writers must not share one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for b := i.queue.take(ctx); b != nil; b = i.queue.take(ctx) {
		if err := i.writeBatch(ctx, b); err != nil {
			err = fmt.Errorf("write account %q from line %d: %w", b.account, b.firstLine, err)
			if errors.Is(err, client.ErrOutcomeUnknown) {
				i.unknownOutcome.Store(new(err))
			}
			return err
		}
		i.queue.complete(b)
	}
	return nil
}

// writeBatch repeats only a write that was refused. One with an unknown outcome could still apply
// after the account's next batch, so it ends the import.
func (i *Importer) writeBatch(ctx context.Context, b *batch) error {
	if err := i.limiter.WaitN(ctx, int(b.lineCount)); err != nil {
		return err
	}
	deadline := time.Now().Add(maxBackpressure)
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		result, err := i.attemptWrite(ctx, b)
		if err == nil {
			i.countBatch(b, result)
		}
		if !errors.Is(err, client.ErrBufferFull) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return err
		}
	}
}

func (i *Importer) attemptWrite(ctx context.Context, b *batch) (client.BackfillResult, error) {
	write := client.Write{Account: b.account, Operations: b.operations, DeleteAccount: b.isAccountDeletion}
	// An abandoned write could apply after those of the next run, and would be missing from a backfill's state.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), i.config.Timeout)
	defer cancel()
	if i.config.Backfill != nil {
		return i.config.Backfill.Write(ctx, write)
	}
	_, err := i.config.Writer.Write(ctx, write)
	return client.BackfillResult{}, err
}

func (i *Importer) countBatch(b *batch, result client.BackfillResult) {
	i.ambiguous.applyResult(b, result)
	var applied Counts
	if b.isAccountDeletion && !result.IsAccountKept {
		applied.AccountsDeleted = 1
	}
	for index, lines := range b.operationLines {
		if !slices.Contains(result.KeptIndexes, index) {
			applied.Put += lines.putCount
			applied.Deleted += lines.deleteCount
		}
	}
	keptCount := b.lineCount - applied.Put - applied.Deleted - applied.AccountsDeleted
	i.putCount.Add(applied.Put)
	i.deleteCount.Add(applied.Deleted)
	i.accountDeletionCount.Add(applied.AccountsDeleted)
	i.skipCount.Add(keptCount)
	i.keptCount.Add(keptCount)
}
