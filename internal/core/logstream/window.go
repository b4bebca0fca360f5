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

const (
	// windowPollInterval is short beside a GET. A task may wait only by sleeping.
	windowPollInterval = 20 * time.Millisecond
	// A window has capacity for at least minParallelReads ranged GETs, and one read makes up to maxParallelReads.
	minParallelReads, maxParallelReads = 16, 128
)

// Window bounds the bytes that all reads of a node download at once. Without it they
// take the node's whole network and CPU, its peers suspect it, and its successors download in turn.
// See journal/decisions/overload.md.
type Window struct {
	LimitBytes int64

	mutex sync.Mutex
	queue limiter.Queue
}

// getMaxRangeBytes returns the size up to which fragments share a GET.
func (w *Window) getMaxRangeBytes() int64 { return w.LimitBytes / minParallelReads }

// getMaxSkippedBytes returns the size of the unneeded data that delays a read as much as another GET does.
func (w *Window) getMaxSkippedBytes() int64 { return w.LimitBytes / maxParallelReads }

// runDownload calls download once sizeBytes fit, unless isCancelled returns true first.
func (w *Window) runDownload(
	ctx context.Context, runtime task.Runtime, sizeBytes int64, isCancelled func() bool, download func() error,
) error {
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
	err = s.request.Window.runDownload(ctx, s.runtime, s.sizeBytes, s.request.IsCancelled.Load, func() (err error) {
		object, err = s.Store.Get(ctx, key, byteRange)
		return err
	})
	if s.request.IsCancelled.Load() {
		s.cancel()
	}
	return object, err
}

// runWindowed calls read with a Stream whose GETs each take sizeBytes of the window of request.
func (s Stream) runWindowed(
	ctx context.Context, request *Request, sizeBytes int64, read func(context.Context, Stream) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.Client.Store = windowedStore{s.Client.Store, s.Client.Runtime, request, sizeBytes, cancel}
	return read(ctx, s)
}
