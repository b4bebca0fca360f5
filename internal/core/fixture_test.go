package core

import (
	"log/slog"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const (
	processCount = 6
	testTimeMs   = 1_800_000_000_000
)

// The roles of process 1, by shard.
const (
	ownedShard = iota
	followedShard
	recoveringShard
	witnessedShard
	testShardCount
)

type processes = [3]clustermap.Incarnation

// fixture is the Core of process 1, the controller, and its Network. The test plays processes 2 to 6.
type fixture struct {
	testing.TB
	executor tasktest.Executor
	core     *Core
	senders  [processCount + 1]wiretest.Recorder
	client   wiretest.Recorder
	exitErrs []error
}

func (*fixture) Dial(clustermap.Incarnation, string)  {}
func (*fixture) Probe(clustermap.Incarnation, string) {}
func (*fixture) Disconnect(clustermap.Incarnation)    {}

func newMap() *clustermap.Map {
	newShard := func(replicas, witnesses processes) clustermap.Shard {
		return clustermap.Shard{
			Configs:      []clustermap.Config{{Epoch: 1, Replicas: replicas, Witnesses: witnesses, IsActive: true}},
			DurableEpoch: 1,
		}
	}
	m := &clustermap.Map{ClusterVersion: clusterversion.Newest, ClusterID: "cluster",
		Version: 1, Controller: 1, IsInSync: true, Shards: []clustermap.Shard{
			ownedShard:      newShard(processes{1, 2, 3}, processes{4, 5, 6}),
			followedShard:   newShard(processes{2, 1, 3}, processes{4, 5, 6}),
			recoveringShard: newShard(processes{2, 3, 4}, processes{}),
			witnessedShard:  newShard(processes{2, 3, 4}, processes{1, 5, 6}),
		}}
	recovering := &m.Shards[recoveringShard]
	recovering.Configs = append(recovering.Configs,
		clustermap.Config{Epoch: 2, Replicas: processes{1, 2, 3}, IsActive: true})
	for process := clustermap.Incarnation(1); process <= processCount; process++ {
		name := string(rune('0' + process))
		m.Members = append(m.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: "n" + name, Rack: name, Feed: name, Endpoint: name},
		})
	}
	m.IndexMembers()
	return m
}

func newFixture(t testing.TB) *fixture {
	f, store := &fixture{TB: t, executor: tasktest.Executor{Time: time.Second}}, memstore.New()
	initial, err := clustermap.Swap(t.Context(), bucket.Client{Store: store, Runtime: &f.executor}, newMap(), "")
	if err != nil {
		t.Fatal(err)
	}
	f.core = New(Config{
		Identity: initial.Members[0].Identity, Executor: &f.executor, Store: store, Network: f,
		GetLogTiming: func(time.Duration) (_, _ time.Duration) { return 0, 0 },
		Limits: replica.Limits{
			BufferBytes: 1 << 20, FollowerLogBytes: 1 << 20, SegmentBytes: 1 << 18, MaxResendBytes: 1 << 18,
			TransferBytes: 1 << 18,
		},
		GetWallTimeMs: func() int64 { return testTimeMs }, GetBucketTimeMs: func() int64 { return 0 },
		OnExit: func(err error) { f.exitErrs = append(f.exitErrs, err) }, Logger: slog.New(slog.DiscardHandler),
	}, initial)
	for process := clustermap.Incarnation(2); process <= processCount; process++ {
		f.core.HandleConnected(process, &f.senders[process])
	}
	f.advance(0)
	return f
}

// advance runs the timers and tasks of duration, unless the process exits first.
func (f *fixture) advance(duration time.Duration) {
	for end := f.executor.Time + duration; len(f.exitErrs) == 0; f.executor.Time += tickInterval {
		f.core.Advance()
		f.executor.RunTasks()
		if f.executor.Time >= end {
			return
		}
	}
}

func (f *fixture) sendRequest(frameType wire.FrameType, body []byte) error {
	return f.core.HandleClientFrame(&f.client, frameType, append(codec.AppendUint64(nil, 7), body...))
}

// takeCodes returns the result of each reply to the client.
func (f *fixture) takeCodes() (codes []record.Code) {
	f.Helper()
	for _, frame := range f.client.TakeFrames() {
		if _, err := wire.ParseReply(frame.Payload); err != nil || frame.Type != wire.FrameReply {
			f.Fatalf("frame type %d is not a reply: %v", frame.Type, err)
		}
		codes = append(codes, record.Code(frame.Payload[8]))
	}
	return codes
}

// encodeMapFrame returns the payload of a FrameMap with the version after newMap.
func encodeMapFrame(change func(*clustermap.Map)) []byte {
	m := newMap()
	m.Version++
	change(m)
	return append(codec.AppendBytes(codec.AppendUint64(nil, m.Version), "etag"), clustermap.Encode(m)...)
}

// encodeWrite returns a conditional put to an account of shard.
func encodeWrite(shard record.ShardID) []byte {
	header := record.WriteHeader{Account: findAccount(shard), OperationCount: 1}
	for index := range 6 {
		header.ID[5-index] = byte(int64(testTimeMs) >> (8 * index))
	}
	header.ID[6], header.ID[8] = 0x70, 0x80
	return record.AppendOperation(record.AppendWriteHeader(nil, &header),
		&record.Operation{Collection: []byte("c"), Key: []byte("k"), Value: []byte("v"), IfAbsent: true})
}

func findAccount(shard record.ShardID) []byte {
	account := []byte("a")
	for record.SelectShard(record.HashAccount(account), testShardCount) != shard {
		account[0]++
	}
	return account
}
