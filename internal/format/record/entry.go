package record

import (
	"bytes"
	"encoding/binary"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// Entry is an encoded log entry: position, kind, optional commit time, body. It is immutable, so the log, the memtable
// and background tasks share it without copies.
type Entry []byte

// EntryKind selects the meaning of an entry's body.
type EntryKind uint8

const (
	// EntryStart opens an epoch and has no body.
	EntryStart EntryKind = iota
	// EntryWrite holds an encoded write.
	EntryWrite
	// EntryRejection records that a write's condition failed, so that a delayed copy of the
	// request cannot apply after the client was told that it did not.
	EntryRejection
	// EntryMinTime has a commit time and no body. It only keeps later writes from getting an earlier
	// time, and needs cluster version 4.
	EntryMinTime
	// EntryCheck records that a write of only checks has succeeded, so that its retries do too. It changes no
	// account, has the body of a rejection, and needs cluster version 5.
	EntryCheck
	// EntryStop holds a Stop. No write follows it, and it needs cluster version 5.
	EntryStop
	// EntrySource has only a commit time and a SourcePosition. It needs cluster version 5.
	EntrySource
)

// EntryHeaderBytes is the size of an entry without a body.
const EntryHeaderBytes = PositionBytes + 1

const (
	// flagHasTime, in the byte of the kind, says that the commit time precedes the body.
	flagHasTime = 0x80
	// flagHasSource says that a SourcePosition follows the commit time.
	flagHasSource = 0x40
	// EntryTimeBytes is the size of a commit time.
	EntryTimeBytes = 8
)

// Rejection is the body of an EntryRejection or an EntryCheck.
type Rejection struct {
	ID             RequestID
	AccountHash    uint64
	Digest         uint32
	OperationIndex int
}

// NewEntry allocates an entry and copies body into it.
func NewEntry(position Position, kind EntryKind, body []byte) Entry {
	var header [EntryHeaderBytes]byte
	AppendPosition(header[:0], position)
	header[PositionBytes] = byte(kind)
	// Join allocates without zeroing.
	return bytes.Join([][]byte{header[:], body}, nil)
}

// NewWriteEntry returns the entry of an encoded write with the commit time timeUs. It fills buffer,
// which must be empty, or allocates if that is nil.
func NewWriteEntry(buffer []byte, position Position, timeUs int64, write []byte) Entry {
	if buffer == nil {
		buffer = make([]byte, 0, EntryHeaderBytes+len(write)+EntryTimeBytes)
	}
	buffer = append(AppendPosition(buffer, position), byte(EntryWrite)|flagHasTime)
	return append(codec.AppendUint64(buffer, uint64(timeUs)), write...)
}

// NewMinTimeEntry returns an EntryMinTime with the commit time timeUs.
func NewMinTimeEntry(position Position, timeUs int64) Entry {
	return NewEntry(position, EntryMinTime|flagHasTime, codec.AppendUint64(nil, uint64(timeUs)))
}

// EncodeRejection returns the body of the entry that rejects write because of operationIndex.
func EncodeRejection(write *Write, operationIndex int) []byte {
	return Rejection{write.ID, HashAccount(write.Account), write.Digest(), operationIndex}.Encode()
}

const rejectionBytes = 32

// Encode returns the body of an entry.
func (r Rejection) Encode() []byte {
	body := codec.AppendUint64(append(make([]byte, 0, rejectionBytes), r.ID[:]...), r.AccountHash)
	return codec.AppendUint32(codec.AppendUint32(body, r.Digest), uint32(int32(r.OperationIndex)))
}

// Position returns the entry's epoch and index.
func (e Entry) Position() Position {
	return Position{Epoch(binary.LittleEndian.Uint32(e)), binary.LittleEndian.Uint64(e[4:])}
}

// Kind returns the entry's kind.
func (e Entry) Kind() EntryKind { return EntryKind(e[PositionBytes] &^ (flagHasTime | flagHasSource)) }

func (e Entry) hasTime() bool {
	return e[PositionBytes]&flagHasTime != 0 && len(e) >= EntryHeaderBytes+EntryTimeBytes
}

// TimeUs returns the commit time of an EntryWrite or EntryMinTime in Unix microseconds, which never falls
// within a shard. It is 0 for other kinds without a source, and for a write of format version 1.
func (e Entry) TimeUs() int64 {
	if !e.hasTime() {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(e[EntryHeaderBytes:]))
}

func (e Entry) getBody() []byte {
	switch {
	case !e.hasTime():
		return e[EntryHeaderBytes:]
	case e[PositionBytes]&flagHasSource == 0:
		return e[EntryHeaderBytes+EntryTimeBytes:]
	}
	_, body := e.splitSource()
	return body
}

// Write returns the body of an EntryWrite.
func (e Entry) Write() Write { return ViewWrite(e.getBody()) }

// GetAccount returns that of an EntryWrite, and decodes nothing else.
func (e Entry) GetAccount() []byte {
	const flagsBytes = 1
	d := codec.NewDecoder(e.getBody()[len(RequestID{})+flagsBytes:])
	return d.ReadBytes()
}

// GetResults returns Origin.Results, or nil if the entry is no resolved write.
func (e Entry) GetResults() []byte {
	if e.Kind() != EntryWrite || e.getBody()[len(RequestID{})]&flagResolved == 0 {
		return nil
	}
	write := e.Write()
	return write.GetOrigin().Results
}

// Rejection returns the body of an EntryRejection or an EntryCheck.
func (e Entry) Rejection() Rejection {
	d := codec.NewDecoder(e.getBody())
	var rejection Rejection
	copy(rejection.ID[:], d.ReadFixed(len(rejection.ID)))
	rejection.AccountHash, rejection.Digest = d.ReadUint64(), d.ReadUint32()
	rejection.OperationIndex = int(int32(d.ReadUint32()))
	return rejection
}

// Fragment is a contiguous part of a log. Previous names the predecessor of its first entry, which
// links fragments from different replicas and segments into one chain.
type Fragment struct {
	Previous Position
	Entries  []Entry
}

// End returns the position of the last entry, or Previous if there is none.
func (r Fragment) End() Position {
	if len(r.Entries) == 0 {
		return r.Previous
	}
	return r.Entries[len(r.Entries)-1].Position()
}

// First returns the position of the first entry, or the lowest that one could have.
func (r Fragment) First() Position {
	if len(r.Entries) == 0 {
		return Position{Epoch: r.Previous.Epoch, Index: r.Previous.Index + 1}
	}
	return r.Entries[0].Position()
}

// AppendFragment appends the encoding of fragment.
func AppendFragment(dst []byte, fragment Fragment) []byte {
	dst = codec.AppendUvarint(AppendPosition(dst, fragment.Previous), uint64(len(fragment.Entries)))
	for _, entry := range fragment.Entries {
		dst = codec.AppendBytes(dst, entry)
	}
	return dst
}

// ReadFragment decodes a fragment and checks that its positions are contiguous. The entries alias the
// decoder's buffer, and their slice reuses scratch.
func ReadFragment(d *codec.Decoder, scratch []Entry) Fragment {
	fragment := Fragment{Previous: ReadPosition(d), Entries: scratch[:0]}
	previous := fragment.Previous
	for range d.ReadCount() {
		entry := Entry(d.ReadBytes())
		if len(entry) < EntryHeaderBytes || entry.Position().Index != previous.Index+1 ||
			entry.Position().Epoch < previous.Epoch {
			d.Fail()
			return Fragment{}
		}
		previous = entry.Position()
		fragment.Entries = append(fragment.Entries, entry)
	}
	return fragment
}
