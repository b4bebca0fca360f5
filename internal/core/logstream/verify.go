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
	// Verify opens up to verifyStreamCount streams at once, and downloads up to verifyObjectCount
	// objects of each and verifyBufferBytes of all.
	verifyStreamCount = 64
	verifyObjectCount = 64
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

// Verify reads the flushed segments and the relocated logs of every stream, or those that onlyShard needs
// unless it is nil. It changes nothing. An error means that the bucket could not be read.
func Verify(ctx context.Context, client bucket.Client, onlyShard *record.ShardID) (Report, error) {
	streams, err := listStreams(ctx, client)
	if err != nil {
		return Report{}, err
	}
	report := Report{Streams: make([]Summary, len(streams))}
	for _, stream := range streams {
		report.ObjectCount += len(stream.objects)
	}
	results, window := make([][]error, len(streams)), &Window{LimitBytes: verifyBufferBytes}
	err = client.Runtime.RunParallel(ctx, len(streams), verifyStreamCount, func(ctx context.Context, index int) error {
		report.Streams[index], results[index] = streams[index].verify(ctx, onlyShard, window)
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

// verify returns the result of reading each object, or that of opening the stream if that fails.
func (s Stream) verify(ctx context.Context, onlyShard *record.ShardID, window *Window) (Summary, []error) {
	found, err := s.open(ctx, false)
	if err != nil {
		return Summary{}, []error{err}
	}
	var parts []part
	for sequence := found.bound.sequence; sequence < found.end; sequence++ {
		if onlyShard == nil || slices.ContainsFunc(found.extents,
			func(extent Extent) bool { return extent.Shard == *onlyShard && extent.contains(sequence) }) {
			parts = append(parts, part{sequence: sequence, sizeBytes: found.getSegmentBytes(sequence)})
		}
	}
	for _, kept := range found.bound.relocatedLogs {
		if onlyShard == nil || kept.shard == *onlyShard {
			parts = append(parts, part{relocatedLog: &kept, sizeBytes: kept.sizeBytes})
		}
	}
	results, request := make([]error, len(parts)), &Request{Window: window}
	err = s.Client.Runtime.RunParallel(ctx, len(parts), verifyObjectCount, func(ctx context.Context, index int) error {
		results[index] = s.runWindowed(ctx, request, parts[index].sizeBytes,
			func(ctx context.Context, windowed Stream) error {
				return windowed.readPart(ctx, &parts[index], func(ShardFragment, error) {})
			})
		return ctx.Err()
	})
	return Summary{s.ID, found.extents, found.bound.floors}, append(results, err)
}
