package logstream

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// MaxPosition is the limit of a check for any entry of a shard. The positions in a stream that the map omits belong to
// another history, so they need not be below that of a later deletion.
var MaxPosition = record.Position{Epoch: math.MaxUint32, Index: math.MaxUint64}

// listNonMembers returns the streams that have content, and whose process is not in m. That process has been removed,
// has joined since, or is omitted.
func listNonMembers(streams []listedStream, m *clustermap.Map) (processes []clustermap.Incarnation) {
	for _, stream := range streams {
		if stream.hasContent() && m.FindMember(stream.ID) == nil {
			processes = append(processes, stream.ID)
		}
	}
	return processes
}

// CheckNonMembers returns data_corrupt if the map omits one of processes, which must not be in m: that process has
// not joined since, and its stream was never collected.
func CheckNonMembers(
	ctx context.Context, client bucket.Client, m *clustermap.Map, processes []clustermap.Incarnation,
) error {
	for _, process := range processes {
		stream := Stream{Client: client, ID: process}
		isUncollected, err := stream.isUncollected(ctx, m)
		if err != nil {
			return err
		} else if !isUncollected {
			continue
		}
		// A process writes to its stream only as a member, so a later map has it, unless it has been collected since.
		latest, err := clustermap.LoadDescendant(ctx, client, m)
		if err != nil {
			return err
		} else if latest.FindMember(process) != nil {
			continue
		}
		if isUncollected, err = stream.isUncollected(ctx, m); err != nil {
			return err
		} else if isUncollected {
			return record.NewCorruptionError(clustermap.Key,
				fmt.Errorf("it lacks the process that has written %s", getStreamPrefix(process)))
		}
	}
	return nil
}

// isUncollected reports whether the stream of a process outside m has more than a late PUT or a superseded restore
// leaves. A process is removed from the map only once its bound has reached its seal.
func (s Stream) isUncollected(ctx context.Context, m *clustermap.Map) (bool, error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	listed := listedStream{s, objects}
	if err != nil || !listed.hasContent() {
		return false, err
	}
	bound, _, err := s.readBound(ctx)
	if record.IsCorruption(err) {
		return true, nil
	} else if err != nil || listed.hasSealAt(bound.sequence) && len(bound.relocatedLogs) == 0 {
		return false, err
	}
	// Cluster version 4 collected an omitted stream without a seal, and left its answers empty.
	garbage := bound.listGarbage(objects, nil)
	listed.objects = slices.DeleteFunc(slices.Clone(objects), func(object bucket.ObjectInfo) bool {
		return slices.Contains(garbage, object.Key) ||
			object.Key == GetAnswersKey(s.ID) && object.SizeBytes == EmptyAnswersBytes
	})
	if !listed.hasContent() {
		return false, nil
	}
	listed.Client = s.Client.WithMaxAttempts(summaryAttemptCount)
	isSuperseded, err := listed.isFromSupersededRestore(ctx, m)
	return err != nil || !isSuperseded, ctx.Err()
}
