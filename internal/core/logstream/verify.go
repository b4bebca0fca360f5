package logstream

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Verify reads every flushed segment of every stream, and changes nothing. It returns the missing
// and damaged objects as problems, and a failure to read the bucket as err.
func Verify(ctx context.Context, client bucket.Client) (objectCount int, problems []error, err error) {
	objects, err := client.List(ctx, KeyPrefix)
	if err != nil {
		return 0, nil, err
	}
	var streams []clustermap.Incarnation
	for _, object := range objects {
		if stream, _, ok := ParseSlotKey(object.Key); ok {
			streams = append(streams, stream)
		}
	}
	streams = slices.Compact(streams)
	results := make([][]error, len(streams))
	err = client.Runtime.RunParallel(ctx, len(streams), 8, func(ctx context.Context, index int) error {
		results[index] = Stream{client, streams[index]}.verify(ctx)
		return nil
	})
	for _, result := range slices.Concat(results...) {
		if _, isCorrupt := errors.AsType[*record.Error](result); isCorrupt {
			problems = append(problems, result)
		} else if err == nil && !errors.Is(result, errCollected) {
			err = result
		}
	}
	return len(objects), problems, err
}

// verify returns the result of reading each segment.
func (s Stream) verify(ctx context.Context) []error {
	found, err := s.findLayout(ctx)
	results := make([]error, found.end-found.bound)
	parallelErr := s.Client.Runtime.RunParallel(ctx, len(results), 16, func(ctx context.Context, index int) error {
		_, results[index] = s.readSegment(ctx, found.bound+Sequence(index))
		return nil
	})
	return append(results, err, parallelErr)
}
