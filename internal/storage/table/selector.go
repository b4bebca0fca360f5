package table

import "github.com/wuhollow/qshard/internal/storage/table/lzpack"

const (
	// lzpack decodes about three times as fast as zstd, and may take 1/maxExcessDivisor more space for that.
	maxExcessDivisor = 8
	// The text of a key block is a small part of its table, and so short that zstd takes ten times as long.
	maxKeyExcessDivisor = 3
	// sampleInterval is the number of blocks from one that is encoded both ways to the next.
	sampleInterval = 16
	// Each sample takes 1/sampleDecayDivisor of the weight of the earlier ones.
	sampleDecayDivisor = 4
)

// encodingSelector chooses between lzpack and zstd by their sizes for a sample of a table's blocks.
type encodingSelector struct {
	packedBytes, zstdBytes int
	// unsampledCount is the number of blocks before the next sample.
	unsampledCount int
	isForKeys      bool
}

func isPackedAcceptable(packedBytes, zstdBytes int) bool {
	return packedBytes <= zstdBytes+zstdBytes/maxExcessDivisor
}

func (s *encodingSelector) prefersPacked(packedBytes, zstdBytes int) bool {
	return isPackedAcceptable(packedBytes, zstdBytes) ||
		s.isForKeys && packedBytes <= zstdBytes+zstdBytes/maxKeyExcessDivisor
}

// encode compresses data, which has at most lzpack.MaxContentBytes, into the memory of the empty buffer.
func (s *encodingSelector) encode(buffer, data []byte) (encoded []byte, encoding byte) {
	isSample := s.unsampledCount == 0
	s.unsampledCount = (s.unsampledCount + sampleInterval - 1) % sampleInterval
	if !isSample && !s.prefersPacked(s.packedBytes, s.zstdBytes) {
		return appendZstd(buffer, data), encodingZstd
	}
	packed := lzpack.Encode(buffer, data)
	// Text outside the alphabets keeps most of its size, so it does not have to wait for a sample.
	if !isSample && len(packed) <= len(data)/4*3 {
		return packed, encodingPacked
	}
	both := appendZstd(packed, data)
	zstdBytes := len(both) - len(packed)
	s.packedBytes += len(packed) - s.packedBytes/sampleDecayDivisor
	s.zstdBytes += zstdBytes - s.zstdBytes/sampleDecayDivisor
	if s.prefersPacked(len(packed), zstdBytes) {
		return both[:len(packed)], encodingPacked
	}
	return append(both[:0], both[len(packed):]...), encodingZstd
}
