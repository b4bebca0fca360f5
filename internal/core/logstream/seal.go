package logstream

import (
	"cmp"

	"github.com/wuhollow/qshard/internal/format/codec"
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

// IsSealOfEmptyStream reports whether an object is a seal in the first slot of a stream.
func IsSealOfEmptyStream(key string, sizeBytes int) bool {
	_, sequence, isSlot := ParseSlotKey(key)
	return isSlot && sequence == 0 && IsSeal(sizeBytes)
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
