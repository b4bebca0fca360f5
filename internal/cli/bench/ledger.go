package bench

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	// sampleReceiptCount is the size of the default read-back.
	sampleReceiptCount = 10_000
	// receiptsPerChunk keeps a long list from being copied as it grows, which would stall replies.
	receiptsPerChunk = 1 << 15
	// readBackConcurrency keeps cold reads, which take a bucket round trip, near the bucket's limit.
	readBackConcurrency = 1024
	readBackRetryDelay  = 20 * time.Millisecond
)

// Ledger holds the writes to read back after a run.
type Ledger struct {
	Shape
	Chunks [][]Receipt
	// clusterID, unless empty, is the cluster to which the load began.
	clusterID string
}

// receiptStore selects the receipts of one generator. It is not synchronized.
type receiptStore struct {
	// sampleLimit is the size of a uniform sample. With 0 every receipt is kept.
	sampleLimit int
	seenCount   int
	chunks      [][]Receipt
	// newest replaces chunks when all overwritten keys are kept, so that memory follows their number.
	newest map[[2]uint32]Receipt
}

func newReceiptStore(config *Config, generatorCount int) receiptStore {
	switch {
	case !config.VerifyAll:
		return receiptStore{sampleLimit: sampleReceiptCount / generatorCount}
	case config.KeyCount > 0:
		return receiptStore{newest: map[[2]uint32]Receipt{}}
	}
	return receiptStore{}
}

func (s *receiptStore) add(receipt Receipt) {
	s.seenCount++
	switch {
	case s.newest != nil:
		if key := [2]uint32{receipt.AccountIndex, receipt.KeyTag}; receipt.Position.IsAfter(s.newest[key].Position) {
			s.newest[key] = receipt
		}
	case s.sampleLimit > 0 && s.seenCount > s.sampleLimit:
		if index := rand.IntN(s.seenCount); index < s.sampleLimit {
			s.chunks[0][index] = receipt
		}
	default:
		s.appendReceipt(receipt)
	}
}

func (s *receiptStore) appendReceipt(receipt Receipt) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) == receiptsPerChunk {
		s.chunks = append(s.chunks, make([]Receipt, 0, receiptsPerChunk))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, receipt)
}

// takeChunks ends the use of the store.
func (s *receiptStore) takeChunks() [][]Receipt {
	for _, receipt := range s.newest {
		s.appendReceipt(receipt)
	}
	return s.chunks
}

func (l *Ledger) iterateReceipts() iter.Seq[Receipt] {
	return func(yield func(Receipt) bool) {
		for _, chunk := range l.Chunks {
			for _, receipt := range chunk {
				if !yield(receipt) {
					return
				}
			}
		}
	}
}

// Getter is the part of a client that a read-back needs.
type Getter interface {
	GetAsync(account, collection, key string, deadline time.Time, done func(client.Record, error))
}

// getWithRetries repeats a read that a client with FailFastWhenFull has refused, until deadline.
func getWithRetries(
	getter Getter, account, collection, key string, deadline time.Time, done func(client.Record, error),
) {
	getter.GetAsync(account, collection, key, deadline, func(found client.Record, err error) {
		if errors.Is(err, client.ErrBufferFull) && time.Now().Before(deadline) {
			time.AfterFunc(readBackRetryDelay, func() {
				getWithRetries(getter, account, collection, key, deadline, done)
			})
			return
		}
		done(found, err)
	})
}

// ReadBack checks that the acknowledged writes are present and the refused ones absent, and returns
// Verified, Unverified and Wrong. It calls onMismatch serially. It stops early, and counts the rest
// as unverified, when ctx ends or no read has been answered for timeout.
func (l *Ledger) ReadBack(ctx context.Context, getter Getter, timeout time.Duration, onMismatch func(Mismatch)) Counts {
	var (
		mutex      sync.Mutex // guards counts and lastAnswer
		counts     Counts
		lastAnswer = time.Now()
		pending    sync.WaitGroup
		slots      = make(chan struct{}, readBackConcurrency)
	)
	for receipt := range l.iterateReceipts() {
		slots <- struct{}{}
		mutex.Lock()
		counts.Unverified++
		isAbandoned := ctx.Err() != nil || time.Since(lastAnswer) >= timeout
		mutex.Unlock()
		if isAbandoned {
			<-slots
			continue
		}
		expected := newExpectation(l.Shape, receipt)
		pending.Add(1)
		getWithRetries(getter, expected.account, getCollection(l.HasFixedKeys),
			expected.key, time.Now().Add(timeout), func(found client.Record, err error) {
				defer func() { <-slots; pending.Done() }()
				if !isAnswer(err) {
					return
				}
				mismatch := expected.checkGet(found, err == nil)
				isWrong := mismatch.isWrongFor(getter, l.clusterID)
				mutex.Lock()
				defer mutex.Unlock()
				counts.Unverified--
				lastAnswer = time.Now()
				if isWrong {
					counts.Wrong++
					onMismatch(*mismatch)
				} else if !expected.Position.IsZero() {
					counts.Verified++
				}
			})
	}
	pending.Wait()
	return counts
}
