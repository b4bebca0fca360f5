package logstream

import (
	"context"
	"sync/atomic"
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
	usedBytes  atomic.Int64
}

// acquire waits until sizeBytes fit. A segment that exceeds LimitBytes runs alone.
func (w *Window) acquire(ctx context.Context, runtime task.Runtime, sizeBytes int64) error {
	for {
		usedBytes := w.usedBytes.Load()
		if usedBytes > 0 && usedBytes+sizeBytes > w.LimitBytes {
			if err := runtime.Sleep(ctx, runtime.Jitter(windowPollInterval)); err != nil {
				return err
			}
		} else if w.usedBytes.CompareAndSwap(usedBytes, usedBytes+sizeBytes) {
			return nil
		}
	}
}

func (w *Window) release(sizeBytes int64) { w.usedBytes.Add(-sizeBytes) }
