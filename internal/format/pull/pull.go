// Package pull defines the protocol by which a standby cluster follows its source: an owner's request to one of the
// source's nodes, and the reply. It performs no I/O. docs/internals/formats.md defines the notation.
//
//	request = handover u8, source_id bytes, standby_id bytes, shard_count varint, max_bytes varint,
//	          list<shard varint, source>
//	reply   = cluster_id bytes, shard_count varint, epoch varint, list<section>, [gap_start_us u64, gap_end_us u64]
//	section = state u8, [code u8, message bytes], is_final bool, age_ms varint, list<entry bytes>
//
// Package record defines source and entry. age_ms is 1 too high, and 0 if it is unknown.
package pull

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

const (
	// MaxReplyBytes bounds a reply's time on the source's event loop. A node lowers Request.MaxBytes to it.
	MaxReplyBytes = 1 << 20
	// MaxCursorCount keeps a reply within a frame, also if each section has a failure.
	MaxCursorCount = 4096
	// CopyTimeout is how long a node works on a page of a copy.
	CopyTimeout = 10 * time.Second

	maxShardCount = 1 << 16
	maxAgeMs      = 1 << 42
)

// Cursor is the position of one of the standby's shards.
type Cursor struct {
	Shard    record.ShardID
	Position record.SourcePosition
}

// Request asks one node for what follows the cursors. One without any asks only for Reply.Source.
type Request struct {
	SourceID, StandbyID string
	// Handover, unless it is record.HandoverNone, stops the source for good.
	Handover record.Handover
	// ShardCount is the standby's.
	ShardCount int
	// The reply ends with the entry that reaches MaxBytes.
	MaxBytes int
	// Cursors are served in order. One that is in record.SourceCopying must be the only one.
	Cursors []Cursor
}

// IsCopy reports whether the request asks for a page of a copy.
func (r *Request) IsCopy() bool {
	return len(r.Cursors) == 1 && r.Cursors[0].Position.Phase == record.SourceCopying
}

// Section is the result for one cursor.
type Section struct {
	State   change.State
	Failure *record.Error
	// Entries are results of record.AppendSourceEntry. A shard at the cursor may append any prefix of them.
	Entries []record.Entry
	// With HasAge, the shard then has every write that was acknowledged Age before the reply.
	Age    time.Duration
	HasAge bool
	// IsFinal says that the source has stopped, and that the shard then has all of its writes.
	IsFinal bool
}

// Source is what the creation of a standby needs to know about its source.
type Source struct {
	ClusterID  string
	ShardCount int
	// Epoch is at least that of every shard.
	Epoch record.Epoch
}

// Reply has a section for each cursor, in their order.
type Reply struct {
	// Source is zero unless the request has no cursor.
	Source   Source
	Sections []Section
	// HistoryGap is the source's setting. It is encoded only if it is not zero, so it needs cluster version 6.
	HistoryGap settings.HistoryGap
}

// AppendRequest appends the encoding of request.
func AppendRequest(dst []byte, request *Request) []byte {
	dst = append(dst, byte(request.Handover))
	dst = codec.AppendBytes(codec.AppendBytes(dst, request.SourceID), request.StandbyID)
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(request.ShardCount)), uint64(request.MaxBytes))
	dst = codec.AppendUvarint(dst, uint64(len(request.Cursors)))
	for index := range request.Cursors {
		cursor := &request.Cursors[index]
		dst = record.AppendSourcePosition(codec.AppendUvarint(dst, uint64(cursor.Shard)), &cursor.Position)
	}
	return dst
}

// IsStopRequest reports whether an encoded request may stop the source.
func IsStopRequest(encoded []byte) bool {
	return len(encoded) > 0 && record.Handover(encoded[0]) != record.HandoverNone
}

// ParseRequest decodes and validates untrusted bytes.
func ParseRequest(encoded []byte) (*Request, error) {
	d := codec.NewDecoder(encoded)
	request := &Request{
		Handover: record.Handover(d.ReadUint8()),
		SourceID: d.ReadString(), StandbyID: d.ReadString(), ShardCount: int(d.ReadUvarintUpTo(maxShardCount)),
		MaxBytes: int(min(d.ReadUvarint(), MaxReplyBytes)), Cursors: make([]Cursor, d.ReadCountUpTo(MaxCursorCount)),
	}
	for index := range request.Cursors {
		shard, position := d.ReadUvarint(), record.ReadSourcePosition(&d)
		request.Cursors[index] = Cursor{record.ShardID(shard), position}
		if shard >= uint64(request.ShardCount) || position.Phase != record.SourceUnknown && position.NextIndex == 0 ||
			position.Phase == record.SourceCopying && len(request.Cursors) > 1 {
			d.Fail()
		}
	}
	if d.Finish() != nil || request.Handover > record.HandoverPromotion {
		return nil, record.Errorf(record.CodeInvalidArgument, "the standby's request is malformed")
	}
	return request, nil
}

// AppendReply appends the encoding of reply.
func AppendReply(dst []byte, reply *Reply) []byte {
	// Growth in steps would allocate a large reply several times.
	sizeBytes := 0
	for index := range reply.Sections {
		for _, entry := range reply.Sections[index].Entries {
			sizeBytes += len(entry) + binary.MaxVarintLen64
		}
	}
	dst = slices.Grow(dst, sizeBytes+len(reply.Sections)*binary.MaxVarintLen64)
	dst = codec.AppendUvarint(codec.AppendBytes(dst, reply.Source.ClusterID), uint64(reply.Source.ShardCount))
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(reply.Source.Epoch)), uint64(len(reply.Sections)))
	for index := range reply.Sections {
		section := &reply.Sections[index]
		if dst = append(dst, byte(section.State)); section.State == change.Failed {
			dst = codec.AppendBytes(append(dst, byte(section.Failure.Code)), section.Failure.Message)
		}
		dst = codec.AppendBool(dst, section.IsFinal)
		var age uint64
		if section.HasAge {
			age = uint64(max(section.Age.Milliseconds(), 0)) + 1
		}
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, age), uint64(len(section.Entries)))
		for _, entry := range section.Entries {
			dst = codec.AppendBytes(dst, entry)
		}
	}
	if gap := reply.HistoryGap; gap != (settings.HistoryGap{}) {
		dst = codec.AppendUint64(codec.AppendUint64(dst, uint64(gap.StartUs)), uint64(gap.EndUs))
	}
	return dst
}

// ParseReply decodes and validates the reply to a request with cursorCount cursors. The entries alias encoded.
func ParseReply(encoded []byte, cursorCount int) (*Reply, error) {
	d := codec.NewDecoder(encoded)
	reply := &Reply{Sections: make([]Section, cursorCount), Source: Source{
		ClusterID: d.ReadString(), ShardCount: int(d.ReadUvarintUpTo(maxShardCount)),
		Epoch: record.ReadEpoch(&d),
	}}
	if d.ReadCount() != cursorCount {
		d.Fail()
	}
	for index := range reply.Sections {
		reply.Sections[index] = readSection(&d)
	}
	if d.Len() > 0 {
		reply.HistoryGap = settings.HistoryGap{StartUs: int64(d.ReadUint64()), EndUs: int64(d.ReadUint64())}
		if !reply.HistoryGap.IsValid() {
			d.Fail()
		}
	}
	if d.Finish() != nil {
		return nil, record.Errorf(record.CodeUnavailable, "the source's reply is malformed")
	}
	return reply, nil
}

func readSection(d *codec.Decoder) Section {
	section := Section{State: change.State(d.ReadUint8())}
	if section.State == change.Failed {
		section.Failure = record.Errorf(record.Code(d.ReadUint8()), "%s", d.ReadBytes())
	} else if section.State > change.Failed {
		d.Fail()
	}
	section.IsFinal = d.ReadBool()
	if age := min(d.ReadUvarint(), maxAgeMs); age > 0 {
		section.Age, section.HasAge = time.Duration(age-1)*time.Millisecond, true
	}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		entry := record.Entry(d.ReadBytes())
		if record.ValidateSourceEntry(entry) != nil {
			d.Fail()
		}
		section.Entries = append(section.Entries, entry)
	}
	return section
}
