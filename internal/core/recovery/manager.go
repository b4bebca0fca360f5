package recovery

import (
	"context"
	"log/slog"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/task"
)

// Config connects a Manager to the rest of the node.
type Config struct {
	Self     clustermap.Incarnation
	NodeID   string
	Executor task.Executor
	// Bucket must retry without a bound.
	Bucket bucket.Client
	Peers  *peer.Table
	// ReadCheckpoint is storage.Engine.ReadCheckpoint.
	ReadCheckpoint func(context.Context, integrity.Constraint) (record.Checkpoint, error)
	// TransferBytes is replica.Limits.TransferBytes.
	TransferBytes int64
	// StreamReadBytes bounds what recoveries download from streams at once.
	StreamReadBytes int64
	// MaxAssemblyBytes bounds the durable entries that one recovery holds. A longer log is recovered in parts.
	MaxAssemblyBytes int64
	// NewPrefixWriter is storage.Engine.NewPrefixWriter.
	NewPrefixWriter func(record.ShardID, record.Epoch, record.Checkpoint, []record.Entry) *storage.PrefixWriter
	// GetMemoryLimit returns how much all recoveries together may load now, and whether that will
	// rise once the logs that were already recovered are checkpointed.
	GetMemoryLimit func() (limitBytes int64, willRise bool)
	// OnChange says that the controller should learn of a recovery's state at once.
	OnChange func()
	// IsObsolete is logstream.Writer.IsObsolete.
	IsObsolete func(record.ShardID, record.Position) bool
	Logger     *slog.Logger
}

// Holder is what a process holds of a shard, as a replica and as a witness.
type Holder interface {
	// DescribeLog returns the process's answer in the shard's current epoch.
	DescribeLog() *protocol.LogAnswer
	// FindFragment returns the entries after afterIndex that end at last, up to about maxBytes, or none.
	FindFragment(last record.Position, afterIndex uint64, maxBytes int64) record.Fragment
	// AdoptTail makes the log end with tail, which follows a durable point. If the log lacks that
	// point, it is reset there.
	AdoptTail(tail record.Fragment) (isReset bool)
}

// Result is a recovered log, which contains every entry that an earlier epoch committed.
type Result struct {
	Checkpoint record.Checkpoint
	// Entries follow the checkpoint.
	Entries []record.Entry
	// Durable is the highest durable point that any source knew.
	Durable record.Position
}

// Manager runs the recoveries of one process, which share its memory and its reads of the bucket.
// All methods run on the event loop.
type Manager struct {
	config  Config
	current *clustermap.Map
	// recoveries is sorted by previous owner, so that those which get memory together need the same
	// stream. Advance removes the ended ones.
	recoveries []*Recovery
	memory     memoryPool

	fetchQueues  []*fetchQueue
	streamReads  []*streamRead
	streamWindow logstream.Window
	answerReads  map[clustermap.Incarnation]answerRead
	// listings has the streams of absent processes. prefixListings serves no seal and no preview, because its
	// processes may have flushed since. The durable entries that a recovery needs from them were stored before.
	listings, prefixListings listingTable
}

// NewManager returns a Manager. The caller then passes it the map with SetMap.
func NewManager(config Config) *Manager {
	return &Manager{
		config: config, streamWindow: logstream.Window{LimitBytes: config.StreamReadBytes},
		answerReads: map[clustermap.Incarnation]answerRead{}, listings: listingTable{}, prefixListings: listingTable{},
	}
}

// SetMap adopts current. The caller must then cancel or advance each recovery.
func (m *Manager) SetMap(current *clustermap.Map) {
	previous := m.current
	m.current = current
	m.updateListings(previous)
}

// Begin returns the recovery of a shard's current epoch, which starts with its first Advance. Only the
// recovery may change what local holds, until onComplete has run or the recovery is cancelled.
func (m *Manager) Begin(local Holder, onComplete func(Result)) *Recovery {
	r := &Recovery{
		manager: m, local: local, header: local.DescribeLog().Header, onComplete: onComplete,
		StartedAt: m.config.Executor.Now(),
	}
	r.firstEpoch = r.header.Epoch
	if earlier := r.listQueriedConfigs(); len(earlier) > 0 {
		r.previousOwner = earlier[0].Owner()
	}
	index := sort.Search(len(m.recoveries), func(index int) bool {
		return m.recoveries[index].previousOwner > r.previousOwner
	})
	m.recoveries = slices.Insert(m.recoveries, index, r)
	r.beginAttempt()
	return r
}

// HandleConnected repeats the queries that an earlier connection of link may have lost.
func (m *Manager) HandleConnected(link *peer.Link) {
	for _, r := range m.recoveries {
		r.sendQueries(link)
	}
}

// Tick runs the timers of all recoveries, and admits the queued ones that now fit in memory.
func (m *Manager) Tick() {
	if len(m.recoveries) == 0 {
		clear(m.answerReads)
		return
	}
	m.refreshMemoryLimit()
	for _, r := range m.recoveries {
		r.tick()
	}
}

// Advance ends an iteration of the event loop, so that its recoveries share their stream reads.
func (m *Manager) Advance() {
	m.recoveries = slices.DeleteFunc(m.recoveries, func(r *Recovery) bool { return r.phase == phaseEnded })
	m.startWaitingFetches()
	m.startStreamReads()
}

// CountRecoveries includes those that have ended since the last Advance.
func (m *Manager) CountRecoveries() int { return len(m.recoveries) }

// CountLoadedBytes returns the memory that recoveries hold or have reserved.
func (m *Manager) CountLoadedBytes() int64 {
	m.memory.mutex.Lock()
	defer m.memory.mutex.Unlock()
	return m.memory.reservedBytes
}

// CountAwaitedBytes returns the memory for which recoveries are queued, and typicalLogBytes for each log that a
// stream read has yet to measure. Measuring and freeing memory take seconds on a slow bucket, so they must overlap.
func (m *Manager) CountAwaitedBytes(typicalLogBytes int64) (sizeBytes int64) {
	for _, r := range m.recoveries {
		switch {
		case r.phase == phaseQueued:
			sizeBytes += r.neededBytes
		case r.phase == phaseAssembling && r.neededBytes == 0 && r.assembly.pendingStreamCount > 0:
			sizeBytes += max(typicalLogBytes-r.assembly.memory.getReservedBytes(), 0)
		}
	}
	return sizeBytes
}

func (m *Manager) refreshMemoryLimit() { m.memory.setLimit(m.config.GetMemoryLimit()) }
