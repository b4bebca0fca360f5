package replica

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/record/recordtest"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const (
	self            clustermap.Incarnation = 1
	processCount                           = 6
	testBufferBytes                        = 1 << 20
	testTimeMs                             = 1_800_000_000_000
)

type processes = [3]clustermap.Incarnation

// fixture is the Host of process 1. The test plays processes 2 to 6.
type fixture struct {
	testing.TB
	executor tasktest.Executor
	host     *Host
	current  *clustermap.Map
	senders  [processCount + 1]wiretest.Recorder
	client   wiretest.Recorder
	// requestCount makes request IDs unique.
	requestCount uint32
}

func newFixture(t *testing.T, replicas, witnesses processes) *fixture {
	return newShardedFixture(t, 1, replicas, witnesses)
}

// newShardedFixture gives all shards the same configuration.
func newShardedFixture(t testing.TB, shardCount int, replicas, witnesses processes) *fixture {
	f := &fixture{
		TB: t, executor: tasktest.Executor{Time: time.Second},
		current: &clustermap.Map{ClusterVersion: clusterversion.Newest, Shards: make([]clustermap.Shard, shardCount)},
	}
	logger, client := slog.New(slog.DiscardHandler), bucket.Client{Store: memstore.New(), Runtime: &f.executor}
	peers := peer.NewTable(peer.Config{
		GetWallTimeMs: func() int64 { return testTimeMs }, Logger: logger,
		GetRevalidationAge: func() time.Duration { return 0 },
	}, &f.executor, clustermap.Stored{Map: f.current})
	for process := self; process <= processCount; process++ {
		f.current.Members = append(f.current.Members, clustermap.Member{
			Identity: clustermap.Identity{Incarnation: process, ID: process.String()},
		})
		if process != self {
			peers.HandleConnected(process, &f.senders[process])
		}
	}
	f.current.IndexMembers()
	writer := logstream.NewWriter(logstream.WriterConfig{
		Stream: logstream.Stream{Client: client, ID: self}, ShardCount: shardCount,
		OnFatal: func(err error) { t.Error(err) }, Logger: logger,
	}, &f.executor)
	f.host = NewHost(Config{
		Self: self, Executor: &f.executor, Bucket: client, Peers: peers, Stream: writer, Logger: logger,
		Engine: storage.NewEngine(storage.Config{}, &f.executor, client),
		Limits: Limits{
			BufferBytes: testBufferBytes, FollowerLogBytes: 1 << 30, SegmentBytes: 1 << 30, MaxResendBytes: 1 << 20,
			TransferBytes: 1 << 20,
		},
	}, shardCount)
	f.beginEpoch(replicas, witnesses)
	return f
}

func (f *fixture) changeMap(change func(*clustermap.Map)) {
	f.current = f.current.Clone()
	change(f.current)
	f.host.AdoptMap(f.current)
	f.advance(0)
}

func (f *fixture) beginEpoch(replicas, witnesses processes) {
	f.changeMap(func(m *clustermap.Map) {
		for index := range m.Shards {
			shard := &m.Shards[index]
			config := clustermap.Config{
				Epoch: shard.Current().Epoch + 1, Replicas: replicas, Witnesses: witnesses, IsActive: true,
			}
			shard.Configs = append(slices.Clone(shard.Configs), config)
		}
	})
}

// advance runs the timers after duration. It runs no task, so nothing reaches the bucket.
func (f *fixture) advance(duration time.Duration) {
	f.executor.Time += duration
	f.host.Tick(testTimeMs)
	f.host.Advance(time.Hour)
}

func (f *fixture) getHeader() protocol.Header {
	return protocol.Header{Shard: 0, Epoch: f.current.Shards[0].Current().Epoch}
}

func (f *fixture) receive(
	from clustermap.Incarnation, frameType wire.FrameType, message interface{ AppendTo([]byte) []byte },
) {
	f.Helper()
	if err := f.host.HandleFrame(f.host.Peers.Get(from), frameType, message.AppendTo(nil)); err != nil {
		f.Fatal(err)
	}
	f.host.Advance(time.Hour)
}

// takeLast discards the frames to a process, and returns the last of frameType, after its header, or nil.
func (f *fixture) takeLast(to clustermap.Incarnation, frameType wire.FrameType) (last *codec.Decoder) {
	for _, frame := range f.senders[to].TakeFrames() {
		if frame.Type == frameType {
			last = new(codec.NewDecoder(frame.Payload))
			if frameType != wire.FrameConfirm && frameType != wire.FrameConfirmReply {
				protocol.ReadHeader(last)
			}
		}
	}
	return last
}

// acknowledge accepts, as follower, all that the owner has sent to it.
func (f *fixture) acknowledge(follower clustermap.Incarnation) {
	f.Helper()
	d := f.takeLast(follower, wire.FrameAppend)
	if d == nil {
		f.Fatalf("no append was sent to process %d", follower)
	}
	message := protocol.ReadAppend(d, nil)
	f.receive(follower, wire.FrameAppendReply, &protocol.AppendReply{
		Header: f.getHeader(), Round: message.Round, IsAccepted: true, End: message.Fragment.End(),
	})
}

// confirm answers the last request for a confirmation that was sent to process.
func (f *fixture) confirm(process clustermap.Incarnation) {
	f.Helper()
	d := f.takeLast(process, wire.FrameConfirm)
	if d == nil {
		f.Fatalf("process %d was asked for no confirmation", process)
	}
	f.receive(process, wire.FrameConfirmReply, new(protocol.ReadConfirmation(d)))
}

func newRequestID(timeMs int64, counter uint32) (id record.RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 1<<63|uint64(counter))
	return id
}

func (f *fixture) encodeWrite(account string, valueBytes int) []byte {
	return f.encodeWriteAt(testTimeMs, account, valueBytes)
}

func (f *fixture) encodeWriteAt(timeMs int64, account string, valueBytes int) []byte {
	f.requestCount++
	write := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: newRequestID(timeMs, f.requestCount), Account: []byte(account), OperationCount: 1,
	})
	return record.AppendOperation(write, &record.Operation{
		Collection: []byte("c"), Key: []byte("k"), Value: make([]byte, valueBytes),
	})
}

// encodeLargestBatch returns a write of record.MaxOperationCount empty records.
func (f *fixture) encodeLargestBatch(account string) []byte {
	f.requestCount++
	write := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: newRequestID(testTimeMs, f.requestCount), Account: []byte(account),
		OperationCount: record.MaxOperationCount,
	})
	for index := range record.MaxOperationCount {
		write = record.AppendOperation(write, &record.Operation{
			Collection: []byte("c"), Key: fmt.Appendf(nil, "%04d", index),
		})
	}
	return write
}

func (f *fixture) sendWrite(encoded []byte) {
	f.host.HandleRequest(Call{Client: &f.client, IsWrite: true}, encoded)
	f.host.Advance(time.Hour)
}

func (f *fixture) sendRead(account string) {
	f.host.HandleRequest(Call{Client: &f.client},
		record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte(account)}))
	f.host.Advance(time.Hour)
}

func (f *fixture) takeReplies() (codes []record.Code) {
	for _, frame := range f.client.TakeFrames() {
		codes = append(codes, record.Code(frame.Payload[8]))
	}
	return codes
}

func (f *fixture) expectReplies(expected ...record.Code) {
	f.Helper()
	if actual := f.takeReplies(); !slices.Equal(actual, expected) {
		f.Fatalf("the client got %v, expected %v", actual, expected)
	}
}

func (f *fixture) expectLogEnd(expected record.Position) {
	f.Helper()
	if actual := f.host.shards[0].log.End(); actual != expected {
		f.Fatalf("the log ends at %v, expected %v", actual, expected)
	}
}

var at, newFragment = recordtest.NewPosition, recordtest.NewFragment
