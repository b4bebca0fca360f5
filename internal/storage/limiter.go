package storage

import "slices"

// limiter is a first-in, first-out semaphore for the event loop. A request that exceeds maxBytes
// runs alone. The queue is bounded by its callers: each job or shard has few requests in it.
type limiter struct {
	maxCount int
	maxBytes int64

	count     int
	usedBytes int64
	// queue begins with urgentCount urgent requests.
	queue       []limiterRequest
	urgentCount int
}

type limiterRequest struct {
	sizeBytes int64
	start     func()
}

// acquire calls start, possibly at once, when there is room. The holder must call release.
func (l *limiter) acquire(sizeBytes int64, start func()) {
	l.queue = append(l.queue, limiterRequest{sizeBytes, start})
	l.startQueued()
}

// acquireUrgently is like acquire, but passes all requests that are not urgent.
func (l *limiter) acquireUrgently(sizeBytes int64, start func()) {
	l.queue = slices.Insert(l.queue, l.urgentCount, limiterRequest{sizeBytes, start})
	l.urgentCount++
	l.startQueued()
}

func (l *limiter) release(sizeBytes int64) {
	l.count--
	l.usedBytes -= sizeBytes
	l.startQueued()
}

func (l *limiter) startQueued() {
	for len(l.queue) > 0 && (l.count == 0 || l.count < l.maxCount && l.usedBytes+l.queue[0].sizeBytes <= l.maxBytes) {
		request := l.queue[0]
		l.queue[0], l.queue = limiterRequest{}, l.queue[1:]
		l.count, l.urgentCount = l.count+1, max(l.urgentCount-1, 0)
		l.usedBytes += request.sizeBytes
		request.start()
	}
}
