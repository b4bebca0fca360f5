package logstream

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task"
)

func TestConcurrentReadsShareWindow(t *testing.T) {
	t.Run("whole segments", func(t *testing.T) { checkSharedWindow(t, true, 2) })
	t.Run("fragments", func(t *testing.T) { checkSharedWindow(t, false, minParallelReads) })
}

// checkSharedWindow runs several reads through a window of two segments.
func checkSharedWindow(t *testing.T, isVersion1 bool, maxGetCount int32) {
	const segmentCount, readCount = 20, 3
	f := newFixture(t)
	f.bodyBytes = 1000
	f.flush(make([]record.ShardID, segmentCount)...)
	f.flush(1)
	if isVersion1 {
		f.convertToVersion1()
	}
	window := &Window{LimitBytes: 2400}
	var runningCount atomic.Int32
	f.readerStore.beforeRequest = func(method, key string) {
		// Every read also fetches the last header, for its extents.
		if _, sequence, isSlot := ParseSlotKey(key); method == "GET" && isSlot && sequence < segmentCount {
			if count := runningCount.Add(1); count > maxGetCount {
				t.Errorf("%d GETs run at once, expected at most %d", count, maxGetCount)
			}
			time.Sleep(time.Millisecond)
			runningCount.Add(-1)
		}
	}
	stream := Stream{Client: bucket.Client{Store: &f.readerStore, Runtime: task.Goroutines{}}, ID: testStreamID}
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() {
			contents, err := stream.Read(t.Context(), &Request{Shards: []record.ShardID{0}, Window: window})
			if err != nil || len(contents.Logs[0].Fragments) != segmentCount {
				t.Errorf("got %+v and error %v, expected %d fragments", contents, err, segmentCount)
			}
		})
	}
	reads.Wait()
}

func TestCancelledReadSealsButDownloadsNoMore(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 0, 0, 1)
	request := &Request{Shards: []record.ShardID{0}, ShouldSeal: true, Window: &Window{}}
	request.IsCancelled.Store(true)
	f.readerStore.beforeRequest = func(_, key string) {
		if strings.HasSuffix(key, getSlotKey(testStreamID, 1)) {
			t.Error("a cancelled read downloaded a segment")
		}
	}
	if _, err := f.reader.Read(t.Context(), request); !errors.Is(err, context.Canceled) {
		t.Errorf("got error %v, expected %v", err, context.Canceled)
	}
	if isSealed, err := f.reader.HasSeal(t.Context()); err != nil || !isSealed {
		t.Errorf("isSealed is %v, and the error %v", isSealed, err)
	}
	isFree := false
	request.Window.queue.Acquire(1, func() { isFree = true })
	if !isFree {
		t.Error("the cancelled read still holds the window")
	}
}

// failingStore fails every GET of one key, and closes hasFailed at the first.
type failingStore struct {
	bucket.Store
	key       string
	once      sync.Once
	hasFailed chan struct{}
}

func (s *failingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if key != s.key {
		return s.Store.Get(ctx, key, byteRange)
	}
	s.once.Do(func() { close(s.hasFailed) })
	return bucket.Object{}, errors.New("injected failure")
}

func TestFailingReadBlocksNoOtherAndCanBeCancelled(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 1, 1, 2)
	store := &failingStore{Store: f.store, key: getSlotKey(testStreamID, 0), hasFailed: make(chan struct{})}
	stream := Stream{Client: bucket.Client{Store: store, Runtime: task.Goroutines{}}, ID: testStreamID}
	window := &Window{}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	failing, result := &Request{Shards: []record.ShardID{0}, Window: window}, make(chan error)
	go func() {
		_, err := stream.Read(ctx, failing)
		result <- err
	}()
	<-store.hasFailed
	if contents, err := stream.Read(ctx, &Request{Shards: []record.ShardID{1}, Window: window}); err != nil ||
		len(contents.Logs[1].Fragments) != 2 {
		t.Errorf("got %+v and error %v, expected 2 fragments", contents, err)
	}
	failing.IsCancelled.Store(true)
	if err := <-result; err == nil || ctx.Err() != nil {
		t.Errorf("the cancelled read returned %v, with the context's error %v", err, ctx.Err())
	}
}

func TestEntriesOutliveReusedBuffers(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 0, 0)
	var buffers [][]byte
	stream := Stream{
		Client: bucket.Client{Store: recordingStore{f.store, &buffers}, Runtime: &f.executor}, ID: testStreamID,
	}
	contents, err := stream.Read(t.Context(), &Request{Shards: []record.ShardID{0}, Window: &Window{}})
	if err != nil {
		t.Fatal(err)
	}
	for _, buffer := range buffers {
		clear(buffer)
	}
	f.expectIndexes(contents, 0, 1, 2, 3)
}

// recordingStore keeps the buffers that its GETs return.
type recordingStore struct {
	bucket.Store
	buffers *[][]byte
}

func (s recordingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	object, err := s.Store.Get(ctx, key, byteRange)
	*s.buffers = append(*s.buffers, object.Data)
	return object, err
}
