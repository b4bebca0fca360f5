package logging

import (
	"context"
	"io"
	"sync"
)

// maxQueuedBytes bounds the records that wait for the destination.
const maxQueuedBytes = 1 << 20

// queue is a writer that never blocks. Each Write is one record, which is kept or dropped whole.
// A goroutine runs only while there is something to write, so the queue needs no Close.
type queue struct {
	destination   io.Writer
	reportDropped func(count int)

	mutex        sync.Mutex
	pending      []byte
	droppedCount int
	// drained is closed when the goroutine exits, and is nil while none runs.
	drained chan struct{}
}

func (q *queue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending)+len(record) > maxQueuedBytes {
		q.droppedCount++
	} else {
		q.pending = append(q.pending, record...)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(record), nil
}

func (q *queue) drain() {
	for {
		batch, droppedCount := q.takeBatch()
		if batch == nil && droppedCount == 0 {
			return
		}
		if droppedCount > 0 {
			q.reportDropped(droppedCount)
		}
		_, _ = q.destination.Write(batch) // There is nowhere to report that logging failed.
	}
}

// takeBatch empties the queue. If it was empty already, the goroutine must exit.
func (q *queue) takeBatch() (batch []byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, droppedCount = q.pending, q.droppedCount
	q.pending, q.droppedCount = nil, 0
	if batch == nil && droppedCount == 0 {
		close(q.drained)
		q.drained = nil
	}
	return batch, droppedCount
}

func (q *queue) waitUntilEmpty(ctx context.Context) error {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained == nil {
		return nil
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
