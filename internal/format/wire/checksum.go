package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// A peer frame's payload ends with a checksum. Entries get their next one only in a segment, so a
// flipped bit that passes TCP's 16-bit sum would otherwise be stored as valid, or fake an acknowledgement.
// So do the frames of a client's connection whose handshake has agreed on it.

// ChecksumBytes is what a checksum adds to a payload.
const ChecksumBytes = 4

const headerCheckOffset = 3

var (
	errChecksum    = errors.New("the frame's checksum does not match its type and payload")
	errHeaderCheck = errors.New("the frame's header is damaged")
)

func computeChecksum(frameType FrameType, payload []byte) uint32 {
	return codec.Checksum(payload) ^ uint32(frameType)
}

// computeHeaderCheck replaces the highest byte of a client frame's size, which is otherwise 0. A receiver would wait
// for the end of a frame whose size has grown, and so never reach its checksum.
func computeHeaderCheck(header []byte) byte {
	folded := header[0] ^ header[1] ^ header[2] ^ header[4]
	return 0x80 | (folded ^ folded>>7)
}

// VerifyHeader checks the first HeaderBytes of a frame of AddClientChecksums.
func VerifyHeader(data []byte) error {
	if data[headerCheckOffset] != computeHeaderCheck(data) {
		return errHeaderCheck
	}
	return nil
}

// AddClientChecksums adds a checksum and a header check to each frame of buffer from start.
func AddClientChecksums(buffer []byte, start int) []byte { return addChecksums(buffer, start, true) }

// addChecksums moves the later frames for each one.
func addChecksums(buffer []byte, start int, hasHeaderCheck bool) []byte {
	for start < len(buffer) {
		payloadStart := start + HeaderBytes
		end := payloadStart + int(binary.LittleEndian.Uint32(buffer[start:]))
		var checksum [ChecksumBytes]byte
		binary.LittleEndian.PutUint32(checksum[:],
			computeChecksum(FrameType(buffer[payloadStart-1]), buffer[payloadStart:end]))
		buffer = slices.Insert(buffer, end, checksum[:]...)
		EndFrame(buffer[:end+ChecksumBytes], start)
		if hasHeaderCheck {
			buffer[start+headerCheckOffset] = computeHeaderCheck(buffer[start:])
		}
		start = end + ChecksumBytes
	}
	return buffer
}

// ChecksumSender is a Sender that adds a checksum to each frame.
type ChecksumSender struct {
	Sender
	frameStart int
}

// Buffer implements Sender.
func (s *ChecksumSender) Buffer() []byte {
	buffer := s.Sender.Buffer()
	s.frameStart = len(buffer)
	return buffer
}

// Commit implements Sender.
func (s *ChecksumSender) Commit(buffer []byte) {
	s.Sender.Commit(addChecksums(buffer, s.frameStart, false))
}

// VerifyChecksum returns the payload of a frame without its checksum.
func VerifyChecksum(frameType FrameType, payload []byte) ([]byte, error) {
	end := len(payload) - ChecksumBytes
	if end < 0 || binary.LittleEndian.Uint32(payload[end:]) != computeChecksum(frameType, payload[:end]) {
		return nil, errChecksum
	}
	return payload[:end:end], nil
}

// ChecksumVerifier is VerifyChecksum for a payload that arrives in parts, and is not kept.
type ChecksumVerifier struct{ computed, received uint32 }

// AddPart takes the next part of the payload, which remainingBytes follow.
func (v *ChecksumVerifier) AddPart(part []byte, remainingBytes int) {
	contentBytes := max(len(part)-max(ChecksumBytes-remainingBytes, 0), 0)
	v.computed = codec.ExtendChecksum(v.computed, part[:contentBytes])
	for _, value := range part[contentBytes:] {
		v.received = v.received>>8 | uint32(value)<<24
	}
}

// Verify follows the last part.
func (v *ChecksumVerifier) Verify(frameType FrameType) error {
	if v.received != v.computed^uint32(frameType) {
		return errChecksum
	}
	return nil
}

// checksumMemberStart begins the last member of a handshake's JSON, which is the checksum of all bytes before it.
const checksumMemberStart = `,"crc32c":`

func encodeChecksumMember(content []byte) []byte {
	return fmt.Appendf(nil, "%s%d}", checksumMemberStart, codec.Checksum(content))
}

func addChecksumMember(object []byte) []byte {
	if string(object) == "{}" {
		return object
	}
	content := object[:len(object)-1]
	return append(content, encodeChecksumMember(content)...)
}

// verifyChecksumMember accepts an object without the member, as earlier releases send it.
func verifyChecksumMember(object []byte) error {
	end := bytes.LastIndex(object, []byte(checksumMemberStart))
	if end >= 0 && !bytes.Equal(object[end:], encodeChecksumMember(object[:end])) {
		return errChecksum
	}
	return nil
}
