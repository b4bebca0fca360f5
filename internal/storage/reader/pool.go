package reader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wuhollow/qshard/internal/bucket"
)

// maxDiskAccessCount bounds the threads that a slow disk can block.
const maxDiskAccessCount = 32

var (
	// ErrOverloaded reports that a read was refused because of other reads.
	ErrOverloaded = errors.New("the node is overloaded")

	errMemoryLimit = fmt.Errorf("%w: reads from tables have reached their memory limit", ErrOverloaded)
	errColdLimit   = fmt.Errorf("%w: %w", ErrOverloaded, bucket.ErrOverloaded)
)

// Limits bound what the reads of a node's clients take together. Reads that wait for the bucket
// cannot exhaust any of them, so they neither delay nor displace those that the caches answer.
type Limits struct {
	// MemoryBytes bounds table bytes and pages. GETs may take three quarters.
	MemoryBytes int64
	// ColdCount bounds the reads that use the bucket.
	ColdCount int64
	// ProcessorCount bounds the reads that compute at once, which leaves the event loop a processor.
	// With 0, no read waits for another, as the simulator requires.
	ProcessorCount int64
}

// Pool enforces Limits. It is safe for concurrent use.
type Pool struct {
	limits                    Limits
	usedBytes, readAheadBytes atomic.Int64
	cold                      coldReads
	processors, diskAccesses  gate
	// gets merges equal GETs. It is nil if no read may wait for another.
	gets *singleflight.Group
	// These have the progress of failed reads.
	skippedRanges  progressSet[skippedRange]
	versionScans   progressSet[versionScan]
	atomicParts    progressSet[atomicParts]
	dropProgressAt time.Duration

	// mutex guards each readUsage, and the two parts of usedBytes.
	mutex                 sync.Mutex
	localClass, coldClass readClass
}

// NewPool returns a Pool that no read uses yet.
func NewPool(limits Limits) *Pool {
	p, progressBytes := &Pool{limits: limits}, limits.MemoryBytes/progressDivisor
	p.skippedRanges.limitBytes, p.versionScans.limitBytes, p.atomicParts.limitBytes =
		progressBytes, progressBytes, progressBytes
	if limits.ProcessorCount > 0 {
		p.processors, p.diskAccesses = gate{semaphore.NewWeighted(limits.ProcessorCount)},
			gate{semaphore.NewWeighted(maxDiskAccessCount)}
		p.gets = new(singleflight.Group)
	}
	return p
}

// GetUsedBytes returns what counts against Limits.MemoryBytes.
func (p *Pool) GetUsedBytes() int64 { return p.usedBytes.Load() }

// gate is a first-in, first-out semaphore. The zero gate is unlimited.
type gate struct{ slots *semaphore.Weighted }

func (g gate) acquire(ctx context.Context) error {
	if g.slots == nil {
		return ctx.Err()
	}
	return g.slots.Acquire(ctx, 1)
}

func (g gate) release() {
	if g.slots != nil {
		g.slots.Release(1)
	}
}
