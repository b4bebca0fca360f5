package replica

import (
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// header starts every message. A message whose epoch is not the receiver's current epoch of the
// shard is dropped, which is the fence against stale owners.
type header struct {
	shard record.ShardID
	epoch record.Epoch
}

func (m header) appendTo(dst []byte) []byte {
	return codec.AppendUint32(codec.AppendUint32(dst, uint32(m.shard)), uint32(m.epoch))
}

func readHeader(d *codec.Decoder) header {
	return header{record.ShardID(d.ReadUint32()), record.Epoch(d.ReadUint32())}
}

// appendMessage replicates entries. Without entries it confirms reads, announces progress, or
// probes for lost messages.
type appendMessage struct {
	header
	round      uint64
	durable    record.Position
	checkpoint record.Checkpoint
	run        record.Run
}

func (m *appendMessage) appendTo(dst []byte) []byte {
	dst = record.AppendPosition(codec.AppendUint64(m.header.appendTo(dst), m.round), m.durable)
	return record.AppendRun(record.AppendCheckpoint(dst, m.checkpoint), m.run)
}

func readAppend(d *codec.Decoder, scratch []record.Entry) appendMessage {
	return appendMessage{round: d.ReadUint64(), durable: record.ReadPosition(d), checkpoint: record.ReadCheckpoint(d), run: record.ReadRun(d, scratch)}
}

// appendReply confirms the epoch as of round, whether or not the entries were accepted.
type appendReply struct {
	header
	round      uint64
	isAccepted bool
	// end is the end of the accepted run, or else of the follower's log.
	end record.Position
	// floorIndex is the follower's base if it accepted, or else its durable point.
	floorIndex uint64
}

func (m *appendReply) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendUint64(m.header.appendTo(dst), m.round), m.isAccepted)
	return codec.AppendUint64(record.AppendPosition(dst, m.end), m.floorIndex)
}

func readAppendReply(d *codec.Decoder) appendReply {
	return appendReply{round: d.ReadUint64(), isAccepted: d.ReadBool(), end: record.ReadPosition(d), floorIndex: d.ReadUint64()}
}

// logAnswer tells a new owner what a process holds, as a replica and as a witness.
type logAnswer struct {
	header
	base, end, durable record.Position
	checkpoint         record.Checkpoint
	marks              []storedMarks
}

func (m *logAnswer) appendTo(dst []byte) []byte {
	dst = record.AppendPosition(record.AppendPosition(m.header.appendTo(dst), m.base), m.end)
	dst = record.AppendCheckpoint(record.AppendPosition(dst, m.durable), m.checkpoint)
	dst = codec.AppendUvarint(dst, uint64(len(m.marks)))
	for _, marks := range m.marks {
		dst = codec.AppendUint32(codec.AppendUint32(codec.AppendUint32(dst, uint32(marks.epoch)), marks.counters[0]), marks.counters[1])
	}
	return dst
}

func readLogAnswer(d *codec.Decoder) logAnswer {
	m := logAnswer{base: record.ReadPosition(d), end: record.ReadPosition(d), durable: record.ReadPosition(d), checkpoint: record.ReadCheckpoint(d)}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		m.marks = append(m.marks, storedMarks{record.Epoch(d.ReadUint32()), [2]uint32{d.ReadUint32(), d.ReadUint32()}})
	}
	return m
}

// fetchMessage asks for the entries that end at last, and none at or below afterIndex. As a reply
// it carries some suffix of them, or no entries if the process does not hold last.
type fetchMessage struct {
	header
	last       record.Position
	afterIndex uint64
	run        record.Run
}

func (m *fetchMessage) appendTo(dst []byte) []byte {
	dst = codec.AppendUint64(record.AppendPosition(m.header.appendTo(dst), m.last), m.afterIndex)
	return record.AppendRun(dst, m.run)
}

func readFetch(d *codec.Decoder) fetchMessage {
	return fetchMessage{last: record.ReadPosition(d), afterIndex: d.ReadUint64(), run: record.ReadRun(d, nil)}
}

// markMessage asks a witness to store counter for a follower. The reply repeats it.
type markMessage struct {
	header
	follower int
	counter  uint32
}

func (m *markMessage) appendTo(dst []byte) []byte {
	return codec.AppendUint32(codec.AppendBool(m.header.appendTo(dst), m.follower == 1), m.counter)
}

func readMark(d *codec.Decoder) markMessage {
	var m markMessage
	if d.ReadBool() {
		m.follower = 1
	}
	m.counter = d.ReadUint32()
	return m
}
