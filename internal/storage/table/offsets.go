package table

import (
	"encoding/binary"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/prefetch"
)

// PrefetchDepth selects one of the dependent loads with which a search begins. A caller with several
// searches to do takes each depth for all of them before the next.
type PrefetchDepth uint8

// The depths, in order.
const (
	PrefetchOffsets PrefetchDepth = iota
	PrefetchElements
	PrefetchDepthCount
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

// searchStepCount steps of a binary search have 7 possible pivots, which are loaded together.
const searchStepCount = 3

// prefetchPivots loads the elements that divide [start, end) into parts of the returned size.
func (a *offsetArray) prefetchPivots(start, end int) (stride int) {
	stride = (end-start)>>searchStepCount + 1
	for index := start + stride - 1; index < end; index += stride {
		a.prefetchElement(index)
	}
	return stride
}

func (a *offsetArray) prefetchElement(index int) {
	if offset := a.getOffset(index); offset < uint64(len(a.data)) {
		prefetch.Load(&a.data[offset])
	}
}

// prefetch loads what a search of all elements reads at the given depth.
func (a *offsetArray) prefetch(depth PrefetchDepth) {
	const maxOffsetBytes = 256
	if count := a.getCount(); depth == PrefetchOffsets {
		prefetch.LoadBytes(a.offsets, maxOffsetBytes)
	} else if count > 0 {
		a.prefetchElement(0)
		a.prefetchPivots(0, count)
		a.prefetchElement(count - 1)
	}
}

// search returns the first index in [start, getCount()) at which isReached is true, or getCount().
func (a *offsetArray) search(start int, isReached func(index int) bool) int {
	for end := a.getCount(); start < end; {
		stride := a.prefetchPivots(start, end)
		for step := searchStepCount - 1; step >= 0; step-- {
			switch index := start + stride<<step - 1; {
			case index >= end:
			case isReached(index):
				end = index
			default:
				start = index + 1
			}
		}
	}
	return start
}
