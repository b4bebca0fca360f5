package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"
)

// WithElementTimeout runs an iteration, such as Snapshot.Records, with a timeout for the wait for each
// element. So the timeout bounds neither a long iteration nor a slow consumer. A page
// that has only passed expired records restarts it too.
func WithElementTimeout[T any](
	ctx context.Context, timeout time.Duration, open func(context.Context) iter.Seq2[T, error],
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		restartTimer := func() { timer.Reset(timeout) }
		ctx = context.WithValue(ctx, elementTimerKey{}, elementTimer{timeout, restartTimer})
		for element, err := range open(ctx) {
			timer.Stop()
			if interrupted, ok := errors.AsType[*interruptedError](err); ok && ctx.Err() != nil {
				err = attachCause(interrupted.failure, context.Cause(ctx))
			}
			if !yield(element, err) {
				return
			}
			restartTimer()
		}
	}
}

type elementTimerKey struct{}

// elementTimer is that of WithElementTimeout.
type elementTimer struct {
	timeout time.Duration
	restart func()
}

// getPageDeadline returns the deadline by which the owner should answer a page that can end early.
func getPageDeadline(ctx context.Context) time.Time {
	deadline := getDeadline(ctx)
	if timer, isPresent := ctx.Value(elementTimerKey{}).(elementTimer); isPresent {
		if end := time.Now().Add(timer.timeout); end.Before(deadline) {
			return end
		}
	}
	return deadline
}

// reportProgress restarts the timeout of WithElementTimeout. Only the iteration's own goroutine may call it.
func reportProgress(ctx context.Context) {
	if timer, isPresent := ctx.Value(elementTimerKey{}).(elementTimer); isPresent {
		timer.restart()
	}
}

// prefetch is a read that runs while the caller consumes the previous page.
type prefetch[T any] struct {
	cancel   context.CancelFunc
	finished chan struct{}
	result   T
	err      error
}

// startPrefetch requires a later call of wait or abandon.
func startPrefetch[T any](ctx context.Context, read func(context.Context) (T, error)) *prefetch[T] {
	ctx, cancel := context.WithCancel(ctx)
	p := &prefetch[T]{cancel: cancel, finished: make(chan struct{})}
	go func() {
		defer close(p.finished)
		defer cancel()
		p.result, p.err = read(ctx)
	}()
	return p
}

func (p *prefetch[T]) wait() (T, error) {
	<-p.finished
	return p.result, p.err
}

func (p *prefetch[T]) abandon() {
	p.cancel()
	<-p.finished
}

// cursorPage is a page with the cursor of the next one, which is empty for the last.
type cursorPage[T any] struct {
	elements []T
	cursor   string
}

// iteratePages concatenates the pages of fetchPage. It reads one page ahead once the caller has taken
// readAheadCount elements, and so is unlikely to stop early.
func iteratePages[T any](
	ctx context.Context, firstCursor string, fetchPage func(ctx context.Context, cursor string) (cursorPage[T], error),
) iter.Seq2[T, error] {
	const readAheadCount = 500
	return func(yield func(T, error) bool) {
		page, err := fetchPage(ctx, firstCursor)
		for takenCount := 0; err == nil; {
			cursor := page.cursor
			fetchNext, abandon := func() (cursorPage[T], error) { return fetchPage(ctx, cursor) }, func() {}
			if cursor != "" && takenCount >= readAheadCount {
				next := startPrefetch(ctx, func(ctx context.Context) (cursorPage[T], error) {
					return fetchPage(ctx, cursor)
				})
				fetchNext, abandon = next.wait, next.abandon
			}
			isStopped := slices.ContainsFunc(page.elements, func(element T) bool { return !yield(element, nil) })
			if isStopped || cursor == "" {
				abandon()
				return
			}
			if takenCount += len(page.elements); len(page.elements) == 0 {
				reportProgress(ctx)
			}
			page, err = fetchNext()
		}
		var zero T
		yield(zero, err)
	}
}
