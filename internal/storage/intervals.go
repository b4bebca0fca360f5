package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const (
	// intervalLimitDivisor of MemtableLimitBytes bounds the loaded intervals of all shards.
	intervalLimitDivisor = 4
	maxIntervalLoadCount = 32
	// An interval is assumed to grow by at least minExpansionFactor when it is decompressed. A load that
	// finds more in the metadata ends, and the next request reserves enough.
	minExpansionFactor = 4
	// intervalTimeout after its last use, an interval is dropped although no consumer has finished it.
	intervalTimeout = 10 * time.Second
)

// loadedInterval is the writes of one interval of a shard's history, for consumers that catch up. One
// that a consumer is within is never evicted, so any number of consumers and shards make progress.
type loadedInterval struct {
	shard     *Shard
	interval  manifest.Interval
	entries   []record.Entry
	failure   *record.Error
	sizeBytes int64
	expiresAt time.Duration
	// isConsumed is true if the last page reached the interval's end.
	isLoading, isConsumed bool
}

func (e *Engine) expireIntervals(now time.Duration) {
	e.intervals = slices.DeleteFunc(e.intervals, func(loaded *loadedInterval) bool {
		return !loaded.isLoading && (now >= loaded.expiresAt || loaded.shard.failure != nil)
	})
}

// requestInterval returns interval as loaded or loading, or nil if the node has no room for it now.
func (s *Shard) requestInterval(interval *manifest.Interval) *loadedInterval {
	e := s.engine
	var usedBytes, consumedBytes int64
	loadCount := 0
	for _, loaded := range e.intervals {
		// An erasure replaces the tables of an interval.
		if loaded.shard == s && loaded.interval.EndIndex == interval.EndIndex &&
			slices.EqualFunc(loaded.interval.Runs, interval.Runs, manifest.Run.Equal) {
			if loaded.failure == nil {
				loaded.expiresAt = e.executor.Now() + intervalTimeout
			}
			return loaded
		}
		usedBytes += loaded.sizeBytes
		if loaded.isLoading {
			loadCount++
		} else if loaded.isConsumed {
			consumedBytes += loaded.sizeBytes
		}
	}
	sizeBytes := max(s.history.expansionFactor, minExpansionFactor) * slices.Concat(interval.Runs...).SizeBytes()
	limitBytes := e.config.MemtableLimitBytes / intervalLimitDivisor
	if loadCount == maxIntervalLoadCount ||
		usedBytes > consumedBytes && usedBytes-consumedBytes+sizeBytes > limitBytes {
		return nil
	}
	e.intervals = slices.DeleteFunc(e.intervals, func(loaded *loadedInterval) bool {
		isEvicted := loaded.isConsumed && usedBytes+sizeBytes > limitBytes
		if isEvicted {
			usedBytes -= loaded.sizeBytes
		}
		return isEvicted
	})
	loaded := &loadedInterval{shard: s, interval: *interval, sizeBytes: sizeBytes, isLoading: true}
	e.intervals = append(e.intervals, loaded)
	loaded.startLoad()
	return loaded
}

// startLoad also reads, once for each ownership, the deletions that precede its first entry.
func (l *loadedInterval) startLoad() {
	s, e := l.shard, l.shard.engine
	m, needsDeletions := s.manifest, !s.history.hasStoredDeletions
	e.executor.Spawn(func(ctx context.Context) func() {
		source := e.newBackgroundSource(ctx, bucket.PriorityCompaction)
		entries, err := history.ReadWrites(source, &l.interval, l.sizeBytes)
		var deletions map[string]uint64
		if err == nil && needsDeletions {
			deletions, err = compaction.FindDeletions(source, m)
		}
		var sizeBytes int64
		for _, entry := range entries {
			sizeBytes += int64(len(entry))
		}
		return func() {
			if err == nil {
				for account, index := range deletions {
					s.history.addDeletion(account, index)
				}
				s.history.hasStoredDeletions = true
			}
			l.entries, l.sizeBytes = entries, sizeBytes
			s.explainFailure(err, l.finishLoad)
		}
	})
}

func (l *loadedInterval) finishLoad(err error) {
	e := l.shard.engine
	if tooLarge, isTooLarge := errors.AsType[*history.TooLargeError](err); isTooLarge {
		l.shard.history.expansionFactor = tooLarge.DecodedBytes/slices.Concat(l.interval.Runs...).SizeBytes() + 1
		err = errSuperseded
	}
	l.isLoading, l.expiresAt = false, e.executor.Now()+intervalTimeout
	switch {
	case errors.Is(err, errSuperseded):
		e.intervals = slices.DeleteFunc(e.intervals, func(other *loadedInterval) bool { return other == l })
	case err != nil:
		l.failure, l.expiresAt = l.shard.describeFailure(err), e.executor.Now()+failureDelay
	}
}
