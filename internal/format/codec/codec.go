// Package codec holds the binary primitives shared by the wire and storage formats.
// Fixed-width integers are little-endian; byte strings carry a uvarint length.
package codec

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrMalformed reports input that is truncated, has trailing bytes, or declares an impossible length.
var ErrMalformed = errors.New("malformed encoding")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return ExtendChecksum(0, data) }

// ExtendChecksum returns the CRC-32C of the bytes that have checksum, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	checksum, rest := updateByVectors(checksum, data)
	return crc32.Update(checksum, castagnoli, rest)
}

// AppendUint32 appends value as 4 bytes.
func AppendUint32(dst []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(dst, value)
}

// AppendUint64 appends value as 8 bytes.
func AppendUint64(dst []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(dst, value)
}

// AppendUvarint appends value as 1 to 10 bytes.
func AppendUvarint(dst []byte, value uint64) []byte { return binary.AppendUvarint(dst, value) }

// AppendBool appends value as 1 byte.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends value with its length.
func AppendBytes[T ~string | ~[]byte](dst []byte, value T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// Decoder consumes a buffer. After the first failure every method returns a zero value, so
// callers check for an error once, at the end. Returned slices alias the buffer.
type Decoder struct {
	data []byte
	// offset advances instead of data, whose every update would pass the garbage collector's write barrier.
	offset int
	failed bool
}

// NewDecoder returns a Decoder positioned at the start of data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.offset, d.failed = len(d.data), true }

// Failed reports whether any read has failed.
func (d *Decoder) Failed() bool { return d.failed }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) - d.offset }

// Finish returns ErrMalformed if a read failed or bytes remain.
func (d *Decoder) Finish() error {
	if d.failed || d.Len() > 0 {
		return ErrMalformed
	}
	return nil
}

// ReadFixed reads size bytes.
func (d *Decoder) ReadFixed(size int) []byte {
	if uint(size) > uint(d.Len()) || d.failed {
		d.Fail()
		return nil
	}
	d.offset += size
	return d.data[d.offset-size : d.offset : d.offset]
}

// ReadRest reads all unread bytes.
func (d *Decoder) ReadRest() []byte { return d.ReadFixed(d.Len()) }

// ReadUint8 reads 1 byte.
func (d *Decoder) ReadUint8() uint8 {
	if value := d.ReadFixed(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// ReadBool reads 1 byte.
func (d *Decoder) ReadBool() bool { return d.ReadUint8() != 0 }

// ReadUint32 reads 4 bytes.
func (d *Decoder) ReadUint32() uint32 {
	if value := d.ReadFixed(4); len(value) == 4 {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// ReadUint64 reads 8 bytes.
func (d *Decoder) ReadUint64() uint64 {
	if value := d.ReadFixed(8); len(value) == 8 {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads 1 to 10 bytes.
func (d *Decoder) ReadUvarint() uint64 {
	if d.offset < len(d.data) && d.data[d.offset] < 0x80 {
		d.offset++
		return uint64(d.data[d.offset-1])
	}
	value, size := binary.Uvarint(d.data[d.offset:])
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.offset += size
	return value
}

// ReadUvarintUpTo fails on a value above limit. A decoder must never lower or truncate one that selects data or
// says how many elements follow, or two decoders could give the same bytes different meanings.
func (d *Decoder) ReadUvarintUpTo(limit uint64) uint64 {
	value := d.ReadUvarint()
	if value > limit {
		d.Fail()
		return 0
	}
	return value
}

// ReadCountUpTo is ReadCount, but also fails on a count above limit.
func (d *Decoder) ReadCountUpTo(limit int) int {
	count := d.ReadCount()
	if count > limit {
		d.Fail()
		return 0
	}
	return count
}

// ReadCount reads the length of a sequence whose elements take at least 1 byte each. A count
// above the unread size fails, which bounds allocations by the size of the input.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(d.Len()) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a length-prefixed byte string.
func (d *Decoder) ReadBytes() []byte {
	// Most lengths take one byte.
	if start := d.offset + 1; start <= len(d.data) {
		if size := int(d.data[start-1]); size < 0x80 && size <= len(d.data)-start {
			d.offset = start + size
			return d.data[start : start+size : start+size]
		}
	}
	return d.ReadFixed(d.ReadCount())
}

// ReadString reads a length-prefixed byte string and copies it.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }
