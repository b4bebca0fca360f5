package core

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/histogram"
)

// mergeSpaceDivisor gives the space that a disk needs beyond its tables, because it holds both the inputs and the
// outputs of running merges.
const mergeSpaceDivisor = 4

// recentReads describes the reads of the last whole second.
type recentReads struct {
	earlier          histogram.Histogram
	earlierColdCount uint64
	takenAt          time.Duration
	p99Ms, coldRatio float64
}

// countReads returns how many reads were run, and how many of them waited for the bucket.
func (c *Core) countReads() (attemptCount, coldCount uint64) {
	latencies := &c.host.Stats.ReadLatencies
	for source := range latencies {
		attemptCount += latencies[source].Count()
	}
	return attemptCount, latencies[status.SourceBucket].Count()
}

func (c *Core) updateRecentReads() {
	r, now := &c.monitor.reads, c.config.Executor.Now()
	if now-r.takenAt < time.Second {
		return
	}
	r.takenAt, r.p99Ms, r.coldRatio = now, 0, 0
	attemptCount, coldCount := c.countReads()
	if attemptCount == r.earlier.Count() {
		return
	}
	var all histogram.Histogram
	for source := range status.ReadSourceCount {
		all.Add(&c.host.Stats.ReadLatencies[source])
	}
	recent := all.Subtract(&r.earlier)
	r.p99Ms = recent.GetQuantile(0.99).Seconds() * 1000
	r.coldRatio = float64(coldCount-r.earlierColdCount) / float64(recent.Count())
	r.earlier, r.earlierColdCount = all, coldCount
}

func (c *Core) getReadStats() status.ReadStats {
	c.updateRecentReads()
	stats := c.engine.GetStats()
	tableBytes := stats.Owned.TotalBytes + stats.Successor.TotalBytes
	return status.ReadStats{
		ReadP99Ms: c.monitor.reads.p99Ms, LocalReadRatio: 1 - c.monitor.reads.coldRatio,
		OwnedWarmth: stats.Owned.GetRatio(), SuccessorWarmth: stats.Successor.GetRatio(),
		CacheBytes: stats.DiskBytes, CacheLimitBytes: stats.DiskLimitBytes,
		CacheNeededBytes: tableBytes + tableBytes/mergeSpaceDivisor, IsCacheFilling: stats.IsFilling,
	}
}
