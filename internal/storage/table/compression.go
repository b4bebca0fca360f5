package table

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

// A stored block is its content, one of these bytes, and a checksum.
const (
	encodingRaw  = 0
	encodingZstd = 1
	// encodingPacked requires cluster version 5.
	encodingPacked = 2

	blockTrailerBytes = 1 + 4
)

const (
	// maxBlockBytes bounds a decoded block: the largest block size setting plus the largest row.
	maxBlockBytes = 4 << 20
	// minCompressedBytes is the block size below which the zstd frame costs more than it saves.
	minCompressedBytes = 256
	// minSavingDivisor keeps a block raw unless compression saves an eighth of it.
	minSavingDivisor = 8
	// maxSkippedBlockCount bounds the random-looking blocks between two attempts to compress.
	maxSkippedBlockCount = 64
	// maxSkippedBlockBytes excludes large values, which can compress a thousandfold and are cheap to examine.
	maxSkippedBlockBytes = 64 << 10
	encoderWindowBytes   = 128 << 10
)

var (
	encoders = sync.Pool{New: func() any {
		return mustSucceed(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(encoderWindowBytes),
			zstd.WithAllLitEntropyCompression(true)))
	}}
	decoders = sync.Pool{New: func() any {
		return mustSucceed(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
			zstd.WithDecoderMaxMemory(maxBlockBytes)))
	}}
)

// mustSucceed unwraps the result of a constructor whose options are constants.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// compressor spends almost no time on incompressible data. A byte sample cannot see repetitions of
// random-looking values, so it only permits skipping blocks after an attempt has failed.
type compressor struct {
	// buffer has the last compressed block, in encoding.
	buffer                       []byte
	encoding                     byte
	skipCount, previousSkipCount int
	// allowsPacked permits encodingPacked, for which selector then decides.
	allowsPacked bool
	selector     encodingSelector
}

// compress returns the compressed block, valid until the next call, or nil to store it raw.
func (c *compressor) compress(block []byte) []byte {
	if len(block) < minCompressedBytes {
		return nil
	}
	looksRandom := isRandom(block)
	if c.skipCount > 0 && looksRandom && len(block) <= maxSkippedBlockBytes {
		c.skipCount--
		return nil
	}
	if looksRandom && !hasRepetitions(block) || !c.encode(block) {
		c.skipCount = min(4*c.previousSkipCount+16, maxSkippedBlockCount)
		c.previousSkipCount = c.skipCount
		return nil
	}
	c.skipCount, c.previousSkipCount = 0, 0
	return c.buffer
}

// compressTail compresses data[start:] in place if that pays, and appends its encoding.
func (c *compressor) compressTail(data []byte, start int) []byte {
	if compressed := c.compress(data[start:]); compressed != nil {
		return append(append(data[:start], compressed...), c.encoding)
	}
	return append(data, encodingRaw)
}

// encode compresses data into c.buffer, and reports whether that saves enough.
func (c *compressor) encode(data []byte) bool {
	if c.allowsPacked && len(data) <= lzpack.MaxContentBytes {
		c.buffer, c.encoding = c.selector.encode(c.buffer[:0], data)
	} else {
		c.buffer, c.encoding = appendZstd(c.buffer[:0], data), encodingZstd
	}
	return len(c.buffer) <= len(data)-len(data)/minSavingDivisor
}

func appendZstd(dst, data []byte) []byte {
	encoder, _ := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(data, dst)
}

// hasRepetitions estimates, at a fraction of the cost of encode, whether matches save half of what
// compression must. Entropy coding gains little on bytes that look random.
func hasRepetitions(block []byte) bool {
	sizeBytes := s2.EstimateBlockSize(block)
	return sizeBytes > 0 && sizeBytes <= len(block)-len(block)/(2*minSavingDivisor)
}

// isRandom counts the distinct values in a sample. Uniform bytes give about 162, text under 80.
func isRandom(block []byte) bool {
	const sampleCount, minDistinctCount = 256, 128
	var seen [256]uint8
	for index := range sampleCount {
		seen[block[index*len(block)/sampleCount]] = 1
	}
	distinctCount := 0
	for _, isSeen := range seen {
		distinctCount += int(isSeen)
	}
	return distinctCount >= minDistinctCount
}

// VerifyBlock checks the length and checksum of the stored bytes of the block at location.
func VerifyBlock(info *Info, location Location, stored []byte) error {
	if len(stored) != location.StoredBytes || len(stored) < blockTrailerBytes {
		return fmt.Errorf("%w: the block at offset %d has %d bytes, expected %d",
			codec.ErrMalformed, location.Offset, len(stored), location.StoredBytes)
	}
	end, offset := len(stored)-4, info.getChecksumOffset(location)
	switch checksum := binary.LittleEndian.Uint32(stored[end:]); {
	case checksum != info.ID.computeChecksum(offset, stored[:end]):
		return fmt.Errorf("%w: the block at offset %d fails its checksum", codec.ErrMalformed, location.Offset)
	case checksum != location.Checksum && !info.IsVersion1():
		return fmt.Errorf("%w: the block at offset %d belongs to another table than the manifest names",
			codec.ErrMalformed, location.Offset)
	}
	return nil
}

// computeValuesChecksum is no CRC, because the CRC of blocks that each end with their own does not depend
// on their content.
func computeValuesChecksum(stored []byte) uint32 { return uint32(xxhash.Sum64(stored)) }

// VerifyValues checks the stored bytes of all value blocks at a BlockEntry's Values.
func VerifyValues(location Location, stored []byte) error {
	if len(stored) != location.StoredBytes || computeValuesChecksum(stored) != location.Checksum {
		return fmt.Errorf("%w: the values at offset %d fail their checksum", codec.ErrMalformed, location.Offset)
	}
	return nil
}

func describeBlockError(location Location, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the block at offset %d: %w", location.Offset, err)
}

func decompressBlock(location Location, stored []byte, neededBytes int, buffer *[]byte) ([]byte, error) {
	end := len(stored) - blockTrailerBytes
	// A reader takes a block that is smaller than its content for compressed, and reuses stored.
	if end < 0 || stored[end] == encodingRaw && len(stored) < location.DecodedBytes {
		return nil, codec.ErrMalformed
	}
	return decompress(stored[:end], stored[end], location.DecodedBytes, neededBytes, buffer)
}

// decompress returns encoded if it is raw, and otherwise its content in *buffer, which grows as needed. The content
// after neededBytes may be undefined.
func decompress(encoded []byte, encoding byte, expectedBytes, neededBytes int, buffer *[]byte) ([]byte, error) {
	switch encoding {
	case encodingRaw:
		return encoded, nil
	case encodingZstd:
		decoder, _ := decoders.Get().(*zstd.Decoder)
		defer decoders.Put(decoder)
		// The decoder's fast path writes up to 16 bytes beyond the content.
		content, err := decoder.DecodeAll(encoded, slices.Grow((*buffer)[:0], expectedBytes+16))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
		}
		*buffer = content
		return content, nil
	case encodingPacked:
		content, err := lzpack.Decode(*buffer, encoded, neededBytes)
		if err != nil {
			return nil, err
		}
		*buffer = content
		return content, nil
	}
	return nil, fmt.Errorf("%w: the unknown encoding %d", codec.ErrMalformed, encoding)
}
