package logstream

import (
	"context"
	"slices"
	"sync"
	"time"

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
	// claims is in order of arrival. Those within the first LimitBytes may run, and so may the first.
	claims []*claim
}

type claim struct{ sizeBytes int64 }

// run calls download once sizeBytes fit, unless isCancelled returns true first.
func (w *Window) run(ctx context.Context, runtime task.Runtime, sizeBytes int64, isCancelled func() bool, download func() error) error {
	own := &claim{sizeBytes}
	w.mutex.Lock()
	w.claims = append(w.claims, own)
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.claims = slices.DeleteFunc(w.claims, func(other *claim) bool { return other == own })
	}()
	for !isCancelled() {
		if w.mayRun(own) {
			return download()
		}
		if err := runtime.Sleep(ctx, runtime.Jitter(windowPollInterval)); err != nil {
			return err
		}
	}
	return context.Canceled
}

func (w *Window) mayRun(own *claim) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var totalBytes int64
	for index, other := range w.claims {
		if totalBytes += other.sizeBytes; index > 0 && totalBytes > w.LimitBytes {
			break
		}
		if other == own {
			return true
		}
	}
	return false
}
