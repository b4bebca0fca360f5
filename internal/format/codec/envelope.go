package codec

import (
	"encoding/binary"
	"fmt"
)

// Format identifies a stored format and the version that this build writes.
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

// Open verifies an envelope of exactly f.Version and returns its payload.
func (f Format) Open(data []byte) ([]byte, error) {
	payload, version, err := f.OpenAnyVersion(data)
	if err == nil && version != f.Version {
		return nil, f.newVersionError(version)
	}
	return payload, err
}

// OpenAnyVersion verifies an envelope of a version from 1 to f.Version, and returns its payload and version.
func (f Format) OpenAnyVersion(data []byte) (payload []byte, version uint8, err error) {
	if len(data) < EnvelopeOverheadBytes || string(data[:4]) != f.Magic {
		return nil, 0, fmt.Errorf("%w: magic %q not found", ErrMalformed, f.Magic)
	}
	end := len(data) - 4
	if stored, actual := binary.LittleEndian.Uint32(data[end:]), Checksum(data[:end]); stored != actual {
		return nil, 0, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrMalformed, actual, stored)
	}
	version = data[4]
	if version == 0 || version > f.Version {
		return nil, 0, f.newVersionError(version)
	}
	return data[5:end], version, nil
}

func (f Format) newVersionError(version uint8) error {
	return fmt.Errorf("%s format version is %d, but this build reads version %d", f.Magic, version, f.Version)
}
