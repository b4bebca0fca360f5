package dataset

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// The formats that Build can store.
const (
	OldestFormat = int(clusterversion.Oldest)
	NewestFormat = int(clusterversion.Newest)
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

// BuildCommand is Build for any bucket.
type BuildCommand struct {
	Shape          Shape  `embed:""`
	Part           Part   `embed:""`
	Format         int    `default:"${newest_format}" help:"Format version of the data set, and so of the cluster."`
	Bucket         string `required:"" placeholder:"s3://NAME/PREFIX" help:"Empty, except for other parts."`
	BucketEndpoint string `required:"" placeholder:"URL" help:"S3 endpoint."`
}

// Run implements the command.
func (c *BuildCommand) Run(ctx context.Context) error {
	return Build(ctx, s3store.Config{URL: c.Bucket, Endpoint: c.BucketEndpoint}, c.Shape, c.Part, c.Format, os.Stdout)
}

// Build stores the shards of part that the bucket lacks. Whichever call finds all shards stored also
// writes the map, so no node can start on a part of the data set.
func Build(ctx context.Context, config s3store.Config, shape Shape, part Part, format int, output io.Writer) error {
	if err := part.Check(shape); err != nil {
		return err
	}
	if format < OldestFormat || format > NewestFormat {
		return fmt.Errorf("--format is %d, expected %d to %d", format, OldestFormat, NewestFormat)
	}
	store, err := s3store.Open(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	b := &builder{client: NewBucketClient(store), shape: shape, format: clusterversion.Version(format)}
	startedAt := time.Now()
	if err := shape.visitShards(ctx, part, b.storeShard); err != nil {
		return err
	}
	fmt.Fprintf(output, "built %d shards in %.0f s: %d records, %d runs, %.2f GB\n", b.shardCount.Load(),
		time.Since(startedAt).Seconds(), b.recordCount.Load(), b.runCount.Load(), float64(b.storedBytes.Load())/1e9)
	checkShard := func(ctx context.Context, shard int) error { return checkManifest(ctx, b.client, shard) }
	err = b.client.Runtime.RunParallel(ctx, shape.CountShards(), requestParallelism, checkShard)
	if errors.Is(err, bucket.ErrNotFound) {
		fmt.Fprintln(output, "other shards are still missing, so the map is not written")
		return nil
	}
	if err != nil {
		return err
	}
	return b.writeMap(ctx)
}

// NewBucketClient returns a client that outlasts a stand-in's throttling.
func NewBucketClient(store bucket.Store) bucket.Client {
	return bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 20}
}

type builder struct {
	client bucket.Client
	shape  Shape
	format clusterversion.Version

	shardCount, recordCount, runCount, storedBytes atomic.Int64
}

func (b *builder) storeShard(ctx context.Context, shard int, accountIndexes []uint32) error {
	if err := checkManifest(ctx, b.client, shard); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	records := b.shape.listRecords(accountIndexes)
	objects, stats, err := b.buildShard(ctx, record.ShardID(shard), records)
	if err != nil {
		return fmt.Errorf("build shard %d: %w", shard, err)
	}
	b.shardCount.Add(1)
	b.recordCount.Add(int64(len(records)))
	b.runCount.Add(stats.RunCount)
	b.storedBytes.Add(stats.StoredBytes)
	return uploadShard(ctx, objects, b.client, record.ShardID(shard))
}

func checkManifest(ctx context.Context, client bucket.Client, shard int) error {
	_, err := client.Get(ctx, manifest.GetObjectKey(record.ShardID(shard)), bucket.Range{Length: 1})
	return err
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
func (b *builder) buildShard(
	ctx context.Context, id record.ShardID, records []recordID,
) (bucket.Store, storage.Stats, error) {
	objects, executor := memstore.New(), &virtualExecutor{random: rand.New(rand.NewPCG(uint64(id), 0))}
	getTimeMs := func() int64 { return (EndUs-yearUs)/1000 + executor.Time.Milliseconds() }
	config := storage.Config{MemtableLimitBytes: memtableLimitBytes, Logger: slog.Default()}
	config.ClusterID = clusterID
	engine := storage.NewEngine(config, executor, bucket.Client{Store: objects, Runtime: executor})
	engine.SetClusterVersion(b.format)
	var checkpointed record.Position
	shard := engine.Open(id, 1, record.Checkpoint{}, func(checkpoint record.Checkpoint) {
		checkpointed = checkpoint.Position
	})
	position := startPosition
	shard.Apply(record.NewEntry(position, record.EntryStart, nil))
	advance := func(duration time.Duration) {
		executor.Time += duration
		if executor.Time%tickInterval < duration {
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
		return nil, stats, fmt.Errorf("the tables end at %v after %d failures, expected %v",
			checkpointed, stats.FailureCount, position)
	}
	return objects, stats, ctx.Err()
}

// appendWrite uses a request ID that is unique to requestTimeMs.
func (r recordID) appendWrite(dst []byte, requestTimeMs int64) []byte {
	c, key := r.collection, r.collection.GetKey(r.rank)
	header := record.WriteHeader{Account: appendAccountName(make([]byte, 0, 32), c.AccountIndex), OperationCount: 1}
	binary.BigEndian.PutUint64(header.ID[:], uint64(requestTimeMs)<<16|0x7000)
	binary.BigEndian.PutUint64(header.ID[8:], hashPair(c.AccountIndex, int64(key))>>2|1<<63)
	return record.AppendOperation(record.AppendWriteHeader(dst, &header), &record.Operation{
		Collection: []byte(c.Kind.String()), Key: c.AppendKey(make([]byte, 0, maxKeyBytes), key),
		Value: c.AppendValue(make([]byte, 0, 1024), key),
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
	err = destination.Runtime.RunParallel(ctx, len(objects), requestParallelism,
		func(ctx context.Context, index int) error {
			return upload(ctx, objects[index].Key)
		})
	if err != nil {
		return err
	}
	return upload(ctx, manifestKey)
}

// writeMap stores a cluster whose three nodes were decommissioned and stopped cleanly, so that any
// nodes can take it over.
func (b *builder) writeMap(ctx context.Context) (err error) {
	client, shardCount := b.client, b.shape.CountShards()
	config := clustermap.Config{Epoch: 1, Replicas: [3]clustermap.Incarnation{1, 3, 5}, IsActive: true}
	m := &clustermap.Map{
		ClusterID: clusterID, ClusterVersion: b.format, Version: 1, Controller: config.Owner(),
		Shards: slices.Repeat([]clustermap.Shard{{Configs: []clustermap.Config{config}, DurableEpoch: config.Epoch}},
			shardCount),
	}
	var executor tasktest.Executor
	for _, process := range config.Replicas {
		name := fmt.Sprint("builder-", process)
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: name, Rack: name, Feed: name, Endpoint: name},
			State:    clustermap.Dead, IsDraining: true, IsDecommissioned: true,
		})
		writer := logstream.NewWriter(logstream.WriterConfig{Stream: logstream.Stream{Client: client, ID: process},
			Logger: slog.Default()}, &executor)
		writer.SealCleanly(func(sealErr error) { err = errors.Join(err, sealErr) })
	}
	executor.RunTasks()
	if err != nil {
		return err
	}
	m.IndexMembers()
	_, err = clustermap.Swap(ctx, client, m, "")
	return err
}
