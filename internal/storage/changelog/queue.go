package changelog

import (
	"cmp"
	"slices"
	"time"
)

// Consumers share Config.MaxIntervalBytes. Free memory goes to the loads in the order of their first request. An
// interval that a consumer is within stays, so that one with many shards does not displace its own. But a consumer
// that has no interval at all may displace others for one, so that each makes progress however slow the rest are.
// And one that waits has precedence over those that have stopped asking, like a group that has left a partition.
// While no load is queued, a consumer's next intervals are read ahead. Any requested load may displace those.

const (
	maxIntervalLoadCount = 32
	// idleTimeout after its last request, a queued load is dropped, and any load may displace a loaded interval.
	idleTimeout = 10 * time.Second
	// minResidency is the least time that consumers get to read an interval.
	minResidency = time.Second
	// An interval is abandoned if a request comes abandonmentDelay after its last, and waits for another one.
	abandonmentDelay = time.Second
	// A consumer of few shards would otherwise wait for the bucket at each interval. Reading ahead leaves
	// 1/readAheadReserveDivisor of the memory and of the loads to requests.
	maxReadAheadCount       = 8
	readAheadReserveDivisor = 8
)

// Demand collects what one request of a consumer needs of a node's intervals.
type Demand struct {
	// ReadsAhead says that the consumer is likely to go on beyond the requested intervals.
	ReadsAhead bool

	hasInterval       bool
	queued, requested []*loadedInterval
}

func (d *Demand) addInterval(requested *loadedInterval) {
	if d == nil || requested.state == intervalFailed {
		return
	}
	if d.ReadsAhead {
		d.requested = append(d.requested, requested)
	}
	switch {
	case requested.state != intervalQueued:
		d.hasInterval = true
	default:
		d.queued = append(d.queued, requested)
	}
}

// compareAge does not depend on the order of a request's shards, so a consumer expedites only one load.
func (l *loadedInterval) compareAge(other *loadedInterval) int {
	return cmp.Or(cmp.Compare(l.queuedAt, other.queuedAt), cmp.Compare(l.shard.id, other.shard.id))
}

// Submit follows the request's ReadChanges of all its shards.
func (d *Demand) Submit() {
	if len(d.queued) > 0 {
		for _, queued := range d.queued {
			queued.awaitedAt = queued.usedAt
		}
		oldest := slices.MinFunc(d.queued, (*loadedInterval).compareAge)
		oldest.isExpedited = oldest.isExpedited || !d.hasInterval
		oldest.shard.node.startLoads()
	}
	for distance := range maxReadAheadCount {
		for _, requested := range d.requested {
			if !requested.maybeReadAhead(distance) {
				return
			}
		}
	}
}

// maybeReadAhead loads the interval that follows l after distance others. It returns false if the node has no capacity.
func (l *loadedInterval) maybeReadAhead(distance int) (hasCapacity bool) {
	s, n := l.shard, l.shard.node
	retained := &s.store.GetState().Manifest.History
	number := retained.FindIndex(l.interval.EndIndex) + distance
	if number >= len(retained.Intervals) || s.findInterval(&retained.Intervals[number]) != nil {
		return true
	}
	next := s.newInterval(&retained.Intervals[number])
	next.isReadAhead = true
	if len(n.queue) > 0 || n.config.CountExcessBytes() > 0 || !n.evictFor(next) {
		return false
	}
	s.intervals, n.intervals = append(s.intervals, next), append(n.intervals, next)
	next.startLoad()
	return true
}

// Tick drops the intervals that no consumer needs, and starts the loads for which there is memory.
func (n *Node) Tick(now time.Duration) {
	isMemoryShort := len(n.intervals) > 0 && n.config.CountExcessBytes() > 0
	dropIfObsolete := func(l *loadedInterval) bool {
		isObsolete := l.isObsolete(now, isMemoryShort)
		if isObsolete {
			l.detach()
		}
		return isObsolete
	}
	n.intervals, n.queue = slices.DeleteFunc(n.intervals, dropIfObsolete), slices.DeleteFunc(n.queue, dropIfObsolete)
	n.startLoads()
}

// isObsolete keeps an unfinished interval while nothing needs its memory, since a consumer may poll at any rate.
func (l *loadedInterval) isObsolete(now time.Duration, isMemoryShort bool) bool {
	state := l.shard.store.GetState()
	switch {
	case l.state == intervalLoading:
		return false
	case state.Failure != nil:
		return true
	case l.state == intervalFailed:
		return now >= l.keptUntil
	case now < l.usedAt+idleTimeout:
		return false
	}
	retained := &state.Manifest.History
	number := retained.FindIndex(l.interval.EndIndex - 1)
	return l.state == intervalQueued || l.isConsumed || isMemoryShort ||
		number == len(retained.Intervals) || !l.matches(&retained.Intervals[number])
}

// isAbandonedAt is false for all intervals of a request at awaitedAt, so a consumer never displaces its own.
func (l *loadedInterval) isAbandonedAt(awaitedAt time.Duration) bool {
	return awaitedAt >= l.usedAt+abandonmentDelay
}

// selectNextLoad returns the index of the first queued load that is expedited, or else of the first not abandoned.
func (n *Node) selectNextLoad() int {
	var awaitedAt time.Duration
	for index, l := range n.queue {
		if l.isExpedited {
			return index
		}
		awaitedAt = max(awaitedAt, l.awaitedAt)
	}
	return slices.IndexFunc(n.queue, func(l *loadedInterval) bool { return !l.isAbandonedAt(awaitedAt) })
}

func (n *Node) startLoads() {
	for len(n.queue) > 0 {
		index := n.selectNextLoad()
		next := n.queue[index]
		if !n.evictFor(next) {
			return
		}
		n.queue, n.intervals = slices.Delete(n.queue, index, index+1), append(n.intervals, next)
		next.startLoad()
	}
}

// evictFor reports whether next can be loaded now, and evicts nothing otherwise. An interval that is alone may
// exceed the limit.
func (n *Node) evictFor(next *loadedInterval) bool {
	var usedBytes, keptBytes int64
	var evictable []*loadedInterval
	loadCount, now := 0, n.config.Executor.Now()
	for _, l := range n.intervals {
		usedBytes += l.sizeBytes
		if l.state == intervalLoading {
			loadCount++
		}
		if l.state == intervalLoaded && l.yieldsTo(next, now) {
			evictable = append(evictable, l)
		} else {
			keptBytes += l.sizeBytes
		}
	}
	maxBytes, maxLoadCount := max(n.config.MaxIntervalBytes-next.sizeBytes, 0), maxIntervalLoadCount
	if next.isReadAhead {
		maxLoadCount -= maxIntervalLoadCount / readAheadReserveDivisor
		maxBytes -= max(n.config.MaxIntervalBytes/readAheadReserveDivisor, 1)
	}
	if loadCount >= maxLoadCount || keptBytes > maxBytes {
		return false
	}
	for usedBytes > maxBytes {
		evicted := slices.MinFunc(evictable, func(a, b *loadedInterval) int {
			return cmp.Compare(a.getIdleTime(), b.getIdleTime())
		})
		evictable, n.intervals = removeInterval(evictable, evicted), removeInterval(n.intervals, evicted)
		usedBytes -= evicted.sizeBytes
		evicted.detach()
	}
	return true
}

func (l *loadedInterval) yieldsTo(next *loadedInterval, now time.Duration) bool {
	return now >= l.getIdleTime() || l.isReadAhead && !next.isReadAhead ||
		now >= l.keptUntil && (next.isExpedited || l.isAbandonedAt(next.awaitedAt))
}

// getIdleTime returns from when no consumer counts as within the interval.
func (l *loadedInterval) getIdleTime() time.Duration {
	if l.isConsumed {
		return l.usedAt
	}
	return l.usedAt + idleTimeout
}
