package table

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// maxPackedBits is the widest number that one unaligned 8-byte load covers at any bit offset.
const maxPackedBits = 56

// column is numbers of one width, each stored as its difference from the lowest. It is used in its
// stored form.
type column struct {
	base     uint64
	bitCount int
	// packed goes on to the end of the block, so that most loads of 8 bytes are within it.
	packed []byte
}

func appendColumn(dst []byte, numbers []uint64) []byte {
	base := slices.Min(numbers)
	bitCount := bits.Len64(slices.Max(numbers) - base)
	if bitCount > maxPackedBits {
		bitCount = 64
	}
	dst = append(codec.AppendUvarint(dst, base), byte(bitCount))
	var pending uint64
	pendingBits := 0
	for _, number := range numbers {
		pending |= (number - base) << pendingBits
		for pendingBits += bitCount; pendingBits >= 8; pendingBits -= 8 {
			dst, pending = append(dst, byte(pending)), pending>>8
		}
	}
	if pendingBits > 0 {
		dst = append(dst, byte(pending))
	}
	return dst
}

// columnDecoder decodes data, which is a key block.
type columnDecoder struct {
	codec.Decoder
	data []byte
}

// read takes count numbers from d. c is unusable if d has failed.
func (c *column) read(d *columnDecoder, count int) {
	c.base, c.bitCount = d.ReadUvarint(), int(d.ReadUint8())
	if c.bitCount > maxPackedBits && c.bitCount != 64 {
		d.Fail()
	}
	c.packed = d.data[len(d.data)-d.Len():]
	d.ReadFixed((count*c.bitCount + 7) / 8)
}

func (c *column) get(index int) uint64 {
	firstBit := uint(index * c.bitCount)
	return c.base + loadWord(c.packed, firstBit/8)>>(firstBit%8)&c.getMask()
}

func (c *column) getMask() uint64 { return 1<<uint(c.bitCount) - 1 }

// loadWord returns 8 bytes from offset, with zeros for those beyond data.
func loadWord(data []byte, offset uint) uint64 {
	if offset+8 <= uint(len(data)) {
		return binary.LittleEndian.Uint64(data[offset:])
	}
	var word [8]byte
	copy(word[:], data[offset:])
	return binary.LittleEndian.Uint64(word[:])
}

// bounds divides a sequence into consecutive parts: part i is [bounds[i], bounds[i+1]).
type bounds []uint32

// read takes a column with the lengths of count parts from d, into the memory of b. That is
// unusable if d has failed.
func (b *bounds) read(d *columnDecoder, count int) {
	var lengths column
	if lengths.read(d, count); d.Failed() {
		return
	}
	*b = slices.Grow((*b)[:0], count+1)[:count+1]
	if (*b)[0] = 0; lengths.storeSums((*b)[1:]) > maxBlockBytes {
		d.Fail()
	}
}

// storeSums stores in each element the sum of the numbers through its index. It returns the last sum, or more than
// maxBlockBytes if any number could be so large that a sum overflows.
func (c *column) storeSums(dst []uint32) (sum uint64) {
	const maxLengthBits, groupSize = 32, 4
	if c.base>>maxLengthBits != 0 || c.bitCount > maxLengthBits {
		return math.MaxUint64
	}
	packed, base, mask, bitCount, index := c.packed, c.base, c.getMask(), uint(c.bitCount), 0
	for ; groupSize*bitCount <= maxPackedBits && index+groupSize <= len(dst); index += groupSize {
		firstBit, group := uint(index)*bitCount, (*[groupSize]uint32)(dst[index:])
		word, shift := loadWord(packed, firstBit/8)>>(firstBit%8), bitCount%16
		first := sum + base + word&mask
		second := first + base + word>>shift&mask
		third := second + base + word>>(2*shift)&mask
		sum = third + base + word>>(3*shift)&mask
		group[0], group[1], group[2], group[3] = uint32(first), uint32(second), uint32(third), uint32(sum)
	}
	for ; index < len(dst); index++ {
		sum += c.get(index)
		dst[index] = uint32(sum)
	}
	return sum
}

func (b bounds) getTotal() int { return int(b[len(b)-1]) }

// findPart returns the part that contains index.
func (b bounds) findPart(index int) int {
	next, _ := slices.BinarySearch(b, uint32(index+1))
	return next - 1
}

// nameWriter encodes byte strings without the prefix that each shares with its predecessor.
type nameWriter struct {
	sharedLengths, lengths []uint64
	suffixes, last         []byte
}

func (w *nameWriter) add(name []byte) {
	sharedLength := countSharedBytes(w.last, name)
	w.sharedLengths, w.lengths = append(w.sharedLengths, uint64(sharedLength)), append(w.lengths, uint64(len(name)))
	w.suffixes, w.last = append(w.suffixes, name[sharedLength:]...), append(w.last[:0], name...)
}

// finish appends the columns to dst and the suffixes to text, and empties the writer.
func (w *nameWriter) finish(dst, text []byte) (_, _ []byte) {
	dst, text = appendColumn(appendColumn(dst, w.sharedLengths), w.lengths), append(text, w.suffixes...)
	*w = nameWriter{w.sharedLengths[:0], w.lengths[:0], w.suffixes[:0], w.last[:0]}
	return dst, text
}

// nameList is the decoded output of a nameWriter.
type nameList struct {
	data   []byte
	bounds bounds
}

// readColumns reads the bounds of count names, and stores the lengths of their shared prefixes for decode.
func (l *nameList) readColumns(d *columnDecoder, count int, sharedLengths *column) {
	sharedLengths.read(d, count)
	l.bounds.read(d, count)
}

// decode takes the suffixes of the names from the start of text, and returns the rest of text.
func (l *nameList) decode(sharedLengths *column, text []byte) (rest []byte, isValid bool) {
	data := slices.Grow(l.data[:0], l.bounds.getTotal()+shortNameBytes)[:l.bounds.getTotal()+shortNameBytes]
	packed, base, mask := sharedLengths.packed, sharedLengths.base, sharedLengths.getMask()
	// These are the first shortPrefixBytes of the previous name. A wider load of it would wait for its separate stores.
	var first, second, third uint64
	previousLength, start, textStart := 0, 0, 0
	for index, end := range l.bounds[1:] {
		firstBit, length := uint(index*sharedLengths.bitCount), int(end)-start
		sharedLength := int(base + loadWord(packed, firstBit/8)>>(firstBit%8)&mask)
		if uint(sharedLength) > uint(min(previousLength, length)) || length-sharedLength > len(text)-textStart {
			return nil, false
		}
		// The suffix is copied together with as many bytes before it as the prefix then replaces. The earlier suffixes
		// have at least the length of the previous name.
		name, source := (*[shortNameBytes]byte)(data[start:end+shortNameBytes]), text[textStart-sharedLength:]
		if length <= shortNameBytes && len(source) >= shortNameBytes {
			copyShortName(name, (*[shortNameBytes]byte)(source))
		} else {
			copy(data[start:end], source)
		}
		masks := (*[shortPrefixBytes]byte)(prefixMasks[shortPrefixBytes-min(sharedLength, shortPrefixBytes):])
		first, second = blendWord(name[:], masks[:], first), blendWord(name[8:], masks[8:], second)
		third = blendWord(name[16:], masks[16:], third)
		if sharedLength > shortPrefixBytes {
			copy(data[start+shortPrefixBytes:start+sharedLength], data[start-previousLength+shortPrefixBytes:])
		}
		previousLength, start, textStart = length, int(end), textStart+length-sharedLength
	}
	l.data = data[:start]
	return text[textStart:], true
}

// A name of up to shortNameBytes that shares up to shortPrefixBytes takes no call and no branch on its length.
const (
	shortNameBytes   = 64
	shortPrefixBytes = 24
)

// prefixMasks has shortPrefixBytes of ones, and then as many of zeros.
var prefixMasks = [2 * shortPrefixBytes]byte(
	append(bytes.Repeat([]byte{0xff}, shortPrefixBytes), make([]byte, shortPrefixBytes)...))

// copyShortName avoids the call that an assignment of arrays makes if they could overlap.
func copyShortName(dst, source *[shortNameBytes]byte) {
	*(*[16]byte)(dst[0:]) = [16]byte(source[0:])
	*(*[16]byte)(dst[16:]) = [16]byte(source[16:])
	*(*[16]byte)(dst[32:]) = [16]byte(source[32:])
	*(*[16]byte)(dst[48:]) = [16]byte(source[48:])
}

// blendWord replaces those of the first 8 bytes of dst that mask selects with the bytes of word, and returns all 8.
func blendWord(dst, mask []byte, word uint64) uint64 {
	blended := binary.LittleEndian.Uint64(dst)
	blended ^= (blended ^ word) & binary.LittleEndian.Uint64(mask)
	binary.LittleEndian.PutUint64(dst, blended)
	return blended
}

func (l *nameList) get(index int) []byte {
	end := l.bounds[index+1]
	return l.data[l.bounds[index]:end:end]
}
