package dataset

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

var (
	hitRateAccountCount = flag.Int("accounts-per-node", 2000, "accounts of the node in BenchmarkSmallDisk")
	hitRateRecordCount  = flag.Int("records", 500, "their mean number of records")
	hitRateShardCount   = flag.Int("shards", 0, "shards of all six nodes")
	hitRateMemoryMiB    = flag.Int64("cache-memory-mib", 30, "its memory cache")
	hitRateDiskShare    = flag.Float64("disk-share", 1.0/3, "its disk cache, as a share of its tables")
	hitRateReadRate     = flag.Int("read-rate", 2000, "its reads a second")
	hitRateFillMB       = flag.Int64("fill-mb", 70, "the megabytes a second that its fill may download")
)

type countingStore struct {
	bucket.Store
	getCount, getBytes atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.getCount.Add(1)
	s.getBytes.Add(byteRange.Length)
	return s.Store.Get(ctx, key, byteRange)
}

// cachedNode is the reader and the cache of one of six nodes, without a clock or a network.
type cachedNode struct {
	*testing.B
	store     countingStore
	shape     Shape
	cache     *cache.Cache
	claims    []cache.Claim
	manifests map[int]*manifest.Manifest
	diskBytes int64
	// budgetBytes is what the fill may still download.
	budgetBytes int64
	drawAccount func(*rand.Rand) uint32
}

func (n *cachedNode) requireSuccess(err error) {
	if err != nil {
		n.Fatal(err)
	}
}

func newCachedNode(b *testing.B, objects bucket.Store, nodeIndex int) *cachedNode {
	accounts := Accounts{AccountsPerNode: *hitRateAccountCount, Records: *hitRateRecordCount}
	shape := accounts.GetShape(6, *hitRateShardCount)
	n := &cachedNode{
		B: b, store: countingStore{Store: objects}, shape: shape, manifests: map[int]*manifest.Manifest{},
		drawAccount: bench.NewZipfSampler(shape.CountAccounts(), 0.99),
	}
	part, client := Part{Part: nodeIndex, PartCount: shape.Nodes}, NewBucketClient(&n.store)
	storeShard := (&builder{client: client, shape: shape, format: clusterversion.Newest}).storeShard
	n.requireSuccess(shape.visitShards(b.Context(), part, storeShard))
	for _, shard := range part.ListShards(shape.CountShards()) {
		m, err := manifest.Load(b.Context(), client, record.ShardID(shard))
		n.requireSuccess(err)
		n.manifests[shard] = m
		n.diskBytes += int64(float64(m.ComputeTotals().SizeBytes) * *hitRateDiskShare)
		n.claims = append(n.claims, cache.Claim{Shard: m.Shard, Role: cache.RoleOwner, Manifest: m})
	}
	return n
}

func (n *cachedNode) openCache(config cache.Config) {
	var err error
	n.cache, err = cache.New(config)
	n.requireSuccess(err)
	n.cache.Update(0, n.claims, time.Hour)
}

// fillCache downloads about budgetBytes at most, and returns the exact size.
func (n *cachedNode) fillCache(now time.Duration, budgetBytes int64) (sizeBytes int64) {
	const maxBytes = 8 << 20
	n.cache.Update(now, nil, time.Hour)
	for sizeBytes < budgetBytes {
		hasInspected := n.cache.InspectLayouts(n.Context(), maxBytes)
		download := n.cache.ReserveDownload(maxBytes, cache.LaneBackground)
		if download == nil && !hasInspected {
			break
		}
		if download != nil {
			byteRange := bucket.Range{Offset: download.Range.Offset, Length: int64(download.Range.StoredBytes)}
			object, err := n.store.Get(n.Context(), download.Table.ObjectKey(), byteRange)
			n.requireSuccess(err)
			download.Finish(object.Data)
			sizeBytes += byteRange.Length
		}
	}
	return sizeBytes
}

func (n *cachedNode) drawOwnAccount(random *rand.Rand) uint32 {
	for {
		index := n.drawAccount(random)
		if n.manifests[n.shape.GetShard(index)] != nil {
			return index
		}
	}
}

// readKind is what a query stands for.
type readKind int

const (
	kindRecent readKind = iota
	kindOld
	kindCondition
	readKindCount
)

// readAccount reports whether a random query of an account has used the bucket.
func (n *cachedNode) readAccount(
	index uint32, draw func(Account, *rand.Rand) (*record.Query, readKind), random *rand.Rand,
) (_ readKind, isCold bool) {
	query, kind := draw(n.shape.GetAccount(index), random)
	view := reader.View{Manifest: n.manifests[n.shape.GetShard(index)]}
	source := reader.NewSource(n.Context(), NewBucketClient(&n.store), n.cache, nil)
	_, _, err := view.AppendPage(nil, source, reader.Request{Query: query})
	if err != nil && record.ConvertError(err).Code != record.CodeNotFound {
		n.Fatal(err)
	}
	return kind, source.HasUsedBucket()
}

// drawCondition returns the lookup of one of the main benchmark's writes.
func drawCondition(account Account, random *rand.Rand) (*record.Query, readKind) {
	c, key := account.GetCollection(DrawKind(random)), Key(random.Uint64())
	if random.Float64() < 0.04 {
		key = c.GetKey(random.IntN(c.RecordCount))
	} else if c.IsTimeKeyed {
		key = EndUs + key%dayUs
	}
	return &record.Query{
		Kind: record.QueryRecord, Account: []byte(account.GetName()), Collection: []byte(c.Kind.String()),
		Key: c.AppendKey(nil, key), KeysOnly: true,
	}, kindCondition
}

// drawRead approximates the main benchmark's reads.
func drawRead(account Account, random *rand.Rand) (*record.Query, readKind) {
	draw, kind := random.Float64(), kindRecent
	c := account.GetCollection(DrawKind(random))
	query := &record.Query{Kind: record.QueryRecord, Account: []byte(account.GetName())}
	switch {
	case draw < 0.5:
		c = account.GetCollection([]Kind{Posts, Posts, Likes, Follows}[random.IntN(4)])
		query.Kind, query.Reverse = record.QueryRecords, true
		query.Limit = []int{10, 10, 30, 30, 30, 30, 50, 50, 50, 100}[random.IntN(10)]
	case draw < 0.86:
		c = account.GetCollection(Posts)
		query.Key = c.AppendKey(nil, c.GetKey(c.RecordCount-1-random.IntN(min(c.RecordCount, 10))))
	case draw < 0.9:
		query.Key, kind = c.AppendKey(nil, c.GetKey(random.IntN(c.RecordCount))), kindOld
	default:
		c = account.GetCollection(Follows)
		query.Key = c.AppendKey(nil, Key(random.Uint64()))
	}
	query.Collection = []byte(c.Kind.String())
	return query, kind
}

const updatesPerSecond = 2

// hitCounts describes the queries of a node in a period.
type hitCounts struct {
	counts, coldCounts [readKindCount]float64
	fillBytes          int64
}

// serveUpdate runs the fill and the queries between two updates of the cache.
func (n *cachedNode) serveUpdate(now time.Duration, random *rand.Rand, hits *hitCounts) {
	n.budgetBytes = min(n.budgetBytes, 0) + *hitRateFillMB*1e6/updatesPerSecond
	sizeBytes := n.fillCache(now, n.budgetBytes)
	n.budgetBytes, hits.fillBytes = n.budgetBytes-sizeBytes, hits.fillBytes+sizeBytes
	for index := range *hitRateReadRate * 3 / 2 / updatesPerSecond {
		draw := drawRead
		if index%3 == 0 {
			draw = drawCondition
		}
		kind, isCold := n.readAccount(n.drawOwnAccount(random), draw, random)
		hits.counts[kind]++
		if isCold {
			hits.coldCounts[kind]++
		}
	}
}

func (n *cachedNode) logHits(period string, hits *hitCounts) {
	getCount, getBytes := float64(n.store.getCount.Swap(0)), n.store.getBytes.Swap(0)
	getPercent := func(kind readKind) float64 { return 100 * hits.coldCounts[kind] / hits.counts[kind] }
	n.Logf("%s: %.2f GETs for 100 reads; waited: %.2f%% of recent reads, %.0f%% of old ones, %.2f%% of conditions; "+
		"%d MB for reads, %d MB for the fill", period, 100*getCount/(hits.counts[kindRecent]+hits.counts[kindOld]),
		getPercent(kindRecent), getPercent(kindOld), getPercent(kindCondition),
		(getBytes-hits.fillBytes)/1e6, hits.fillBytes/1e6)
}

func (n *cachedNode) followShards(owner *cachedNode, now time.Duration, role cache.Role) {
	claims := slices.Clone(owner.claims)
	for index := range claims {
		claims[index].Role = role
	}
	n.cache.Update(now, claims, time.Hour)
	for _, claim := range claims {
		n.cache.ApplyHeat(claim.Shard, owner.cache.EncodeHeat(claim.Shard, 128<<10))
	}
}

// BenchmarkSmallDisk measures the GETs of a node with disk for a part of its tables, in each of its first minutes. It
// is the successor of another node, as that is of it. In the end it gets a fifth of that node's shards.
func BenchmarkSmallDisk(b *testing.B) {
	const heatInterval, updateInterval = 30 * time.Second, time.Second / updatesPerSecond
	objects, random := memstore.New(), rand.New(rand.NewPCG(1, 0))
	n, other := newCachedNode(b, objects, 0), newCachedNode(b, objects, 1)
	for _, node := range []*cachedNode{n, other} {
		node.openCache(cache.Config{
			MemoryLimitBytes: *hitRateMemoryMiB << 20, DiskLimitBytes: (n.diskBytes + other.diskBytes) / 2,
			FileSystem: new(cachetest.FileSystem),
		})
	}
	var now time.Duration
	for minute := range 3 {
		var hits hitCounts
		for end := now + time.Minute; now < end; now += updateInterval {
			if now%heatInterval == 0 {
				n.followShards(other, now, cache.RoleSuccessor)
				other.followShards(n, now, cache.RoleSuccessor)
			}
			n.serveUpdate(now, random, &hits)
			other.serveUpdate(now, random, new(hitCounts))
		}
		n.logHits(fmt.Sprint("minute ", minute+1), &hits)
	}
	other.claims = other.claims[:len(other.claims)/5]
	n.followShards(other, now, cache.RoleOwner)
	for _, claim := range other.claims {
		n.manifests[int(claim.Shard)] = claim.Manifest
	}
	var hits hitCounts
	for end := now + 10*time.Second; now < end; now += updateInterval {
		n.serveUpdate(now, random, &hits)
	}
	n.logHits("10 s after the failover", &hits)
}
