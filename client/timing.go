package client

import (
	"context"
	"sync"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// Timing says what a call waited for: Queued for a shard to serve it, retries included, Replicating
// for followers, and Bucket for tables that were not in memory.
type Timing = wire.Timing

// TimingRecorder collects the Timing of calls. The zero value is ready for concurrent use.
type TimingRecorder struct {
	mutex   sync.Mutex
	longest Timing
}

type timingKey struct{}

// WithTimingRecorder returns a context whose calls report to recorder.
func WithTimingRecorder(ctx context.Context, recorder *TimingRecorder) context.Context {
	return context.WithValue(ctx, timingKey{}, recorder)
}

// GetLongest returns the longest wait of each kind among the calls that have ended.
func (r *TimingRecorder) GetLongest() Timing {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.longest
}

func (r *TimingRecorder) record(timing Timing) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.longest = Timing{
		Queued:      max(r.longest.Queued, timing.Queued),
		Replicating: max(r.longest.Replicating, timing.Replicating),
		Bucket:      max(r.longest.Bucket, timing.Bucket),
	}
}
