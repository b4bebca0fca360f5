package dataset

import (
	"context"
	"flag"
	"math/rand/v2"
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
	hitRateMemoryMiB    = flag.Int64("cache-memory-mib", 30, "its memory cache")
)

type countingStore struct {
	bucket.Store
	getCount atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.getCount.Add(1)
	return s.Store.Get(ctx, key, byteRange)
}

// cachedNode is the reader and the cache of one of six nodes, without a clock or a network.
type cachedNode struct {
	*testing.B
	store     countingStore
	cache     *cache.Cache
	manifests map[int]*manifest.Manifest
}

func (n *cachedNode) requireSuccess(err error) {
	if err != nil {
		n.Fatal(err)
	}
}

func newCachedNode(b *testing.B, shape Shape) *cachedNode {
	n := &cachedNode{B: b, store: countingStore{Store: memstore.New()}, manifests: map[int]*manifest.Manifest{}}
	part, client := Part{PartCount: shape.Nodes}, NewBucketClient(&n.store)
	storeShard := (&builder{client: client, shape: shape, format: clusterversion.Newest}).storeShard
	n.requireSuccess(shape.visitShards(b.Context(), part, storeShard))
	var claims []cache.Claim
	var storedBytes int64
	for _, shard := range part.ListShards(shape.CountShards()) {
		m, err := manifest.Load(b.Context(), client, record.ShardID(shard))
		n.requireSuccess(err)
		n.manifests[shard], storedBytes = m, storedBytes+m.ComputeTotals().SizeBytes
		claims = append(claims, cache.Claim{Shard: m.Shard, Role: cache.RoleOwner, Manifest: m})
	}
	var err error
	n.cache, err = cache.New(cache.Config{
		MemoryLimitBytes: *hitRateMemoryMiB << 20, DiskLimitBytes: storedBytes / 3, FileSystem: new(cachetest.FileSystem),
	})
	n.requireSuccess(err)
	n.cache.Update(0, claims, time.Hour)
	return n
}

func (n *cachedNode) fillCache(now time.Duration) {
	const maxBytes = 8 << 20
	n.cache.Update(now, nil, time.Hour)
	for {
		hasInspected := n.cache.InspectLayouts(n.Context(), maxBytes)
		download := n.cache.ReserveDownload(maxBytes, cache.RoleSuccessor)
		if download == nil && !hasInspected {
			return
		}
		if download != nil {
			byteRange := bucket.Range{Offset: download.Range.Offset, Length: int64(download.Range.StoredBytes)}
			object, err := n.store.Get(n.Context(), download.Table.ObjectKey(), byteRange)
			n.requireSuccess(err)
			download.Finish(object.Data)
		}
	}
}

// drawQuery approximates the main benchmark's reads.
func drawQuery(account Account, random *rand.Rand) *record.Query {
	draw := random.Float64()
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
		query.Key = c.AppendKey(nil, c.GetKey(random.IntN(c.RecordCount)))
	default:
		c = account.GetCollection(Follows)
		query.Key = c.AppendKey(nil, Key(random.Uint64()))
	}
	query.Collection = []byte(c.Kind.String())
	return query
}

// BenchmarkSmallDisk measures the misses of a node with disk for a third of its tables, in its first and its
// third minute of 2,000 reads a second.
func BenchmarkSmallDisk(b *testing.B) {
	const readsPerMinute, readsPerUpdate = 120_000, 1000
	shape := Accounts{AccountsPerNode: *hitRateAccountCount, Records: 500}.GetShape(6, 0)
	n, random := newCachedNode(b, shape), rand.New(rand.NewPCG(1, 0))
	drawAccount := bench.NewZipfSampler(shape.CountAccounts(), 0.99)
	for minute := range 3 {
		n.store.getCount.Store(0)
		coldCount := 0
		for readCount := 0; readCount < readsPerMinute; {
			index := drawAccount(random)
			view := reader.View{Manifest: n.manifests[shape.GetShard(index)]}
			if view.Manifest == nil {
				continue
			}
			if readCount%readsPerUpdate == 0 {
				n.fillCache(time.Duration(minute*readsPerMinute+readCount) * time.Minute / readsPerMinute)
			}
			source := reader.NewSource(b.Context(), NewBucketClient(&n.store), n.cache, nil)
			_, _, err := view.AppendPage(nil, source, reader.Request{Query: drawQuery(shape.GetAccount(index), random)})
			if err != nil && record.ConvertError(err).Code != record.CodeNotFound {
				b.Fatal(err)
			}
			if source.HasUsedBucket() {
				coldCount++
			}
			readCount++
		}
		if name := map[int]string{0: "early", 2: "late"}[minute]; name != "" {
			b.ReportMetric(100*float64(coldCount)/readsPerMinute, name+"-cold-%")
			b.ReportMetric(100*float64(n.store.getCount.Load())/readsPerMinute, name+"-GETs/100")
		}
	}
}
