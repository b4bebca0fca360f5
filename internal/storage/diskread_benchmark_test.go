package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// agedFixture has a ninth of a node's share of the main benchmark's data, and of its memory cache.
type agedFixture struct {
	*fixture
	shape     dataset.Shape
	shards    []*storage.Shard
	positions []record.Position
}

func newAgedFixture(b *testing.B, version clusterversion.Version) *agedFixture {
	c := newCache(b, cache.Config{MemoryLimitBytes: 16 << 20, DiskLimitBytes: 2 << 30, Directory: b.TempDir()})
	f := &agedFixture{shape: dataset.Shape{Nodes: 1, Shards: 8}}
	f.shape.AccountsPerNode, f.shape.Records = 3500, 500
	f.fixture = newFixture(b, 1, storage.Config{
		MemtableLimitBytes: 2 << 30, TableBytes: 16 << 20, Cache: c,
		CompactionPolicy: compaction.Policy{GrowthFactor: 99, MaxRunCount: 99},
	})
	f.owner.engine.SetClusterVersion(version)
	f.requestLifetime, f.positions = time.Second, make([]record.Position, f.shape.Shards)
	for id := range f.shape.Shards {
		f.shards = append(f.shards,
			f.owner.engine.Open(record.ShardID(id+1), 1, record.Checkpoint{}, func(record.Checkpoint) {}))
	}
	// Eight runs are the mean of the default policy. Each has the records between two of these percentages.
	limits := []int{0, 30, 60, 75, 87, 93, 97, 99, 100}
	for run := range len(limits) - 1 {
		f.writeRun(limits[run], limits[run+1])
	}
	f.advance(15 * time.Minute)
	return f
}

func (f *agedFixture) writeRun(startPercent, endPercent int) {
	for index := range uint32(f.shape.CountAccounts()) {
		account, id := f.shape.GetAccount(index), f.shape.GetShard(index)
		for kind := range dataset.KindCount {
			c := account.GetCollection(kind)
			for rank := range c.RecordCount {
				key, percent := c.GetKey(rank), 100*rank/c.RecordCount
				if !c.IsTimeKeyed {
					percent = int(key % 100)
				}
				if percent < startPercent || percent >= endPercent {
					continue
				}
				put := record.Operation{
					Collection: []byte(kind.String()), Key: c.AppendKey(nil, key), Value: c.AppendValue(nil, key),
				}
				f.positions[id] = record.Position{Epoch: 1, Index: f.positions[id].Index + 1}
				f.shards[id].AppendWrite(f.positions[id], f.newWrite(account.GetName(), put))
			}
		}
	}
	f.advance(10 * time.Second)
	for id, shard := range f.shards {
		shard.SetDurable(f.positions[id])
		shard.RequestCheckpoint(f.positions[id].Index)
	}
	f.advance(10 * time.Second)
}

// drawQueries returns gets of records of uniformly drawn accounts.
func (f *agedFixture) drawQueries(kind dataset.Kind, minRecordCount int) (queries []record.Query) {
	for len(queries) < 20_000 {
		account := f.shape.GetAccount(f.random.Uint32N(uint32(f.shape.CountAccounts())))
		if c := account.GetCollection(kind); c.RecordCount >= minRecordCount {
			queries = append(queries, record.Query{
				Kind: record.QueryRecord, Shard: record.ShardID(f.shape.GetShard(account.Index)),
				Account:    []byte(account.GetName()),
				Collection: []byte(kind.String()),
				Key:        c.AppendKey(nil, c.GetKey(minRecordCount-1+f.random.IntN(c.RecordCount+1-minRecordCount))),
			})
		}
	}
	return queries
}

// measure times request, which reports whether it has started a task.
func (f *agedFixture) measure(b *testing.B, name string, requestCount int, request func(index int) (isPending bool)) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		taskCount := 0
		for index := 0; b.Loop(); index++ {
			if request(index % requestCount) {
				taskCount++
				f.advance(time.Millisecond)
			}
		}
		b.ReportMetric(float64(taskCount)/float64(b.N), "tasks/op")
	})
}

func (f *agedFixture) measureReads(b *testing.B, name string, queries []record.Query) {
	buffer := make([]byte, 0, 1<<20)
	check := func(_ []byte, failure *record.Error) {
		if failure != nil {
			b.Fatal(failure)
		}
	}
	f.measure(b, name, len(queries), func(index int) bool {
		page, failure, pending := f.shards[queries[index].Shard].Read(&queries[index], buffer)
		check(page, failure)
		if pending != nil {
			pending.Start(check)
		}
		return pending != nil
	})
}

// measureConditions evaluates a create-only put for the key of each query, followed by keySuffix.
func (f *agedFixture) measureConditions(b *testing.B, name string, queries []record.Query, keySuffix string) {
	var writes []*record.Write
	for _, query := range queries {
		put := record.Operation{
			Collection: query.Collection, Key: []byte(string(query.Key) + keySuffix), IfAbsent: true,
		}
		header := record.WriteHeader{ID: newRequestID(2*startTimeMs, f.random), Account: query.Account}
		writes = append(writes, encodeWrite(b, header, put))
	}
	f.measure(b, name, len(writes), func(index int) bool {
		shard := f.shards[queries[index].Shard]
		verdict := shard.Evaluate(writes[index], nil, record.Revision{})
		if verdict.Kind == evaluation.VerdictPending {
			shard.Prefetch(writes[index], record.Revision{}, func(*evaluation.Lookup, *record.Error) {})
		} else if (verdict.Kind == evaluation.VerdictAccept) != (keySuffix != "") || verdict.Failure != nil {
			b.Fatalf("the verdict is %+v", verdict)
		}
		return verdict.Kind == evaluation.VerdictPending
	})
}

// BenchmarkDiskRead measures requests of cold data, whose tables are in the page cache.
func BenchmarkDiskRead(b *testing.B) {
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.V3} {
		b.Run(fmt.Sprintf("format_%d", version), func(b *testing.B) {
			f := newAgedFixture(b, version)
			gets := f.drawQueries(dataset.Likes, 1)
			f.measureConditions(b, "condition_absent", gets, "+")
			f.measureConditions(b, "condition_present", gets, "")
			f.measureReads(b, "get", gets)
			for _, kind := range []dataset.Kind{dataset.Posts, dataset.Likes} {
				for _, limit := range []int{10, 50, 100} {
					lists := f.drawQueries(kind, limit+1)
					for index := range lists {
						lists[index].Kind, lists[index].Limit, lists[index].Reverse = record.QueryRecords, limit, true
					}
					f.measureReads(b, fmt.Sprintf("list_%d_%v", limit, kind), lists)
				}
			}
		})
	}
}
