package sim

import (
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/control/controller"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/storage"
)

// FirstBiasedSeed and all higher seeds draw the rare settings and phases, under which most failures occur,
// far more often.
const FirstBiasedSeed = 1_000_000_000

// Settings describes a cluster and its healthy environment.
type Settings struct {
	Seed                                        uint64
	NodeCount, RackCount, FeedCount, ShardCount int
	// InSyncRatio is the probability that a node's commit policy is in-sync.
	InSyncRatio float64
	// ClusterVersion is that of the first map.
	ClusterVersion clusterversion.Version

	// See core.Config. Storage.Cache must be nil.
	Limits           replica.Limits
	Storage          storage.Config
	TrimInterval     time.Duration
	InitialNodeCount int
	DeclareDeadAfter time.Duration
	// OutlivesDeclarations forces every declaration, and lets a running process keep its lease.
	OutlivesDeclarations bool

	// CacheMemoryBytes is 0 for no cache, and CacheDiskBytes is 0 for none on disk.
	CacheMemoryBytes, CacheDiskBytes int64

	// NetworkDelay, BucketLatency and TaskDelay are upper bounds: of a packet's way, of a request's
	// round trip, and of the start and the completion of a task.
	NetworkDelay, BucketLatency, TaskDelay time.Duration
	// DelaySpikeRatio is the share of packets that take up to 100 ms.
	DelaySpikeRatio float64
	// BatchRatio is the share of events after which a process waits for more before it sends.
	BatchRatio float64
	// IgnoresExpiry makes the bucket apply a PUT however late it is, as one that checks no signatures does.
	IgnoresExpiry bool
	// ListSplitRatio is the probability that a listing has another page.
	ListSplitRatio float64
	// SocketBufferBytes is how much a connection takes before its sender sees a backlog.
	SocketBufferBytes int

	measuresCPU, hasHeavyLoad, favorsRecoveries, favorsErasures bool
	hasUnequalWeights                                           bool
	// usesOwnClocks takes commit times from the nodes' clocks, as real nodes do, and not only from their median.
	usesOwnClocks bool
}

// NewSettings returns settings for scripts: in-sync nodes on their own racks, one shard, a fast
// network and bucket, no limit that a few writes reach, and a checkpoint within about a minute.
func NewSettings(nodeCount int) Settings {
	return Settings{
		NodeCount: nodeCount, RackCount: nodeCount, FeedCount: 3,
		ShardCount: 1, InSyncRatio: 1, InitialNodeCount: nodeCount,
		Limits: replica.Limits{
			BufferBytes: 1 << 24, FollowerLogBytes: 1 << 24, SegmentBytes: 1 << 22, MaxResendBytes: 1 << 18,
			TransferBytes: 1 << 19, StreamReadBytes: 1 << 22,
		},
		Storage:      storage.Config{MemtableLimitBytes: 1 << 26, CheckpointAge: time.Minute, BackgroundParallelism: 2},
		TrimInterval: time.Second, NetworkDelay: 500 * time.Microsecond,
		BucketLatency: 50 * time.Millisecond, TaskDelay: 50 * time.Microsecond,
		SocketBufferBytes: 1 << 20, ClusterVersion: clusterversion.Newest,
	}
}

// drawSettings varies everything by seed, with limits so small that every mechanism runs within seconds.
func drawSettings(seed uint64) Settings {
	random := rand.New(rand.NewPCG(seed, 0))
	s := NewSettings(drawOne(random, 3, 3, 4, 4, 5, 6, 6, 7, 7, 8, 9))
	s.Seed, s.ShardCount = seed, drawOne(random, 1, 1, 2, 2, 3, 4)
	if random.IntN(25) == 0 {
		// Rebalancing needs more shards than nodes.
		s.ShardCount = 16
	}
	s.RackCount = drawOne(random, 1, 2, 3, s.NodeCount, s.NodeCount)
	s.FeedCount = min(drawOne(random, 1, 2, 3), s.RackCount)
	s.InSyncRatio, s.InitialNodeCount = drawOne(random, 0, 0.6, 1, 1), drawOne(random, 0, 3, s.NodeCount, s.NodeCount)
	if random.IntN(10) == 0 {
		s.DeclareDeadAfter = controller.MinDeclareDeadAfter
	}
	s.Limits = replica.Limits{
		BufferBytes:      drawOne[int64](random, 3000, 20_000, minFloodLimitBytes),
		FollowerLogBytes: drawOne[int64](random, 500, 5000, 1<<20, 1<<20),
		SegmentBytes:     drawOne[int64](random, 1000, 1<<20, 1<<20),
		MaxResendBytes:   drawOne[int64](random, 300, 3000, 1<<20),
		TransferBytes:    drawOne[int64](random, 200, 1000, 1<<20),
	}
	s.Limits.SendBytes = 4 * s.Limits.TransferBytes
	s.Storage = storage.Config{
		MemtableLimitBytes: drawOne[int64](random, 30_000, 200_000, 1<<24),
		CheckpointAge:      drawMilliseconds(random, 1000, 3000, 8000, 20_000),
		ErasureDelay:       drawMilliseconds(random, 2000, 10_000), IdleDelay: drawMilliseconds(random, 1000, 5000),
		CollectionDelay:  drawMilliseconds(random, 100, 1000, 4000),
		HistoryRetention: drawOne(random, 0, 3*time.Second, 72*time.Hour, 72*time.Hour),
		MergeRangeBytes:  drawOne[int64](random, 0, 3000),
		BlockBytes:       drawOne(random, 128, 1024),
		TableBytes:       drawOne(random, 1000, 1<<16), BackgroundParallelism: drawOne(random, 1, 2),
	}
	s.CacheMemoryBytes, s.CacheDiskBytes = drawOne[int64](random, 0, 8000, 1<<18, 1<<18),
		drawOne[int64](random, 0, 50_000, 1<<26, 1<<26)
	s.TrimInterval = drawMilliseconds(random, 200, 1000, 4000)
	s.NetworkDelay, s.TaskDelay = drawMilliseconds(random, 0.1, 0.5, 3, 10), drawMilliseconds(random, 0.1, 0.1, 1, 10)
	s.BucketLatency, s.DelaySpikeRatio = drawMilliseconds(random, 10, 100, 100, 500), drawOne(random, 0, 0, 0.002, 0.05)
	s.hasHeavyLoad = seed%50 == 0
	// Few processes keep a lease after a false statement, so these seeds test the seals against running processes.
	s.OutlivesDeclarations = seed%4 == 3
	s.IgnoresExpiry = seed%7 == 2
	s.Storage.MinListedTableCount = [...]int{0, 2, 5}[seed%3]
	s.hasUnequalWeights = seed%11 == 10
	if seed >= FirstBiasedSeed {
		s.applyBias(random)
	}
	if s.favorsRecoveries = seed%5 == 1; s.favorsRecoveries {
		// One busy shard with witnesses has unflushed writes at almost every fault.
		s.NodeCount, s.ShardCount, s.InSyncRatio = max(s.NodeCount, drawOne(random, 4, 6, 7)), 1, 1
	}
	if s.hasHeavyLoad {
		// The logs soon exceed these limits together, which the check of memory needs.
		s.Limits.BufferBytes = 10_000
		s.Limits.FollowerLogBytes = 20_000
		s.Storage.MemtableLimitBytes = 30_000
		s.Storage.CheckpointAge = 20 * time.Second
	}
	s.Storage.ErasureDelay = max(s.Storage.ErasureDelay, s.getMinErasureDelay())
	s.Limits.StreamReadBytes = s.Limits.BufferBytes << (2 * (seed % 3)) / 4
	if seed%3 == 2 {
		s.Limits.WorkerCount, s.Limits.InlineLookupCount = 1, int(seed/3%2)
	}
	s.BatchRatio, s.ListSplitRatio, s.SocketBufferBytes = drawOne(random, 0, 0, 0.3),
		drawOne(random, 0, 0.7), drawOne(random, 100, 2000, 1<<20)
	s.ClusterVersion = drawOne(random, clusterversion.Oldest, clusterversion.Newest, clusterversion.Newest)
	if s.ClusterVersion == clusterversion.Oldest && seed/6%2 == 1 {
		s.ClusterVersion = clusterversion.V5
	}
	return s
}

// applyBias replaces settings by their most demanding values.
func (s *Settings) applyBias(random *rand.Rand) {
	s.NodeCount = drawOne(random, s.NodeCount, s.NodeCount, max(s.RackCount, s.InitialNodeCount, 3))
	s.ShardCount = drawOne(random, s.ShardCount, s.ShardCount, s.ShardCount, s.ShardCount, 4, 16)
	s.DeclareDeadAfter = drawOne(random, 0, 0, 0, controller.MinDeclareDeadAfter)
	s.BucketLatency = drawOne(random, s.BucketLatency, 500*time.Millisecond)
	s.DelaySpikeRatio = drawOne(random, s.DelaySpikeRatio, s.DelaySpikeRatio, 0.05)
	s.Limits.BufferBytes, s.Limits.FollowerLogBytes =
		drawOne(random, s.Limits.BufferBytes, 3000), drawOne(random, s.Limits.FollowerLogBytes, 500)
	s.Limits.SegmentBytes, s.Storage.CheckpointAge = drawOne(random, s.Limits.SegmentBytes, 1000),
		drawOne(random, s.Storage.CheckpointAge, 20*time.Second)
	s.hasHeavyLoad = random.IntN(10) == 0
}
