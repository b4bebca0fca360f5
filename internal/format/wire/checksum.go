package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// A peer frame's payload ends with a checksum. Entries get their next one only in a segment, so a
// flipped bit that passes TCP's 16-bit sum would otherwise be stored as valid, or fake an acknowledgement.
// So do the frames of a client's connection whose handshake has agreed on it.

// ChecksumBytes is what a checksum adds to a payload.
const ChecksumBytes = 4

var errChecksum = errors.New("the frame's checksum does not match its type and payload")

func computeChecksum(frameType FrameType, payload []byte) uint32 {
	return codec.Checksum(payload) ^ uint32(frameType)
}

// AddChecksums adds a checksum to each frame of buffer from start. Each one moves the frames after it.
func AddChecksums(buffer []byte, start int) []byte {
	for start < len(buffer) {
		payloadStart := start + HeaderBytes
		end := payloadStart + int(binary.LittleEndian.Uint32(buffer[start:]))
		var checksum [ChecksumBytes]byte
		binary.LittleEndian.PutUint32(checksum[:],
			computeChecksum(FrameType(buffer[payloadStart-1]), buffer[payloadStart:end]))
		buffer = slices.Insert(buffer, end, checksum[:]...)
		start = len(EndFrame(buffer[:end+ChecksumBytes], start))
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
func (s *ChecksumSender) Commit(buffer []byte) { s.Sender.Commit(AddChecksums(buffer, s.frameStart)) }

// VerifyChecksum returns the payload of a frame without the checksum of AddChecksums.
func VerifyChecksum(frameType FrameType, payload []byte) ([]byte, error) {
	end := len(payload) - ChecksumBytes
	if end < 0 || binary.LittleEndian.Uint32(payload[end:]) != computeChecksum(frameType, payload[:end]) {
		return nil, errChecksum
	}
	return payload[:end:end], nil
}
