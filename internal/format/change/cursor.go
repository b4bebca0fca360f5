// Package change defines the protocol of the change stream: a consumer's cursor, its request to one
// node for the shards that the node owns, and the reply. It performs no I/O.
//
// The cursor is the only state. A consumer builds requests from it, and applies as much of each reply
// as it needs; whatever it drops, it gets again.
package change

import (
	"encoding/base64"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A cursor with a filter has a version of its own, so that an earlier client refuses it instead of dropping the filter.
const cursorVersion, filteredCursorVersion = 1, 2

const checksumBytes = 4

// Position is how far a consumer has read one shard.
type Position struct {
	Shard record.ShardID
	// NextIndex is the first log index that is not consumed, or 0 while only Origin says where to start.
	NextIndex uint64
	// LossEpoch is the epoch of the last loss report that is consumed or, if that is higher, the branch epoch of
	// the cluster that it was read from. See clustermap.Map.FindBranchEpoch.
	LossEpoch record.Epoch
	// OpeningEpoch is that of the entry before NextIndex, right after a cursor for the present is opened. A
	// loss reuses indexes, so it takes both to tell which writes came later. The public form omits it.
	OpeningEpoch record.Epoch
	// Timeline is that of GetTimelineEpoch in the history that the position was read from, or 0 if that is unknown.
	Timeline record.TimelineID
}

// GetTimelineEpoch returns an epoch of the last timeline whose entries or loss reports p may have passed. A branch
// epoch directly precedes its timeline, and no loss report does.
func (p Position) GetTimelineEpoch() record.Epoch { return p.LossEpoch + 1 }

// GetCommitPoint returns the last log entry before a position that was opened at the present.
func (p Position) GetCommitPoint() record.Position {
	return record.Position{Epoch: p.OpeningEpoch, Index: p.NextIndex - 1}
}

// Origin is where a consumer began, or could have begun. See RecordCaughtUp.
type Origin struct {
	// SinceUs is a commit time in Unix microseconds. With IsPresent it is 0 until a node has replied.
	SinceUs int64
	// IsPresent starts each shard at its commit point, which depends on no clock. A node refuses it
	// with a SinceUs for a shard without a position, which a client of cluster version 3 or lower can leave.
	IsPresent bool
}

// Cursor is a consumer's position in one partition: the shards whose index modulo PartitionCount is Partition.
type Cursor struct {
	ClusterHash               uint64
	Partition, PartitionCount int
	Origin
	Filter Filter
	// IssuedUs is the cluster's time at the last reply, or 0.
	IssuedUs int64
	// Positions is ordered by shard.
	Positions []Position
}

// NewCursor returns a cursor that starts at the commit time sinceUs, or at the present for 0.
func NewCursor(clusterID string, shardCount, partition, partitionCount int, sinceUs int64) (*Cursor, error) {
	if partitionCount < 1 || partitionCount > shardCount {
		return nil, record.Errorf(record.CodeInvalidArgument,
			"partition_count is %d, expected 1 to %d, the number of shards", partitionCount, shardCount)
	}
	if partition < 0 || partition >= partitionCount {
		return nil, record.Errorf(record.CodeInvalidArgument,
			"partition is %d, expected 0 to %d for a partition_count of %d",
			partition, partitionCount-1, partitionCount)
	}
	c := &Cursor{
		ClusterHash: xxhash.Sum64String(clusterID), Partition: partition, PartitionCount: partitionCount,
		Origin: Origin{sinceUs, sinceUs == 0},
	}
	c.Positions = make([]Position, 0, shardCount/partitionCount+1)
	for shard := partition; shard < shardCount; shard += partitionCount {
		c.Positions = append(c.Positions, Position{Shard: record.ShardID(shard)})
	}
	return c, nil
}

// FindPosition returns nil for a shard of another partition.
func (c *Cursor) FindPosition(shard record.ShardID) *Position {
	if index := int(shard) / c.PartitionCount; index < len(c.Positions) && c.Positions[index].Shard == shard {
		return &c.Positions[index]
	}
	return nil
}

// NewPresent returns an unopened cursor for the present of c's partition. It starts with the positions
// of known, which is nil or includes that partition.
func (c *Cursor) NewPresent(known *Cursor) *Cursor {
	present := &Cursor{
		ClusterHash: c.ClusterHash, Partition: c.Partition, PartitionCount: c.PartitionCount,
		Origin: Origin{IsPresent: true},
	}
	for _, position := range c.Positions {
		position = (Position{Shard: position.Shard})
		if known != nil {
			position = *known.FindPosition(position.Shard)
		}
		present.Positions = append(present.Positions, position)
	}
	return present
}

// SelectPartition returns one of partitionCount parts of a cursor that has all shards.
func (c *Cursor) SelectPartition(partition, partitionCount int) *Cursor {
	part := *c
	part.Partition, part.PartitionCount, part.Positions = partition, partitionCount, nil
	for shard := partition; shard < len(c.Positions); shard += partitionCount {
		part.Positions = append(part.Positions, c.Positions[shard])
	}
	return &part
}

// IsResolved reports whether every shard has a position.
func (c *Cursor) IsResolved() bool {
	return !slices.ContainsFunc(c.Positions, func(position Position) bool { return position.NextIndex == 0 })
}

// MeasureDistance returns about how many log entries c is behind end, which includes c's partition. It
// is 0 only if c has consumed all that precedes end, and end has a position for each of c's shards.
func (c *Cursor) MeasureDistance(end *Cursor) (distance uint64) {
	for _, position := range c.Positions {
		target := end.FindPosition(position.Shard)
		distance += target.NextIndex - min(position.NextIndex, target.NextIndex)
		if target.NextIndex == 0 || position.LossEpoch < target.LossEpoch {
			distance++
		}
	}
	return distance
}

// String returns the public form. Most shards have had about as many writes as their neighbor, so
// each index is stored as the difference, in about two bytes.
func (c *Cursor) String() string {
	encoded := c.appendHeader(make([]byte, 0, 64+4*len(c.Positions)))
	encoded = appendColumn(encoded, c.Positions, func(position *Position) uint64 { return position.NextIndex })
	encoded = appendColumn(encoded, c.Positions, func(position *Position) uint64 { return uint64(position.LossEpoch) })
	return sealCursor(appendTimelineIDs(encoded, c.Positions, getPositionTimeline))
}

func (c *Cursor) appendHeader(dst []byte) []byte {
	version := byte(cursorVersion)
	if !c.Filter.IsZero() {
		version = filteredCursorVersion
	}
	dst = codec.AppendUint64(append(dst, version), c.ClusterHash)
	for _, value := range [...]int64{int64(c.Partition), int64(c.PartitionCount), c.SinceUs, c.IssuedUs} {
		dst = codec.AppendUvarint(dst, uint64(value))
	}
	return appendFilter(codec.AppendBool(dst, c.IsPresent), &c.Filter)
}

func sealCursor(payload []byte) string {
	return base64.RawURLEncoding.EncodeToString(codec.AppendUint32(payload, codec.Checksum(payload)))
}

// ParseCursor is the inverse of Cursor.String. The cursor of another cluster gives CodeCursorExpired.
func ParseCursor(text, clusterID string, shardCount int) (*Cursor, error) {
	malformed := record.Errorf(record.CodeInvalidArgument,
		"cursor %.32q is damaged, or does not come from the change stream", text)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	envelope := codec.NewDecoder(encoded)
	payload := envelope.ReadFixed(len(encoded) - checksumBytes)
	d := codec.NewDecoder(payload)
	c := new(readCursorHeader(&d))
	if err != nil || envelope.ReadUint32() != codec.Checksum(payload) || d.Failed() {
		return nil, malformed
	}
	if !c.IsFromCluster(clusterID) {
		return nil, c.newForeignError(clusterID, c.mayChangePartitions(d, shardCount))
	}
	if c.Positions = c.readPositions(d, shardCount); c.Positions == nil {
		return nil, malformed
	}
	return c, nil
}

// readPositions returns nil unless d has exactly the positions of c's partition among shardCount shards.
func (c *Cursor) readPositions(d codec.Decoder, shardCount int) []Position {
	unopened, err := NewCursor("", shardCount, c.Partition, c.PartitionCount, c.SinceUs)
	if err != nil {
		return nil
	}
	positions := unopened.Positions
	readColumn(&d, positions, func(position *Position, value uint64) { position.NextIndex = value })
	readColumn(&d, positions, func(position *Position, value uint64) { position.LossEpoch = record.Epoch(value) })
	readTimelineIDs(&d, positions, getPositionTimeline)
	if d.Finish() != nil {
		return nil
	}
	return positions
}

// PeekCursor returns the fields of a cursor's public form that precede its positions. The result is arbitrary if
// ParseCursor refuses text, and zero if that is empty.
func PeekCursor(text string) Cursor {
	encoded, _ := base64.RawURLEncoding.DecodeString(text)
	d := codec.NewDecoder(encoded)
	return readCursorHeader(&d)
}

// ReplaceFilter returns the public form of a cursor with another filter, or text itself if that is damaged.
func ReplaceFilter(text string, filter Filter) string {
	encoded, _ := base64.RawURLEncoding.DecodeString(text)
	d := codec.NewDecoder(encoded)
	c := readCursorHeader(&d)
	positions := d.ReadFixed(d.Len() - checksumBytes)
	if d.Failed() || sealCursor(encoded[:len(encoded)-checksumBytes]) != text {
		return text
	}
	c.Filter = filter
	return sealCursor(append(c.appendHeader(nil), positions...))
}

// PeekPartitionCount is PeekCursor for that field.
func PeekPartitionCount(text string) int { return PeekCursor(text).PartitionCount }

func readCursorHeader(d *codec.Decoder) Cursor {
	version := d.ReadUint8()
	c := Cursor{ClusterHash: d.ReadUint64(), Partition: int(d.ReadUvarint()), PartitionCount: int(d.ReadUvarint())}
	c.SinceUs, c.IssuedUs, c.IsPresent = int64(d.ReadUvarint()), int64(d.ReadUvarint()), d.ReadBool()
	if version == filteredCursorVersion {
		c.Filter = readFilter(d)
	} else if version != cursorVersion {
		d.Fail()
	}
	return c
}

// appendColumn appends each value's zigzag difference from the previous one. A zero is followed by
// the number of further zeros.
func appendColumn[T any](dst []byte, positions []T, getValue func(*T) uint64) []byte {
	var previous uint64
	for index := 0; index < len(positions); index++ {
		difference := int64(getValue(&positions[index]) - previous)
		dst, previous = codec.AppendUvarint(dst, uint64(difference<<1^difference>>63)), previous+uint64(difference)
		if first := index; difference == 0 {
			for index+1 < len(positions) && getValue(&positions[index+1]) == previous {
				index++
			}
			dst = codec.AppendUvarint(dst, uint64(index-first))
		}
	}
	return dst
}

func readColumn[T any](d *codec.Decoder, positions []T, setValue func(*T, uint64)) {
	var value, repeatCount uint64
	for index := range positions {
		if repeatCount > 0 {
			repeatCount--
		} else if zigzag := d.ReadUvarint(); zigzag == 0 {
			repeatCount = d.ReadUvarintUpTo(uint64(len(positions) - index - 1))
		} else {
			value += zigzag>>1 ^ -(zigzag & 1)
		}
		setValue(&positions[index], value)
	}
}
