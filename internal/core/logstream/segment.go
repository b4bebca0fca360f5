package logstream

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
)

var segmentFormat = codec.Format{Magic: "QSEG", Version: 2}

const (
	versionOffset, headerSizeOffset = 4, 5
	// fragmentOverheadBytes is the size of a stored fragment's previous position and checksum.
	fragmentOverheadBytes = 12 + 4
)

// ShardFragment is a fragment of one shard's log.
type ShardFragment struct {
	Shard record.ShardID
	record.Fragment
}

// Extent says where a stream holds entries of a shard that its writer did not know to be
// checkpointed. The last segment lists all extents, so a recovery reads only the segments of its
// own shards, and usually none of a follower's stream.
type Extent struct {
	Shard       record.ShardID
	First, Last Sequence
	// End is the highest position written. Durable is the highest durable point the writer knew.
	End, Durable record.Position
}

func (e *Extent) contains(sequence Sequence) bool { return e.First <= sequence && sequence <= e.Last }

// LowestPosition is the lowest one that a stream holds of a shard, checkpointed or not.
type LowestPosition struct {
	Shard    record.ShardID
	Position record.Position
}

// Segment is the content of one slot. It is stored as a header with all but Fragments, followed by the
// fragments. Each part has its own checksum, so a ranged GET can read it alone.
type Segment struct {
	Stream   clustermap.Incarnation
	Sequence Sequence
	// FlushedCount is the length of the prefix that the writer knew to be stored. It tells a lost
	// object from the end of the stream.
	FlushedCount Sequence
	Extents      []Extent
	// Floors has those that the writer did not know to be in the stored bound.
	Floors Floors
	// LowestPositions covers the fragments of this segment, and of the earlier ones that the writer had not
	// deleted. It is optional: empty means unknown.
	LowestPositions []LowestPosition
	// directories describes consecutive segments that end with this one. Format version 1 has none.
	directories []directory
	Fragments   []ShardFragment
}

// AppendSegment appends the stored form of segment.
func AppendSegment(dst []byte, segment *Segment) []byte {
	dst = segment.appendHeader(dst)
	for index, fragment := range segment.Fragments {
		if index+1 < len(segment.Fragments) {
			prefetchFragment(&segment.Fragments[index+1])
		}
		start := len(dst)
		dst = record.AppendFragment(dst, fragment.Fragment)
		dst = codec.AppendUint32(dst,
			computeFragmentChecksum(dst[start:], segment.Stream, segment.Sequence, fragment.Shard))
	}
	return dst
}

func (s *Segment) appendHeader(dst []byte) []byte {
	start := len(dst)
	dst = codec.AppendUint64(codec.AppendUint32(segmentFormat.Begin(dst), 0), uint64(s.Stream))
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(s.Sequence)), uint64(s.FlushedCount))
	dst = codec.AppendUvarint(dst, uint64(len(s.Extents)))
	for _, extent := range s.Extents {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(extent.Shard)), uint64(extent.First))
		dst = codec.AppendUvarint(dst, uint64(extent.Last))
		dst = record.AppendPosition(record.AppendPosition(dst, extent.End), extent.Durable)
	}
	dst = codec.AppendUvarint(appendFloors(dst, s.Floors), uint64(len(s.LowestPositions)))
	for _, lowest := range s.LowestPositions {
		dst = record.AppendPosition(codec.AppendUvarint(dst, uint64(lowest.Shard)), lowest.Position)
	}
	directories := s.directories
	if len(directories) == 0 {
		directories = []directory{newDirectory(s.Fragments, 0)}
	}
	dst = appendDirectories(dst, directories)
	binary.LittleEndian.PutUint32(dst[start+headerSizeOffset:], uint32(len(dst)-start+4))
	return segmentFormat.End(dst, start)
}

// prefetchFragment loads the start of a fragment, whose entries left the CPU cache long ago.
func prefetchFragment(fragment *ShardFragment) {
	remainingBytes := 32 << 10
	for index := 0; index < len(fragment.Entries) && remainingBytes > 0; index++ {
		prefetch.LoadBytes(fragment.Entries[index], remainingBytes)
		remainingBytes -= len(fragment.Entries[index])
	}
}

func countUvarintBytes(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }

// countFragmentBytes returns the size of fragment in a segment.
func countFragmentBytes(fragment record.Fragment) int64 {
	sizeBytes := fragmentOverheadBytes + countUvarintBytes(len(fragment.Entries))
	for _, entry := range fragment.Entries {
		sizeBytes += countUvarintBytes(len(entry)) + len(entry)
	}
	return int64(sizeBytes)
}

// computeFragmentChecksum includes where the fragment belongs, because a ranged GET does not see the header.
func computeFragmentChecksum(
	encoded []byte, stream clustermap.Incarnation, sequence Sequence, shard record.ShardID,
) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	identity := ((uint64(stream)*multiplier+uint64(sequence))*multiplier + uint64(shard)) * multiplier
	return codec.Checksum(encoded) ^ uint32(identity>>32)
}

// decodeFragment decodes a stored fragment of shard. The entries alias data. A redacted one has none.
func decodeFragment(
	data []byte, stream clustermap.Incarnation, sequence Sequence, shard record.ShardID,
) (ShardFragment, error) {
	end := len(data) - 4
	if end < 0 ||
		binary.LittleEndian.Uint32(data[end:]) != computeFragmentChecksum(data[:end], stream, sequence, shard) {
		return ShardFragment{Shard: shard}, fmt.Errorf("%w: the fragment of shard %d has a wrong checksum",
			codec.ErrMalformed, shard)
	}
	if isRedacted(data[:end]) {
		return ShardFragment{Shard: shard}, nil
	}
	d := codec.NewDecoder(data[:end])
	fragment := record.ReadFragment(&d, nil)
	return ShardFragment{shard, fragment}, d.Finish()
}

// getHeaderBytes returns the size of the header of a segment that begins with prefix. It returns 0 if
// the segment has no separate header, as in format version 1.
func getHeaderBytes(prefix []byte) int {
	if len(prefix) < headerSizeOffset+4 || prefix[versionOffset] == 1 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(prefix[headerSizeOffset:]))
}

// decodeHeader decodes the envelope that data begins with, and returns the rest. Only format version 1 has
// Fragments there.
func decodeHeader(data []byte) (segment *Segment, rest []byte, err error) {
	headerBytes := min(cmp.Or(getHeaderBytes(data), len(data)), len(data))
	payload, version, err := segmentFormat.OpenAnyVersion(data[:headerBytes])
	if err != nil {
		return nil, nil, err
	}
	d := codec.NewDecoder(payload)
	if version > 1 {
		d.ReadUint32()
	}
	segment = &Segment{
		Stream: clustermap.Incarnation(d.ReadUint64()), Sequence: Sequence(d.ReadUvarint()),
		FlushedCount: Sequence(d.ReadUvarint()),
	}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		extent := Extent{
			Shard: record.ReadShardID(&d), First: Sequence(d.ReadUvarint()), Last: Sequence(d.ReadUvarint()),
			End: record.ReadPosition(&d), Durable: record.ReadPosition(&d),
		}
		if extent.First > extent.Last || extent.Last > segment.Sequence {
			d.Fail()
		}
		segment.Extents = append(segment.Extents, extent)
	}
	segment.Floors = readFloors(&d, version)
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		if shard := record.ReadShardID(&d); version == 1 {
			segment.Fragments = append(segment.Fragments, ShardFragment{shard, record.ReadFragment(&d, nil)})
		} else {
			segment.LowestPositions = append(segment.LowestPositions, LowestPosition{shard, record.ReadPosition(&d)})
		}
	}
	if version > 1 {
		segment.directories = readDirectories(&d, segment.Sequence)
	}
	return segment, data[headerBytes:], d.Finish()
}

// DecodeSegment is the inverse of AppendSegment, and omits redacted fragments. The entries alias data.
func DecodeSegment(data []byte) (*Segment, error) {
	segment, rest, err := decodeHeader(data)
	if err != nil || len(segment.directories) == 0 {
		return segment, err
	}
	d := codec.NewDecoder(rest)
	for _, info := range segment.directories[len(segment.directories)-1].fragments {
		fragment, err := decodeFragment(d.ReadFixed(int(info.sizeBytes)), segment.Stream, segment.Sequence, info.shard)
		if err != nil {
			return nil, err
		}
		if isKept := len(fragment.Entries) > 0 || info.entryCount == 0; isKept {
			segment.Fragments = append(segment.Fragments, fragment)
		}
	}
	return segment, d.Finish()
}
