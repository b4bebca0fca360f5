package wire_test

import (
	"bytes"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func sendAppend(sender wire.Sender, payload []byte) {
	buffer := sender.Buffer()
	sender.Commit(wire.EndFrame(append(wire.BeginFrame(buffer, wire.FrameAppend), payload...), len(buffer)))
}

func TestChecksumDetectsEveryFlippedBit(t *testing.T) {
	var recorder wiretest.Recorder
	sender := &wire.ChecksumSender{Sender: &recorder}
	payloads := [][]byte{[]byte("first"), {}, []byte("third")}
	for _, payload := range payloads {
		sendAppend(sender, payload)
	}
	frames := recorder.TakeFrames()
	if len(frames) != len(payloads) {
		t.Fatalf("got %d frames, expected %d", len(frames), len(payloads))
	}
	for index, frame := range frames {
		actual, err := wire.VerifyChecksum(frame.Type, frame.Payload)
		if err != nil || !bytes.Equal(actual, payloads[index]) {
			t.Errorf("got payload %q, %v; expected %q", actual, err, payloads[index])
		}
		for bit := range 8 * (1 + len(frame.Payload)) {
			damaged := append([]byte{byte(frame.Type)}, frame.Payload...)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := wire.VerifyChecksum(wire.FrameType(damaged[0]), damaged[1:]); err == nil {
				t.Errorf("frame %d was accepted with bit %d flipped", index, bit)
			}
		}
		for size := range len(frame.Payload) {
			if _, err := wire.VerifyChecksum(frame.Type, frame.Payload[:size]); err == nil {
				t.Errorf("frame %d was accepted with only %d bytes", index, size)
			}
		}
	}
}

func TestHeaderCheckDetectsEveryFlippedBit(t *testing.T) {
	for _, bodyBytes := range []int{0, 300, wire.MaxReplyBodyBytes} {
		frame := wire.AddClientChecksums(wire.AppendReply(nil, 1, make([]byte, bodyBytes)), 0)
		_, payloadBytes, err := wire.ParseHeader(frame, wire.MaxPayloadBytes)
		if err != nil || wire.VerifyHeader(frame) != nil || payloadBytes != len(frame)-wire.HeaderBytes {
			t.Errorf("a frame of %d bytes has a payload of %d, and the error %v", len(frame), payloadBytes, err)
		}
		for bit := range 8 * wire.HeaderBytes {
			damaged := bytes.Clone(frame[:wire.HeaderBytes])
			damaged[bit/8] ^= 1 << (bit % 8)
			if wire.VerifyHeader(damaged) == nil {
				t.Errorf("the header %x was accepted with bit %d flipped", damaged, bit)
			}
		}
	}
}

func BenchmarkVerifyChecksum(b *testing.B) {
	var recorder wiretest.Recorder
	sendAppend(&wire.ChecksumSender{Sender: &recorder}, make([]byte, 1000))
	frame := recorder.TakeFrames()[0]
	for b.Loop() {
		if _, err := wire.VerifyChecksum(frame.Type, frame.Payload); err != nil {
			b.Fatal(err)
		}
	}
}

func TestChecksumVerifierTakesPartsOfAnySize(t *testing.T) {
	payload := wire.AddClientChecksums(wire.AppendReply(nil, 1, []byte("body")), 0)[wire.HeaderBytes:]
	for split := range len(payload) + 1 {
		var verifier wire.ChecksumVerifier
		verifier.AddPart(payload[:split], len(payload)-split)
		verifier.AddPart(payload[split:], 0)
		if verifier.Verify(wire.FrameReply) != nil || verifier.Verify(wire.FrameWrite) == nil {
			t.Errorf("a split after %d bytes gives a wrong result", split)
		}
	}
}
