package codec

import (
	"encoding/binary"
	"fmt"
)

// Format identifies a stored format and the version that this build reads and writes.
// An envelope is: 4-byte magic, 1-byte version, payload, CRC-32C of all preceding bytes.
type Format struct {
	Magic   string
	Version uint8
}

// EnvelopeOverheadBytes is the size of an envelope with an empty payload.
const EnvelopeOverheadBytes = 4 + 1 + 4

// Begin appends the magic and version. The caller appends the payload and then calls End.
func (f Format) Begin(dst []byte) []byte { return append(append(dst, f.Magic...), f.Version) }

// End appends the checksum of the envelope that begins at dst[start].
func (f Format) End(dst []byte, start int) []byte { return AppendUint32(dst, Checksum(dst[start:])) }

// Open verifies an envelope and returns its payload.
func (f Format) Open(data []byte) ([]byte, error) {
	if len(data) < EnvelopeOverheadBytes || string(data[:4]) != f.Magic {
		return nil, fmt.Errorf("%w: magic %q not found", ErrMalformed, f.Magic)
	}
	end := len(data) - 4
	if stored, actual := binary.LittleEndian.Uint32(data[end:]), Checksum(data[:end]); stored != actual {
		return nil, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrMalformed, actual, stored)
	}
	if data[4] != f.Version {
		return nil, fmt.Errorf("%s format version is %d, but this build reads version %d", f.Magic, data[4], f.Version)
	}
	return data[5:end], nil
}
