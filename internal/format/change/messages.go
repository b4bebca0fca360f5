package change

import (
	"cmp"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The limits of one Request. A node lowers higher values to them.
const (
	// MaxItemCount is also the limit of a consumer's page.
	MaxItemCount = 10_000
	// MaxReplyBytes keeps a reply from delaying the writes on its event loop and its connection.
	MaxReplyBytes = 256 << 10
	// MaxWait bounds how long a lost connection can pass for an idle one.
	MaxWait = 2 * time.Second
)

// The flags of a Request. A node of an earlier release takes a filter for trailing bytes, and refuses the request.
const (
	flagPresent = 1 << iota
	flagFilter
)

// ErrMalformedRequest is also what a node of an earlier release answers to a filter.
var ErrMalformedRequest = record.Errorf(record.CodeInvalidArgument, "the request for changes is malformed")

// Request asks one node for the changes of the shards that it owns.
type Request struct {
	Origin
	Filter   Filter
	IssuedUs int64
	// The reply ends with the item that reaches MaxCount or MaxBytes.
	MaxCount, MaxBytes int
	// Wait is how long the node holds a request that finds no item.
	Wait time.Duration
	// Positions are served in order, so the consumer varies which comes first.
	Positions []Position
}

// Item is a write, or a loss report if LossEpoch is not 0.
type Item struct {
	// Revision is that of the write, or the last one that was recovered before the loss.
	Revision  record.Position
	TimeUs    int64
	LossEpoch record.Epoch
	// Write is for record.ViewWrite. Its request ID and its conditions mean nothing.
	Write []byte
}

// State says what a further request would find in a shard.
type State uint8

const (
	// CaughtUp means nothing, until more writes become durable. None of those is older than MaxUnflushedAge.
	CaughtUp State = iota
	// HasMore means progress at once.
	HasMore
	// Loading means progress after the node has read from the bucket.
	Loading
	// Failed means Section.Failure.
	Failed
)

// Section is the result for one shard.
type Section struct {
	// End is the position after Items, of which only the last can be a loss report. If the shard
	// has Failed, only End.Shard is valid.
	End     Position
	Items   []Item
	State   State
	Failure *record.Error
}

// Reply leaves out each shard that is caught up at the position of the request.
type Reply struct {
	NowUs    int64
	Sections []Section
	// Timelines is as in record.Page.
	Timelines record.Timelines
}

// NewRequest returns a request for shards of the cursor's partition, with the highest limits and no wait.
func (c *Cursor) NewRequest(shards []record.ShardID) *Request {
	request := &Request{
		Origin: c.Origin, Filter: c.Filter, IssuedUs: c.IssuedUs, MaxCount: MaxItemCount, MaxBytes: MaxReplyBytes,
		Positions: make([]Position, len(shards)),
	}
	for index, shard := range shards {
		request.Positions[index] = *c.FindPosition(shard)
	}
	return request
}

// IsOpening reports whether the request asks for no items, but for the present position of each shard that has none.
func (o Origin) IsOpening() bool { return o.SinceUs == 0 }

// IsForLowerBounds reports whether the request is an opening that any node may answer, with positions at or
// before the present ones. A node of an earlier release answers only for the shards that it serves.
func (o Origin) IsForLowerBounds() bool { return o.IsOpening() && !o.IsPresent }

// NewLowerBoundRequest returns a request for the shards that have no position.
func (c *Cursor) NewLowerBoundRequest() *Request {
	request := &Request{MaxCount: 1, MaxBytes: 1}
	for _, position := range c.Positions {
		if position.NextIndex == 0 {
			request.Positions = append(request.Positions, position)
		}
	}
	return request
}

// RaisePosition adopts a lower bound if it is later in the log than the shard's position.
func (c *Cursor) RaisePosition(bound Position) {
	if position := c.FindPosition(bound.Shard); position != nil && cmp.Or(
		cmp.Compare(bound.OpeningEpoch, position.OpeningEpoch), cmp.Compare(bound.NextIndex, position.NextIndex)) > 0 {
		*position = bound
	}
}

// RecordTime must be called with the time of each reply.
func (c *Cursor) RecordTime(nowUs int64) {
	c.IssuedUs = nowUs
	if c.IsOpening() {
		c.SinceUs = max(nowUs, 1)
	}
}

// Consume moves the cursor past the first itemCount items of a section. The shard's position must
// still be that of the request.
func (c *Cursor) Consume(section *Section, itemCount int) {
	if section.State == Failed {
		return
	}
	position := c.FindPosition(section.End.Shard)
	if itemCount == len(section.Items) {
		*position = section.End
	} else if itemCount > 0 {
		position.NextIndex = section.Items[itemCount-1].Revision.Index + 1
		// The loss reports that precede the origin were skipped, and must stay so.
		position.LossEpoch, position.Timeline = section.End.LossEpoch, section.End.Timeline
		if section.Items[len(section.Items)-1].LossEpoch != 0 {
			position.LossEpoch--
		}
	}
}

func appendPosition(dst []byte, position Position) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(position.Shard)), position.NextIndex)
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(position.LossEpoch)), uint64(position.OpeningEpoch))
}

func readPosition(d *codec.Decoder) Position {
	return Position{
		Shard: record.ReadShardID(d), NextIndex: d.ReadUvarint(),
		LossEpoch: record.ReadEpoch(d), OpeningEpoch: record.ReadEpoch(d),
	}
}

// AppendRequest appends the encoding of request.
func AppendRequest(dst []byte, request *Request) []byte {
	dst = codec.AppendBool(dst, request.IsPresent)
	if !request.Filter.IsZero() {
		dst[len(dst)-1] |= flagFilter
	}
	for _, value := range [...]int64{
		request.SinceUs, request.IssuedUs, int64(request.MaxCount),
		int64(request.MaxBytes), int64(request.Wait), int64(len(request.Positions)),
	} {
		dst = codec.AppendUvarint(dst, uint64(value))
	}
	for _, position := range request.Positions {
		dst = appendPosition(dst, position)
	}
	return appendTimelineIDs(appendFilter(dst, &request.Filter), request.Positions, getPositionTimeline)
}

// ParseRequest decodes and validates untrusted bytes. shardCount decides only whether they are refused, never what
// they mean, since the authorization parses them without knowing it.
func ParseRequest(encoded []byte, shardCount int) (*Request, error) {
	d := codec.NewDecoder(encoded)
	flags := d.ReadUint8()
	request := &Request{
		Origin: Origin{
			IsPresent: flags&flagPresent != 0, SinceUs: int64(d.ReadUvarintUpTo(record.MaxTimeUs)),
		}, IssuedUs: int64(d.ReadUvarintUpTo(record.MaxTimeUs)),
		MaxCount: int(min(d.ReadUvarint(), MaxItemCount)), MaxBytes: int(min(d.ReadUvarint(), MaxReplyBytes)),
		Wait:      time.Duration(min(d.ReadUvarint(), uint64(MaxWait))),
		Positions: make([]Position, d.ReadCountUpTo(shardCount)),
	}
	for index := range request.Positions {
		request.Positions[index] = readPosition(&d)
		if int(request.Positions[index].Shard) >= shardCount {
			d.Fail()
		}
	}
	if flags&flagFilter != 0 {
		request.Filter = readFilter(&d)
	}
	readTimelineIDs(&d, request.Positions, getPositionTimeline)
	if d.Finish() != nil {
		return nil, ErrMalformedRequest
	}
	return request, nil
}

// AppendReply appends the encoding of reply.
func AppendReply(dst []byte, reply *Reply) []byte {
	dst = codec.AppendUvarint(codec.AppendUint64(dst, uint64(reply.NowUs)), uint64(len(reply.Sections)))
	for index := range reply.Sections {
		section := &reply.Sections[index]
		dst = append(appendPosition(dst, section.End), byte(section.State))
		if section.State == Failed {
			dst = codec.AppendBytes(append(dst, byte(section.Failure.Code)), section.Failure.Message)
		}
		dst = codec.AppendUvarint(dst, uint64(len(section.Items)))
		for _, item := range section.Items {
			dst = codec.AppendUint64(record.AppendPosition(dst, item.Revision), uint64(item.TimeUs))
			dst = codec.AppendBytes(codec.AppendUvarint(dst, uint64(item.LossEpoch)), item.Write)
		}
	}
	return appendTimelineIDs(dst, reply.Sections, getSectionTimeline)
}

// ParseReply is the inverse of AppendReply. The writes alias encoded.
func ParseReply(encoded []byte) (*Reply, error) {
	d := codec.NewDecoder(encoded)
	reply := &Reply{NowUs: int64(d.ReadUint64()), Sections: make([]Section, d.ReadCount())}
	for index := range reply.Sections {
		section := &reply.Sections[index]
		section.End, section.State = readPosition(&d), State(d.ReadUint8())
		if section.State == Failed {
			section.Failure = record.Errorf(record.Code(d.ReadUint8()), "%s", d.ReadBytes())
		}
		section.Items = make([]Item, d.ReadCountUpTo(MaxItemCount+1)) // A loss report can follow the last write.
		for index := range section.Items {
			section.Items[index] = Item{
				Revision: record.ReadPosition(&d), TimeUs: int64(d.ReadUint64()),
				LossEpoch: record.ReadEpoch(&d), Write: d.ReadBytes(),
			}
		}
	}
	readTimelineIDs(&d, reply.Sections, getSectionTimeline)
	return reply, d.Finish()
}
