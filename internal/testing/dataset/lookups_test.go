package dataset

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

var (
	lookupDataDirectory  = flag.String("data-dir", "", "directory that keeps the data set of BenchmarkLookups")
	lookupCacheDirectory = flag.String("cache-dir", "", "directory that keeps its disk cache")
	lookupThreadCount    = flag.Int("threads", 1, "its reading threads")
	lookupBatchCount     = flag.Int("batch", reader.BatchReadCount, "its lookups in each reader.Batch, or 0 for none")
	lookupMemoryMiB      = flag.Int64("lookup-memory-mib", 110, "its memory cache")
)

// lookup is a request, and the checksum of its result.
type lookup struct {
	query       record.Query
	isCondition bool
	collection  Collection
	// The result has rowCount records from highestRank down.
	highestRank, rowCount int
	checksum              uint32
}

type lookupKind int

const (
	lookupCondition lookupKind = iota
	lookupList
	lookupGet
	// lookupMix draws one of the others.
	lookupMix
)

// drawLookup follows the social mix of the main benchmark, without second pages and deletes.
func drawLookup(account Account, kind lookupKind, random *rand.Rand) (l lookup) {
	if kind == lookupMix {
		kind = lookupKind(random.IntN(int(lookupMix)))
	}
	c, draw := account.GetCollection(DrawKind(random)), random.Float64()
	l.query = record.Query{Kind: record.QueryRecord, Account: []byte(account.GetName())}
	switch {
	case kind == lookupList:
		c = account.GetCollection([]Kind{Posts, Posts, Likes, Follows}[random.IntN(4)])
		l.query.Kind, l.query.Reverse = record.QueryRecords, true
		l.query.Limit = []int{10, 10, 30, 30, 30, 30, 50, 50, 50, 100}[random.IntN(10)]
		l.highestRank, l.rowCount = c.RecordCount-1, min(l.query.Limit, c.RecordCount)
	case kind == lookupCondition || draw < 0.2:
		if l.isCondition = kind == lookupCondition; !l.isCondition {
			c = account.GetCollection([]Kind{Likes, Follows}[random.IntN(2)])
		}
		l.query.Key = c.AppendKey(nil, c.NewKey(time.UnixMicro(EndUs+random.Int64N(dayUs))))
	case draw < 0.28:
		l.highestRank, l.rowCount = random.IntN(c.RecordCount), 1
	default:
		c = account.GetCollection(Posts)
		l.highestRank, l.rowCount = c.RecordCount-1-random.IntN(min(c.RecordCount, 10)), 1
	}
	if kind == lookupGet && l.rowCount > 0 {
		l.query.Key = c.AppendKey(nil, c.GetKey(l.highestRank))
	}
	l.collection, l.query.Collection = c, []byte(c.Kind.String())
	return l
}

// appendExpected appends nothing for an absent record.
func (l *lookup) appendExpected(dst []byte, revisions Revisions) []byte {
	c := &l.collection
	for rank := l.highestRank; rank > l.highestRank-l.rowCount; rank-- {
		dst = record.AppendRow(dst, &record.Row{
			Collection: l.query.Collection, Key: c.AppendKey(make([]byte, 0, maxKeyBytes), c.GetKey(rank)),
			Revision: revisions.Get(c, rank), Value: c.AppendValue(make([]byte, 0, 1024), c.GetKey(rank)),
		})
	}
	if l.rowCount == 0 {
		return dst
	}
	return record.AppendPageTrailer(dst, record.Position{}, 0, l.query.Limit > 0 && l.rowCount < c.RecordCount)
}

func (l *lookup) appendActual(dst []byte, view *reader.View, source *reader.Source) ([]byte, error) {
	if l.isCondition {
		key := row.Key{Account: l.query.Account, Collection: l.query.Collection, Name: l.query.Key}
		revision, _, err := view.FindRecordRevision(source, &key)
		if !revision.IsZero() {
			dst = record.AppendPosition(dst, revision)
		}
		return dst, err
	}
	page, _, err := view.AppendPage(dst, source, reader.Request{Query: &l.query})
	if failure, isFailure := errors.AsType[*record.Error](err); isFailure && failure.Code == record.CodeNotFound {
		return dst, nil
	}
	return page, err
}

// newLookupNode returns a node that owns all shards of the data set that qshard-check capacity uses.
func newLookupNode(b *testing.B) *cachedNode {
	source := Source{
		Accounts: Accounts{AccountsPerNode: 30_000, Records: 500}, Format: NewestFormat,
		DataDir: cmp.Or(*lookupDataDirectory, b.TempDir()),
	}
	n := &cachedNode{B: b, shape: source.GetShape(1, 0), manifests: map[int]*manifest.Manifest{}}
	directory := b.TempDir()
	_, err := source.Install(b.Context(), n.shape, directory, io.Discard)
	n.requireSuccess(err)
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	n.requireSuccess(err)
	var server sync.WaitGroup
	server.Go(func() { _ = bucketserver.Run(b.Context(), listener, bucketserver.Config{Directory: directory}) })
	b.Cleanup(server.Wait)
	n.store.Store, err = s3store.Open(b.Context(), s3store.Config{
		URL: devcluster.DefaultBucketURL, Endpoint: "http://" + listener.Addr().String(),
		AccessKeyID: "reader", SecretAccessKey: "reader",
	})
	n.requireSuccess(err)
	for shard := range n.shape.CountShards() {
		m, err := manifest.Load(b.Context(), NewBucketClient(&n.store), record.ShardID(shard))
		n.requireSuccess(err)
		n.manifests[shard] = m
		n.claims = append(n.claims, cache.Claim{Shard: m.Shard, Role: cache.RoleOwner, Manifest: m})
	}
	n.openCache(cache.Config{
		MemoryLimitBytes: *lookupMemoryMiB << 20, DiskLimitBytes: 8 << 30, ClusterID: clusterID,
		Directory: cmp.Or(*lookupCacheDirectory, b.TempDir()),
	})
	n.fillCache(0, math.MaxInt64)
	return n
}

// visitInParallel gives each of threadCount goroutines an equal part of lookups.
func visitInParallel(lookups []lookup, threadCount int, visit func(thread int, part []lookup)) {
	var threads sync.WaitGroup
	for thread := range threadCount {
		threads.Go(func() {
			visit(thread, lookups[thread*len(lookups)/threadCount:(thread+1)*len(lookups)/threadCount])
		})
	}
	threads.Wait()
}

// runLookups returns the number of those that needed a task.
func (n *cachedNode) runLookups(lookups []lookup, sources []*reader.Source) int64 {
	var taskCount atomic.Int64
	visitInParallel(lookups, len(sources), func(thread int, part []lookup) {
		buffer, views := make([]byte, 0, 1<<20), make([]reader.View, max(*lookupBatchCount, 1))
		var batch reader.Batch
		for index := range part {
			if index%len(views) == 0 {
				batch.Reset()
				for offset := range min(len(views), len(part)-index) {
					query := &part[index+offset].query
					views[offset].Manifest = n.claims[query.Shard].Manifest
					if *lookupBatchCount > 0 {
						batch.AddQuery(&views[offset], query)
					}
				}
				batch.Prefetch(sources[thread])
			}
			l, view := &part[index], &views[index%len(views)]
			page, err := l.appendActual(buffer, view, sources[thread].Begin())
			if errors.Is(err, reader.ErrWouldBlock) {
				taskCount.Add(1)
				source := reader.NewSource(n.Context(), NewBucketClient(&n.store), n.cache, nil)
				page, err = l.appendActual(buffer, view, source)
			}
			if err != nil {
				n.Error(err)
				return
			}
			l.checksum = codec.Checksum(page)
		}
	})
	return taskCount.Load()
}

// useHugePages gives the heap the huge pages that a node's has.
func useHugePages() {
	parts := make([][]byte, 96)
	for index := range parts {
		parts[index] = make([]byte, 16<<20)
		_ = unix.Madvise(parts[index], unix.MADV_HUGEPAGE) // A kernel without them is only slower.
	}
	debug.FreeOSMemory()
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLookups measures the reader on aged data whose disk cache is in the page cache. Run it with -benchtime
// 300000x. No request is repeated on purpose, and every result is checked. The measured part has a profile label.
func BenchmarkLookups(b *testing.B) {
	const warmUpCount = 200_000
	useHugePages()
	n, random := newLookupNode(b), rand.New(rand.NewPCG(1, 0))
	revisions, err := ComputeRevisions(b.Context(), n.shape, Whole)
	n.requireSuccess(err)
	sources := make([]*reader.Source, *lookupThreadCount)
	for index := range sources {
		sources[index] = reader.NewCachedSource(n.cache)
	}
	drawLookups := func(count int, kind lookupKind) []lookup {
		lookups := make([]lookup, count)
		for index := range lookups {
			accountIndex := n.drawAccount(random)
			lookups[index] = drawLookup(n.shape.GetAccount(accountIndex), kind, random)
			lookups[index].query.Shard = record.ShardID(n.shape.GetShard(accountIndex))
		}
		return lookups
	}
	measure := func(b *testing.B, kind lookupKind) {
		lookups := drawLookups(b.N, kind)
		runtime.GC()
		b.ReportAllocs()
		b.ResetTimer()
		startTime, startStats := getProcessorTime(), n.cache.GetStats()
		pprof.Do(b.Context(), pprof.Labels("measured", b.Name()), func(context.Context) {
			b.ReportMetric(float64(n.runLookups(lookups, sources))/float64(b.N), "tasks/op")
		})
		b.ReportMetric(float64(getProcessorTime()-startTime)/float64(b.N), "cpu-ns/op")
		b.ReportMetric(float64(n.cache.GetStats().MemoryMisses-startStats.MemoryMisses)/float64(b.N), "misses/op")
		b.StopTimer()
		visitInParallel(lookups, runtime.GOMAXPROCS(0), func(_ int, part []lookup) {
			var expected []byte
			for index := 0; index < len(part) && !b.Failed(); index++ {
				expected = part[index].appendExpected(expected[:0], revisions)
				if codec.Checksum(expected) != part[index].checksum {
					b.Errorf("the result of %+v differs from the data set", part[index].query)
				}
			}
		})
	}
	for _, distribution := range []string{"uniform", "zipf"} {
		b.Run(distribution, func(b *testing.B) {
			n.drawAccount = func(random *rand.Rand) uint32 { return random.Uint32N(uint32(n.shape.CountAccounts())) }
			if distribution == "zipf" {
				n.drawAccount = bench.NewZipfSampler(n.shape.CountAccounts(), 0.99)
			}
			n.runLookups(drawLookups(warmUpCount, lookupMix), sources)
			for kind := lookupMix; kind >= 0; kind-- {
				b.Run([]string{"condition", "list", "get", "mix"}[kind], func(b *testing.B) { measure(b, kind) })
			}
		})
	}
}
