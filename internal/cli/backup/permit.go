package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/erasure"
)

var errClusterExists = fmt.Errorf("the destination has its map, so nodes may be running: %w", bucket.ErrObsolete)

// restorePermit makes the writes of a restore expire one lifetime after a read that found no map. The new cluster
// confirms no erasure until the PUTs of that lifetime before its first map have settled, so a worker that was paused
// cannot store an erased account again. See journal/decisions/expiring-puts.md.
type restorePermit struct {
	run      *restoreRun
	lifetime time.Duration
	expiryMs atomic.Int64
	renewal  *semaphore.Weighted
}

// withPermit returns the context for all writes that precede the map.
func (r *restoreRun) withPermit(ctx context.Context) context.Context {
	if r.GetDestinationTimeMs == nil {
		return ctx
	}
	// The new cluster's lifetime is at least that of the settings that it inherits.
	p := &restorePermit{
		run: r, lifetime: erasure.SelectPutLifetime(r.generation.settings.MaxErasureDelay),
		renewal: semaphore.NewWeighted(1),
	}
	return bucket.WithExpiry(ctx, p.getExpiry)
}

func (p *restorePermit) getRemainingTime() time.Duration {
	return time.Duration(p.expiryMs.Load()-p.run.GetDestinationTimeMs()) * time.Millisecond
}

// getExpiry is a bucket.ExpiryFunc. One caller renews the permit, and the others wait only if it is about to end.
func (p *restorePermit) getExpiry(ctx context.Context) (expiryMs int64, _ error) {
	if p.run.GetDestinationTimeMs() == 0 {
		return 0, nil // The store sends no dates, and the cluster then names late PUTs as not covered.
	}
	if !p.renewal.TryAcquire(1) {
		if p.getRemainingTime() > p.lifetime/3 {
			return p.expiryMs.Load(), nil
		}
		if err := p.renewal.Acquire(ctx, 1); err != nil {
			return 0, err
		}
	}
	defer p.renewal.Release(1)
	if p.getRemainingTime() < p.lifetime*2/3 {
		startMs := p.run.GetDestinationTimeMs()
		state, err := p.run.loadMapState(bucket.WithPriority(ctx, bucket.PriorityMap))
		if err != nil {
			return 0, err
		}
		if state.isMap {
			return 0, errClusterExists
		}
		p.expiryMs.Store(startMs + p.lifetime.Milliseconds())
	}
	return p.expiryMs.Load(), nil
}
