package transport

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestRefusalNeedsAnIntactFrame(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		f, large := newFixture(t, 8<<20), generateFrames(4<<20)
		slow, rest := f.startFrame(large[:3<<20]), large[3<<20:]
		frame := wire.AddClientChecksums(bytes.Clone(large), 0)
		if isDamaged {
			frame[wire.HeaderBytes] ^= 1 // The call ID.
		}
		// The frame after the refused one ends the output.
		isEnded := false
		waiting := f.connect(true, nil, func(*session, []byte) error { isEnded = true; return nil })
		f.loop.Call(func() { waiting.connection.hasChecksums = true })
		f.writeAsync(waiting, slices.Concat(frame, wire.AddClientChecksums(generateFrames(10), 0)))
		f.waitUntil("the frame waits", func() bool { return waiting.connection.isWaiting })
		for part := range slices.Chunk(rest[:2*minReadBytes], minReadBytes) {
			f.advanceClock(900 * time.Millisecond)
			f.sendPart(slow, part)
		}
		f.waitUntil("the frame has ended", func() bool { return isEnded || waiting.connection.isClosed })
		f.advanceClock(0)
		f.loop.Call(waiting.connection.Close)
		output, _ := io.ReadAll(waiting.remote) // Unread input causes a reset.
		isRefused, hasFailed := bytes.Contains(output, []byte("refused")), len(waiting.closed) > 0
		if isRefused == isDamaged || hasFailed != isDamaged {
			t.Errorf("with isDamaged=%t, got isRefused=%t and hasFailed=%t", isDamaged, isRefused, hasFailed)
		}
	}
}
