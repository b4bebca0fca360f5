package storage_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const benchmarkValueBytes = 1000

// workload generates puts of new keys to accounts with a Zipf distribution of exponent 0.99.
type workload struct {
	random       *rand.Rand
	accountCount float64
	sequence     uint64
	isText       bool
	// isSocial selects the records of package dataset, and uniformly drawn accounts.
	isSocial bool
}

func newWorkload(accountCount float64) *workload {
	return &workload{random: rand.New(rand.NewPCG(1, 2)), accountCount: accountCount}
}

// selectAccount inverts the continuous approximation of the distribution.
func (w *workload) selectAccount() []byte {
	if w.isSocial {
		return []byte((&dataset.Account{Index: w.random.Uint32N(uint32(w.accountCount))}).GetName())
	}
	const exponent = 1 - 0.99
	rank := uint64(math.Pow(1+w.random.Float64()*(math.Pow(w.accountCount, exponent)-1), 1/exponent))
	return fmt.Appendf(nil, "did:plc:%016x%08x", rank*0x9e3779b97f4a7c15, uint32(rank))
}

func (w *workload) generateWrite(tb testing.TB, account []byte, timeMs int64) *record.Write {
	w.sequence++
	if w.isSocial {
		owner := dataset.Shape{Accounts: dataset.Accounts{Records: 1}}.GetAccount(uint32(w.sequence))
		c := owner.GetCollection(dataset.DrawKind(w.random))
		key := c.NewKey(time.UnixMicro(dataset.EndUs + int64(w.sequence)*1009))
		return encodeWrite(tb, record.WriteHeader{ID: newRequestID(timeMs, w.random), Account: account},
			record.Operation{
				Collection: []byte(c.Kind.String()), Key: c.AppendKey(nil, key), Value: c.AppendValue(nil, key),
			})
	}
	value := generateBytes(w.random, benchmarkValueBytes)
	if w.isText {
		for offset := 0; offset < len(value); {
			offset += copy(value[offset:], pick(w.random, `"text":"`, "the ", "record ",
				`"createdAt":"2027-01-`, "bucket ", fmt.Sprint(w.random.Uint32())))
		}
	}
	return encodeWrite(tb, record.WriteHeader{ID: newRequestID(timeMs, w.random), Account: account},
		newPut(fmt.Sprintf("%013d", w.sequence), value))
}

// BenchmarkWrite measures Evaluate and AppendWrite on a node that owns shardCount of 4,096 shards, with
// 100,000 writes in its memtables on average. Each write is in the CPU cache, as after a read from a socket.
func BenchmarkWrite(b *testing.B) {
	const batchCount, batchSize = 1000, 200
	for _, shardCount := range []int{1, 68, 683} {
		b.Run(fmt.Sprint("shards_", shardCount), func(b *testing.B) {
			w := newWorkload(40e6 * float64(shardCount) / 4096)
			p := &process{scheduler: &scheduler{random: rand.New(rand.NewPCG(1, 1))}}
			var elapsed time.Duration
			for b.Loop() {
				engine := storage.NewEngine(storage.Config{MemtableLimitBytes: 1 << 30}, p, bucket.Client{})
				shards, indexes := make([]*storage.Shard, shardCount), make([]uint64, shardCount)
				for id := range shards {
					shards[id] = engine.Open(record.ShardID(id), 1, record.Checkpoint{}, nil)
				}
				for batch := range int64(batchCount) {
					var positions [batchSize]record.Position
					var writes [batchSize]record.Write
					var owners [batchSize]*storage.Shard
					for index := range positions {
						write := w.generateWrite(b, w.selectAccount(), startTimeMs+batch)
						id := record.SelectShard(record.HashAccount(write.Account), shardCount)
						indexes[id]++
						positions[index], writes[index], owners[index] =
							record.Position{Epoch: 1, Index: indexes[id]}, *write, shards[id]
					}
					start := time.Now()
					for index, position := range positions {
						verdict := owners[index].Evaluate(&writes[index], nil, record.Revision{})
						if verdict.Kind == evaluation.VerdictAccept {
							owners[index].AppendWrite(position, &writes[index])
						}
					}
					elapsed += time.Since(start)
				}
			}
			b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N*batchCount*batchSize), "ns/write")
		})
	}
}

// BenchmarkRead measures reads of 683 shards, whose 400,000 records are in memtables or in six cached
// runs. A list takes the newest 10 records of an account.
func BenchmarkRead(b *testing.B) {
	const shardCount, runCount, recordCount = 683, 6, 400_000
	for _, location := range []string{"memtable", "tables"} {
		blocks, _ := cache.New(cache.Config{MemoryLimitBytes: 2 << 30})
		f := newFixture(b, 1, storage.Config{
			MemtableLimitBytes: 2 << 30, Cache: blocks,
			CompactionPolicy: compaction.Policy{GrowthFactor: 99, MaxRunCount: 99},
		})
		w := newWorkload(7e6)
		shards, positions := make([]*storage.Shard, shardCount), make([]record.Position, shardCount)
		for id := range shards {
			shards[id] = f.owner.engine.Open(record.ShardID(id+1), 1, record.Checkpoint{}, func(record.Checkpoint) {})
		}
		var queries []record.Query
		for index := range recordCount {
			write := w.generateWrite(b, w.selectAccount(), f.getWallTimeMs())
			id := record.SelectShard(record.HashAccount(write.Account), shardCount)
			positions[id] = record.Position{Epoch: 1, Index: positions[id].Index + 1}
			shards[id].Apply(record.NewEntry(positions[id], record.EntryWrite, write.Encoded))
			for _, operation := range write.Operations() {
				queries = append(queries, record.Query{
					Shard: id, Account: write.Account, Collection: operation.Collection, Key: operation.Key,
				})
			}
			if location == "tables" && (index+1)%(recordCount/runCount) == 0 {
				for id, shard := range shards {
					shard.SetDurable(positions[id])
					shard.RequestCheckpoint(positions[id].Index)
				}
				f.advance(20 * time.Second)
			}
		}
		w.random.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
		for index := range queries {
			query := &queries[index]
			query.Account, query.Collection, query.Key = bytes.Clone(query.Account),
				bytes.Clone(query.Collection), bytes.Clone(query.Key)
		}
		for _, isList := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s_list_%v", location, isList), func(b *testing.B) {
				measureReads(b, f, shards, queries, isList)
			})
		}
	}
}

func measureReads(b *testing.B, f *fixture, shards []*storage.Shard, queries []record.Query, isList bool) {
	var query record.Query
	var page []byte
	selectQuery := func(index int) {
		query = queries[index%len(queries)]
		query.Kind = record.QueryRecord
		if isList {
			query.Kind, query.Key, query.Reverse, query.Limit = record.QueryRecords, nil, true, 10
		}
	}
	f.bucket.hasInstantGets = true
	for index := range queries {
		selectQuery(index)
		startRead(b, shards[query.Shard], query, func(record.Page, *record.Error) {})
		f.advance(10 * time.Microsecond)
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		selectQuery(index)
		page, _, _ = shards[query.Shard].Read(&query, page[:0])
		if len(page) < benchmarkValueBytes {
			b.Fatalf("the page has %d bytes, expected a record from memory", len(page))
		}
	}
}

// fillMemtable returns recordCount writes of one shard, starting after firstIndex.
func fillMemtable(tb testing.TB, w *workload, firstIndex, recordCount int) []*memtable.Memtable {
	filled := new(memtable.Memtable)
	for index := firstIndex + 1; index <= firstIndex+recordCount; index++ {
		encoded := w.generateWrite(tb, w.selectAccount(), startTimeMs+int64(index)).Encoded
		entry := record.NewEntry(record.Position{Epoch: 1, Index: uint64(index)}, record.EntryWrite, encoded)
		write := entry.Write()
		request := dedupe.DescribeWrite(entry.Position(), &write)
		filled.Add(entry, &request, write.OperationCount)
	}
	filled.Index()
	return []*memtable.Memtable{filled}
}

// sliceStore serves ranges of objects with one copy, as a socket does.
type sliceStore struct {
	bucket.Store
	objects map[string][]byte
}

func (s sliceStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	data := bucket.Allocate(ctx, int(byteRange.Length))
	copy(data, s.objects[key][byteRange.Offset:])
	return bucket.Object{Data: data}, nil
}

// BenchmarkRewrite measures the CPU time for each record of a checkpoint of 7,000 records with
// their request IDs, and of a merge of four such runs.
func BenchmarkRewrite(b *testing.B) {
	const recordCount, runCount, tableBytes = 7000, 4, 20 << 20
	for _, values := range []string{"random", "text", "social"} {
		w, objects := newWorkload(10_000), sliceStore{objects: map[string][]byte{}}
		if w.isText, w.isSocial = values == "text", values == "social"; w.isSocial {
			w.accountCount = 700
		}
		client := bucket.Client{Store: objects, Runtime: task.Goroutines{}}
		runStep := func(step *compaction.Step, number int) (*table.Builder, *table.Info, []byte) {
			builder := table.NewBuilder(table.ID{Number: uint64(number)}, 32<<10, step.InputBytes)
			builder.SetVersion(table.Version4)
			fetchErr := step.Fetch(reader.NewSource(b.Context(), client, nil, nil))
			_, mergeErr := step.Merge(builder)
			err := errors.Join(fetchErr, mergeErr)
			if err != nil {
				b.Fatal(err)
			}
			info, object := builder.Finish()
			return builder, info, object
		}
		var memtables [][]*memtable.Memtable
		var runs []manifest.Run
		for index := range runCount {
			memtables = append(memtables, fillMemtable(b, w, index*recordCount, recordCount))
			_, info, object := runStep(
				compaction.PlanCheckpoint(memtables[index], compaction.Rules{}, tableBytes)[0], index)
			runs, objects.objects[info.ID.ObjectKey()] = append(runs, manifest.Run{info}), object
		}
		measure := func(name string, plan func() []*compaction.Step) {
			b.Run(name+"_"+values, func(b *testing.B) {
				for b.Loop() {
					for _, step := range plan() {
						builder, _, _ := runStep(step, runCount)
						builder.Release()
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*runCount*recordCount), "ns/record")
				b.ReportMetric(float64(runs[0][0].SizeBytes())/recordCount, "stored-B/record")
				b.ReportMetric(float64(runs[0][0].MetadataBytes)/recordCount, "metadata-B/record")
			})
		}
		measure("checkpoint", func() (steps []*compaction.Step) {
			for _, frozen := range memtables {
				steps = append(steps, compaction.PlanCheckpoint(frozen, compaction.Rules{}, tableBytes)...)
			}
			return steps
		})
		measure("merge", func() []*compaction.Step {
			steps, err := compaction.PlanMerge(reader.NewSource(b.Context(), client, nil, nil),
				runs, compaction.Rules{HorizonMs: 2 * startTimeMs}, tableBytes)
			if err != nil {
				b.Fatal(err)
			}
			return steps
		})
	}
}

// A cluster of 60 nodes. billScale divides a node's rate, accounts, memory and table size.
const (
	billNodeCount, billShardCount          = 60, 68
	billWritesPerSecond, billShardAccounts = 1000, 10_000
	billScale                              = 100
)

// billedNode is one node of a cluster of 60 nodes, with equally loaded shards.
type billedNode struct {
	*fixture
	workload      *workload
	shards        [billShardCount]*storage.Shard
	positions     [billShardCount]record.Position
	manifestCount int
}

func newBilledNode(tb testing.TB, memtableBytes int64) *billedNode {
	n := &billedNode{workload: newWorkload(0), fixture: newFixture(tb, 1, storage.Config{
		MemtableLimitBytes: memtableBytes / billScale,
		TableBytes:         int(min(memtableBytes/12, 64<<20) / billScale), BlockBytes: 4 << 10,
	})}
	n.bucket.maxLatency = 180 * time.Millisecond
	for id := range n.shards {
		n.shards[id] = n.owner.engine.Open(record.ShardID(id+1), 1, record.Checkpoint{}, func(record.Checkpoint) {})
	}
	n.bucket.checkWrite = func(key string, _ []byte, _ string) {
		if _, isManifest := manifest.ParseObjectKey(key); isManifest {
			n.manifestCount++
		}
	}
	return n
}

// runLoad writes 1 KB records to uniformly drawn accounts, and returns the cumulative counts by their metric's name.
func (n *billedNode) runLoad(duration time.Duration) map[string]int {
	for range duration / time.Second {
		for range billWritesPerSecond / billScale {
			id, account := n.random.IntN(billShardCount), fmt.Append(nil, n.random.IntN(billShardAccounts/billScale))
			n.positions[id] = record.Position{Epoch: 1, Index: n.positions[id].Index + 1}
			n.shards[id].AppendWrite(n.positions[id], n.workload.generateWrite(n.tb, account, n.getWallTimeMs()))
			n.shards[id].SetDurable(n.positions[id])
		}
		n.advance(time.Second)
	}
	return map[string]int{
		"write-class/s": n.bucket.putCount + n.bucket.otherCount,
		"DELETE/s":      n.bucket.otherCount, "manifest-PUT/s": n.manifestCount,
		"checkpoints/s": int(n.owner.engine.GetStats().CheckpointCount),
	}
}

// BenchmarkBill reports the requests of 60 nodes, without those for the log, after four hours.
func BenchmarkBill(b *testing.B) {
	const warmUp, duration = 4 * time.Hour, 6 * time.Hour
	for _, memtableMiB := range []int64{200, 800, 2500} {
		b.Run(fmt.Sprint(memtableMiB, "MiB"), func(b *testing.B) {
			n := newBilledNode(b, memtableMiB<<20)
			before := n.runLoad(warmUp)
			for name, count := range n.runLoad(duration) {
				b.ReportMetric(float64(count-before[name])*billNodeCount/duration.Seconds(), name)
			}
		})
	}
}

// BenchmarkLargestWrite measures the event loop's time for a write of the most operations, and its lookup's time. The
// account has an earlier such write in a table, and one in its memtable.
func BenchmarkLargestWrite(b *testing.B) {
	kinds := map[string]record.OperationKind{"puts": record.OperationPlain, "appends": record.OperationAppend}
	for name, kind := range kinds {
		b.Run(name, func(b *testing.B) {
			var loopTime, lookupTime time.Duration
			for b.Loop() {
				f := newFixture(b, 1, storage.Config{MemtableLimitBytes: 1 << 30})
				for round := range 3 {
					operations := make([]record.Operation, record.MaxOperationCount)
					for index := range operations {
						operations[index] = newPut("m/", make([]byte, 100))
						if operations[index].Kind = kind; kind == record.OperationPlain {
							operations[index].Key = fmt.Appendf(nil, "m/%016d%04d", round, index)
						}
					}
					switch loop, lookup := f.timeWrite(f.newWrite("alice", operations...)); round {
					case 0:
						f.checkpoint()
					case 2:
						loopTime, lookupTime = loopTime+loop, lookupTime+lookup
					}
				}
			}
			b.ReportMetric(loopTime.Seconds()*1e3/float64(b.N), "loop-ms")
			b.ReportMetric(lookupTime.Seconds()*1e3/float64(b.N), "lookup-ms")
		})
	}
}

func (f *fixture) timeWrite(write *record.Write) (loopTime, lookupTime time.Duration) {
	start := time.Now()
	verdict := f.shard.Evaluate(write, nil, f.getNextRevision())
	if verdict.Kind == evaluation.VerdictPending {
		lookupStart := time.Now()
		lookup := f.runLookup(write, nil)
		lookupTime = time.Since(lookupStart)
		verdict = f.shard.Evaluate(write, lookup, f.getNextRevision())
	}
	if verdict.Kind != evaluation.VerdictAccept {
		f.tb.Fatalf("the verdict is %+v, expected an acceptance", verdict)
	}
	f.appendEntry(record.EntryWrite, cmp.Or(verdict.Resolved, write).Encoded)
	return time.Since(start) - lookupTime, lookupTime
}
