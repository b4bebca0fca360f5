package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	pathShardCount, pathValueBytes = 68, 1000
	// An iteration of a saturated loop takes about pathBatchCount writes, in pathBatchDuration.
	pathBatchCount, pathBatchDuration = 64, time.Millisecond
	pathIterationCount                = 2500
)

// socketBuffer is a wire.Sender that reuses its buffer, as a connection does.
type socketBuffer struct{ data []byte }

func (s *socketBuffer) Buffer() []byte       { return s.data }
func (s *socketBuffer) Commit(buffer []byte) { s.data = buffer }
func (s *socketBuffer) Backlog() int         { return len(s.data) }

// pathNode is one of three replicas. It is process 1 to itself, and the next node in the ring is its process 2.
type pathNode struct {
	*fixture
	sockets            [4]socketBuffer
	loopTime, taskTime time.Duration
}

func newPathNode(b *testing.B, replicas processes) *pathNode {
	n := &pathNode{fixture: newShardedFixture(b, pathShardCount, processes{4, 5, 6}, processes{})}
	n.host.Limits.BufferBytes = 1 << 30
	n.host.Engine = storage.NewEngine(storage.Config{MemtableLimitBytes: 1 << 30}, &n.executor, n.host.Bucket)
	for process := clustermap.Incarnation(2); process <= 3; process++ {
		n.host.Peers.HandleConnected(process, &wire.ChecksumSender{Sender: &n.sockets[process]})
	}
	n.changeMap(func(m *clustermap.Map) {
		for index := range m.Shards {
			m.Shards[index].Configs = []clustermap.Config{{Epoch: 1, Replicas: replicas, IsActive: true}}
		}
	})
	return n
}

// runIteration times handleEvents and the end of the iteration, and then the tasks apart.
func (n *pathNode) runIteration(handleEvents func()) {
	start := time.Now()
	handleEvents()
	n.host.Advance(time.Hour)
	n.loopTime, start = n.loopTime+time.Since(start), time.Now()
	n.executor.RunTasks()
	n.taskTime += time.Since(start)
}

func (n *pathNode) readSocket(from clustermap.Incarnation, socket *socketBuffer) {
	for data := socket.data; len(data) > 0; {
		frameType, sizeBytes, _ := wire.ParseHeader(data, wire.MaxPayloadBytes)
		payload, err := wire.VerifyChecksum(frameType, data[wire.HeaderBytes:][:sizeBytes])
		if err == nil {
			err = n.host.HandleFrame(n.host.Peers.Get(from), frameType, payload)
		}
		if err != nil {
			n.Fatal(err)
		}
		data = data[wire.HeaderBytes+sizeBytes:]
	}
	socket.data = socket.data[:0]
}

// appendCreate appends a conditional write to one of a node's 670,000 accounts, which have a Zipf distribution.
// A third of the keys are in time order, and the others random.
func appendCreate(dst []byte, random *rand.Rand, number int, value []byte) []byte {
	const accountCount, exponent = 670_000, 1 - 0.99
	rank := uint64(math.Pow(1+random.Float64()*(math.Pow(accountCount, exponent)-1), 1/exponent))
	operation := record.Operation{
		Collection: []byte("posts"), Key: fmt.Appendf(nil, "%013d", number), Value: value, IfAbsent: true,
	}
	if kind := random.IntN(3); kind > 0 {
		operation.Collection = []byte([]string{"follows", "likes"}[kind-1])
		operation.Key = fmt.Appendf(nil, "did:plc:%016x%08x", random.Uint64(), number)
	}
	return record.AppendOperation(record.AppendWriteHeader(dst, &record.WriteHeader{
		ID:      newRequestID(testTimeMs+int64(number/pathBatchCount), uint32(number)),
		Account: fmt.Appendf(nil, "did:plc:%016x%08x", rank*0x9e3779b97f4a7c15, rank), OperationCount: 1,
	}), &operation)
}

// useHugePages gives the heap huge pages, as a node does.
func useHugePages(b *testing.B) {
	parts := make([][]byte, 96)
	for index := range parts {
		parts[index] = make([]byte, 16<<20)
		_ = syscall.Madvise(parts[index], syscall.MADV_HUGEPAGE) // It is only a hint.
		for offset := 0; offset < len(parts[index]); offset += 4 << 10 {
			parts[index][offset] = 1
		}
	}
	runtime.KeepAlive(parts)
	previousPercent := debug.SetGCPercent(-1)
	b.Cleanup(func() { debug.SetGCPercent(previousPercent) })
}

// BenchmarkWritePath measures a conditional write of 1 KB on each of its replicas, from its frame to its reply.
// It leaves out system calls, flushes, tables and garbage collection.
// A node's loop does the work of all three roles.
func BenchmarkWritePath(b *testing.B) {
	useHugePages(b)
	durations := map[string]time.Duration{}
	for b.Loop() {
		runtime.GC()
		owner := newPathNode(b, processes{1, 2, 3})
		successor, follower := newPathNode(b, processes{3, 1, 2}), newPathNode(b, processes{2, 3, 1})
		var shardIDs []record.ShardID
		for id := range record.ShardID(pathShardCount) {
			shardIDs = append(shardIDs, id)
		}
		successor.host.PrepareTakeovers(nil, shardIDs)
		random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, pathValueBytes)
		var writes [pathBatchCount][]byte
		var client socketBuffer
		for iteration := range pathIterationCount + 1 {
			for index := range writes {
				writes[index] = appendCreate(writes[index][:0], random, iteration*pathBatchCount+index, value)
			}
			for _, n := range []*pathNode{owner, successor, follower} {
				n.executor.Time += pathBatchDuration
			}
			owner.runIteration(func() {
				owner.readSocket(2, &successor.sockets[3])
				owner.readSocket(3, &follower.sockets[2])
				for _, write := range writes {
					owner.host.HandleRequest(Call{Client: &client, IsWrite: true}, write)
				}
			})
			successor.runIteration(func() { successor.readSocket(3, &owner.sockets[2]) })
			follower.runIteration(func() { follower.readSocket(2, &owner.sockets[3]) })
			client.data = client.data[:0]
		}
		if count := owner.host.Stats.WriteResults[record.CodeOK]; count != pathIterationCount*pathBatchCount {
			b.Fatalf("%d writes succeeded, expected %d", count, pathIterationCount*pathBatchCount)
		}
		durations["owner"] += owner.loopTime
		durations["successor"] += successor.loopTime
		durations["follower"] += follower.loopTime
		durations["tasks"] += owner.taskTime + successor.taskTime + follower.taskTime
	}
	for role, duration := range durations {
		b.ReportMetric(float64(duration)/float64(b.N*pathIterationCount*pathBatchCount), role+"-ns/write")
	}
}
