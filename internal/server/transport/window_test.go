package transport

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPeersGetLargerReceiveBufferThanClients(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	getOption := func(s *session, option int) int {
		var fd int
		f.loop.Call(func() { fd = s.connection.socket.fd })
		value, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, option)
		f.check(err)
		return value
	}
	peer, client := f.connect(false, nil, echoFrame), f.connect(true, nil, echoFrame)
	peerBytes, clientBytes := getOption(peer, unix.SO_RCVBUF), getOption(client, unix.SO_RCVBUF)
	if peerBytes <= clientBytes || getOption(peer, unix.SO_RCVLOWAT) != 1 {
		t.Errorf("a peer has SO_RCVBUF %d and SO_RCVLOWAT %d, expected more than a client's %d, and 1",
			peerBytes, getOption(peer, unix.SO_RCVLOWAT), clientBytes)
	}
}

func TestOneIterationWritesAllThatPeersSocketTakes(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		peer, payload := f.connect(false, nil, echoFrame), make([]byte, readBytes*5/4)
		fd := peer.connection.socket.fd
		f.check(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*readBytes))
		f.check(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 2*readBytes))
		var backlogBytes int
		f.loop.Call(func() {
			peer.send(payload)
			peer.connection.write()
			backlogBytes = peer.connection.Backlog()
		})
		if backlogBytes != 0 {
			f.Errorf("%d bytes are unwritten, expected none", backlogBytes)
		}
		f.expectBytes(peer, appendFrame(nil, payload))
	})
}

func TestSlowIterationEndsItsReadsOfPeer(t *testing.T) {
	const framesPerRead = 4
	const frameCount = maxPeerReadCount * framesPerRead
	f, countsByIteration := newFixture(t, noLimitBytes), map[time.Duration]int{}
	peer := f.connect(false, nil, func(*session, []byte) error {
		countsByIteration[f.loop.Now()]++
		f.now += saturationInterval
		// The sender fills the socket meanwhile.
		time.Sleep(time.Millisecond)
		return nil
	})
	f.check(<-f.writeAsync(peer, generateFrames(slices.Repeat([]int{readBytes / framesPerRead}, frameCount)...)))
	f.waitUntil("all frames are read", func() bool { return peer.frameCount == frameCount })
	for _, count := range countsByIteration {
		if count > 2*framesPerRead {
			t.Errorf("a slow iteration read %d frames, expected at most %d", count, 2*framesPerRead)
		}
	}
}

func TestBusyClientGetsInputThatQuietOnesLeave(t *testing.T) {
	const clientCount, busyFrameCount = 16, 50
	f, iterations := newFixture(t, noLimitBytes), map[time.Duration]bool{}
	busy := f.connect(true, nil, func(*session, []byte) error {
		iterations[f.loop.Now()] = true
		return nil
	})
	inputs := map[*session][]byte{busy: generateFrames(slices.Repeat([]int{1000}, busyFrameCount)...)}
	for len(inputs) < clientCount {
		inputs[f.connect(true, nil, echoFrame)] = generateFrames(1)
	}
	f.loop.Call(func() {
		for s, input := range inputs {
			_, err := s.remote.Write(input)
			for receivedBytes := 0; receivedBytes < len(input) && err == nil; {
				receivedBytes, err = unix.IoctlGetInt(s.connection.socket.fd, unix.SIOCINQ)
			}
			if err != nil {
				t.Error(err)
			}
		}
	})
	f.waitUntil("all frames are read", func() bool { return busy.frameCount == busyFrameCount })
	if len(iterations) != 1 {
		t.Errorf("the busy client's frames took %d iterations, expected 1", len(iterations))
	}
}
