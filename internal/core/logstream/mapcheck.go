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
		if int(shard) >= len(m.Shards) || epoch > m.Shards[shard].GetLastActive().Epoch {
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

// CheckStreams returns data_corrupt if a stream has an epoch or a process that the map lacks. m is a version that was
// current before the call.
func CheckStreams(ctx context.Context, client bucket.Client, m *clustermap.Map) error {
	summaries, nonMembers, err := readAllSummaries(ctx, client, m)
	if err != nil {
		return err
	}
	if CheckMap(m, summaries...) != nil {
		// Only a map that is read after the streams has issued all their epochs.
		latest, err := clustermap.LoadDescendant(ctx, client, m)
		if err != nil {
			return err
		} else if err := CheckMap(latest.Map, summaries...); err != nil {
			return err
		}
	}
	return CheckNonMembers(ctx, client, m, nonMembers)
}

// ReadSummaries describes the streams that m has, and those that it omits if it was rolled back. The summary of a
// stream has at most the floors of its bound if a damaged or unreadable object hides its end.
func ReadSummaries(ctx context.Context, client bucket.Client, m *clustermap.Map) ([]Summary, error) {
	summaries, _, err := readAllSummaries(ctx, client, m)
	return summaries, err
}

// readAllSummaries also returns the result of listNonMembers.
func readAllSummaries(
	ctx context.Context, client bucket.Client, m *clustermap.Map,
) (summaries []Summary, nonMembers []clustermap.Incarnation, _ error) {
	var members, others []clustermap.Incarnation
	for index := range m.Members {
		members = append(members, m.Members[index].Incarnation)
	}
	var streams []listedStream
	// The listing of all streams is slower than those of the members, so they do not wait for it.
	if err := client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			summaries, err = readSummaries(ctx, client, members)
		} else {
			streams, err = listStreamsInParallel(ctx, client, EstimateObjectCount(m))
		}
		return err
	}); err != nil {
		return nil, nil, err
	}
	for _, stream := range streams {
		// A removed process leaves only its bound and seal. An omitted one may have trimmed all but its floors.
		if m.FindMember(stream.ID) == nil && (stream.hasContent() || !stream.hasSeal()) {
			others = append(others, stream.ID)
		}
	}
	otherSummaries, err := readSummaries(ctx, client, others)
	return append(summaries, otherSummaries...), listNonMembers(streams, m), err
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

// tryReadSummary takes two round trips, because a cold start waits for it. Even a segment beyond a gap or a seal shows
// that its epochs were active.
func (s Stream) tryReadSummary(ctx context.Context) (Summary, error) {
	s.Client = s.Client.WithMaxAttempts(summaryAttemptCount)
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil || len(objects) == 0 {
		return Summary{}, err
	}
	var bound lowerBound
	var headerErr error
	last := &Segment{}
	if err := s.Client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			bound, _, err = s.readBound(ctx)
		} else if sequence, hasSegment := findLastSegment(objects); hasSegment {
			last, headerErr = s.readHeader(ctx, sequence)
		}
		return err
	}); err != nil {
		return Summary{}, err
	}
	if headerErr != nil {
		// The segment may be below the bound, whose floors are then the only evidence of the stream's epochs.
		return Summary{ID: s.ID, Floors: bound.floors}, headerErr
	}
	bound.merge(lowerBound{floors: last.Floors})
	for _, kept := range listRelocatedLogs(objects) {
		last.Extents = append(last.Extents, Extent{Shard: kept.shard, First: 1, End: kept.end})
	}
	return Summary{s.ID, last.Extents, bound.floors}, nil
}

// findLastSegment returns the highest slot in a stream's listing that holds no seal.
func findLastSegment(objects []bucket.ObjectInfo) (_ Sequence, isFound bool) {
	for _, object := range slices.Backward(objects) {
		if _, sequence, isSlot := ParseSlotKey(object.Key); isSlot && !IsSeal(int(object.SizeBytes)) {
			return sequence, true
		}
	}
	return 0, false
}
