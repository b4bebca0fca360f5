package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
)

const (
	// A miss of the memory cache takes as much CPU time as the rewrite of about 270 bytes, and a merge must repay
	// its time within 30 s. So a run with one miss a second is worth a merge of mergeBytesPerMissRate.
	mergeBytesPerMissRate = 8 << 10
	// missWindow is the time constant of the miss rate's moving average.
	missWindow = 4 * time.Second
)

// missRate follows the misses of the memory cache. The busiest accounts are in that cache, so the misses are spread
// evenly over a node's shards. See journal/decisions/background-work.md.
type missRate struct {
	count      int64
	observedAt time.Duration
	perSecond  float64
}

// observe takes the cumulative count.
func (r *missRate) observe(count int64, now time.Duration) {
	windowCount := r.perSecond*missWindow.Seconds() + float64(count-r.count)
	*r = missRate{count, now, windowCount / (missWindow + now - r.observedAt).Seconds()}
}

// getReadCost returns the zero ReadCost while a failover needs the processors.
func (e *Engine) getReadCost() compaction.ReadCost {
	if e.warming.isYielding {
		return compaction.ReadCost{}
	}
	return compaction.ReadCost{
		RunBytes:           int64(e.misses.perSecond * mergeBytesPerMissRate / float64(max(e.stats.RunCount, 1))),
		MaxEarlyMergeBytes: int64(e.config.TableBytes),
	}
}
