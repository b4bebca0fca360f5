package transport

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// sendNumbered makes one iteration give each session count frames, numbered from first. They stay below
// largeReplyBytes, and so keep their order.
func (f *fixture) sendNumbered(sessions []*session, first, count int) (sendCount int) {
	f.loop.Call(func() {
		for _, s := range sessions {
			for number := first; number < first+count; number++ {
				s.send(binary.LittleEndian.AppendUint32(make([]byte, 3000), uint32(number)))
			}
		}
		f.loop.writeDirty()
		sendCount = len(f.loop.sending)
	})
	return sendCount
}

func (f *fixture) expectNumbered(s *session, count int) {
	f.Helper()
	frame := make([]byte, wire.HeaderBytes+3004)
	for expected := range count {
		_, err := io.ReadFull(s.remote, frame)
		if number := int(binary.LittleEndian.Uint32(frame[len(frame)-4:])); err != nil || number != expected {
			f.Fatalf("got frame %d and the error %v, expected frame %d", number, err, expected)
		}
	}
}

// The clients read nothing at first, so that a send ends within a frame.
func TestTasksSendRepliesInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const roundCount, frameCount = 60, 50
		sessions := []*session{f.connect(true, nil, echoFrame), f.connect(true, nil, echoFrame)}
		if count := f.sendNumbered(sessions, 0, 1); count != 0 {
			f.Errorf("%d small sends went to a task", count)
		}
		sendCount := 0
		for round := range roundCount {
			sendCount += f.sendNumbered(sessions, 1+round*frameCount, frameCount)
			if round%4 != 0 {
				f.waitUntil("the sends end", func() bool { return len(f.loop.sending) == 0 })
			}
		}
		if sendCount == 0 {
			f.Error("no send went to a task")
		}
		for _, s := range sessions {
			f.waitUntil("the socket is full", func() bool { return s.connection.isCongested })
			f.expectNumbered(s, 1+roundCount*frameCount)
			f.waitUntil("the backlog is empty", func() bool { return s.connection.Backlog() == 0 })
		}
	})
}

func TestDescriptorOutlivesItsSend(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	s := f.connect(true, nil, echoFrame)
	f.loop.Call(func() {
		s.send(make([]byte, taskCostBytes))
		f.loop.writeDirty()
		s.connection.Close()
		if s.connection.socket.fd < 0 {
			f.Error("the descriptor was closed during a send")
		}
	})
	f.waitUntil("the descriptor is closed", func() bool { return s.connection.socket.fd < 0 })
}
