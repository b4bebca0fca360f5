// Package limiter bounds concurrent work without blocking, so the deterministic core can use it.
package limiter

import "slices"

// Queue is a first-in, first-out semaphore of counts and bytes. A request that exceeds MaxBytes runs
// alone. Its callers bound its length. It is not safe for concurrent use.
type Queue struct {
	MaxCount int
	MaxBytes int64

	count     int
	usedBytes int64
	// waiting begins with urgentCount urgent requests.
	waiting     []request
	urgentCount int
}

type request struct {
	sizeBytes int64
	start     func()
}

// Acquire calls start, possibly at once, when there is capacity. The holder must call Release.
func (q *Queue) Acquire(sizeBytes int64, start func()) {
	q.waiting = append(q.waiting, request{sizeBytes, start})
	q.startWaiting()
}

// AcquireUrgently is like Acquire, but passes all requests that are not urgent.
func (q *Queue) AcquireUrgently(sizeBytes int64, start func()) {
	q.waiting = slices.Insert(q.waiting, q.urgentCount, request{sizeBytes, start})
	q.urgentCount++
	q.startWaiting()
}

// Release ends a request of sizeBytes that has started.
func (q *Queue) Release(sizeBytes int64) {
	q.count--
	q.usedBytes -= sizeBytes
	q.startWaiting()
}

func (q *Queue) startWaiting() {
	for len(q.waiting) > 0 &&
		(q.count == 0 || q.count < q.MaxCount && q.usedBytes+q.waiting[0].sizeBytes <= q.MaxBytes) {
		next := q.waiting[0]
		q.waiting[0], q.waiting = request{}, q.waiting[1:]
		q.count, q.urgentCount = q.count+1, max(q.urgentCount-1, 0)
		q.usedBytes += next.sizeBytes
		next.start()
	}
}

// GetUsedBytes returns the size of the requests that have started and not ended.
func (q *Queue) GetUsedBytes() int64 { return q.usedBytes }
