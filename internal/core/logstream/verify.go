package logstream

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// Verify opens up to verifyStreamCount streams at once, and downloads up to verifyBufferBytes.
	verifyStreamCount = 64
	verifyBufferBytes = 256 << 20
)

// Report is the result of Verify.
type Report struct {
	ObjectCount int
	// Problems are the missing and damaged objects.
	Problems []error
	// Streams describes those whose end is known.
	Streams []Summary
}

// Summary says what a stream holds, and what it has dropped.
type Summary struct {
	ID      clustermap.Incarnation
	Extents []Extent
	Floors  Floors
}

// Verify reads the flushed segments of every stream, or those that onlyShard needs unless it is nil.
// It changes nothing. An error means that the bucket could not be read.
func Verify(ctx context.Context, client bucket.Client, onlyShard *record.ShardID) (Report, error) {
	objects, err := client.List(ctx, KeyPrefix)
	if err != nil {
		return Report{}, err
	}
	var streams []clustermap.Incarnation
	for _, object := range objects {
		if stream, _, ok := parseKey(object.Key); ok {
			streams = append(streams, stream)
		}
	}
	streams = slices.Compact(streams)
	report := Report{ObjectCount: len(objects), Streams: make([]Summary, len(streams))}
	results, window := make([][]error, len(streams)), &Window{LimitBytes: verifyBufferBytes}
	err = client.Runtime.RunParallel(ctx, len(streams), verifyStreamCount, func(ctx context.Context, index int) error {
		report.Streams[index], results[index] = Stream{client, streams[index]}.verify(ctx, onlyShard, window)
		return nil
	})
	for _, result := range slices.Concat(results...) {
		if _, isCorrupt := errors.AsType[*record.Error](result); isCorrupt {
			report.Problems = append(report.Problems, result)
		} else if err == nil && !errors.Is(result, errCollected) {
			err = result
		}
	}
	report.Streams = slices.DeleteFunc(report.Streams, func(summary Summary) bool { return summary.ID == 0 })
	return report, err
}

// verify returns the result of reading each segment, or that of opening the stream if that fails.
func (s Stream) verify(ctx context.Context, onlyShard *record.ShardID, window *Window) (Summary, []error) {
	found, extents, err := s.open(ctx, false)
	if err != nil {
		return Summary{}, []error{err}
	}
	// open has read the last segment.
	results, runtime := make([]error, max(len(found.segmentBytes)-1, 0)), s.Client.Runtime
	err = runtime.RunParallel(ctx, len(results), maxParallelReads, func(ctx context.Context, index int) error {
		sequence := found.bound + Sequence(index)
		if onlyShard != nil && !slices.ContainsFunc(extents, func(extent Extent) bool {
			return extent.Shard == *onlyShard && extent.First <= sequence && sequence <= extent.Last
		}) {
			return nil
		}
		return window.run(ctx, runtime, found.segmentBytes[index], func() bool { return false }, func() error {
			_, results[index] = s.readSegment(ctx, sequence)
			return nil
		})
	})
	return Summary{s.ID, extents, found.floors}, append(results, err)
}
