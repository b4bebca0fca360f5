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
	processes, err := filterUncollected(ctx, client, m, processes)
	if err != nil || len(processes) == 0 {
		return err
	}
	// A process writes to its stream only as a member, so a later map has it, unless it has been collected since.
	latest, err := clustermap.LoadDescendant(ctx, client, m)
	if err != nil {
		return err
	}
	isMember := func(process clustermap.Incarnation) bool { return latest.FindMember(process) != nil }
	processes, err = filterUncollected(ctx, client, m, slices.DeleteFunc(processes, isMember))
	if err != nil || len(processes) == 0 {
		return err
	}
	err = fmt.Errorf("it lacks the process that has written %s", getStreamPrefix(processes[0]))
	if _, _, boundErr := (Stream{Client: client, ID: processes[0]}).readBound(ctx); record.IsCorruption(boundErr) {
		err = fmt.Errorf("%w, or the damaged object %s hides that this stream was collected",
			err, getBoundKey(processes[0]))
	}
	return record.NewCorruptionError(clustermap.Key, err)
}

// filterUncollected reads the streams at once, because a failover can wait for it.
func filterUncollected(
	ctx context.Context, client bucket.Client, m *clustermap.Map, processes []clustermap.Incarnation,
) ([]clustermap.Incarnation, error) {
	uncollected := make([]clustermap.Incarnation, len(processes))
	err := client.Runtime.RunParallel(ctx, len(processes), summaryStreamCount,
		func(ctx context.Context, index int) error {
			isUncollected, err := Stream{Client: client, ID: processes[index]}.isUncollected(ctx, m)
			if isUncollected {
				uncollected[index] = processes[index]
			}
			return err
		})
	return slices.DeleteFunc(uncollected, func(process clustermap.Incarnation) bool { return process == 0 }), err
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
