package logstream

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/task"
)

// windowPollInterval is short beside a GET. A task may wait only by sleeping.
const windowPollInterval = 20 * time.Millisecond

// Window bounds the bytes of the segments that all reads of a node download at once. Without it they
// take the node's whole network and CPU, its peers suspect it, and its successors download in turn.
// See journal/overload.md.
type Window struct {
	LimitBytes int64

	mutex sync.Mutex
	queue limiter.Queue
}

// run calls download once sizeBytes fit, unless isCancelled returns true first.
func (w *Window) run(ctx context.Context, runtime task.Runtime, sizeBytes int64, isCancelled func() bool, download func() error) error {
	var hasStarted atomic.Bool
	hasEnded := false
	maybeRelease := func() {
		if hasStarted.Load() && hasEnded {
			w.queue.Release(sizeBytes)
		}
	}
	w.mutex.Lock()
	w.queue.MaxCount, w.queue.MaxBytes = math.MaxInt, w.LimitBytes
	w.queue.Acquire(sizeBytes, func() {
		hasStarted.Store(true)
		maybeRelease()
	})
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		hasEnded = true
		maybeRelease()
	}()
	for !isCancelled() {
		if hasStarted.Load() {
			return download()
		}
		if err := runtime.Sleep(ctx, runtime.Jitter(windowPollInterval)); err != nil {
			return err
		}
	}
	return context.Canceled
}

// windowedStore makes each attempt of a GET within the window of request, so that one that keeps
// failing blocks no other read.
type windowedStore struct {
	bucket.Store
	runtime   task.Runtime
	request   *Request
	sizeBytes int64
	// cancel ends the retries of a cancelled request.
	cancel context.CancelFunc
}

// Get implements bucket.Store.
func (s windowedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (object bucket.Object, err error) {
	err = s.request.Window.run(ctx, s.runtime, s.sizeBytes, s.request.IsCancelled.Load, func() (err error) {
		object, err = s.Store.Get(ctx, key, byteRange)
		return err
	})
	if s.request.IsCancelled.Load() {
		s.cancel()
	}
	return object, err
}
