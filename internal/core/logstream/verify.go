package logstream

import (
	"context"
	"errors"
	"fmt"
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
	// A longer gap, such as all that was collected below a lost bound, is reported as one range.
	maxNamedGapCount = 100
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

// Verify reads the flushed segments and the relocated logs of every stream, or those that shards need
// unless it is nil. It changes nothing. An error means that the bucket could not be read.
func Verify(ctx context.Context, client bucket.Client, shards []record.ShardID) (Report, error) {
	streams, err := listStreams(ctx, client, KeyPrefix)
	if err != nil {
		return Report{}, err
	}
	report := Report{Streams: make([]Summary, len(streams))}
	for _, stream := range streams {
		report.ObjectCount += len(stream.objects)
	}
	results, window := make([][]error, len(streams)), &Window{LimitBytes: verifyBufferBytes}
	err = client.Runtime.RunParallel(ctx, len(streams), verifyStreamCount, func(ctx context.Context, index int) error {
		report.Streams[index], results[index] = streams[index].verify(ctx, shards, window)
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

// verify returns the result of reading each object. The summary is empty if damage hides the stream's end.
func (s *listedStream) verify(ctx context.Context, shards []record.ShardID, window *Window) (Summary, []error) {
	found, err := s.open(ctx, false)
	if record.IsCorruption(err) {
		isRepeated := func(other error) bool {
			return record.IsCorruption(other) &&
				record.ConvertError(other).ObjectKey == record.ConvertError(err).ObjectKey
		}
		return Summary{}, append([]error{err}, slices.DeleteFunc(s.verifyListed(ctx, shards, window), isRepeated)...)
	}
	if err != nil {
		return Summary{}, []error{err}
	}
	var parts []part
	extents := slices.DeleteFunc(slices.Clone(found.extents),
		func(extent Extent) bool { return !slices.Contains(shards, extent.Shard) })
	for sequence := found.bound.sequence; sequence < found.end; sequence++ {
		if shards == nil || slices.ContainsFunc(extents,
			func(extent Extent) bool { return extent.contains(sequence) }) {
			parts = append(parts, part{sequence: sequence, sizeBytes: found.getSegmentBytes(sequence)})
		}
	}
	results := s.verifyParts(ctx, parts, found.bound, shards, window)
	return Summary{s.ID, found.extents, found.bound.floors}, results
}

// verifyListed is for a stream that cannot be opened. It reads the listed segments, and the absent slots that a
// seal or a later segment proves to have been written.
func (s *listedStream) verifyListed(ctx context.Context, shards []record.ShardID, window *Window) (results []error) {
	bound, _, err := s.readBound(ctx)
	if err != nil && !record.IsCorruption(err) {
		return []error{err}
	}
	bound.merge(lowerBound{relocatedLogs: listRelocatedLogs(s.objects)})
	next, isNextKnown := bound.sequence, err == nil
	writtenCount, err := s.countWrittenSlots(ctx)
	if err != nil {
		return []error{err}
	}
	var parts []part
	for _, object := range s.objects {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if !isSlot || sequence < next {
			continue
		}
		if end := min(sequence, writtenCount); isNextKnown && end > next+maxNamedGapCount {
			results = append(results, record.NewCorruptionError(getSlotKey(s.ID, end-1),
				fmt.Errorf("it is missing, as are all segments from %s on", getSlotKey(s.ID, next))))
		} else if isNextKnown {
			for _, absent := range listSequences(next, end) {
				parts = append(parts, part{sequence: absent})
			}
		}
		if !IsSeal(int(object.SizeBytes)) || sequence < writtenCount {
			parts = append(parts, part{sequence: sequence, sizeBytes: object.SizeBytes})
		} else {
			results = append(results, s.readSeal(ctx, &layout{end: sequence}))
		}
		next, isNextKnown = sequence+1, true
	}
	return append(s.verifyParts(ctx, parts, bound, shards, window), results...)
}

// countWrittenSlots returns the end of the prefix that the last seal or the last intact header proves.
func (s *listedStream) countWrittenSlots(ctx context.Context) (writtenCount Sequence, _ error) {
	hasHeader := false
	for _, object := range slices.Backward(s.objects) {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if isSlot && IsSeal(int(object.SizeBytes)) {
			return max(writtenCount, sequence), nil
		}
		if !isSlot || hasHeader {
			continue
		}
		header, err := s.readHeader(ctx, sequence)
		if err == nil {
			writtenCount, hasHeader = header.FlushedCount, true
		} else if !record.IsCorruption(err) {
			return 0, err
		}
	}
	return writtenCount, nil
}

// verifyParts returns the result of reading each of parts, and each relocated log of bound.
func (s Stream) verifyParts(
	ctx context.Context, parts []part, bound lowerBound, shards []record.ShardID, window *Window,
) []error {
	// Several shards can retain one segment.
	isIncluded := map[string]bool{}
	for _, kept := range bound.relocatedLogs {
		if key := kept.getKey(s.ID); !isIncluded[key] && (shards == nil || slices.Contains(shards, kept.shard)) {
			isIncluded[key] = true
			parts = append(parts, part{relocatedLog: &kept, sizeBytes: kept.sizeBytes})
		}
	}
	results, request := make([]error, len(parts)), &Request{Window: window}
	err := s.Client.Runtime.RunParallel(ctx, len(parts), verifyObjectCount, func(ctx context.Context, index int) error {
		results[index] = s.runWindowed(ctx, request, parts[index].sizeBytes,
			func(ctx context.Context, windowed Stream) error {
				return windowed.readPart(ctx, &parts[index], func(ShardFragment, error) {})
			})
		return ctx.Err()
	})
	return append(results, err)
}
