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
		floors.raise(record.ReadShardID(d), record.ReadPosition(d))
	}
	return floors
}

// lowerBound says that the segments below sequence may be deleted, and which checkpoints and relocated logs
// replace them.
type lowerBound struct {
	sequence Sequence
	floors   Floors
	// relocated logs is sorted, and has none that floors covers.
	relocatedLogs []relocatedLog
}

// merge makes b replace all that other does. It is commutative, so trims need no coordination.
func (b *lowerBound) merge(other lowerBound) {
	b.sequence = max(b.sequence, other.sequence)
	b.floors.merge(other.floors)
	relocatedLogs := slices.DeleteFunc(slices.Concat(b.relocatedLogs, other.relocatedLogs), b.covers)
	slices.SortFunc(relocatedLogs, compareRelocatedLogs)
	b.relocatedLogs = slices.CompactFunc(relocatedLogs, func(first, second relocatedLog) bool {
		return compareRelocatedLogs(first, second) == 0
	})
}

func (b *lowerBound) isEqual(other *lowerBound) bool {
	return b.sequence == other.sequence && maps.Equal(b.floors.Positions, other.floors.Positions) &&
		slices.CompareFunc(b.relocatedLogs, other.relocatedLogs, compareRelocatedLogs) == 0
}

func (b *lowerBound) covers(kept relocatedLog) bool {
	return !kept.end.IsAfter(b.floors.Positions[kept.shard])
}

func (s Stream) encodeBound(bound lowerBound) []byte {
	data := codec.AppendUint64(codec.AppendUint64(boundFormat.Begin(nil), uint64(bound.sequence)), uint64(s.ID))
	return boundFormat.End(appendRelocatedLogs(appendFloors(data, bound.floors), bound.relocatedLogs), 0)
}

func (s Stream) decodeBound(data []byte) (lowerBound, error) {
	payload, version, err := boundFormat.OpenAnyVersion(data)
	if err != nil {
		return lowerBound{}, err
	}
	d := codec.NewDecoder(payload)
	sequence, streamErr, floors := Sequence(d.ReadUint64()), s.readStreamID(&d, version), readFloors(&d, version)
	bound := lowerBound{sequence: sequence, floors: floors}
	if version > 1 {
		bound.relocatedLogs = readRelocatedLogs(&d)
	}
	if err := d.Finish(); err != nil {
		return lowerBound{}, err
	}
	return bound, streamErr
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
	bound, err = s.decodeBound(object.Data)
	if err != nil {
		return lowerBound{}, "", record.NewCorruptionError(key, err)
	}
	return bound, object.ETag, nil
}

// raiseBound merges bound into the stored one, and returns that before and after. It must precede every
// deletion, because a reader relies on it to tell a deleted object from a free slot or a lost one.
func (s Stream) raiseBound(ctx context.Context, bound lowerBound) (before, after lowerBound, err error) {
	for {
		current, etag, err := s.readBound(ctx)
		var next lowerBound
		next.merge(current)
		next.merge(bound)
		if err != nil || next.isEqual(&current) {
			return current, next, err
		}
		_, err = s.Client.Swap(ctx, getBoundKey(s.ID), s.encodeBound(next), etag)
		if _, isConflict := errors.AsType[*bucket.ConflictError](err); !isConflict {
			return current, next, err
		}
	}
}
