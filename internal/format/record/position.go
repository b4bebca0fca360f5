package record

import (
	"cmp"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// ShardID is the index of a shard.
type ShardID uint32

// Epoch numbers the configurations of one shard, from 1.
type Epoch uint32

// ReadShardID reads a varint.
func ReadShardID(d *codec.Decoder) ShardID { return ShardID(d.ReadUvarintUpTo(math.MaxUint32)) }

// ReadEpoch reads a varint.
func ReadEpoch(d *codec.Decoder) Epoch { return Epoch(d.ReadUvarintUpTo(math.MaxUint32)) }

// HashAccount returns the hash that selects an account's shard. It is part of the stored format.
func HashAccount(account []byte) uint64 { return xxhash.Sum64(account) }

// SelectShard returns the shard of the account with the given hash.
func SelectShard(accountHash uint64, shardCount int) ShardID {
	return ShardID(accountHash % uint64(shardCount))
}

// Position names a log entry, and the write in it, within one history. Indexes start at 1 and are
// contiguous across epochs. The zero Position precedes every entry.
type Position struct {
	Epoch Epoch
	Index uint64
}

// PositionBytes is the encoded size of a Position.
const PositionBytes = 12

// Compare orders positions by epoch, then index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Index, other.Index))
}

// IsAfter reports whether p is higher than other.
func (p Position) IsAfter(other Position) bool {
	return p.Epoch > other.Epoch || p.Epoch == other.Epoch && p.Index > other.Index
}

// IsZero reports whether p precedes every entry.
func (p Position) IsZero() bool { return p == Position{} }

// MaxPosition returns the higher of a and b.
func MaxPosition(a, b Position) Position {
	if b.IsAfter(a) {
		return b
	}
	return a
}

// String returns the revision without a timeline.
func (p Position) String() string { return Revision{Position: p}.String() }

// AppendPosition appends p as PositionBytes bytes.
func AppendPosition(dst []byte, p Position) []byte {
	return codec.AppendUint64(codec.AppendUint32(dst, uint32(p.Epoch)), p.Index)
}

// ReadPosition is the inverse of AppendPosition.
func ReadPosition(d *codec.Decoder) Position {
	return Position{Epoch(d.ReadUint32()), d.ReadUint64()}
}

// Checkpoint describes the prefix of a shard's log that its tables cover.
type Checkpoint struct {
	Position Position
	// MaxRequestTimeMs is the highest request ID timestamp in the prefix. A request with a later
	// ID cannot duplicate anything in it, so a new owner accepts that request without a GET.
	MaxRequestTimeMs int64
	// TimeUs is the last commit time in the prefix. See Entry.TimeUs.
	TimeUs int64
}

// MaxCheckpoint returns the checkpoint with the higher position.
func MaxCheckpoint(a, b Checkpoint) Checkpoint {
	if b.Position.IsAfter(a.Position) {
		return b
	}
	return a
}

// AppendCheckpoint appends c as 28 bytes.
func AppendCheckpoint(dst []byte, c Checkpoint) []byte {
	return codec.AppendUint64(codec.AppendUint64(AppendPosition(dst, c.Position), uint64(c.MaxRequestTimeMs)),
		uint64(c.TimeUs))
}

// ReadCheckpoint is the inverse of AppendCheckpoint.
func ReadCheckpoint(d *codec.Decoder) Checkpoint {
	return Checkpoint{ReadPosition(d), int64(d.ReadUint64()), int64(d.ReadUint64())}
}

// Floor is a lower bound on a shard's checkpoint. Whatever drops log entries because a checkpoint
// covers them stores their floor first, so a manifest below it is missing or old, and not merely empty.
type Floor struct {
	Position Position
	// IsPartial says that more may have been dropped, by format version 1, which stored no floors.
	IsPartial bool
}

// Merge returns the bound that f and other give together.
func (f Floor) Merge(other Floor) Floor {
	return Floor{MaxPosition(f.Position, other.Position), f.IsPartial || other.IsPartial}
}
