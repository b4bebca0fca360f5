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
	// An interval is assumed to grow by expansionFactor when it is decompressed. A load that finds more in
	// the metadata ends, and waits for enough memory.
	expansionFactor = 4
	// failureLifetime is how long a failed load is reported before it is repeated.
	failureLifetime = time.Second
)

type intervalState uint8

const (
	intervalQueued intervalState = iota
	intervalLoading
	intervalLoaded
	intervalFailed
)

// loadedInterval is the writes of one interval of a shard's history, for consumers that catch up.
type loadedInterval struct {
	shard    *Shard
	interval manifest.Interval
	state    intervalState
	entries  []record.Entry
	failure  *record.Error
	// sizeBytes is an estimate until the load ends.
	sizeBytes        int64
	queuedAt, usedAt time.Duration
	// awaitedAt is the last Demand.Submit that found the interval queued.
	awaitedAt time.Duration
	// keptUntil ends the time in which no other consumer can displace the result of the load.
	keptUntil time.Duration
	// isConsumed is true if the last page reached the interval's end.
	isConsumed, isExpedited bool
	// isReadAhead is true until a consumer requests the interval, or it has to queue.
	isReadAhead bool
}

func (l *loadedInterval) matches(interval *manifest.Interval) bool {
	return l.interval.Equal(*interval)
}

// requestInterval queues the load of interval, unless the node has done so already.
func (s *Shard) requestInterval(interval *manifest.Interval) *loadedInterval {
	n := s.node
	if loaded := s.findInterval(interval); loaded != nil {
		loaded.usedAt, loaded.isReadAhead = n.config.Executor.Now(), false
		return loaded
	}
	queued := s.newInterval(interval)
	s.intervals, n.queue = append(s.intervals, queued), append(n.queue, queued)
	return queued
}

func (s *Shard) findInterval(interval *manifest.Interval) *loadedInterval {
	for _, loaded := range s.intervals {
		if loaded.matches(interval) {
			return loaded
		}
	}
	return nil
}

func (s *Shard) newInterval(interval *manifest.Interval) *loadedInterval {
	now := s.node.config.Executor.Now()
	return &loadedInterval{
		shard: s, interval: *interval, sizeBytes: expansionFactor * slices.Concat(interval.Runs...).SizeBytes(),
		queuedAt: now, usedAt: now,
	}
}

// detach makes the next request load the interval again. The caller removes it from the Node.
func (l *loadedInterval) detach() { l.shard.intervals = removeInterval(l.shard.intervals, l) }

func removeInterval(intervals []*loadedInterval, removed *loadedInterval) []*loadedInterval {
	return slices.DeleteFunc(intervals, func(other *loadedInterval) bool { return other == removed })
}

// startLoad also reads, once for each ownership, the deletions that precede its first entry.
func (l *loadedInterval) startLoad() {
	s, n := l.shard, l.shard.node
	m, needsDeletions := s.store.GetState().Manifest, !s.hasStoredDeletions
	startedAt := n.config.Executor.Now()
	l.state = intervalLoading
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
			l.endLoad(err, n.config.Executor.Now()-startedAt)
		}
	})
}

func (l *loadedInterval) endLoad(err error, loadDuration time.Duration) {
	s, n := l.shard, l.shard.node
	tooLarge, isTooLarge := errors.AsType[*history.TooLargeError](err)
	missing, isMissing := errors.AsType[*reader.MissingTableError](err)
	switch {
	case err == nil:
		l.state, l.usedAt = intervalLoaded, n.config.Executor.Now()
		l.keptUntil = l.usedAt + max(loadDuration, minResidency)
	case isTooLarge:
		l.state, l.sizeBytes, l.isReadAhead = intervalQueued, tooLarge.DecodedBytes, false
		n.intervals, n.queue = removeInterval(n.intervals, l), slices.Insert(n.queue, 0, l)
	case isMissing && s.store.GetState().Failure == nil:
		s.store.ResolveMissingTable(missing.ID, l.abandonLoad)
	default:
		l.abandonLoad(s.store.DescribeFailure(err))
	}
	n.startLoads()
}

// abandonLoad reports failure to consumers. If that is nil, the next request loads the interval again.
func (l *loadedInterval) abandonLoad(failure *record.Error) {
	n := l.shard.node
	l.state, l.failure, l.keptUntil = intervalFailed, failure, n.config.Executor.Now()+failureLifetime
	l.entries, l.sizeBytes = nil, 0
	if failure == nil {
		n.intervals = removeInterval(n.intervals, l)
		l.detach()
	}
}
