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
	store       countingStore
	shape       Shape
	cache       *cache.Cache
	claims      []cache.Claim
	manifests   map[int]*manifest.Manifest
	diskBytes   int64
	drawAccount func(*rand.Rand) uint32
}

func (n *cachedNode) requireSuccess(err error) {
	if err != nil {
		n.Fatal(err)
	}
}

func newCachedNode(b *testing.B) *cachedNode {
	shape := Accounts{AccountsPerNode: *hitRateAccountCount, Records: 500}.GetShape(6, 0)
	n := &cachedNode{
		B: b, store: countingStore{Store: memstore.New()}, shape: shape, manifests: map[int]*manifest.Manifest{},
		drawAccount: bench.NewZipfSampler(shape.CountAccounts(), 0.99),
	}
	part, client := Part{PartCount: shape.Nodes}, NewBucketClient(&n.store)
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

// readAccount reports whether a random read of an account has used the bucket.
func (n *cachedNode) readAccount(index uint32, random *rand.Rand) bool {
	view := reader.View{Manifest: n.manifests[n.shape.GetShard(index)]}
	source := reader.NewSource(n.Context(), NewBucketClient(&n.store), n.cache, nil)
	_, _, err := view.AppendPage(nil, source, reader.Request{Query: drawQuery(n.shape.GetAccount(index), random)})
	if err != nil && record.ConvertError(err).Code != record.CodeNotFound {
		n.Fatal(err)
	}
	return source.HasUsedBucket()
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

// BenchmarkSmallDisk measures the GETs of a node with disk for a part of its tables, in each of its first minutes.
func BenchmarkSmallDisk(b *testing.B) {
	const updatesPerSecond, updatesPerMinute = 2, 120
	n, random := newCachedNode(b), rand.New(rand.NewPCG(1, 0))
	n.openCache(cache.Config{
		MemoryLimitBytes: *hitRateMemoryMiB << 20, DiskLimitBytes: n.diskBytes, FileSystem: new(cachetest.FileSystem),
	})
	var budgetBytes int64
	for minute := range 4 {
		var readCount, coldCount float64
		var fillBytes int64
		for update := range updatesPerMinute {
			now := time.Duration(minute*updatesPerMinute+update) * time.Second / updatesPerSecond
			budgetBytes = min(budgetBytes, 0) + *hitRateFillMB*1e6/updatesPerSecond
			sizeBytes := n.fillCache(now, budgetBytes)
			budgetBytes, fillBytes = budgetBytes-sizeBytes, fillBytes+sizeBytes
			for range *hitRateReadRate / updatesPerSecond {
				readCount++
				isCold := n.readAccount(n.drawOwnAccount(random), random)
				if isCold {
					coldCount++
				}
			}
		}
		getCount, getBytes := float64(n.store.getCount.Swap(0)), n.store.getBytes.Swap(0)
		b.Logf("minute %d: %.2f GETs for 100 reads, %.2f%% waited; %d MB for reads, %d MB for the fill",
			minute+1, 100*getCount/readCount, 100*coldCount/readCount, (getBytes-fillBytes)/1e6, fillBytes/1e6)
	}
}
