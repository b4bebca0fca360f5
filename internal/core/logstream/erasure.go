package logstream

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// RelocatedLogListing is the relocated logs that a stream had at one time.
type RelocatedLogListing struct {
	relocatedLogs []relocatedLog
	// HasAnswers says that the stream also had the object of GetAnswersKey.
	HasAnswers bool
}

// HoldsEntries reports whether a relocated log has an entry of shard that is not after limit.
func (l RelocatedLogListing) HoldsEntries(shard record.ShardID, limit record.Position) bool {
	return holdsRelocatedLog(l.relocatedLogs, shard, limit)
}

// SweepAndList deletes what late PUTs have stored below the bound, and returns what else the writer may not know.
func (s Stream) SweepAndList(ctx context.Context, m *clustermap.Map) (RelocatedLogListing, error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	listed := listedStream{s, objects}
	if err == nil {
		err = listed.sweep(ctx, m)
	}
	return RelocatedLogListing{listRelocatedLogs(objects), listed.hasAnswers()}, err
}

// MayHoldEntries is Writer.HoldsEntries for a process that cannot be asked. It reads only headers.
func (s Stream) MayHoldEntries(ctx context.Context, shard record.ShardID, limit record.Position) (bool, error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil || holdsRelocatedLog(listRelocatedLogs(objects), shard, limit) {
		return true, err
	}
	var sequences []Sequence
	for _, object := range objects {
		if _, sequence, isSlot := ParseSlotKey(object.Key); isSlot && !IsSeal(int(object.SizeBytes)) {
			sequences = append(sequences, sequence)
		}
	}
	if len(sequences) == 0 {
		return false, nil
	}
	bound, _, err := s.readBound(ctx)
	// Each shard with a fragment in a retained segment has a floor or a reference.
	if err != nil || slices.ContainsFunc(sequences, bound.retainsSegment) &&
		(!bound.floors.Positions[shard].IsZero() || holdsRelocatedLog(bound.relocatedLogs, shard, limit)) {
		return true, err
	}
	// A late PUT can create a segment again that the writer has deleted and no longer counts.
	sequences = slices.DeleteFunc(sequences, bound.retainsSegment)
	if len(sequences) == 0 || sequences[0] < bound.sequence {
		return len(sequences) > 0, nil
	}
	last, err := s.readHeader(ctx, sequences[len(sequences)-1])
	if err != nil || len(last.LowestPositions) == 0 {
		return true, err
	}
	if !slices.ContainsFunc(last.LowestPositions,
		func(lowest LowestPosition) bool { return lowest.Shard == shard && !lowest.Position.IsAfter(limit) }) {
		return false, nil
	}
	// The entries may have been deleted since. If not, the oldest segments usually have one.
	directories := directoryIndex{}
	directories.addHeader(last.Sequence, last.directories)
	mayHold := func(sequence Sequence) bool {
		listed := directories[sequence]
		return listed == nil || listed.isCollected || slices.ContainsFunc(listed.fragments,
			func(info fragmentInfo) bool { return info.shard == shard && !info.first.IsAfter(limit) })
	}
	for _, searched := range [][]Sequence{sequences[:min(len(sequences), groupSegmentCount)], sequences} {
		err := s.loadDirectories(ctx, directories, searched, newBackgroundRequest())
		if err != nil || slices.ContainsFunc(searched, mayHold) {
			return true, err
		}
	}
	return false, nil
}
