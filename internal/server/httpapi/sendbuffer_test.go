package httpapi

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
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
