package table

import (
	"encoding/binary"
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

// readColumn returns a column of count numbers, which is unusable if d has failed.
func readColumn(d *codec.Decoder, count int) column {
	c := column{base: d.ReadUvarint(), bitCount: int(d.ReadUint8())}
	if c.bitCount > maxPackedBits && c.bitCount != 64 {
		d.Fail()
	}
	rest := *d
	c.packed = rest.ReadRest()
	d.ReadFixed((count*c.bitCount + 7) / 8)
	return c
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

// readBounds reads a column with the lengths of count parts, into the memory of reused.
func readBounds(d *codec.Decoder, count int, reused bounds) bounds {
	lengths := readColumn(d, count)
	if d.Failed() {
		return append(reused[:0], 0)
	}
	result := slices.Grow(reused[:0], count+1)[:count+1]
	var end, all uint64
	packed, base, mask, bitCount := lengths.packed, lengths.base, lengths.getMask(), uint(lengths.bitCount)
	for index := range result[:count] {
		firstBit := uint(index) * bitCount
		length := base + loadWord(packed, firstBit/8)>>(firstBit%8)&mask
		result[index], end, all = uint32(end), end+length, all|length
	}
	// A sum of lengths that are each small cannot overflow.
	if max(end, all) > maxBlockBytes {
		d.Fail()
	}
	result[count] = uint32(end)
	return result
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

// decode takes the suffixes of count names from the start of text, and returns the rest of text.
func (l *nameList) decode(d *codec.Decoder, count int, text []byte) []byte {
	sharedLengths := readColumn(d, count)
	l.bounds = readBounds(d, count, l.bounds)
	if d.Failed() {
		return nil
	}
	data := slices.Grow(l.data[:0], l.bounds.getTotal()+shortCopyBytes)[:l.bounds.getTotal()+shortCopyBytes]
	packed, base, mask := sharedLengths.packed, sharedLengths.base, sharedLengths.getMask()
	previousStart, start, textStart := 0, 0, 0
	for index, end := range l.bounds[1:] {
		firstBit := uint(index * sharedLengths.bitCount)
		sharedLength := base + loadWord(packed, firstBit/8)>>(firstBit%8)&mask
		suffixLength := int(end) - start - int(sharedLength)
		if sharedLength > uint64(start-previousStart) || uint(suffixLength) > uint(len(text)-textStart) {
			d.Fail()
			return nil
		}
		copyWithExcess(data[start:], data[previousStart:], int(sharedLength))
		copyWithExcess(data[start+int(sharedLength):], text[textStart:], suffixLength)
		previousStart, start, textStart = start, int(end), textStart+suffixLength
	}
	l.data = data[:start]
	return text[textStart:]
}

// shortCopyBytes is copied without a call.
const shortCopyBytes = 48

// copyWithExcess copies count bytes. It may also overwrite the rest of the first shortCopyBytes of dst.
func copyWithExcess(dst, source []byte, count int) {
	if count <= shortCopyBytes && len(source) >= shortCopyBytes {
		short := [shortCopyBytes]byte(source)
		*(*[shortCopyBytes]byte)(dst) = short
	} else {
		copy(dst, source[:count])
	}
}

func (l *nameList) get(index int) []byte {
	end := l.bounds[index+1]
	return l.data[l.bounds[index]:end:end]
}
