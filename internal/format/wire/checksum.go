package wire

import (
	"encoding/binary"
	"errors"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// A peer frame's payload ends with a checksum. Entries get their next one only in a segment, so a
// flipped bit that passes TCP's 16-bit sum would otherwise be stored as valid, or fake an acknowledgement.

const checksumBytes = 4

var errChecksum = errors.New("the frame's checksum does not match its type and payload")

func computeChecksum(frameType FrameType, payload []byte) uint32 {
	return codec.Checksum(payload) ^ uint32(frameType)
}

// ChecksumSender is a Sender that adds a checksum to each frame. Each Commit takes exactly one frame.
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
	frame := buffer[s.frameStart:]
	checksum := computeChecksum(FrameType(frame[HeaderBytes-1]), frame[HeaderBytes:])
	s.Sender.Commit(EndFrame(codec.AppendUint32(buffer, checksum), s.frameStart))
}

// VerifyChecksum returns the payload of a ChecksumSender's frame without its checksum.
func VerifyChecksum(frameType FrameType, payload []byte) ([]byte, error) {
	end := len(payload) - checksumBytes
	if end < 0 || binary.LittleEndian.Uint32(payload[end:]) != computeChecksum(frameType, payload[:end]) {
		return nil, errChecksum
	}
	return payload[:end:end], nil
}
