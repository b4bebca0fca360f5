package changelog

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
	"github.com/wuhollow/qshard/internal/storage/reader"
)

const (
	maxIntervalLoadCount = 32
	// An interval is assumed to grow by at least minExpansionFactor when it is decompressed. A load that
	// finds more in the metadata ends, and the next request reserves enough.
	minExpansionFactor = 4
	// intervalTimeout after its last use, an interval is dropped although no consumer has finished it.
	intervalTimeout = 10 * time.Second
	// failureLifetime is how long a failed load is reported before it is repeated.
	failureLifetime = time.Second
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

// Tick drops the intervals that no consumer uses.
func (n *Node) Tick(now time.Duration) {
	n.intervals = slices.DeleteFunc(n.intervals, func(loaded *loadedInterval) bool {
		return !loaded.isLoading && (now >= loaded.expiresAt || loaded.shard.store.GetState().Failure != nil)
	})
}

// requestInterval returns interval as loaded or loading, or nil if the node has no room for it now.
func (s *Shard) requestInterval(interval *manifest.Interval) *loadedInterval {
	n := s.node
	var usedBytes, consumedBytes int64
	loadCount := 0
	for _, loaded := range n.intervals {
		// An erasure replaces the tables of an interval.
		if loaded.shard == s && loaded.interval.EndIndex == interval.EndIndex &&
			slices.EqualFunc(loaded.interval.Runs, interval.Runs, manifest.Run.Equal) {
			if loaded.failure == nil {
				loaded.expiresAt = n.config.Executor.Now() + intervalTimeout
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
	sizeBytes := max(s.expansionFactor, minExpansionFactor) * slices.Concat(interval.Runs...).SizeBytes()
	limitBytes := n.config.MaxIntervalBytes
	if loadCount == maxIntervalLoadCount ||
		usedBytes > consumedBytes && usedBytes-consumedBytes+sizeBytes > limitBytes {
		return nil
	}
	n.intervals = slices.DeleteFunc(n.intervals, func(loaded *loadedInterval) bool {
		isEvicted := loaded.isConsumed && usedBytes+sizeBytes > limitBytes
		if isEvicted {
			usedBytes -= loaded.sizeBytes
		}
		return isEvicted
	})
	loaded := &loadedInterval{shard: s, interval: *interval, sizeBytes: sizeBytes, isLoading: true}
	n.intervals = append(n.intervals, loaded)
	loaded.startLoad()
	return loaded
}

// startLoad also reads, once for each ownership, the deletions that precede its first entry.
func (l *loadedInterval) startLoad() {
	s, n := l.shard, l.shard.node
	m, needsDeletions := s.store.GetState().Manifest, !s.hasStoredDeletions
	n.config.Executor.Spawn(func(ctx context.Context) func() {
		source := n.config.NewSource(ctx, bucket.PriorityCompaction)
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
					s.AddDeletion(account, index)
				}
				s.hasStoredDeletions = true
			}
			l.entries, l.sizeBytes = entries, sizeBytes
			l.endLoad(err)
		}
	})
}

func (l *loadedInterval) endLoad(err error) {
	s := l.shard
	tooLarge, isTooLarge := errors.AsType[*history.TooLargeError](err)
	missing, isMissing := errors.AsType[*reader.MissingTableError](err)
	switch {
	case err == nil:
		l.isLoading, l.expiresAt = false, s.node.config.Executor.Now()+intervalTimeout
	case isTooLarge:
		s.expansionFactor = tooLarge.DecodedBytes/slices.Concat(l.interval.Runs...).SizeBytes() + 1
		l.abandonLoad(nil)
	case isMissing && s.store.GetState().Failure == nil:
		s.store.ResolveMissingTable(missing.ID, l.abandonLoad)
	default:
		l.abandonLoad(s.store.DescribeFailure(err))
	}
}

// abandonLoad reports failure to consumers. If that is nil, the next request loads the interval again.
func (l *loadedInterval) abandonLoad(failure *record.Error) {
	n := l.shard.node
	l.isLoading, l.failure, l.expiresAt = false, failure, n.config.Executor.Now()+failureLifetime
	if failure == nil {
		n.intervals = slices.DeleteFunc(n.intervals, func(other *loadedInterval) bool { return other == l })
	}
}
