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
	// runOverheadBytes is the size of a stored run's previous position and checksum.
	runOverheadBytes = 12 + 4
)

// ShardRun is a run of one shard's log.
type ShardRun struct {
	Shard record.ShardID
	record.Run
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

// Segment is the content of one slot. It is stored as a header with all but Runs, followed by the
// runs. Each part has its own checksum, so a ranged GET can read it alone.
type Segment struct {
	Stream   clustermap.Incarnation
	Sequence Sequence
	// FlushedCount is the length of the prefix that the writer knew to be stored. It tells a lost
	// object from the end of the stream.
	FlushedCount Sequence
	Extents      []Extent
	// Floors has those that the writer did not know to be in the stored bound.
	Floors Floors
	// LowestPositions covers the runs of this segment, and of the earlier ones that the writer had not
	// deleted. It is optional: empty means unknown.
	LowestPositions []LowestPosition
	// directories describes consecutive segments that end with this one. Format version 1 has none.
	directories []directory
	Runs        []ShardRun
}

// AppendSegment appends the stored form of segment.
func AppendSegment(dst []byte, segment *Segment) []byte {
	dst = segment.appendHeader(dst)
	for index, run := range segment.Runs {
		if index+1 < len(segment.Runs) {
			prefetchRun(&segment.Runs[index+1])
		}
		start := len(dst)
		dst = record.AppendRun(dst, run.Run)
		dst = codec.AppendUint32(dst, computeRunChecksum(dst[start:], segment.Stream, segment.Sequence, run.Shard))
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
		directories = []directory{newDirectory(s.Runs, 0)}
	}
	dst = appendDirectories(dst, directories)
	binary.LittleEndian.PutUint32(dst[start+headerSizeOffset:], uint32(len(dst)-start+4))
	return segmentFormat.End(dst, start)
}

// prefetchRun loads the start of a run, whose entries left the CPU cache long ago.
func prefetchRun(run *ShardRun) {
	remainingBytes := 32 << 10
	for index := 0; index < len(run.Entries) && remainingBytes > 0; index++ {
		prefetch.LoadBytes(run.Entries[index], remainingBytes)
		remainingBytes -= len(run.Entries[index])
	}
}

func countUvarintBytes(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }

// countRunBytes returns the size of run in a segment.
func countRunBytes(run record.Run) int64 {
	sizeBytes := runOverheadBytes + countUvarintBytes(len(run.Entries))
	for _, entry := range run.Entries {
		sizeBytes += countUvarintBytes(len(entry)) + len(entry)
	}
	return int64(sizeBytes)
}

// computeRunChecksum includes where the run belongs, because a ranged GET does not see the header.
func computeRunChecksum(encoded []byte, stream clustermap.Incarnation, sequence Sequence, shard record.ShardID) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	identity := ((uint64(stream)*multiplier+uint64(sequence))*multiplier + uint64(shard)) * multiplier
	return codec.Checksum(encoded) ^ uint32(identity>>32)
}

// decodeRun decodes a stored run of shard. The entries alias data.
func decodeRun(data []byte, stream clustermap.Incarnation, sequence Sequence, shard record.ShardID) (ShardRun, error) {
	end := len(data) - 4
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != computeRunChecksum(data[:end], stream, sequence, shard) {
		return ShardRun{Shard: shard}, fmt.Errorf("%w: the run of shard %d has a wrong checksum", codec.ErrMalformed, shard)
	}
	d := codec.NewDecoder(data[:end])
	run := record.ReadRun(&d, nil)
	return ShardRun{shard, run}, d.Finish()
}

// getHeaderBytes returns the size of the header of a segment that begins with prefix. It returns 0 if
// the segment has no separate header, as in format version 1.
func getHeaderBytes(prefix []byte) int {
	if len(prefix) < headerSizeOffset+4 || prefix[versionOffset] == 1 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(prefix[headerSizeOffset:]))
}

// decodeHeader decodes the envelope that data begins with, and returns the rest. Only format version 1 has Runs there.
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
	segment = &Segment{Stream: clustermap.Incarnation(d.ReadUint64()), Sequence: Sequence(d.ReadUvarint()), FlushedCount: Sequence(d.ReadUvarint())}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		extent := Extent{
			Shard: record.ShardID(d.ReadUvarint()), First: Sequence(d.ReadUvarint()), Last: Sequence(d.ReadUvarint()),
			End: record.ReadPosition(&d), Durable: record.ReadPosition(&d),
		}
		if extent.First > extent.Last || extent.Last > segment.Sequence {
			d.Fail()
		}
		segment.Extents = append(segment.Extents, extent)
	}
	segment.Floors = readFloors(&d, version)
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		if shard := record.ShardID(d.ReadUvarint()); version == 1 {
			segment.Runs = append(segment.Runs, ShardRun{shard, record.ReadRun(&d, nil)})
		} else {
			segment.LowestPositions = append(segment.LowestPositions, LowestPosition{shard, record.ReadPosition(&d)})
		}
	}
	if version > 1 {
		segment.directories = readDirectories(&d, segment.Sequence)
	}
	return segment, data[headerBytes:], d.Finish()
}

// DecodeSegment is the inverse of AppendSegment. The entries alias data.
func DecodeSegment(data []byte) (*Segment, error) {
	segment, rest, err := decodeHeader(data)
	if err != nil || len(segment.directories) == 0 {
		return segment, err
	}
	d := codec.NewDecoder(rest)
	for _, info := range segment.directories[len(segment.directories)-1].runs {
		run, err := decodeRun(d.ReadFixed(int(info.sizeBytes)), segment.Stream, segment.Sequence, info.shard)
		if err != nil {
			return nil, err
		}
		segment.Runs = append(segment.Runs, run)
	}
	return segment, d.Finish()
}
