package reads

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/task"
)

// Config configures a Node.
type Config struct {
	Executor task.Executor
	// Client must bound its attempts, because callers wait for it.
	Client bucket.Client
	// Cache may be nil.
	Cache *cache.Cache
	// Limits.ColdCount also bounds the tasks that wait on the loop.
	Limits reader.Limits
	// SnapshotTimeout is the longest pause between two pages of an export.
	SnapshotTimeout time.Duration
	// MaxPinnedBytes bounds the retired memtables that snapshots keep in memory. Tasks that keep as much are restarted.
	MaxPinnedBytes int64
}

// Node holds what the reads of all shards share.
type Node struct {
	config Config
	// cachedSource, view and viewScratch serve the reads that finish on the loop.
	cachedSource *reader.Source
	view         reader.View
	viewScratch  []memtable.Account
	// detachedBytes sums DetachedRead.chargedBytes.
	detachedBytes int64

	pool          *reader.Pool
	pending       map[*Task]struct{}
	callers       map[Caller]*Task
	coldReadCount int64
	snapshots     snapshotSet
	pins          pinSet
	accountLists  limiter.Queue
	emptyRanges   emptyRangeSet
	expiryIndexes expiryIndexSet
	// deletionBytes sums the results of reserveDeletion.
	deletionBytes int64
	// taskCountByAccount divides pending by Task.accountHash.
	taskCountByAccount map[uint64]int
}

// NewNode returns a Node without shards.
func NewNode(config Config) *Node {
	return &Node{
		config: config, cachedSource: reader.NewCachedSource(config.Cache), pool: reader.NewPool(config.Limits),
		pending: map[*Task]struct{}{}, callers: map[Caller]*Task{}, taskCountByAccount: map[uint64]int{},
		pins:         pinSet{byID: map[memtableID]*memtablePin{}},
		accountLists: limiter.Queue{MaxCount: math.MaxInt, MaxBytes: config.Limits.MemoryBytes / accountListDivisor},
	}
}

// Tick ends the snapshots and tasks that have timed out.
func (n *Node) Tick(now time.Duration) {
	n.expireSnapshots(now)
	n.restartPinningTasks()
	n.pool.Tick(now)
	for t := range n.pending {
		t.isLate.Store(now >= t.endEarlyAt)
	}
	n.cancelPending(func(t *Task) bool { return now >= t.deadline })
	n.endCancelledExpiryWaiters()
}

// Stats is a snapshot of a Node's gauges and cumulative counters.
type Stats struct {
	PendingReadCount, SnapshotCount int64
	// ColdReadCount counts the attempts of tasks that made a GET.
	ColdReadCount int64
}

// GetStats returns the current statistics.
func (n *Node) GetStats() Stats {
	return Stats{int64(len(n.pending)), int64(len(n.snapshots.all)), n.coldReadCount}
}

// GetBufferBytes returns the memory of the running tasks, the empty ranges and the pending deletions.
func (n *Node) GetBufferBytes() int64 {
	return n.pool.GetUsedBytes() + n.accountLists.GetUsedBytes() + n.emptyRanges.sizeBytes + n.deletionBytes
}

// GetPinnedBytes returns the size of the retired memtables that snapshots and tasks keep, and of the tasks' copies.
func (n *Node) GetPinnedBytes() int64 {
	return n.snapshots.pinnedBytes + n.pins.retiredBytes + n.pins.copiedBytes
}

// HasLastReadUsedDisk reports whether the Read that has just returned took bytes from the disk cache.
func (n *Node) HasLastReadUsedDisk() bool { return n.cachedSource.HasUsedDisk() }
