package logstream

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
)

// KeyPrefix is the prefix of all streams.
const KeyPrefix = "streams/"

var (
	segmentFormat = codec.Format{Magic: "QSEG", Version: 2}
	sealFormat    = codec.Format{Magic: "QSEL", Version: 2}
)

// A seal is smaller than any segment, so a listing tells the two apart.
const (
	version1SealBytes = codec.EnvelopeOverheadBytes + 1
	sealBytes         = version1SealBytes + 8
)

// Sequence numbers the slots of a stream from 0.
type Sequence uint64

func getSlotPrefix(stream clustermap.Incarnation) string {
	return KeyPrefix + stream.String() + "/log/"
}

func getSlotKey(stream clustermap.Incarnation, sequence Sequence) string {
	return fmt.Sprintf("%s%012d", getSlotPrefix(stream), sequence)
}

// GetAnswersKey returns the key of a process's answers to recoveries, which are deleted with its segments.
func GetAnswersKey(stream clustermap.Incarnation) string {
	return KeyPrefix + stream.String() + "/answers"
}

// ParseSlotKey returns the stream and sequence of a segment or seal, and false for any other key.
func ParseSlotKey(key string) (stream clustermap.Incarnation, sequence Sequence, ok bool) {
	stream, name, isInStream := parseKey(key)
	sequenceText, isSlot := strings.CutPrefix(name, "log/")
	value, err := strconv.ParseUint(sequenceText, 10, 64)
	return stream, Sequence(value), isInStream && isSlot && err == nil
}

// parseKey splits the key of any object of a stream.
func parseKey(key string) (stream clustermap.Incarnation, name string, ok bool) {
	streamText, name, _ := strings.Cut(strings.TrimPrefix(key, KeyPrefix), "/")
	value, err := strconv.ParseUint(streamText, 16, 64)
	return clustermap.Incarnation(value), name, err == nil
}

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

// Segment is the content of one slot.
type Segment struct {
	Stream   clustermap.Incarnation
	Sequence Sequence
	// FlushedCount is the length of the prefix that the writer knew to be stored. It tells a lost
	// object from the end of the stream.
	FlushedCount Sequence
	Extents      []Extent
	// Floors has those that the writer did not know to be in the stored bound.
	Floors Floors
	Runs   []ShardRun
	// LowestIndexes covers the runs of this segment, and of the earlier ones that the writer had not
	// deleted. It is optional: empty means unknown.
	LowestIndexes []LowestIndex
}

// LowestIndex is the lowest log index that a stream holds of a shard, checkpointed or not.
type LowestIndex struct {
	Shard record.ShardID
	Index uint64
}

// AppendSegment appends the stored form of segment.
func AppendSegment(dst []byte, segment *Segment) []byte {
	start := len(dst)
	dst = codec.AppendUint64(segmentFormat.Begin(dst), uint64(segment.Stream))
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(segment.Sequence)), uint64(segment.FlushedCount))
	dst = codec.AppendUvarint(dst, uint64(len(segment.Extents)))
	for _, extent := range segment.Extents {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(extent.Shard)), uint64(extent.First))
		dst = codec.AppendUvarint(dst, uint64(extent.Last))
		dst = record.AppendPosition(record.AppendPosition(dst, extent.End), extent.Durable)
	}
	dst = codec.AppendUvarint(appendFloors(dst, segment.Floors), uint64(len(segment.Runs)))
	for index, run := range segment.Runs {
		if index+1 < len(segment.Runs) {
			prefetchRun(&segment.Runs[index+1])
		}
		dst = record.AppendRun(codec.AppendUvarint(dst, uint64(run.Shard)), run.Run)
	}
	for _, lowest := range segment.LowestIndexes {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(lowest.Shard)), lowest.Index)
	}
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

// DecodeSegment is the inverse of AppendSegment. The entries alias data.
func DecodeSegment(data []byte) (*Segment, error) {
	payload, version, err := segmentFormat.OpenAnyVersion(data)
	if err != nil {
		return nil, err
	}
	d := codec.NewDecoder(payload)
	segment := &Segment{Stream: clustermap.Incarnation(d.ReadUint64()), Sequence: Sequence(d.ReadUvarint()), FlushedCount: Sequence(d.ReadUvarint())}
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
		segment.Runs = append(segment.Runs, ShardRun{record.ShardID(d.ReadUvarint()), record.ReadRun(&d, nil)})
	}
	for version > 1 && d.Len() > 0 && !d.Failed() {
		segment.LowestIndexes = append(segment.LowestIndexes, LowestIndex{record.ShardID(d.ReadUvarint()), d.ReadUvarint()})
	}
	return segment, d.Finish()
}

// encodeSeal returns a seal. A clean seal is written by the stream's own process, after it has
// stopped accepting entries and flushed all that it held.
func (s Stream) encodeSeal(isClean bool) []byte {
	return sealFormat.End(codec.AppendUint64(codec.AppendBool(sealFormat.Begin(nil), isClean), uint64(s.ID)), 0)
}

// IsSeal reports whether a slot of the given size holds a seal rather than a segment.
func IsSeal(sizeBytes int) bool { return sizeBytes == sealBytes || sizeBytes == version1SealBytes }

func (s Stream) decodeSeal(data []byte) (isClean bool, err error) {
	payload, version, err := sealFormat.OpenAnyVersion(data)
	if err != nil {
		return false, err
	}
	d := codec.NewDecoder(payload)
	isClean, streamErr := d.ReadBool(), s.readStreamID(&d, version)
	return isClean, cmp.Or(d.Finish(), streamErr)
}
