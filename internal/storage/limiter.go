package storage

// limiter is a first-in, first-out semaphore for the event loop. A request that exceeds maxBytes
// runs alone. The queue is bounded by its callers: each job or shard has few requests in it.
type limiter struct {
	maxCount int
	maxBytes int64

	count     int
	usedBytes int64
	queue     []limiterRequest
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

func (l *limiter) release(sizeBytes int64) {
	l.count--
	l.usedBytes -= sizeBytes
	l.startQueued()
}

func (l *limiter) startQueued() {
	for len(l.queue) > 0 && (l.count == 0 || l.count < l.maxCount && l.usedBytes+l.queue[0].sizeBytes <= l.maxBytes) {
		request := l.queue[0]
		l.queue[0], l.queue = limiterRequest{}, l.queue[1:]
		l.count++
		l.usedBytes += request.sizeBytes
		request.start()
	}
}
