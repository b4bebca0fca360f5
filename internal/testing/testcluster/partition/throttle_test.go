package partition

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"
)

func TestThrottleDelaysOnlySelectedLinksUntilRemoved(t *testing.T) {
	network, node := startNetwork(t)
	peer, peerAcceptor := connect(t, network, node, 77)
	network.SetThrottle(func(from, to int) bool { return from == 1 && to == 0 }, 1)
	data := make([]byte, 3*chunkBytes)
	for _, sender := range []io.Writer{peer, peerAcceptor} {
		_, err := sender.Write(data)
		requireNoError(t, err)
	}
	requireNoError(t, peer.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := io.ReadFull(peer, data)
	requireNoError(t, err)

	requireNoError(t, receiveByte(peerAcceptor, time.Minute))
	requireNoError(t, peerAcceptor.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	byteCount, err := io.ReadFull(peerAcceptor, data[1:])
	if byteCount >= chunkBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the slow link delivered %d bytes and then %v, expected one chunk and a timeout", byteCount+1, err)
	}
	network.SetThrottle(nil, 0)
	requireNoError(t, peerAcceptor.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadFull(peerAcceptor, data[1+byteCount:])
	requireNoError(t, err)
}
