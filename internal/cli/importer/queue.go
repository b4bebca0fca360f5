package importer

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// A batch is far below the limits of a write, because a node applies it without interruption
	// and other requests wait meanwhile. A larger value is a batch of its own.
	maxBatchLineCount = 128
	maxBatchBytes     = 128 << 10

	// maxQueuedBytes bounds the changes that have been read and not yet acknowledged.
	maxQueuedBytes = 32 << 20
	// changeOverheadBytes is the bookkeeping of a change that starts an account's queue.
	changeOverheadBytes = 320
)

var _ = [record.MaxV4OperationCount - maxBatchLineCount]struct{}{} // A batch fits in a write.

// batch is consecutive changes of one account, applied as one write.
type batch struct {
	account    string
	operations []client.Operation
	firstLine  int64
	// operationLines, for each operation, and lineCount include the changes that a later one has replaced.
	operationLines []keyLines
	lineCount      int64
	memoryBytes    int64
	isTaken        bool
	// isAccountDeletion marks a batch of one line and no operations.
	isAccountDeletion bool
}

// keyLines counts the lines of one key.
type keyLines struct{ putCount, deleteCount int64 }

// add replaces an earlier operation on the same key. The write is atomic, so no reader could have
// seen that operation's effect.
func (b *batch) add(c change, memoryBytes int64) {
	b.lineCount++
	b.memoryBytes += memoryBytes
	b.isAccountDeletion = c.isAccountDeletion
	if b.isAccountDeletion {
		return
	}
	operation := c.operation
	index := slices.IndexFunc(b.operations, func(earlier client.Operation) bool {
		return earlier.Key == operation.Key && earlier.Collection == operation.Collection
	})
	if index < 0 {
		index = len(b.operations)
		b.operations, b.operationLines = append(b.operations, operation), append(b.operationLines, keyLines{})
	} else {
		b.operations[index] = operation
	}
	if operation.Delete {
		b.operationLines[index].deleteCount++
	} else {
		b.operationLines[index].putCount++
	}
}

func (b *batch) hasCapacity(memoryBytes, maxLineCount int64) bool {
	return !b.isTaken && !b.isAccountDeletion && b.lineCount < maxLineCount &&
		b.memoryBytes+memoryBytes <= maxBatchBytes
}

// queue hands batches from one reader to many writers. Only an account's oldest batch is ever
// ready or taken, which preserves the account's order.
type queue struct {
	// batchLineCount is the most lines in a batch.
	batchLineCount int64
	capacity       *semaphore.Weighted
	// ready has capacity for as many batches as capacity admits, so sending never blocks.
	ready chan *batch

	// mutex guards pending and the batches in it that are not taken.
	mutex   sync.Mutex
	pending map[string][]*batch
}

func newQueue(batchLineCount int) *queue {
	return &queue{
		batchLineCount: int64(batchLineCount),
		capacity:       semaphore.NewWeighted(maxQueuedBytes),
		ready:          make(chan *batch, maxQueuedBytes/changeOverheadBytes),
		pending:        map[string][]*batch{},
	}
}

// push waits while the queue is full.
func (q *queue) push(ctx context.Context, c change, lineNumber int64) error {
	operation := c.operation
	memoryBytes := int64(changeOverheadBytes + len(c.account) +
		len(operation.Collection) + len(operation.Key) + len(operation.Value))
	if err := q.capacity.Acquire(ctx, memoryBytes); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := q.pending[c.account]
	if len(batches) == 0 || c.isAccountDeletion || !batches[len(batches)-1].hasCapacity(memoryBytes, q.batchLineCount) {
		batches = append(batches, &batch{account: c.account, firstLine: lineNumber})
		q.pending[c.account] = batches
		if len(batches) == 1 {
			q.ready <- batches[0]
		}
	}
	batches[len(batches)-1].add(c, memoryBytes)
	return nil
}

// take returns a batch that no longer changes, or nil once ctx has ended.
func (q *queue) take(ctx context.Context) *batch {
	select {
	case <-ctx.Done():
		return nil
	case b := <-q.ready:
		q.mutex.Lock()
		defer q.mutex.Unlock()
		b.isTaken = true
		return b
	}
}

// complete removes an acknowledged batch and makes the account's next batch ready.
func (q *queue) complete(b *batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := q.pending[b.account]
	batches[0] = nil
	if len(batches) == 1 {
		delete(q.pending, b.account)
	} else {
		q.pending[b.account] = batches[1:]
		q.ready <- batches[1]
	}
	q.capacity.Release(b.memoryBytes)
}

// waitUntilEmpty is called once, after the last push.
func (q *queue) waitUntilEmpty(ctx context.Context) error {
	return q.capacity.Acquire(ctx, maxQueuedBytes)
}

// findFirstPendingLine returns the lowest line that is not acknowledged, or limit if that is lower.
func (q *queue) findFirstPendingLine(limit int64) int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, batches := range q.pending {
		limit = min(limit, batches[0].firstLine)
	}
	return limit
}
