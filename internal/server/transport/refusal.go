package transport

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// refusedHeadBytes has space for a call ID.
const refusedHeadBytes = 8

// FrameRefuser is a Handler that can answer a request for which the node has no memory.
type FrameRefuser interface {
	// RefuseFrame replaces HandleFrame. head is the first refusedHeadBytes of the payload.
	RefuseFrame(frameType wire.FrameType, head []byte, payloadBytes int)
}

// refusedFrame is a frame whose remainingBytes are read without being kept.
type refusedFrame struct {
	remainingBytes int
	// sendRefusal, unless nil, waits for the frame's checksum: a damaged call ID could be that of an applied write.
	sendRefusal func()
	frameType   wire.FrameType
	verifier    wire.ChecksumVerifier
}

func (c *Connection) refuseFrame(refuser FrameRefuser) {
	frameType, payloadBytes, _ := wire.ParseHeader(c.partial, wire.MaxPayloadBytes)
	received := c.partial[wire.HeaderBytes:]
	head := bytes.Clone(received[:refusedHeadBytes])
	c.partial, c.readAt = nil, c.loop.now
	c.refused = refusedFrame{remainingBytes: payloadBytes - len(received), frameType: frameType}
	c.dequeueLargeFrame()
	sendRefusal := func() { refuser.RefuseFrame(frameType, head, payloadBytes) }
	if !c.hasChecksums {
		sendRefusal()
		return
	}
	payloadBytes -= wire.ChecksumBytes
	c.refused.sendRefusal = sendRefusal
	c.refused.verifier.AddPart(received, c.refused.remainingBytes)
}

func (c *Connection) skipRefusedPart(part []byte) error {
	r := &c.refused
	r.remainingBytes -= len(part)
	if len(part) == 0 || r.sendRefusal == nil {
		return nil
	}
	r.verifier.AddPart(part, r.remainingBytes)
	if r.remainingBytes > 0 {
		return nil
	}
	if err := r.verifier.Verify(r.frameType); err != nil {
		return err
	}
	r.sendRefusal()
	return nil
}
