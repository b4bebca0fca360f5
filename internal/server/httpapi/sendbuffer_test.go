package httpapi

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBlockedWriteContinuesAfterTheClientReadsAFewChunks(t *testing.T) {
	_, _, s := startScripted(t)
	for _, hasTLS := range []bool{false, true} {
		sender, receiver := openSocketPair(t)
		if hasTLS {
			s.httpServer.ConnState(tls.Server(sender, nil), http.StateNew)
		} else {
			s.httpServer.ConnState(sender, http.StateNew)
		}
		var chunkCount atomic.Int64
		go func() {
			for chunk := make([]byte, chunkBytes); ; chunkCount.Add(1) {
				if _, err := sender.Write(chunk); err != nil {
					return
				}
			}
		}()
		blockedCount := int64(-1)
		for ; blockedCount != chunkCount.Load(); time.Sleep(300 * time.Millisecond) {
			blockedCount = chunkCount.Load()
		}
		if _, err := io.CopyN(io.Discard, receiver, 4*chunkBytes); err != nil {
			t.Fatal(err)
		}
		for start := time.Now(); chunkCount.Load() == blockedCount; time.Sleep(time.Millisecond) {
			if time.Since(start) > transferTimeout {
				t.Fatalf("with hasTLS=%t, the write of chunk %d has exceeded transferTimeout", hasTLS, blockedCount)
			}
		}
	}
}

func openSocketPair(t *testing.T) (sender, receiver net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if receiver, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	if sender, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sender.Close() })
	return sender, receiver
}

func TestLiftedUnsentLimitShowsProgressAndEndsWithReply(t *testing.T) {
	connection, peer := openSocketPair(t)
	s := &server{}
	x := &exchange{connection: connection}
	s.liftUnsentLimit(x)

	// The peer reads at most half of this write, so it does not return.
	const chunkCount = 1000
	go func() { _, _ = connection.Write(make([]byte, chunkCount*chunkBytes)) }()
	for index := 0; x.sentChunkCount.Load() < 3; index++ {
		if index == chunkCount/2 {
			t.Fatalf("%d chunks that the peer has read count as no progress", index)
		}
		must(io.CopyN(io.Discard, peer, chunkBytes))
		time.Sleep(stallDelay / 4)
	}

	s.limitConnections(connection, http.StateIdle)
	limitBytes := 0
	controlSocket(connection, func(fd int) {
		limitBytes = must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT))
	})
	if limitBytes != chunkBytes {
		t.Errorf("the idle connection may have %d unsent bytes, expected %d", limitBytes, chunkBytes)
	}
}
