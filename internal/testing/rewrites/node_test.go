package rewrites

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	valueBytes, valuePoolBytes = 1000, 64 << 20
	// accountCount is that of a shard, with 40 million accounts in 4,096.
	accountCount = 10_000
	tickInterval = 50 * time.Millisecond
	checkedCount = 2000
)

// getNodeConfig returns the engine of a node with 8 cores and a memory limit of 16 GiB.
func getNodeConfig() storage.Config {
	return storage.Config{
		ClusterID: "rewrites", MemtableLimitBytes: 3400 << 20, BackgroundParallelism: 4,
		IdleDelay: time.Hour, CollectionDelay: time.Second,
	}
}

// node is an engine with its event loop, which runs only within the node's methods. It has no cache.
type node struct {
	task.Goroutines
	b           *testing.B
	url         string
	client      bucket.Client
	completions chan func()
	startTime   time.Time
	tickedAt    time.Duration
	// skippedTime is added to the wall clock.
	skippedTime time.Duration

	engine    *storage.Engine
	epoch     record.Epoch
	shards    []*shard
	valuePool []byte
	encoded   []byte
}

type shard struct {
	*storage.Shard
	end        record.Position
	checkpoint record.Checkpoint
	// Log indexes identify the records, except for the entries in otherIndexes.
	otherIndexes    map[uint64]bool
	deletedAccounts map[string]bool
}

func newNode(b *testing.B, shardCount int, isText bool, config storage.Config) *node {
	n := &node{b: b, url: startStandIn(b), completions: make(chan func(), 1<<16), startTime: time.Now()}
	n.client = bucket.Client{Runtime: n, Store: servertest.OpenStore(b,
		s3store.Config{URL: "s3://" + bucketserver.DefaultBucket, Endpoint: n.url})}
	for index := uint32(0); isText && len(n.valuePool) < valuePoolBytes; index++ {
		collection := dataset.Collection{AccountIndex: index, Kind: dataset.Posts, IsTimeKeyed: true}
		n.valuePool = collection.AppendValue(n.valuePool, dataset.Key(dataset.EndUs-uint64(index)*1000))
	}
	for len(n.valuePool) < valuePoolBytes {
		n.valuePool = binary.LittleEndian.AppendUint64(n.valuePool, rand.Uint64())
	}
	for range shardCount {
		n.shards = append(n.shards, &shard{otherIndexes: map[uint64]bool{}, deletedAccounts: map[string]bool{}})
	}
	n.restart(config)
	return n
}

func (n *node) Now() time.Duration { return time.Since(n.startTime) }

func (n *node) Spawn(work func(context.Context) func()) {
	go func() { n.completions <- work(n.b.Context()) }()
}

func (n *node) getWallTimeMs() int64 { return time.Now().Add(n.skippedTime).UnixMilli() }

// restart gives all shards, which must be checkpointed, to a new engine.
func (n *node) restart(config storage.Config) {
	n.engine, n.epoch = storage.NewEngine(config, n, n.client), n.epoch+1
	n.tick()
	for id, s := range n.shards {
		if s.Shard != nil {
			s.Close()
		}
		s.Shard = n.engine.Open(record.ShardID(id), n.epoch, s.checkpoint,
			func(checkpoint record.Checkpoint) { s.checkpoint = checkpoint })
		s.end = record.Position{Epoch: n.epoch, Index: s.end.Index + 1}
		s.otherIndexes[s.end.Index] = true
		s.Apply(record.NewEntry(s.end, record.EntryStart, nil))
	}
}

func (n *node) tick() {
	n.tickedAt = n.Now()
	n.engine.Tick(n.getWallTimeMs() - record.RequestIDLifetime.Milliseconds())
}

func (n *node) waitUntil(condition func() bool) {
	for deadline := n.Now() + 3*time.Minute; !condition(); {
		if n.Now() > deadline {
			n.b.Fatalf("timeout, with the failures %v", n.engine.ListFailures())
		}
		select {
		case completion := <-n.completions:
			if completion != nil {
				completion()
			}
		case <-time.After(time.Millisecond):
		}
		if n.Now() >= n.tickedAt+tickInterval {
			for _, s := range n.shards {
				s.SetDurable(s.end)
			}
			n.tick()
		}
	}
}

// describeRecord returns the record that a shard has at a log index.
func (n *node) describeRecord(index uint64) (account []byte, operation record.Operation) {
	var random rand.PCG
	random.Seed(index, 1)
	offset := random.Uint64() % (valuePoolBytes - valueBytes)
	return fmt.Appendf(nil, "did:plc:%024d", random.Uint64()%accountCount), record.Operation{
		Collection: []byte("posts"), Key: fmt.Appendf(nil, "%013d", index), Value: n.valuePool[offset:][:valueBytes],
	}
}

func (n *node) appendWrite(s *shard, header record.WriteHeader, operations ...record.Operation) {
	binary.BigEndian.PutUint64(header.ID[:], uint64(n.getWallTimeMs())<<16|0x7000)
	binary.BigEndian.PutUint64(header.ID[8:], rand.Uint64()>>2|1<<63)
	header.OperationCount = len(operations)
	n.encoded = record.AppendWriteHeader(n.encoded[:0], &header)
	for index := range operations {
		n.encoded = record.AppendOperation(n.encoded, &operations[index])
	}
	s.end.Index++
	s.AppendWrite(s.end, new(record.ViewWrite(n.encoded)))
}

func (n *node) writeRecords(s *shard, count int) {
	for range count {
		account, operation := n.describeRecord(s.end.Index + 1)
		n.appendWrite(s, record.WriteHeader{Account: account}, operation)
	}
}

func (n *node) deleteAccount(s *shard, account []byte) {
	n.appendWrite(s, record.WriteHeader{Account: account, DeleteAccount: true})
	s.otherIndexes[s.end.Index], s.deletedAccounts[string(account)] = true, true
}

func (n *node) checkpoint() {
	for _, s := range n.shards {
		s.SetDurable(s.end)
		s.RequestCheckpoint(s.end.Index)
	}
	n.tick()
	for _, s := range n.shards {
		n.waitUntil(func() bool { return s.checkpoint.Position == s.end })
	}
}

// checkRecords reads a sample of the records from the bucket.
func (n *node) checkRecords() {
	configureStandIn(n.b, n.url, instantSettings)
	for range checkedCount {
		s := n.shards[rand.IntN(len(n.shards))]
		if index := 1 + rand.Uint64N(s.end.Index); !s.otherIndexes[index] {
			n.checkRecord(s, index)
		}
	}
	if stats := n.engine.GetStats(); stats.FailureCount > 0 {
		n.b.Errorf("%d background tasks have failed", stats.FailureCount)
	}
}

func (n *node) checkRecord(s *shard, index uint64) {
	account, expected := n.describeRecord(index)
	encoded, failure, pending := s.Read(&record.Query{
		Kind: record.QueryRecord, Account: account, Collection: expected.Collection, Key: expected.Key,
	}, nil)
	if pending != nil {
		pending.Start(func(page []byte, err *record.Error) { encoded, failure, pending = page, err, nil })
		n.waitUntil(func() bool { return pending == nil })
	}
	page, _ := record.ParsePage(encoded, nil)
	isRight := failure == nil && len(page.Rows) == 1 && bytes.Equal(page.Rows[0].Value, expected.Value)
	if s.deletedAccounts[string(account)] {
		isRight = failure != nil && failure.Code == record.CodeNotFound
	}
	if !isRight {
		n.b.Fatalf("the read of the record at log index %d gave %d rows and %v", index, len(page.Rows), failure)
	}
}

func getProcessorTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	requireNoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure runs work with the latency and bandwidth of S3, and reports what the node has uploaded.
func (n *node) measure(work func()) {
	b := n.b
	configureStandIn(b, n.url, s3Settings)
	before, err := testcluster.FetchBucketStats(b.Context(), n.url)
	requireNoError(b, err)
	startedAt, startProcessorTime := n.Now(), getProcessorTime(b)
	work()
	duration, processorTime := n.Now()-startedAt, getProcessorTime(b)-startProcessorTime
	after, err := testcluster.FetchBucketStats(b.Context(), n.url)
	requireNoError(b, err)
	sizeBytes := float64(after.BytesIn - before.BytesIn)
	b.ReportMetric(float64(duration), "ns/op")
	b.ReportMetric(sizeBytes/1e6, "MB")
	b.ReportMetric(sizeBytes/1e6/duration.Seconds(), "MB/s")
	b.ReportMetric(float64(processorTime)/sizeBytes, "CPU-ns/B")
	b.ReportMetric(float64(after.Put-before.Put), "PUTs")
	b.ReportMetric(float64(after.Get-before.Get), "GETs")
	n.checkRecords()
}
