package table

import (
	"encoding/binary"
	"sort"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// offsetArray is a byte string that ends with the 4-byte offsets of its elements and their count.
type offsetArray struct{ data, offsets []byte }

func appendOffsets(dst, offsets []byte) []byte {
	return codec.AppendUint32(append(dst, offsets...), uint32(len(offsets)/4))
}

func parseOffsetArray(encoded []byte) (offsetArray, error) {
	end := len(encoded) - 4
	if end < 0 {
		return offsetArray{}, codec.ErrMalformed
	}
	start := end - 4*int(binary.LittleEndian.Uint32(encoded[end:]))
	if start < 0 {
		return offsetArray{}, codec.ErrMalformed
	}
	return offsetArray{encoded[:start], encoded[start:end]}, nil
}

func (a *offsetArray) getCount() int { return len(a.offsets) / 4 }

// decodeAt returns a decoder at offset, which is empty if offset is out of range.
func (a *offsetArray) decodeAt(offset uint64) codec.Decoder {
	return codec.NewDecoder(a.data[min(offset, uint64(len(a.data))):])
}

func (a *offsetArray) getOffset(index int) uint64 {
	return uint64(binary.LittleEndian.Uint32(a.offsets[4*index:]))
}

func (a *offsetArray) decodeElement(index int) codec.Decoder { return a.decodeAt(a.getOffset(index)) }

// search returns the first index in [start, getCount()) at which isReached is true, or getCount().
func (a *offsetArray) search(start int, isReached func(index int) bool) int {
	return start + sort.Search(a.getCount()-start, func(offset int) bool { return isReached(start + offset) })
}
