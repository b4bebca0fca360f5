package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

var noticeFrame = wire.AppendNumberFrame(nil, wire.FrameMapVersion, 0)

func (s *session) RefuseFrame(wire.FrameType, []byte, int) { s.send([]byte("refused")) }

// sendPart continues a frame, and waits until the loop has read data.
func (f *fixture) sendPart(s *session, data []byte) {
	f.Helper()
	var expectedBytes int
	f.loop.Call(func() { expectedBytes = len(s.connection.partial) + len(data) })
	f.writeAsync(s, data)
	f.waitUntil("the part is read", func() bool {
		return len(s.connection.partial) == expectedBytes || len(s.closed) > 0
	})
	if len(s.closed) > 0 {
		f.Fatal("the connection was closed:", <-s.closed)
	}
}

func (f *fixture) startFrame(data []byte) *session {
	f.Helper()
	s := f.connect(true, nil, echoFrame)
	f.sendPart(s, data)
	return s
}

func (f *fixture) startWaitingFrames(frames []byte) *session {
	f.Helper()
	s := f.connect(true, nil, echoFrame)
	f.writeAsync(s, frames)
	f.waitUntil("the frame waits", func() bool { return s.connection.isWaiting })
	return s
}

// advanceClock returns after a whole iteration at the new time.
func (f *fixture) advanceClock(duration time.Duration) {
	f.loop.Call(func() { f.now += duration })
	f.loop.Call(func() {})
	f.loop.Call(func() {})
}

// receiveFrame skips progress notices.
func (f *fixture) receiveFrame(s *session) []byte {
	f.Helper()
	for {
		frame := make([]byte, wire.HeaderBytes)
		_, err := io.ReadFull(s.remote, frame)
		f.check(err)
		frame = append(frame, make([]byte, binary.LittleEndian.Uint32(frame))...)
		_, err = io.ReadFull(s.remote, frame[wire.HeaderBytes:])
		f.check(err)
		if !bytes.Equal(frame, noticeFrame) {
			return frame
		}
	}
}

func (f *fixture) expectFrame(s *session, expected []byte) {
	f.Helper()
	if frame := f.receiveFrame(s); !bytes.Equal(frame, expected) {
		f.Fatalf("got the frame %.20q of %d bytes, expected %.20q of %d", frame, len(frame), expected, len(expected))
	}
}

func TestStalledLargeFrameLosesItsTurn(t *testing.T) {
	f, frame := newFixture(t, 8<<20), generateFrames(4<<20)
	stalled := f.startFrame(frame[:3<<20])
	waiting := f.startWaitingFrames(frame)
	f.advanceClock(turnTimeout)
	if cause := f.waitForClose(stalled); !errors.Is(cause, errSlowClient) {
		t.Errorf("got %v, expected %v", cause, errSlowClient)
	}
	f.expectFrame(waiting, frame)
}

func TestFrameThatFitsPassesLargerOnesThatWait(t *testing.T) {
	f, large, medium := newFixture(t, 12<<20), generateFrames(4<<20), generateFrames(1<<20)
	stalled := f.startFrame(large[:3<<20])
	waiting := f.startWaitingFrames(large)
	passing := f.connect(true, nil, echoFrame)
	f.writeAsync(passing, medium)
	f.expectBytes(passing, medium)
	if len(stalled.closed)+len(waiting.closed) > 0 {
		t.Error("the frame got its turn only after a larger one had timed out")
	}
}

func TestTruncatedFramesReserveOnlyWhatTheyHaveSent(t *testing.T) {
	runWithAndWithoutTLS(t, 16<<20, func(f *fixture) {
		truncated, complete := generateFrames(4<<20), generateFrames(1<<20)
		for range 64 {
			f.sendPart(f.startFrame(truncated[:minReadBytes]), truncated[minReadBytes:50_000])
		}
		s := f.connect(true, nil, echoFrame)
		f.writeAsync(s, complete)
		f.expectBytes(s, complete)
	})
}

func TestSlowFrameKeepsItsTurnAndBlocksNoSmallRequest(t *testing.T) {
	runWithAndWithoutTLS(t, 8<<20, func(f *fixture) {
		large, small := generateFrames(4<<20), generateFrames(10)
		slow, rest := f.startFrame(large[:3<<20]), large[3<<20:]
		waiting := f.startWaitingFrames(slices.Concat(large, small))
		for range 50 {
			f.advanceClock(900 * time.Millisecond)
			f.sendPart(slow, rest[:minReadBytes])
			rest = rest[minReadBytes:]
		}
		f.expectFrame(waiting, appendFrame(nil, []byte("refused")))
		f.expectFrame(waiting, small)
		f.writeAsync(slow, rest)
		f.expectFrame(slow, large)
		f.waitUntil("all turns have ended", func() bool { return f.loop.turnBytes+len(f.loop.largeFrames) == 0 })
	})
}

func TestSlowFrameGetsNoticesAndNoTimeout(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		s, frame := f.connect(true, nil, echoFrame), generateFrames(4*minReadBytes)
		for part := range slices.Chunk(frame[:4*minReadBytes], minReadBytes) {
			f.sendPart(s, part)
			f.advanceClock(progressTimeout - time.Second)
		}
		f.writeAsync(s, frame[4*minReadBytes:])
		f.expectBytes(s, append(bytes.Repeat(noticeFrame, 4), frame...))
	})
}

func TestRequestsDoNotExcuseClientThatReadsNothing(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		s := f.connect(true, nil, echoFrame)
		f.loop.Call(func() { s.send(make([]byte, 2<<20)) })
		// The kernel may still take a little output at first.
		for count := 1; count <= 100 && len(s.closed) == 0; count++ {
			f.writeAsync(s, generateFrames(8))
			f.waitUntil("the request is read", func() bool { return s.frameCount == count || len(s.closed) > 0 })
			f.advanceClock(progressTimeout / 3)
		}
		if len(s.closed) == 0 {
			f.Error("the client is still connected")
		}
	})
}

func TestSmallRepliesDoNotStarveLargeOne(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	s := f.connect(true, nil, echoFrame)
	const backlogCount = 2000
	small, large := make([]byte, 1000), make([]byte, 2*largeReplyBytes)
	f.loop.Call(func() {
		for range backlogCount {
			s.send(small)
		}
		s.send(large)
	})
	// A new small reply replaces each one that is read.
	for count := 0; len(f.receiveFrame(s)) < len(large); count++ {
		if count > 2*backlogCount {
			t.Fatalf("%d later replies have passed the large one", count-backlogCount)
		}
		f.loop.Call(func() { s.send(small) })
	}
}
