package logstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// SweepInterval separates the deletions of what late PUTs have stored. A sweep takes a request for 1,000 segments.
const SweepInterval = 10 * time.Minute

// listedStream is the part of a listing that belongs to one stream.
type listedStream struct {
	Stream
	objects []bucket.ObjectInfo
}

// hasContent reports whether the stream has more than a bound and seals.
func (s *listedStream) hasContent() bool {
	return slices.ContainsFunc(s.objects,
		func(object bucket.ObjectInfo) bool { return !IsBoundKey(object.Key) && !IsSeal(int(object.SizeBytes)) })
}

func (s *listedStream) hasSeal() bool {
	return slices.ContainsFunc(s.objects,
		func(object bucket.ObjectInfo) bool { return !IsBoundKey(object.Key) && IsSeal(int(object.SizeBytes)) })
}

func (s *listedStream) hasSealAt(sequence Sequence) bool {
	return slices.ContainsFunc(s.objects, func(object bucket.ObjectInfo) bool {
		return IsSeal(int(object.SizeBytes)) && object.Key == getSlotKey(s.ID, sequence)
	})
}

func (s *listedStream) hasAnswers() bool {
	key := GetAnswersKey(s.ID)
	return slices.ContainsFunc(s.objects, func(object bucket.ObjectInfo) bool { return object.Key == key })
}

// The pages of one listing are sequential, so streams with over maxSequentialPageCount are listed in parallel.
const pageObjectCount, maxSequentialPageCount = 1000, 4

// EstimateObjectCount returns the size of a listing of all streams. That of a busy node has about one page.
func EstimateObjectCount(m *clustermap.Map) int { return len(m.Target.Nodes) * pageObjectCount }

// listStreamsInParallel is listStreams for a caller that waits. It divides many streams by the first digit of their ID.
func listStreamsInParallel(ctx context.Context, client bucket.Client, expectedObjectCount int) ([]listedStream, error) {
	const digitCount = 16
	if expectedObjectCount <= maxSequentialPageCount*pageObjectCount {
		return listStreams(ctx, client, KeyPrefix)
	}
	listings := make([][]listedStream, digitCount)
	err := client.Runtime.RunParallel(ctx, digitCount, digitCount, func(ctx context.Context, digit int) (err error) {
		listings[digit], err = listStreams(ctx, client, fmt.Sprintf("%s%x", KeyPrefix, digit))
		return err
	})
	return slices.Concat(listings...), err
}

func listStreams(ctx context.Context, client bucket.Client, prefix string) (streams []listedStream, err error) {
	objects, err := client.List(ctx, prefix)
	var lastID clustermap.Incarnation
	for _, object := range objects {
		id, _, isInStream := parseKey(object.Key)
		if !isInStream {
			continue
		}
		if len(streams) == 0 || id != lastID {
			streams, lastID = append(streams, listedStream{Stream: Stream{Client: client, ID: id}}), id
		}
		last := &streams[len(streams)-1]
		last.objects = append(last.objects, object)
	}
	return streams, err
}

// Sweep deletes, from all streams, what late PUTs have stored after the last trim: for example those of
// a paused process whose stream was collected meanwhile. It changes no bound and seals nothing. It returns the
// result of listNonMembers, even with an error.
func Sweep(ctx context.Context, client bucket.Client, m *clustermap.Map) ([]clustermap.Incarnation, error) {
	streams, err := listStreams(ctx, client, KeyPrefix)
	for _, stream := range streams {
		err = errors.Join(err, stream.sweep(ctx, m))
	}
	return listNonMembers(streams, m), err
}

func (s *listedStream) sweep(ctx context.Context, m *clustermap.Map) error {
	if !s.hasContent() {
		return nil
	}
	if isDeleted, err := s.maybeDeleteSupersededRestore(ctx, m); isDeleted || err != nil {
		return err
	}
	bound, _, err := s.readBound(ctx)
	if err != nil {
		return cmp.Or(s.maybeResetBound(ctx, m, err), err)
	}
	// Nothing is ever read beyond a seal that is not void.
	found := layout{end: bound.sequence}
	if s.hasSealAt(found.end) {
		if err := cmp.Or(s.readSeal(ctx, &found), s.checkLastSeal(s.objects, found.end)); err != nil {
			return err
		}
	}
	shouldDeleteAnswers := s.hasAnswers() && found.isSealed && s.areAnswersUnusedIn(m)
	if shouldDeleteAnswers && m.FindMember(s.ID) == nil {
		// The process may have joined after m.
		var latest clustermap.Stored
		latest, err = clustermap.LoadDescendant(ctx, s.Client, m)
		shouldDeleteAnswers = err == nil && s.areAnswersUnusedIn(latest.Map)
	}
	return cmp.Or(s.Client.Delete(ctx, bound.listGarbage(s.objects, func(key string) bool {
		return found.isBeyondSeal(key) || key == GetAnswersKey(s.ID) && shouldDeleteAnswers
	})), err)
}

// areAnswersUnusedIn requires a dead process, because a later map than m can need any other.
func (s Stream) areAnswersUnusedIn(m *clustermap.Map) bool {
	return m.GetState(s.ID) == clustermap.Dead && !m.IsNeeded(s.ID)
}
