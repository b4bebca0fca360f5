package logstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var boundFormat = codec.Format{Magic: "QBND", Version: 2}

func getBoundKey(stream clustermap.Incarnation) string { return KeyPrefix + stream.String() + "/bound" }

// Floors has, for some shards, the highest position that a stream has dropped because a checkpoint
// covered it. See record.Floor.
type Floors struct {
	Positions map[record.ShardID]record.Position
	// IsPartial says that format version 1 wrote the stream, and dropped entries without a record.
	IsPartial bool
}

// Get returns the floor of shard.
func (f *Floors) Get(shard record.ShardID) record.Floor {
	return record.Floor{Position: f.Positions[shard], IsPartial: f.IsPartial}
}

func (f *Floors) raise(shard record.ShardID, position record.Position) {
	if !position.IsAfter(f.Positions[shard]) {
		return
	}
	if f.Positions == nil {
		f.Positions = map[record.ShardID]record.Position{}
	}
	f.Positions[shard] = position
}

func (f *Floors) merge(other Floors) {
	f.IsPartial = f.IsPartial || other.IsPartial
	for shard, position := range other.Positions {
		f.raise(shard, position)
	}
}

func appendFloors(dst []byte, floors Floors) []byte {
	dst = codec.AppendUvarint(codec.AppendBool(dst, floors.IsPartial), uint64(len(floors.Positions)))
	for _, shard := range slices.Sorted(maps.Keys(floors.Positions)) {
		dst = record.AppendPosition(codec.AppendUvarint(dst, uint64(shard)), floors.Positions[shard])
	}
	return dst
}

func readFloors(d *codec.Decoder, version uint8) Floors {
	if version == 1 {
		return Floors{IsPartial: true}
	}
	floors := Floors{IsPartial: d.ReadBool()}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		floors.raise(record.ShardID(d.ReadUvarint()), record.ReadPosition(d))
	}
	return floors
}

// lowerBound says that the segments below sequence may be deleted, and which checkpoints replace them.
type lowerBound struct {
	sequence Sequence
	floors   Floors
}

func (s Stream) encodeBound(bound lowerBound) []byte {
	data := codec.AppendUint64(codec.AppendUint64(boundFormat.Begin(nil), uint64(bound.sequence)), uint64(s.ID))
	return boundFormat.End(appendFloors(data, bound.floors), 0)
}

func (s Stream) decodeBound(data []byte) (lowerBound, error) {
	payload, version, err := boundFormat.OpenAnyVersion(data)
	if err != nil {
		return lowerBound{}, err
	}
	d := codec.NewDecoder(payload)
	sequence, streamErr, floors := Sequence(d.ReadUint64()), s.readStreamID(&d, version), readFloors(&d, version)
	if err := d.Finish(); err != nil {
		return lowerBound{}, err
	}
	return lowerBound{sequence, floors}, streamErr
}

// readStreamID checks the incarnation in a bound or seal. Format version 1 has none.
func (s Stream) readStreamID(d *codec.Decoder, version uint8) error {
	if version == 1 {
		return nil
	}
	if stored := clustermap.Incarnation(d.ReadUint64()); stored != s.ID {
		return fmt.Errorf("it belongs to the stream %v", stored)
	}
	return nil
}

// readBound returns the zero bound if no object exists.
func (s Stream) readBound(ctx context.Context) (bound lowerBound, etag string, err error) {
	key := getBoundKey(s.ID)
	object, err := s.Client.Get(ctx, key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return lowerBound{}, "", nil
	}
	if err != nil {
		return lowerBound{}, "", err
	}
	if bound, err = s.decodeBound(object.Data); err != nil {
		return lowerBound{}, "", record.NewCorruptionError(key, err)
	}
	return bound, object.ETag, nil
}

// raiseBound stores a lower bound of at least bound. It must precede every deletion, because a
// reader relies on it to tell a deleted segment from a free slot.
func (s Stream) raiseBound(ctx context.Context, bound lowerBound) error {
	for {
		current, etag, err := s.readBound(ctx)
		if err != nil || current.sequence >= bound.sequence {
			return err
		}
		current.floors.merge(bound.floors)
		_, err = s.Client.Swap(ctx, getBoundKey(s.ID), s.encodeBound(lowerBound{bound.sequence, current.floors}), etag)
		if _, isConflict := errors.AsType[*bucket.ConflictError](err); !isConflict {
			return err
		}
	}
}
