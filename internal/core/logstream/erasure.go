package logstream

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// StreamInventory is what an erasure must check in a listing of streams, apart from the segments of members that are
// up.
type StreamInventory struct {
	// Absent has the members that may have entries which no writer knows, and NonMembers the other such processes.
	Absent, NonMembers []clustermap.Incarnation
	// UpWithAnswers has the members that are up and have the object of GetAnswersKey.
	UpWithAnswers []clustermap.Incarnation
	// ObjectCount is the size of the listing, or the expected one if that has failed.
	ObjectCount   int
	relocatedLogs []relocatedLog
}

// HoldsRelocatedLog reports whether a relocated log has an entry of shard that is not after limit.
func (s *StreamInventory) HoldsRelocatedLog(shard record.ShardID, limit record.Position) bool {
	return holdsRelocatedLog(s.relocatedLogs, shard, limit)
}

func (s *StreamInventory) addUpStream(stream *listedStream) {
	s.relocatedLogs = append(s.relocatedLogs, listRelocatedLogs(stream.objects)...)
	if stream.hasAnswers() {
		s.UpWithAnswers = append(s.UpWithAnswers, stream.ID)
	}
}

// StreamInventory lists the stream of a process that is up.
func (s Stream) StreamInventory(ctx context.Context) (inventory StreamInventory, _ error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	inventory.addUpStream(&listedStream{s, objects})
	return inventory, err
}

// BuildStreamInventory lists all streams, and sweeps those that nobody trims: of collected members, and of the
// processes that are not in m. Those stay in the result, because only a later listing shows that the deletions were
// applied. Unless isExpiryEnforced, a writer cannot know what its stream holds, and the members that are up count as
// collected.
func BuildStreamInventory(
	ctx context.Context, client bucket.Client, m *clustermap.Map, expectedObjectCount int, isExpiryEnforced bool,
) (inventory StreamInventory, _ error) {
	const parallelism = 16
	streams, err := listStreamsInParallel(ctx, client, expectedObjectCount)
	if err != nil {
		return StreamInventory{ObjectCount: expectedObjectCount}, err
	}
	var removed []listedStream
	for _, stream := range streams {
		inventory.ObjectCount += len(stream.objects)
		switch member := m.FindMember(stream.ID); {
		case !stream.hasContent():
		case member == nil:
			removed = append(removed, stream)
		case member.State == clustermap.Up && isExpiryEnforced:
			inventory.addUpStream(&stream)
		case member.IsCollected, member.State == clustermap.Up:
			removed = append(removed, stream)
			fallthrough
		default:
			inventory.Absent = append(inventory.Absent, stream.ID)
		}
	}
	inventory.NonMembers = listNonMembers(removed, m)
	return inventory, client.Runtime.RunParallel(ctx, len(removed), parallelism,
		func(ctx context.Context, index int) error { return removed[index].sweep(ctx, m) })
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
	// Each shard with a fragment in a retained segment has a reference, or a floor if the segment is shared.
	mayShareSegment := !s.IsPlanned && !bound.floors.Positions[shard].IsZero()
	if err != nil || slices.ContainsFunc(sequences, bound.retainsSegment) &&
		(mayShareSegment || holdsRelocatedLog(bound.relocatedLogs, shard, limit)) {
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
