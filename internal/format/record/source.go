package record

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// SourcePhase says how far a standby's shard is through its start.
type SourcePhase uint8

const (
	// SourceUnknown is the phase of a shard that has nothing from a source.
	SourceUnknown SourcePhase = iota
	// SourceCopying shards page through the source's tables, for the records before NextIndex.
	SourceCopying
	// SourceReplaying shards follow the log, but lack the records that changed during the copy, through ReliedIndex.
	SourceReplaying
	// SourceFollowing shards have a prefix of each account's writes.
	SourceFollowing
)

// SourcePosition is how far a standby's shard has followed its source. Each entry that comes from the source has the
// position after it, so the two are saved or lost together. See journal/decisions/standby-follows-source.md.
type SourcePosition struct {
	Phase SourcePhase
	// NextIndex, LossEpoch and Timeline are as in change.Position.
	NextIndex uint64
	LossEpoch Epoch
	Timeline  TimelineID
	// MaxEpoch is the highest epoch whose owner has answered. It bounds every revision that the shard has seen.
	MaxEpoch Epoch
	// ReliedIndex is the highest log index whose effect the shard may have, unless that is below NextIndex.
	ReliedIndex uint64
	// HorizonMs is the timestamp before which the shard may lack the requests of writes that it has.
	HorizonMs int64
	// LossTimeMs is the time of the last loss report that the shard has passed, or 0.
	LossTimeMs int64
	// CopiedKey is where the copy continues. Only the source interprets it.
	CopiedKey string
}

// NewSourcePosition returns the position of a shard that has the source's log through a committed entry.
func NewSourcePosition(last Position, timelines Timelines) SourcePosition {
	// The loss reports through the entry's epoch precede it.
	return SourcePosition{
		Phase: SourceFollowing, NextIndex: last.Index + 1, LossEpoch: last.Epoch, MaxEpoch: last.Epoch,
		Timeline: timelines.FindID(last.Epoch + 1),
	}
}

// AppendSourcePosition appends the encoding of p.
func AppendSourcePosition(dst []byte, p *SourcePosition) []byte {
	for _, value := range [...]uint64{
		uint64(p.Phase), p.NextIndex, uint64(p.LossEpoch), uint64(p.Timeline), uint64(p.MaxEpoch), p.ReliedIndex,
		uint64(p.HorizonMs), uint64(p.LossTimeMs),
	} {
		dst = codec.AppendUvarint(dst, value)
	}
	return codec.AppendBytes(dst, p.CopiedKey)
}

// ReadSourcePosition is the inverse of AppendSourcePosition.
func ReadSourcePosition(d *codec.Decoder) SourcePosition {
	phase := d.ReadUvarintUpTo(uint64(SourceFollowing))
	return SourcePosition{
		Phase: SourcePhase(phase), NextIndex: d.ReadUvarint(), LossEpoch: ReadEpoch(d),
		Timeline: TimelineID(d.ReadUvarint()), MaxEpoch: ReadEpoch(d), ReliedIndex: d.ReadUvarint(),
		HorizonMs: int64(d.ReadUvarint()), LossTimeMs: int64(d.ReadUvarint()), CopiedKey: d.ReadString(),
	}
}

// AppendSourceEntry appends an entry with a commit time and a source position. Its own position is zero until
// SetSourceEntryPosition sets it.
func AppendSourceEntry(dst []byte, kind EntryKind, timeUs int64, source *SourcePosition, body []byte) []byte {
	dst = append(AppendPosition(dst, Position{}), byte(kind)|flagHasTime|flagHasSource)
	var buffer [96]byte
	dst = codec.AppendBytes(codec.AppendUint64(dst, uint64(timeUs)), AppendSourcePosition(buffer[:0], source))
	return append(dst, body...)
}

// SetSourceEntryPosition returns a result of AppendSourceEntry at position, with a commit time of at least minTimeUs.
// It fills buffer, which must be empty, or allocates if that is nil.
func SetSourceEntryPosition(buffer []byte, entry Entry, position Position, minTimeUs int64) Entry {
	buffer = append(buffer, entry...)
	codec.AppendUint64(append(AppendPosition(buffer[:0], position), entry[PositionBytes]),
		uint64(max(entry.TimeUs(), minTimeUs)))
	return buffer
}

// HasSource reports whether the entry has a SourcePosition.
func (e Entry) HasSource() bool { return e[PositionBytes]&flagHasSource != 0 && e.hasTime() }

// splitSource requires HasSource.
func (e Entry) splitSource() (source, body []byte) {
	d := codec.NewDecoder(e[EntryHeaderBytes+EntryTimeBytes:])
	return d.ReadBytes(), d.ReadRest()
}

// GetSource returns the position after an entry that satisfies HasSource.
func (e Entry) GetSource() SourcePosition {
	encoded, _ := e.splitSource()
	d := codec.NewDecoder(encoded)
	return ReadSourcePosition(&d)
}

// ValidateSourceEntry checks untrusted bytes for all that the readers of a result of AppendSourceEntry assume.
func ValidateSourceEntry(entry Entry) error {
	if len(entry) < EntryHeaderBytes || !entry.HasSource() {
		return codec.ErrMalformed
	}
	encoded, body := entry.splitSource()
	d := codec.NewDecoder(encoded)
	if source := ReadSourcePosition(&d); d.Finish() != nil || source.Phase == SourceUnknown {
		return codec.ErrMalformed
	}
	switch kind := entry.Kind(); {
	case kind == EntryWrite:
		return validateLoggedWrite(body)
	case kind == EntrySource && len(body) == 0:
		return nil
	case (kind == EntryRejection || kind == EntryCheck) && len(body) == rejectionBytes:
		if index := entry.Rejection().OperationIndex; NoOperation <= index && index < MaxOperationCount {
			return nil
		}
	}
	return codec.ErrMalformed
}

// validateLoggedWrite omits the rules for names, which have changed between releases.
func validateLoggedWrite(encoded []byte) error {
	write := ViewWrite(encoded)
	if write.OperationCount < 0 || write.OperationCount > MaxOperationCount || write.NeedsResolution() ||
		len(write.Account) == 0 || len(write.Account) > MaxAccountBytes {
		return codec.ErrMalformed
	}
	d := codec.NewDecoder(write.operations)
	for range write.OperationCount {
		operation := readOperation(&d)
		if operation.Kind != OperationPlain || len(operation.Value) > MaxValueBytes ||
			len(operation.Collection) == 0 || len(operation.Collection) > MaxCollectionBytes ||
			len(operation.Key) == 0 || len(operation.Key) > MaxKeyBytes {
			return codec.ErrMalformed
		}
	}
	return d.Finish()
}

// GetRequestDigest returns the digest that recognizes a retry of a logged write.
func (w *Write) GetRequestDigest() uint32 {
	if w.IsResolved {
		return w.GetOrigin().Digest
	}
	return w.ComputeV4Digest()
}

// EncodeForStandby returns the logged write with revision. A standby gives it another, so the results then end with the
// one from which the client derives appended keys.
func (w *Write) EncodeForStandby(revision Revision) []byte {
	if !w.IsResolved {
		return w.Encoded
	}
	for _, operation := range w.Operations() {
		suffix := operation.Key[:max(len(operation.Key)-operationIndexBytes, 0)]
		if len(suffix) >= 2*PositionBytes && bytes.HasSuffix(suffix, []byte(revision.String())) {
			origin := w.GetOrigin()
			origin.Results = codec.AppendBytes(slices.Clip(origin.Results), revision.String())
			encoded := w.appendResolvedHeader(nil, origin, w.DeleteAccount)
			return append(codec.AppendUvarint(encoded, uint64(w.OperationCount)), w.operations...)
		}
	}
	return w.Encoded
}

// EncodeAsDeletion returns a deletion of the logged write's account, which answers the write's retries.
func (w *Write) EncodeAsDeletion() []byte {
	return codec.AppendUvarint(w.appendResolvedHeader(nil, Origin{Digest: w.GetRequestDigest()}, true), 0)
}

// EncodeAsCheck returns the body of an EntryCheck that answers the logged write's retries.
func (w *Write) EncodeAsCheck() []byte {
	return Rejection{w.ID, HashAccount(w.Account), w.GetRequestDigest(), NoOperation}.Encode()
}
