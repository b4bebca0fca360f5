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
	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/task"
)

func TestConcurrentReadsShareWindow(t *testing.T) {
	const segmentCount, readCount, windowSegmentCount = 20, 3, 2
	f := newFixture(t)
	f.flush(make([]record.ShardID, segmentCount)...)
	f.flush(1)
	objects, err := f.store.List(t.Context(), KeyPrefix)
	if err != nil {
		t.Fatal(err)
	}
	window := &Window{LimitBytes: windowSegmentCount * objects[0].SizeBytes}
	var runningCount atomic.Int32
	f.readerStore.beforeRequest = func(method, key string) {
		// Every read also fetches the last segment, for its extents.
		if _, sequence, isSlot := ParseSlotKey(key); method == "GET" && isSlot && sequence < segmentCount {
			if count := runningCount.Add(1); count > windowSegmentCount {
				t.Errorf("%d segments are downloaded at once, expected at most %d", count, windowSegmentCount)
			}
			time.Sleep(time.Millisecond)
			runningCount.Add(-1)
		}
	}
	stream := Stream{bucket.Client{Store: &f.readerStore, Runtime: task.Goroutines{}}, testStreamID}
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() {
			contents, err := stream.Read(t.Context(), &Request{Shards: []record.ShardID{0}, Window: window})
			if err != nil || len(contents.Logs[0].Runs) != segmentCount {
				t.Errorf("got %+v and error %v, expected %d runs", contents, err, segmentCount)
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
	if isSealed, err := f.reader.HasSeal(t.Context()); err != nil || !isSealed || request.Window.usedBytes.Load() != 0 {
		t.Errorf("isSealed is %v, the error %v, and %d bytes of the window are in use", isSealed, err, request.Window.usedBytes.Load())
	}
}
