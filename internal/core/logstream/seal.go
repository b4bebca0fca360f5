package logstream

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var sealFormat = codec.Format{Magic: "QSEL", Version: 2}

// A seal is smaller than any segment, so a listing tells the two apart.
const (
	version1SealBytes = codec.EnvelopeOverheadBytes + 1
	sealBytes         = version1SealBytes + 8
)

// encodeSeal returns a seal. A clean seal is written by the stream's own process, after it has
// stopped accepting entries and flushed all that it held.
func (s Stream) encodeSeal(isClean bool) []byte {
	return sealFormat.End(codec.AppendUint64(codec.AppendBool(sealFormat.Begin(nil), isClean), uint64(s.ID)), 0)
}

// IsSeal reports whether a slot of the given size holds a seal rather than a segment.
func IsSeal(sizeBytes int) bool { return sizeBytes == sealBytes || sizeBytes == version1SealBytes }

// ProbeSeal is HasSeal in one request if the stream has no seal. A damaged stream counts as one without.
func (s Stream) ProbeSeal(ctx context.Context) (isSealed bool, _ error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil || !slices.ContainsFunc(objects, func(object bucket.ObjectInfo) bool {
		_, _, isSlot := ParseSlotKey(object.Key)
		return isSlot && IsSeal(int(object.SizeBytes))
	}) {
		return false, err
	}
	if isSealed, err = s.HasSeal(ctx); record.IsCorruption(err) {
		return false, nil
	}
	return isSealed, err
}

// checkLastSeal fails if objects have a seal after the one in the slot end, which is not void. That one
// then took the slot of a lost segment, and the segments after it are flushed.
func (s Stream) checkLastSeal(objects []bucket.ObjectInfo, end Sequence) error {
	for _, object := range objects {
		if _, sequence, isSlot := ParseSlotKey(object.Key); isSlot && sequence > end && IsSeal(int(object.SizeBytes)) {
			return record.NewCorruptionError(getSlotKey(s.ID, end),
				fmt.Errorf("it is a seal, but the seal %s shows that it was a segment; "+
					"restore the newest version of over %d bytes", object.Key, sealBytes))
		}
	}
	return nil
}

func (s Stream) decodeSeal(data []byte) (isClean bool, err error) {
	payload, version, err := sealFormat.OpenAnyVersion(data)
	if err != nil {
		return false, err
	}
	d := codec.NewDecoder(payload)
	isClean, streamErr := d.ReadBool(), s.readStreamID(&d, version)
	return isClean, cmp.Or(d.Finish(), streamErr)
}
