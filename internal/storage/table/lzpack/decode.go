package lzpack

import (
	"encoding/binary"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

const (
	// copyBytes is what the decoder reads and writes for literals or a match of any length.
	copyBytes = maxLength + 1
	// excessBytes is what a sequence may write beyond its start.
	excessBytes = 2 * copyBytes
)

// sections describes an encoded block.
type sections struct {
	contentBytes, literalBytes, distanceBytes int
	// data has the literals, the distances and the headers.
	data []byte
}

// parseSections returns the block that starts data and its size, which is 0 if none does.
func parseSections(data []byte) (s sections, sizeBytes int) {
	d := codec.NewDecoder(data)
	magic, contentBytes := d.ReadFixed(len(Magic)), d.ReadUvarint()
	s.literalBytes, s.distanceBytes = d.ReadCount(), d.ReadCount()
	allHeaderBytes := d.ReadCount()
	s.data = d.ReadFixed(s.literalBytes + s.distanceBytes + allHeaderBytes)
	if d.Failed() || string(magic) != Magic || contentBytes > MaxContentBytes {
		return sections{}, 0
	}
	s.contentBytes = int(contentBytes)
	return s, len(data) - d.Len()
}

// MeasureBlock returns the size of the block that starts data, or 0.
func MeasureBlock(data []byte) int {
	_, sizeBytes := parseSections(data)
	return sizeBytes
}

// Decode returns the content of encoded, in the memory of buffer if that is large enough. Only the first
// neededBytes of it are valid, and only the encoding of those is checked.
func Decode(buffer, encoded []byte, neededBytes int) ([]byte, error) {
	s, sizeBytes := parseSections(encoded)
	if sizeBytes == 0 || sizeBytes != len(encoded) {
		return nil, codec.ErrMalformed
	}
	content := slices.Grow(buffer[:0], s.contentBytes+excessBytes)[:s.contentBytes+excessBytes]
	if !s.decodeSequences(content, min(neededBytes, s.contentBytes)) {
		return nil, codec.ErrMalformed
	}
	return content[:s.contentBytes], nil
}

// getBlock returns the copyBytes at offset. A constant length takes fewer instructions than an open slice.
func getBlock(data []byte, offset int) *[copyBytes]byte {
	return (*[copyBytes]byte)(data[offset : offset+copyBytes])
}

func getUint16(data []byte, offset int) int {
	return int(binary.LittleEndian.Uint16(data[offset : offset+2]))
}

// progress is the state of a decoder between two sequences. end is in the content, and the offsets in sections.data.
type progress struct{ end, distance, literalOffset, distanceOffset, headerOffset int }

// decodeSequences fills at least neededBytes of content, and reports whether their encoding is valid. Its loop takes
// over where decodeVectors ends, and so checks every invalid sequence.
func (s *sections) decodeSequences(content []byte, neededBytes int) bool {
	var padded [copyBytes]byte
	data, headerStart := s.data, s.literalBytes+s.distanceBytes
	p := progress{distanceOffset: s.literalBytes, headerOffset: headerStart}
	decodeVectors(&p, content, data, neededBytes)
	end, distance := p.end, p.distance
	literalOffset, distanceOffset, headerOffset := p.literalOffset, p.distanceOffset, p.headerOffset
	for ; end < neededBytes; headerOffset += headerBytes {
		// The sections are in this order, so a sequence that exceeds one reads only the next.
		if headerOffset+headerBytes > len(data) || distanceOffset > headerOffset || literalOffset > headerOffset {
			return false
		}
		// Whether a sequence has a distance is unpredictable, so no branch depends on it.
		header := getUint16(data, headerOffset)
		hasDistance := header >> hasDistanceShift
		distance += (getUint16(data, distanceOffset) - distance) & -hasDistance
		distanceOffset += hasDistance * distanceBytes

		packed, a := &padded, &alphabets[header>>alphabetShift&(alphabetCount-1)]
		if literalOffset+copyBytes <= len(data) {
			packed = getBlock(data, literalOffset)
		} else {
			copy(padded[:], data[literalOffset:])
		}
		literalCount, matchLength := header&maxLength, header>>lengthBits&maxLength
		a.unpack(getBlock(content, end), packed, literalCount)
		end, literalOffset = end+literalCount, literalOffset+a.countPackedBytes(literalCount)
		switch {
		case matchLength == separatorLength && literalOffset < len(data):
			content[end] = data[literalOffset]
			end, literalOffset = end+1, literalOffset+1
		case matchLength != separatorLength && matchLength <= distance && distance <= end:
			copyBlock(getBlock(content, end), getBlock(content, end-distance))
			end += matchLength
		default:
			return false
		}
	}
	if neededBytes < s.contentBytes {
		return literalOffset <= s.literalBytes && distanceOffset <= headerStart
	}
	return end == s.contentBytes && literalOffset == s.literalBytes && distanceOffset == headerStart &&
		headerOffset == len(data)
}

// unpack stores count literals in dst, and may overwrite the rest of it.
func (a *alphabet) unpack(dst, packed *[copyBytes]byte, count int) {
	switch pairs := &a.pairs; a.width {
	case 4:
		for group := 0; group < 8 && 8*group < count; group++ {
			unpackGroup(dst[8*group:], binary.LittleEndian.Uint64(packed[4*group:]), pairs, 4)
		}
	case 5:
		for group := 0; group < 8 && 8*group < count; group++ {
			unpackGroup(dst[8*group:], binary.LittleEndian.Uint64(packed[5*group:]), pairs, 5)
		}
	case 6:
		for group := 0; group < 8 && 8*group < count; group++ {
			unpackGroup(dst[8*group:], binary.LittleEndian.Uint64(packed[6*group:]), pairs, 6)
		}
	default:
		copyBlock(dst, packed)
	}
}

// unpackGroup stores 8 literals. It is inlined with a constant width, which makes every shift a constant.
func unpackGroup(dst []byte, word uint64, pairs *[1 << (2 * maxPackedWidth)]uint16, width uint) {
	mask := uint64(1)<<(2*width) - 1
	binary.LittleEndian.PutUint64(dst, uint64(pairs[word&mask])|uint64(pairs[word>>(2*width)&mask])<<16|
		uint64(pairs[word>>(4*width)&mask])<<32|uint64(pairs[word>>(6*width)&mask])<<48)
}

// copyBlock copies in ascending order and without a call. If the arrays overlap, only the bytes of source that
// precede dst arrive unchanged.
func copyBlock(dst, source *[copyBytes]byte) {
	*(*[16]byte)(dst[0:]) = [16]byte(source[0:])
	*(*[16]byte)(dst[16:]) = [16]byte(source[16:])
	*(*[16]byte)(dst[32:]) = [16]byte(source[32:])
	*(*[16]byte)(dst[48:]) = [16]byte(source[48:])
}
