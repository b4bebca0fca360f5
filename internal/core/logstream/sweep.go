package logstream

import (
	"cmp"
	"context"
	"errors"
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

func listStreams(ctx context.Context, client bucket.Client) (streams []listedStream, err error) {
	objects, err := client.List(ctx, KeyPrefix)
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
// a paused process whose stream was collected meanwhile. It changes no bound and seals nothing.
func Sweep(ctx context.Context, client bucket.Client, m *clustermap.Map) error {
	streams, err := listStreams(ctx, client)
	for _, stream := range streams {
		err = errors.Join(err, stream.sweep(ctx, m))
	}
	return err
}

// Sweep is the function of that name for one stream.
func (s Stream) Sweep(ctx context.Context, m *clustermap.Map) error {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil {
		return err
	}
	return (&listedStream{s, objects}).sweep(ctx, m)
}

func (s *listedStream) sweep(ctx context.Context, m *clustermap.Map) error {
	boundKey := getBoundKey(s.ID)
	if !slices.ContainsFunc(s.objects,
		func(object bucket.ObjectInfo) bool { return object.Key != boundKey && !IsSeal(int(object.SizeBytes)) }) {
		return nil
	}
	bound, _, err := s.readBound(ctx)
	if err != nil {
		return cmp.Or(s.maybeResetBound(ctx, m, err), err)
	}
	// Nothing is ever read beyond a seal that is not void.
	found := layout{end: bound.sequence}
	if slices.ContainsFunc(s.objects, func(object bucket.ObjectInfo) bool {
		return IsSeal(int(object.SizeBytes)) && object.Key == getSlotKey(s.ID, found.end)
	}) {
		if err := cmp.Or(s.readSeal(ctx, &found), s.checkLastSeal(s.objects, found.end)); err != nil {
			return err
		}
	}
	return s.Client.Delete(ctx, bound.listGarbage(s.objects, func(key string) bool {
		return found.isBeyondSeal(key) || key == GetAnswersKey(s.ID) && found.isSealed && !m.IsNeeded(s.ID)
	}))
}
