package logstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// summaryStreamCount streams are summarized at once.
	summaryStreamCount = 2 * verifyStreamCount
	// summaryAttemptCount bounds the attempts of each request for a summary, whose stream no shard may need.
	summaryAttemptCount = 3
)

// FindMissingEpochs returns, by shard, the highest epoch in streams that m has not activated. An owner appends only in
// an active epoch, so the map was then rolled back, provided that m was still current after the streams were read.
func FindMissingEpochs(m *clustermap.Map, streams ...Summary) map[record.ShardID]record.Epoch {
	epochs := map[record.ShardID]record.Epoch{}
	addEpoch := func(shard record.ShardID, epoch record.Epoch) {
		if int(shard) >= len(m.Shards) || epoch > m.Shards[shard].LastActive().Epoch {
			epochs[shard] = max(epochs[shard], epoch)
		}
	}
	for _, stream := range streams {
		for shard, floor := range stream.Floors.Positions {
			addEpoch(shard, floor.Epoch)
		}
		for _, extent := range stream.Extents {
			addEpoch(extent.Shard, extent.End.Epoch)
		}
	}
	return epochs
}

// ResolveMap returns m, unless FindMissingEpochs shows that it was rolled back. It then returns the map that a start
// would adopt. Without that evidence, a newer proposal may be that of a running swap, which can still lose.
func ResolveMap(
	ctx context.Context, client bucket.Client, m *clustermap.Map, streams []Summary,
) (*clustermap.Map, error) {
	if len(FindMissingEpochs(m, streams...)) == 0 {
		return m, nil
	}
	proposed, err := clustermap.LoadProposed(ctx, client, m)
	if record.IsCorruption(err) {
		return m, nil // No start applies that proposal, so CheckMap must name the missing epochs.
	}
	return proposed, err
}

// CheckMap returns data_corrupt if FindMissingEpochs finds any.
func CheckMap(m *clustermap.Map, streams ...Summary) error {
	for _, stream := range streams {
		if epochs := FindMissingEpochs(m, stream); len(epochs) > 0 {
			shard := slices.Min(slices.Collect(maps.Keys(epochs)))
			return record.NewCorruptionError(clustermap.Key, fmt.Errorf(
				"it lacks epoch %d of shard %d, which is in %s%v", epochs[shard], shard, KeyPrefix, stream.ID))
		}
	}
	return nil
}

// ReadSummaries describes the streams that have content or a registration, which include those that m omits if it was
// rolled back. The summary of a stream is empty if a damaged or unreadable object hides its end.
func ReadSummaries(ctx context.Context, client bucket.Client, m *clustermap.Map) ([]Summary, error) {
	var registered []clustermap.Incarnation
	var summaries []Summary
	var streams []listedStream
	// A plain copy of a bucket can lack a registration. The listing that shows this is slower, so no read waits for it.
	err := client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 1 {
			streams, err = listStreamsInParallel(ctx, client, EstimateObjectCount(m))
		} else if registered, err = listRegisteredWriters(ctx, client, m); err == nil {
			summaries, err = readSummaries(ctx, client, registered)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	unregistered, err := readSummaries(ctx, client, slices.DeleteFunc(listNonMembers(streams, m),
		func(process clustermap.Incarnation) bool { return slices.Contains(registered, process) }))
	return append(summaries, unregistered...), err
}

// listRegisteredWriters returns the registered processes that may have a stream.
func listRegisteredWriters(
	ctx context.Context, client bucket.Client, m *clustermap.Map,
) ([]clustermap.Incarnation, error) {
	processes, err := clustermap.ListRegistrations(ctx, client)
	if err != nil {
		return nil, err
	}
	// Each failed start leaves a registration without a stream. A listing of all segments excludes those, but takes
	// its pages in sequence.
	if len(processes) > 2*len(m.Members)+summaryStreamCount {
		streams, err := listStreams(ctx, client, KeyPrefix)
		if err != nil {
			return nil, err
		}
		processes = slices.DeleteFunc(processes, func(process clustermap.Incarnation) bool {
			return !slices.ContainsFunc(streams, func(stream listedStream) bool { return stream.ID == process })
		})
	}
	return processes, nil
}

func readSummaries(ctx context.Context, client bucket.Client, processes []clustermap.Incarnation) ([]Summary, error) {
	summaries := make([]Summary, len(processes))
	return summaries, client.Runtime.RunParallel(ctx, len(processes),
		summaryStreamCount, func(ctx context.Context, index int) (err error) {
			summaries[index], err = Stream{Client: client, ID: processes[index]}.readSummary(ctx)
			return err
		})
}

func (s Stream) readSummary(ctx context.Context) (Summary, error) {
	summary, err := s.tryReadSummary(ctx)
	if err == nil || record.IsCorruption(err) {
		return summary, nil
	}
	// The listing has the caller's retries, so an outage of the bucket does not pass for an unreadable object.
	if _, err := s.Client.List(ctx, getStreamPrefix(s.ID)); err != nil {
		return Summary{}, err
	}
	if summary, err = s.tryReadSummary(ctx); errors.Is(err, bucket.ErrOverloaded) {
		return Summary{}, err
	}
	return summary, nil
}

func (s Stream) tryReadSummary(ctx context.Context) (Summary, error) {
	s.Client = s.Client.WithMaxAttempts(summaryAttemptCount)
	found, err := s.findLayout(ctx)
	if err != nil {
		return Summary{}, err
	}
	// A seal names no epoch, so it is not read.
	found.isSealed = false
	if err := s.readEnd(ctx, &found, false); err != nil {
		return Summary{}, err
	}
	return Summary{s.ID, found.extents, found.bound.floors}, nil
}
