package logstream

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Plan is a stream whose content is known in advance, with one fragment in each segment. The segments can
// be stored in any order, and the same plan always gives the same objects.
type Plan struct {
	ID clustermap.Incarnation
	// TimeMs is the Unix time from which the age of the segments counts. With 0, they never expire.
	TimeMs  int64
	shards  []record.ShardID
	extents []Extent
	floors  Floors
}

// AddCheckpoint records that the manifest of shard reaches position, so that its loss is noticed.
func (p *Plan) AddCheckpoint(shard record.ShardID, position record.Position) {
	p.floors.raise(shard, position)
}

// AddFragment plans the next segment. The fragments of a shard must be added together, in log order.
func (p *Plan) AddFragment(shard record.ShardID, end record.Position) {
	sequence := Sequence(len(p.shards))
	if sequence == 0 || p.shards[sequence-1] != shard {
		p.extents = append(p.extents, Extent{Shard: shard, First: sequence})
	}
	extent := &p.extents[len(p.extents)-1]
	p.shards, extent.Last, extent.End = append(p.shards, shard), sequence, end
}

// DescribeFragment returns the key of the segment with the given index, and the shard of its fragment.
func (p *Plan) DescribeFragment(index int) (key string, shard record.ShardID) {
	return getSlotKey(p.ID, Sequence(index)), p.shards[index]
}

// EncodeFragment returns the segment with the given index.
func (p *Plan) EncodeFragment(index int, fragment record.Fragment) []byte {
	fragments := []ShardFragment{{p.shards[index], fragment}}
	return AppendSegment(nil, &Segment{
		Stream: p.ID, Sequence: Sequence(index), Fragments: fragments,
		directories: []directory{newDirectory(fragments, p.TimeMs)},
	})
}

// isPlannedFragment reports whether the header s is from EncodeFragment, and so cannot be the last of its stream.
// A Writer gives each fragment an extent.
func (s *Segment) isPlannedFragment() bool {
	hasFragments := len(s.Fragments) > 0 ||
		len(s.directories) > 0 && len(s.directories[len(s.directories)-1].fragments) > 0
	return hasFragments && len(s.Extents) == 0
}

// arePlannedExtents reports whether extents, from the header of the segment last, are those of Finish. A Writer's
// include the segment itself.
func arePlannedExtents(extents []Extent, last Sequence) bool {
	var next Sequence
	for _, extent := range extents {
		if extent.First != next || !extent.Durable.IsZero() {
			return false
		}
		next = extent.Last + 1
	}
	return next > 0 && next == last
}

// Finish follows the planned segments with one that has the extents, and with a clean seal.
func (p *Plan) Finish(ctx context.Context, client bucket.Client) error {
	last := Sequence(len(p.shards))
	segment := AppendSegment(nil, &Segment{
		Stream: p.ID, Sequence: last, FlushedCount: last, Extents: p.extents, Floors: p.floors,
		directories: []directory{{timeMs: p.TimeMs}},
	})
	if err := client.Create(ctx, getSlotKey(p.ID, last), segment); err != nil {
		return err
	}
	return client.Create(ctx, getSlotKey(p.ID, last+1), Stream{ID: p.ID}.encodeSeal(true))
}
