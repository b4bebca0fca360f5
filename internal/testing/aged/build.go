package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const (
	clusterID = "000000000000a9ed"
	// memtableLimitBytes is that of a node with 1 GiB, and sets the size of tables.
	memtableLimitBytes = 200 << 20
	// writeInterval gives a shard its share of a node's 1,000 writes a second.
	writeInterval = 68 * time.Millisecond
	tickInterval  = time.Second
	// settlingTime without writes lets an engine finish its background work.
	settlingTime = time.Hour
	// requestParallelism bounds the uploads of one shard, and the checks of manifests.
	requestParallelism = 32
)

// buildDataSet stores the shards of shards that the bucket lacks. Whichever call finds all shards
// stored also writes the map, so no node can start on a part of the data set.
func buildDataSet(ctx context.Context, client bucket.Client, size Size, shards ShardRange) error {
	accounts := make([][]uint32, size.countShards())
	for index := range uint32(size.countAccounts()) {
		if shard := getShard(index, len(accounts)); shards.contains(shard, len(accounts)) {
			accounts[shard] = append(accounts[shard], index)
		}
	}
	var shardCount, recordCount, runCount, storedBytes atomic.Int64
	startedAt := time.Now()
	err := client.Runtime.RunParallel(ctx, len(accounts), runtime.GOMAXPROCS(0), func(ctx context.Context, shard int) error {
		if !shards.contains(shard, len(accounts)) {
			return nil
		}
		if err := checkManifest(ctx, client, shard); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		records := listRecords(accounts[shard])
		objects, stats, err := buildShard(ctx, record.ShardID(shard), records)
		if err != nil {
			return fmt.Errorf("build shard %d: %w", shard, err)
		}
		recordCount.Add(int64(len(records)))
		runCount.Add(stats.RunCount)
		storedBytes.Add(stats.StoredBytes)
		if count := shardCount.Add(1); count%32 == 0 {
			report("built %d shards", count)
		}
		return uploadShard(ctx, objects, client, record.ShardID(shard))
	})
	if err != nil {
		return err
	}
	report("built %d shards in %.0f s: %d records, %d runs, %.2f GB", shardCount.Load(), time.Since(startedAt).Seconds(),
		recordCount.Load(), runCount.Load(), float64(storedBytes.Load())/1e9)
	err = client.Runtime.RunParallel(ctx, len(accounts), requestParallelism, func(ctx context.Context, shard int) error { return checkManifest(ctx, client, shard) })
	if errors.Is(err, bucket.ErrNotFound) {
		report("other shards are still missing, so the map is not written")
		return nil
	}
	if err != nil {
		return err
	}
	return writeMap(ctx, client, len(accounts))
}

func checkManifest(ctx context.Context, client bucket.Client, shard int) error {
	_, err := client.Get(ctx, manifest.GetObjectKey(record.ShardID(shard)), bucket.Range{Length: 1})
	return err
}

type recordID struct {
	timeUs       int64
	accountIndex uint32
	collection   collection
}

// listRecords returns the records of the accounts in time order.
func listRecords(accountIndexes []uint32) (records []recordID) {
	for _, accountIndex := range accountIndexes {
		a := getAccount(accountIndex)
		for index := range a.recordCount {
			records = append(records, recordID{a.getTimeUs(index), accountIndex, a.getCollection(index)})
		}
	}
	slices.SortFunc(records, func(a, b recordID) int { return cmp.Compare(a.timeUs, b.timeUs) })
	return records
}

// virtualExecutor runs tasks in no time.
type virtualExecutor struct {
	tasktest.Executor
	random *rand.Rand
}

func (e *virtualExecutor) Jitter(duration time.Duration) time.Duration {
	return duration/2 + time.Duration(e.random.Int64N(int64(duration/2+1)))
}

// buildShard writes records to a node's storage engine under a virtual clock, so that the shard has
// the checkpoints and merges of hours of traffic.
func buildShard(ctx context.Context, id record.ShardID, records []recordID) (bucket.Store, storage.Stats, error) {
	objects, executor := memstore.New(), &virtualExecutor{random: rand.New(rand.NewPCG(uint64(id), 0))}
	getTimeMs := func() int64 { return (dataSetEndUs-yearUs)/1000 + executor.Time.Milliseconds() }
	config := storage.Config{MemtableLimitBytes: memtableLimitBytes, Logger: slog.Default()}
	config.ClusterID = clusterID
	engine := storage.NewEngine(config, executor, bucket.Client{Store: objects, Runtime: executor})
	var checkpointed record.Position
	shard := engine.Open(id, 1, record.Checkpoint{}, func(checkpoint record.Checkpoint) { checkpointed = checkpoint.Position })
	position := record.Position{Epoch: 1, Index: 1}
	shard.Apply(record.NewEntry(position, record.EntryStart, nil))
	advance := func(duration time.Duration) {
		if executor.Time += duration; executor.Time%tickInterval < duration {
			shard.SetDurable(position)
			engine.Tick(getTimeMs() - record.RequestIDLifetime.Milliseconds())
			executor.RunTasks()
		}
	}
	var encoded []byte
	for _, r := range records {
		position.Index++
		encoded = r.appendWrite(encoded[:0], getTimeMs())
		shard.AppendWrite(position, new(record.ViewWrite(encoded)))
		advance(writeInterval)
	}
	for range settlingTime / tickInterval {
		advance(tickInterval)
	}
	stats := engine.GetStats()
	if checkpointed != position || stats.FailureCount > 0 {
		return nil, stats, fmt.Errorf("the tables end at %v after %d failures, expected %v", checkpointed, stats.FailureCount, position)
	}
	return objects, stats, ctx.Err()
}

// appendWrite uses a request ID that is unique to requestTimeMs.
func (r recordID) appendWrite(dst []byte, requestTimeMs int64) []byte {
	header := record.WriteHeader{Account: appendAccountName(make([]byte, 0, 32), r.accountIndex), OperationCount: 1}
	binary.BigEndian.PutUint64(header.ID[:], uint64(requestTimeMs)<<16|0x7000)
	binary.BigEndian.PutUint64(header.ID[8:], hashPair(r.accountIndex, r.timeUs)>>2|1<<63)
	return record.AppendOperation(record.AppendWriteHeader(dst, &header), &record.Operation{
		Collection: []byte(r.collection.String()), Key: appendKey(make([]byte, 0, keyBytes), r.timeUs),
		Value: appendValue(make([]byte, 0, 1024), r.accountIndex, r.collection, r.timeUs),
	})
}

// uploadShard stores the manifest last, which marks the shard as complete.
func uploadShard(ctx context.Context, source bucket.Store, destination bucket.Client, shard record.ShardID) error {
	upload := func(ctx context.Context, key string) error {
		object, err := source.Get(ctx, key, bucket.Range{})
		if err != nil {
			return err
		}
		return destination.Create(bucket.WithPriority(ctx, bucket.PriorityCheckpoint), key, object.Data)
	}
	objects, err := source.List(ctx, "")
	if err != nil {
		return err
	}
	manifestKey := manifest.GetObjectKey(shard)
	objects = slices.DeleteFunc(objects, func(object bucket.ObjectInfo) bool { return object.Key == manifestKey })
	err = destination.Runtime.RunParallel(ctx, len(objects), requestParallelism, func(ctx context.Context, index int) error { return upload(ctx, objects[index].Key) })
	if err != nil {
		return err
	}
	return upload(ctx, manifestKey)
}

// writeMap stores a cluster whose three nodes were decommissioned and stopped cleanly, so that any
// nodes can take it over.
func writeMap(ctx context.Context, client bucket.Client, shardCount int) (err error) {
	config := clustermap.Config{Epoch: 1, Replicas: [3]clustermap.Incarnation{1, 3, 5}, IsActive: true}
	m := &clustermap.Map{
		ClusterID: clusterID, Version: 1, Controller: config.Owner(),
		Shards: slices.Repeat([]clustermap.Shard{{Configs: []clustermap.Config{config}, DurableEpoch: config.Epoch}}, shardCount),
	}
	var executor tasktest.Executor
	for _, process := range config.Replicas {
		name := fmt.Sprint("builder-", process)
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: name, Rack: name, Feed: name, Endpoint: name},
			State:    clustermap.Dead, IsDraining: true, IsDecommissioned: true,
		})
		writer := logstream.NewWriter(logstream.WriterConfig{Stream: logstream.Stream{Client: client, ID: process}, Logger: slog.Default()}, &executor)
		writer.SealCleanly(func(sealErr error) { err = errors.Join(err, sealErr) })
	}
	if executor.RunTasks(); err != nil {
		return err
	}
	m.IndexMembers()
	_, err = clustermap.Swap(ctx, client, m, "")
	return err
}
