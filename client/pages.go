package client

import (
	"context"
	"errors"
	"iter"
	"time"
)

// WithElementTimeout runs an iteration, such as Snapshot.Records, with a timeout for the wait for each
// element. So the timeout bounds neither a long iteration nor a slow consumer.
func WithElementTimeout[T any](ctx context.Context, timeout time.Duration, open func(context.Context) iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		for element, err := range open(ctx) {
			timer.Stop()
			if interrupted, ok := errors.AsType[*interruptedError](err); ok && ctx.Err() != nil {
				err = attachCause(interrupted.failure, context.Cause(ctx))
			}
			if !yield(element, err) {
				return
			}
			timer.Reset(timeout)
		}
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

// iteratePages concatenates the pages of fetchPage, which returns an empty cursor with the last one.
func iteratePages[T any](firstCursor string, fetchPage func(cursor string) ([]T, string, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for cursor := firstCursor; ; {
			elements, next, err := fetchPage(cursor)
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			for _, element := range elements {
				if !yield(element, nil) {
					return
				}
			}
			if cursor = next; cursor == "" {
				return
			}
		}
	}
}
