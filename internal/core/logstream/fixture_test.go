package logstream

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

const (
	testShardCount = 3
	testStreamID   = 0xabc
)

// hookedStore calls beforeRequest, if set, so that a test can run the writer between two requests.
type hookedStore struct {
	bucket.Store
	beforeRequest       func(method, key string)
	getCount, readBytes atomic.Int64
}

func (s *hookedStore) callHook(method, key string) {
	if s.beforeRequest != nil {
		s.beforeRequest(method, key)
	}
}

func (s *hookedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.callHook("GET", key)
	object, err := s.Store.Get(ctx, key, byteRange)
	s.getCount.Add(1)
	s.readBytes.Add(int64(len(object.Data)))
	return object, err
}

func (s *hookedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	s.callHook("PUT", key)
	return s.Store.Put(ctx, key, data, expectedETag)
}

func (s *hookedStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	s.callHook("LIST", prefix)
	return s.Store.List(ctx, prefix)
}

// fixture is a Writer, and another process's view of its stream.
type fixture struct {
	*testing.T
	store         *memstore.Store
	executor      tasktest.Executor
	writer        *Writer
	readerStore   hookedStore
	reader        Stream
	fatalErr      error
	checkpointAge time.Duration
	bodyBytes     int
	// Each shard has one entry in each of its segments. The arrays hold log indexes.
	submitted, flushed, released [testShardCount]uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, store: memstore.New()}
	f.readerStore.Store = f.store
	f.reader = Stream{Client: bucket.Client{Store: &f.readerStore, Runtime: &f.executor}, ID: testStreamID}
	f.writer = NewWriter(WriterConfig{
		Stream: Stream{
			Client: bucket.Client{Store: f.store, Runtime: &f.executor}, ID: testStreamID,
		}, ShardCount: testShardCount, GetExpiry: f.getExpiry,
		OnFatal: func(err error) { f.fatalErr = err }, Logger: slog.New(slog.DiscardHandler),
	}, &f.executor)
	return f
}

// getExpiry has manifests whose checkpoints are the released indexes.
func (f *fixture) getExpiry() Expiry {
	return Expiry{NowMs: f.executor.Time.Milliseconds() + 1, CheckpointAge: f.checkpointAge,
		ReadCheckpoint: func(_ context.Context, shard record.ShardID) (record.Position, error) {
			return newPosition(f.released[shard]), nil
		}}
}

func newPosition(index uint64) record.Position { return record.Position{Epoch: 1, Index: index} }

// submit spawns the PUT of a segment with the next entry of each of shards.
func (f *fixture) submit(shards ...record.ShardID) {
	var batch Batch
	for _, shard := range shards {
		f.submitted[shard]++
		index := f.submitted[shard]
		fragment := record.Fragment{
			Previous: newPosition(index - 1),
			Entries:  []record.Entry{record.NewEntry(newPosition(index), record.EntryStart, make([]byte, f.bodyBytes))},
		}
		batch.Fragments, batch.DurablePoints = append(batch.Fragments, ShardFragment{shard, fragment}),
			append(batch.DurablePoints, newPosition(f.flushed[shard]))
	}
	submitted := f.submitted
	batch.OnFlushed = func() { f.flushed = submitted }
	f.writer.Submit(batch)
}

// flushAllShards stores segmentCount segments, each with an entry of every shard.
func (f *fixture) flushAllShards(segmentCount int) {
	for range segmentCount {
		f.submit(0, 1, 2)
		f.executor.RunTasks()
	}
}

var version1Format = codec.Format{Magic: segmentFormat.Magic, Version: 1}

// convertToVersion1 replaces each segment by its form in format version 1.
func (f *fixture) convertToVersion1() {
	for sequence := range f.writer.flushedCount {
		f.damage(getSlotKey(testStreamID, sequence), func(data []byte) []byte {
			segment, _ := DecodeSegment(data)
			payload := codec.AppendUvarint(codec.AppendUint64(nil, testStreamID), uint64(sequence))
			payload = codec.AppendUvarint(codec.AppendUvarint(payload, uint64(segment.FlushedCount)),
				uint64(len(segment.Extents)))
			for _, extent := range segment.Extents {
				payload = codec.AppendUvarint(codec.AppendUvarint(payload, uint64(extent.Shard)), uint64(extent.First))
				payload = record.AppendPosition(record.AppendPosition(
					codec.AppendUvarint(payload, uint64(extent.Last)), extent.End), extent.Durable)
			}
			payload = codec.AppendUvarint(payload, uint64(len(segment.Fragments)))
			for _, fragment := range segment.Fragments {
				payload = record.AppendFragment(codec.AppendUvarint(payload, uint64(fragment.Shard)), fragment.Fragment)
			}
			return wrapPayload(version1Format, payload)
		})
	}
}

// flush stores one segment for each of shards.
func (f *fixture) flush(shards ...record.ShardID) {
	for _, shard := range shards {
		f.submit(shard)
		f.executor.RunTasks()
	}
}

// release reports a checkpoint of shard through index, and spawns any deletion that it allows.
func (f *fixture) release(shard record.ShardID, index uint64) {
	f.released[shard] = index
	f.writer.Release(shard, newPosition(index))
	f.advance(time.Second)
}

// advance spawns any trim that is due after duration.
func (f *fixture) advance(duration time.Duration) {
	f.executor.Time += duration
	f.writer.Tick()
}

func (f *fixture) sealCleanly() {
	f.writer.SealCleanly(func(err error) { f.fatalErr = err })
	f.executor.RunTasks()
}

func (f *fixture) read(shouldSeal bool) (Contents, error) {
	return f.reader.Read(f.Context(), &Request{
		Shards: []record.ShardID{0, 1, 2}, ShouldSeal: shouldSeal, Window: &Window{},
	})
}

func (f *fixture) mustRead(shouldSeal bool) Contents {
	f.Helper()
	contents, err := f.read(shouldSeal)
	if err != nil {
		f.Fatal(err)
	}
	return contents
}

func listIndexes(contents Contents, shard record.ShardID) (indexes []uint64) {
	if log := contents.Logs[shard]; log != nil {
		for _, fragment := range log.Fragments {
			indexes = append(indexes, fragment.End().Index)
		}
	}
	return indexes
}

func (f *fixture) expectIndexes(contents Contents, shard record.ShardID, expected ...uint64) {
	f.Helper()
	if actual := listIndexes(contents, shard); !slices.Equal(actual, expected) {
		f.Errorf("shard %d has entries %v, expected %v", shard, actual, expected)
	}
}

func (f *fixture) expectSlots(expected ...Sequence) {
	f.Helper()
	var actual []Sequence
	objects, _ := f.store.List(f.Context(), getStreamPrefix(testStreamID)+"log/")
	for _, object := range objects {
		_, sequence, _ := ParseSlotKey(object.Key)
		actual = append(actual, sequence)
	}
	if !slices.Equal(actual, expected) {
		f.Errorf("the stream has slots %v, expected %v", actual, expected)
	}
}

// damage replaces an object with the result of change, or deletes it if that is nil.
func (f *fixture) damage(key string, change func([]byte) []byte) {
	f.Helper()
	object, err := f.store.Get(f.Context(), key, bucket.Range{})
	if data := change(object.Data); err == nil && data == nil {
		err = f.store.Delete(f.Context(), []string{key})
	} else if err == nil {
		_, err = f.store.Put(f.Context(), key, data, object.ETag)
	}
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expectCorruption(err error, key string) {
	f.Helper()
	if !errors.Is(err, &record.Error{Code: record.CodeDataCorrupt}) || !strings.Contains(err.Error(), key) {
		f.Errorf("got error %v, expected data_corrupt that names %s", err, key)
	}
}
