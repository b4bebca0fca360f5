package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

const peerFrameBytes, peerLimitBytes = 4 << 20, 10 << 20

// startPeerFrames lets six peers send all but the last byte of a frame, of which two fit.
func (f *fixture) startPeerFrames() (sessions []*session, writes []<-chan error, lastByte []byte) {
	frame := generateFrames(peerFrameBytes)
	for index := range 6 {
		s := f.connect(false, nil, func(*session, []byte) error { return nil })
		sessions, writes = append(sessions, s), append(writes, f.writeAsync(s, frame[:len(frame)-1]))
		f.waitUntil("the frame is read or waits", func() bool {
			return index < 2 && len(s.connection.partial) == len(frame)-1 || index >= 2 && s.connection.isWaiting
		})
	}
	return sessions, writes, frame[len(frame)-1:]
}

func TestPeersIncompleteFramesHaveBoundedMemory(t *testing.T) {
	runWithAndWithoutTLS(t, peerLimitBytes, func(f *fixture) {
		sessions, writes, lastByte := f.startPeerFrames()
		for index, s := range sessions {
			f.check(<-writes[index])
			written := f.writeAsync(s, lastByte)
			f.waitUntil("the frame is delivered", func() bool {
				heldBytes := 0
				for _, c := range f.loop.connections {
					heldBytes += len(c.partial)
				}
				if heldBytes > peerLimitBytes {
					f.Errorf("peers' frames hold %d bytes, expected at most %d", heldBytes, peerLimitBytes)
				}
				return s.frameCount == 1
			})
			f.check(<-written)
		}
	})
}

func TestPeerWhoseFrameWaitsIsResponsiveAndReplacesSilentOne(t *testing.T) {
	runWithAndWithoutTLS(t, peerLimitBytes, func(f *fixture) {
		sessions, writes, _ := f.startPeerFrames()
		var readCount int
		f.loop.Call(func() { readCount = sessions[5].partialReadCount })
		f.waitUntil("the waiting peer is responsive", func() bool { return sessions[5].partialReadCount > readCount })
		f.loop.Call(func() { f.now += 2 * turnTimeout })
		if cause := f.waitForClose(sessions[0]); !errors.Is(cause, errStalledPeer) {
			f.Errorf("the silent peer's connection ended with %v, expected errStalledPeer", cause)
		}
		f.check(<-writes[2])
	})
}

// A peer can begin to wait between two of its reads in one iteration, or after epoll has reported its input.
func TestWaitingPeerIsClosedOnlyByFailureOfItsSocket(t *testing.T) {
	runWithAndWithoutTLS(t, peerLimitBytes, func(f *fixture) {
		sessions, _, _ := f.startPeerFrames()
		waiting, isClosed := sessions[5], false
		f.loop.Call(func() {
			f.loop.backloggedPeers = append(f.loop.backloggedPeers, waiting.connection)
			f.loop.pollPeers()
			f.loop.readBackloggedPeers()
			f.loop.dispatch(unix.EpollEvent{Fd: int32(waiting.connection.socket.fd), Events: unix.EPOLLIN})
			isClosed = waiting.connection.isClosed
		})
		if isClosed {
			f.Fatalf("the waiting peer's healthy connection ended with %v", f.waitForClose(waiting))
		}
		remote := waiting.remote
		if secure, ok := remote.(*tls.Conn); ok {
			remote = secure.NetConn()
		}
		f.check(remote.(*net.TCPConn).SetLinger(0))
		f.check(remote.Close())
		if cause := f.waitForClose(waiting); !errors.Is(cause, unix.ECONNRESET) {
			f.Errorf("the reset connection ended with %v, expected ECONNRESET", cause)
		}
	})
}
