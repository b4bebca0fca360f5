package transport

import (
	"crypto/tls"
	"runtime"
	"testing"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestIdleClientKeepsNoInputBuffer(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const clientCount, maxBytes = 100, 16 << 10
		frame := generateFrames(200_000)
		addIdleClient := func() {
			s := f.connect(true, nil, func(*session, []byte) error { return nil })
			f.check(<-f.writeAsync(s, frame))
			f.waitUntil("the frame is delivered", func() bool { return s.frameCount == 1 })
			// The fixture keeps the socket of the remote end, but not its TLS state.
			s.remote = nil
		}
		addIdleClient()
		initialBytes := measureLiveHeap()
		for range clientCount {
			addIdleClient()
		}
		sizeBytes := (measureLiveHeap() - initialBytes) / clientCount
		runtime.KeepAlive(frame)
		f.Logf("an idle client holds %d bytes", sizeBytes)
		if sizeBytes > maxBytes {
			f.Errorf("that is over the limit of %d", maxBytes)
		}
	})
}

func TestIncompleteTLSRecordTimesOut(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		s := f.connect(true, nil, echoFrame)
		if secure, ok := s.remote.(*tls.Conn); ok {
			s.remote = secure.NetConn()
		}
		f.check(<-f.writeAsync(s, []byte{23, 3, 3}))
		f.waitUntil("the client is closed", func() bool {
			f.now += progressTimeout
			return len(s.closed) == 1
		})
	})
}
