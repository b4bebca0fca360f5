// Package compressed lets the checks of erasure search compressed bytes without knowing an object's format.
package compressed

import (
	"bytes"
	"iter"

	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

// The constructor fails only on invalid options.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(1<<26))

// format describes one kind of frame.
type format struct {
	magic string
	// decode returns the content and the size of the frame that starts data. Bytes that only resemble a frame
	// have no content.
	decode func(data []byte) (content []byte, sizeBytes int)
}

var formats = []format{{"\x28\xb5\x2f\xfd", decodeZstd}, {lzpack.Magic, decodeLzpack}}

// decodeZstd returns the size of the frame through its first block.
func decodeZstd(data []byte) (content []byte, sizeBytes int) {
	const blockHeaderBytes, checksumBytes = 3, 4
	var header zstd.Header
	if header.Decode(data) != nil {
		return nil, 0
	}
	sizeBytes = header.HeaderSize + blockHeaderBytes + header.FirstBlock.CompressedSize
	if header.HasCheckSum {
		sizeBytes += checksumBytes
	}
	sizeBytes = min(sizeBytes, len(data))
	if header.FirstBlock.Last {
		data = data[:sizeBytes]
	}
	// The bytes after the frame give an error, along with the frame's content.
	content, _ = zstdDecoder.DecodeAll(data, nil)
	return content, sizeBytes
}

func decodeLzpack(data []byte) (content []byte, sizeBytes int) {
	sizeBytes = lzpack.MeasureBlock(data)
	content, _ = lzpack.Decode(nil, data[:sizeBytes], lzpack.MaxContentBytes)
	return content, sizeBytes
}

// Expand yields the parts of data between frames, and the content of each frame in its place. The literals of a
// frame can join parts of different values, so its own bytes are left out.
func Expand(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { expand(data, formats, yield) }
}

func expand(data []byte, formats []format, yield func([]byte) bool) bool {
	if len(formats) == 0 {
		return yield(data)
	}
	for f := formats[0]; ; {
		start := bytes.Index(data, []byte(f.magic))
		if start < 0 {
			return expand(data, formats[1:], yield)
		}
		content, sizeBytes := f.decode(data[start:])
		if !expand(data[:start], formats[1:], yield) || !yield(content) {
			return false
		}
		data = data[start+max(sizeBytes, len(f.magic)):]
	}
}
