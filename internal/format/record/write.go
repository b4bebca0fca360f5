package record

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// RequestID is the UUIDv7 that makes the retries of a write apply once.
type RequestID [16]byte

// TimeMs returns the ID's Unix timestamp in milliseconds.
func (id RequestID) TimeMs() int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }

// IsValid reports whether id has the version and variant of a UUIDv7.
func (id RequestID) IsValid() bool { return id[6]>>4 == 7 && id[8]>>6 == 2 }

// Operation is one step of a write. In the log it is always a put or a delete.
type Operation struct {
	Collection, Key, Value []byte
	Kind                   OperationKind
	Delete                 bool
	IfAbsent, IfExists     bool
	HasIfRevision          bool
	IfRevision             Position
	// IfTimeline, unless 0, is the timeline that the epoch of IfRevision must have. It needs cluster version 5.
	IfTimeline TimelineID
	// ExpiresAtMs, unless 0, is the Unix time from which the record is absent. Only a request has ExpiresInMs.
	ExpiresAtMs, ExpiresInMs int64
}

// WriteHeader is the part of a write that precedes its operations.
type WriteHeader struct {
	ID      RequestID
	Account []byte
	// DeleteAccount removes every record of the account. Such a write has no operations, except that from cluster
	// version 5 on it may have a backfill's marker.
	DeleteAccount bool
	// IfAccountExists and HasComputedOperations need cluster version 5. The second is set exactly if an operation
	// satisfies Operation.NeedsResolution, so that a plain write is recognized by its header.
	IfAccountExists, HasComputedOperations bool
	// IsResolved marks the result of EncodeResolved, which has an Origin. AppendWriteHeader ignores it.
	IsResolved           bool
	HasIfAccountRevision bool
	IfAccountRevision    Position
	// IfAccountTimeline is as Operation.IfTimeline.
	IfAccountTimeline TimelineID
	// IfUnchangedAfter, unless zero, is a recent position of the shard's log. It requires that no later write
	// has put or deleted a key of this one, or deleted the account. For a deletion, every key counts. Unlike a
	// revision it also protects absent keys. It may fail spuriously, and then needs a newer position.
	// With IfAccountExists, every key counts too, but no expiry does. Owners before cluster version 6 lack that rule.
	IfUnchangedAfter Position
	OperationCount   int
}

// Write is a view of an encoded write. The client encodes a write once, and the same bytes
// travel to the owner, the followers and the log segment, unless it satisfies NeedsResolution.
type Write struct {
	WriteHeader
	// Encoded is the whole write. Account and all operations alias it.
	Encoded    []byte
	operations []byte
}

const (
	flagDelete = 1 << iota
	flagIfRevision
	flagIfAbsent
	flagIfUnchanged
	flagIfTimeline
	flagComputed
	flagResolved
	flagExpiresIn
	// These share the bit of a flag that only a write, or only an operation, can have.
	flagIfAccountExists = flagIfAbsent
	flagIfExists        = flagIfUnchanged
	flagExpiresAt       = flagResolved
)

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// readFlags fails on an unknown flag, which could be a condition of a newer client.
func readFlags(d *codec.Decoder, knownFlags byte) byte {
	flags := d.ReadUint8()
	if flags&^knownFlags != 0 || flags&(flagIfRevision|flagIfTimeline) == flagIfTimeline {
		d.Fail()
	}
	return flags
}

func appendCondition(dst []byte, position Position, timeline TimelineID) []byte {
	if dst = AppendPosition(dst, position); timeline == 0 {
		return dst
	}
	return codec.AppendUint64(dst, uint64(timeline))
}

func readCondition(d *codec.Decoder, flags byte) (position Position, timeline TimelineID) {
	if position = ReadPosition(d); flags&flagIfTimeline != 0 {
		if timeline = TimelineID(d.ReadUint64()); timeline == 0 {
			d.Fail()
		}
	}
	return position, timeline
}

// AppendWriteHeader begins a write. The caller appends header.OperationCount operations.
func AppendWriteHeader(dst []byte, header *WriteHeader) []byte {
	dst = append(dst, header.ID[:]...)
	dst = append(dst, encodeFlag(header.DeleteAccount, flagDelete)|
		encodeFlag(header.HasIfAccountRevision, flagIfRevision)|
		encodeFlag(!header.IfUnchangedAfter.IsZero(), flagIfUnchanged)|
		encodeFlag(header.IfAccountTimeline != 0, flagIfTimeline)|
		encodeFlag(header.IfAccountExists, flagIfAccountExists)|encodeFlag(header.HasComputedOperations, flagComputed))
	dst = codec.AppendBytes(dst, header.Account)
	if header.HasIfAccountRevision {
		dst = appendCondition(dst, header.IfAccountRevision, header.IfAccountTimeline)
	}
	if !header.IfUnchangedAfter.IsZero() {
		dst = AppendPosition(dst, header.IfUnchangedAfter)
	}
	return codec.AppendUvarint(dst, uint64(header.OperationCount))
}

// AppendOperation appends one operation of a write.
func AppendOperation(dst []byte, operation *Operation) []byte {
	dst = append(dst, encodeFlag(operation.Delete, flagDelete)|encodeFlag(operation.HasIfRevision, flagIfRevision)|
		encodeFlag(operation.IfAbsent, flagIfAbsent)|encodeFlag(operation.IfTimeline != 0, flagIfTimeline)|
		encodeFlag(operation.IfExists, flagIfExists)|encodeFlag(operation.Kind != OperationPlain, flagComputed)|
		encodeFlag(operation.ExpiresAtMs != 0, flagExpiresAt)|encodeFlag(operation.ExpiresInMs != 0, flagExpiresIn))
	if operation.Kind != OperationPlain {
		dst = append(dst, byte(operation.Kind))
	}
	dst = codec.AppendBytes(codec.AppendBytes(dst, operation.Collection), operation.Key)
	dst = appendNonzero(appendNonzero(dst, operation.ExpiresAtMs), operation.ExpiresInMs)
	if operation.HasIfRevision {
		dst = appendCondition(dst, operation.IfRevision, operation.IfTimeline)
	}
	if !operation.Delete {
		dst = codec.AppendBytes(dst, operation.Value)
	}
	return dst
}

func readOperation(d *codec.Decoder) Operation {
	flags := readFlags(d, math.MaxUint8)
	kind := OperationPlain
	if flags&flagComputed != 0 {
		if kind = OperationKind(d.ReadUint8()); kind == OperationPlain {
			d.Fail()
		}
	}
	operation := Operation{
		Collection: d.ReadBytes(), Key: d.ReadBytes(), Kind: kind, IfExists: flags&flagIfExists != 0,
		Delete: flags&flagDelete != 0, HasIfRevision: flags&flagIfRevision != 0, IfAbsent: flags&flagIfAbsent != 0,
	}
	if flags&(flagExpiresAt|flagExpiresIn) != 0 {
		operation.readExpiry(d, flags)
	}
	if operation.HasIfRevision {
		operation.IfRevision, operation.IfTimeline = readCondition(d, flags)
	}
	if !operation.Delete {
		operation.Value = d.ReadBytes()
	}
	return operation
}

// ViewWrite decodes the header of a write that ParseWrite has already accepted.
func ViewWrite(encoded []byte) Write {
	d := codec.NewDecoder(encoded)
	write := Write{Encoded: encoded}
	copy(write.ID[:], d.ReadFixed(len(write.ID)))
	flags := readFlags(&d,
		flagDelete|flagIfRevision|flagIfUnchanged|flagIfTimeline|flagIfAccountExists|flagComputed|flagResolved)
	write.IfAccountExists, write.HasComputedOperations = flags&flagIfAccountExists != 0, flags&flagComputed != 0
	write.DeleteAccount, write.HasIfAccountRevision = flags&flagDelete != 0, flags&flagIfRevision != 0
	write.Account = d.ReadBytes()
	if write.IsResolved = flags&flagResolved != 0; write.IsResolved {
		readOrigin(&d)
	}
	if write.HasIfAccountRevision {
		write.IfAccountRevision, write.IfAccountTimeline = readCondition(&d, flags)
	}
	if flags&flagIfUnchanged != 0 {
		write.IfUnchangedAfter = ReadPosition(&d)
		if write.IfUnchangedAfter.IsZero() {
			d.Fail()
		}
	}
	write.OperationCount = d.ReadCount()
	write.operations = d.ReadRest()
	if d.Failed() {
		write.OperationCount = -1
	}
	return write
}

// Operations iterates over the operations with their indexes.
func (w *Write) Operations() iter.Seq2[int, Operation] {
	return func(yield func(int, Operation) bool) {
		d := codec.NewDecoder(w.operations)
		for index := range w.OperationCount {
			if !yield(index, readOperation(&d)) {
				return
			}
		}
	}
}

// hasOperationFlag reports whether any operation has one of flags. The usual write of one needs no decoding.
func (w *Write) hasOperationFlag(flags byte) bool {
	d := codec.NewDecoder(w.operations)
	for remainingCount := w.OperationCount; remainingCount > 0 && d.Len() > 0; remainingCount-- {
		if w.operations[len(w.operations)-d.Len()]&flags != 0 {
			return true
		} else if remainingCount > 1 {
			readOperation(&d)
		}
	}
	return false
}

// ReadsRecords reports whether any operation has a condition, or is no put or delete.
func (w *Write) ReadsRecords() bool {
	return w.hasOperationFlag(flagIfRevision | flagIfAbsent | flagIfExists | flagComputed)
}

// FindForeignCondition returns the first operation whose condition has a revision of another history than that of
// timelines, or NoOperation for the account's condition.
func (w *Write) FindForeignCondition(timelines Timelines) (operationIndex int, isFound bool) {
	if timelines.IsForeign(w.IfAccountRevision.Epoch, w.IfAccountTimeline) {
		return NoOperation, true
	}
	if !w.hasOperationFlag(flagIfTimeline) {
		return 0, false
	}
	for index, operation := range w.Operations() {
		if timelines.IsForeign(operation.IfRevision.Epoch, operation.IfTimeline) {
			return index, true
		}
	}
	return 0, false
}

// EncodeAsChange returns the write without IfUnchangedAfter, timelines and Origin, which earlier clients cannot decode.
// It also omits a backfill's marker. Only its name shows that, since tables keep neither conditions nor order.
func (w *Write) EncodeAsChange() []byte {
	// Every timeline is foreign to an empty ancestry.
	_, hasTimeline := w.FindForeignCondition(nil)
	// Only a deletion can do without operations.
	minCount := 1
	if w.DeleteAccount {
		minCount = 0
	}
	mayHaveMarker := w.OperationCount > minCount && bytes.Contains(w.operations, []byte(BackfillMarkerCollection))
	if !hasTimeline && !mayHaveMarker && !w.IsResolved && w.IfUnchangedAfter.IsZero() {
		return w.Encoded
	}
	header := w.WriteHeader
	header.IfUnchangedAfter, header.IfAccountTimeline = Position{}, 0
	if mayHaveMarker {
		for _, operation := range w.Operations() {
			if operation.isMarker() && header.OperationCount > minCount {
				header.OperationCount--
			}
		}
	}
	encoded := AppendWriteHeader(make([]byte, 0, len(w.Encoded)), &header)
	markerCount := w.OperationCount - header.OperationCount
	for _, operation := range w.Operations() {
		if operation.IfTimeline = 0; markerCount > 0 && operation.isMarker() {
			markerCount--
		} else {
			encoded = AppendOperation(encoded, &operation)
		}
	}
	return encoded
}

// Digest distinguishes different writes that share a request ID.
func (w *Write) Digest() uint32 { return codec.Checksum(w.Encoded[len(w.ID):]) }

// ComputeV4Digest replaces Digest for applied writes from cluster version 4 on. A CRC is linear, so Digest is
// equal for all values of one length that end with their own.
func (w *Write) ComputeV4Digest() uint32 { return uint32(xxhash.Sum64(w.Encoded[len(w.ID):])) }

// MatchesDigest reports whether digest is that of the write in any cluster version.
func (w *Write) MatchesDigest(digest uint32) bool {
	return digest == w.ComputeV4Digest() || digest == w.Digest()
}
