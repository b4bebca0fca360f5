package changelog

import (
	"cmp"
	"slices"
	"time"
)

// Consumers share Config.MaxIntervalBytes. Free memory goes to the loads in the order of their first request. An
// interval that a consumer is within stays, so that one with many shards does not displace its own. But a consumer
// that has no interval at all may displace others for one, so that each makes progress however slow the rest are.

const (
	maxIntervalLoadCount = 32
	// idleTimeout after its last request, a queued load is dropped, and any load may displace a loaded interval.
	idleTimeout = 10 * time.Second
	// minResidency is the least time that consumers get to read an interval.
	minResidency = time.Second
)

// Demand collects what one request of a consumer needs of a node's intervals.
type Demand struct {
	hasInterval  bool
	oldestQueued *loadedInterval
}

func (d *Demand) addInterval(requested *loadedInterval) {
	switch {
	case d == nil || requested.state == intervalFailed:
	case requested.state != intervalQueued:
		d.hasInterval = true
	case d.oldestQueued == nil || requested.compareAge(d.oldestQueued) < 0:
		d.oldestQueued = requested
	}
}

// compareAge does not depend on the order of a request's shards, so a consumer expedites only one load.
func (l *loadedInterval) compareAge(other *loadedInterval) int {
	return cmp.Or(cmp.Compare(l.queuedAt, other.queuedAt), cmp.Compare(l.shard.id, other.shard.id))
}

// Submit follows the request's ReadChanges of all its shards.
func (d *Demand) Submit() {
	if queued := d.oldestQueued; queued != nil {
		queued.isExpedited = queued.isExpedited || !d.hasInterval
		queued.shard.node.startLoads()
	}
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

func (n *Node) startLoads() {
	for len(n.queue) > 0 {
		index := max(slices.IndexFunc(n.queue, func(l *loadedInterval) bool { return l.isExpedited }), 0)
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
		if l.state == intervalLoaded && (now >= l.getIdleTime() || next.isExpedited && now >= l.keptUntil) {
			evictable = append(evictable, l)
		} else {
			keptBytes += l.sizeBytes
		}
	}
	maxBytes := max(n.config.MaxIntervalBytes-next.sizeBytes, 0)
	if loadCount == maxIntervalLoadCount || keptBytes > maxBytes {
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

// getIdleTime returns from when no consumer counts as within the interval.
func (l *loadedInterval) getIdleTime() time.Duration {
	if l.isConsumed {
		return l.usedAt
	}
	return l.usedAt + idleTimeout
}
