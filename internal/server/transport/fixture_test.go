package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

// testTimeout detects a hang and is no measure of speed.
const testTimeout = time.Minute

// fixture is a running Loop. serverTLS and clientTLS are nil for plaintext.
type fixture struct {
	*testing.T
	loop                 *Loop
	serverTLS, clientTLS *tls.Config
	// now is the loop's clock. Each reading adds a nanosecond, so only a test can make a timeout pass.
	now time.Duration
}

func newFixture(t *testing.T, maxClientBytes int) *fixture {
	loop, err := NewLoop(maxClientBytes)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, loop: loop}
	loop.readClock = func() time.Duration {
		f.now++
		return f.now
	}
	result := make(chan error)
	go func() { result <- loop.Run(func() time.Duration { return loop.Now() + 10*time.Millisecond }) }()
	t.Cleanup(func() {
		loop.Post(loop.Stop)
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return f
}

func runWithAndWithoutTLS(t *testing.T, maxClientBytes int, test func(*fixture)) {
	t.Run("plaintext", func(t *testing.T) { test(newFixture(t, maxClientBytes)) })
	t.Run("TLS", func(t *testing.T) {
		f := newFixture(t, maxClientBytes)
		layout := security.Layout{Directory: filepath.Join(t.TempDir(), "credentials")}
		f.check(security.Generate(layout.Directory, []string{"127.0.0.1"}))
		guard, err := security.NewGuard(layout.GetNodeDirectory(), false)
		f.check(err)
		f.serverTLS, f.clientTLS = guard.ServerTLS(), guard.PeerTLS()
		test(f)
	})
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// waitUntil evaluates condition on the loop until it holds.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for holds, deadline := false, time.Now().Add(testTimeout); f.loop.Call(func() { holds = condition() }) &&
		!holds; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", description)
		}
	}
}

// session is a connection. Only the loop uses its fields, except for remote and closed.
type session struct {
	partialReadCount int
	remote           net.Conn
	connection       *Connection
	// client is nil for a peer.
	client     *Client
	onFrame    func(s *session, payload []byte) error
	frameCount int
	closed     chan error
}

func (s *session) HandleFrame(_ wire.FrameType, payload []byte) error {
	s.frameCount++
	return s.onFrame(s, payload)
}

func (s *session) HandlePartialFrame() { s.partialReadCount++ }

func (s *session) HandleClose(cause error) { s.closed <- cause }

func (s *session) send(payload []byte) {
	var sender wire.Sender = s.connection
	if s.client != nil {
		sender = s.client
	}
	sender.Commit(appendFrame(sender.Buffer(), payload))
}

func echoFrame(s *session, payload []byte) error {
	s.send(payload)
	return nil
}

func appendFrame(dst, payload []byte) []byte {
	return wire.EndFrame(append(wire.BeginFrame(dst, wire.FrameWrite), payload...), len(dst))
}

// connect attaches a connection whose remote end sends earlyData in one write with its handshake byte.
func (f *fixture) connect(isClient bool, earlyData []byte, onFrame func(*session, []byte) error) *session {
	f.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	f.check(err)
	defer listener.Close()
	remote, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	f.check(err)
	f.Cleanup(func() { _ = remote.Close() })
	f.check(remote.SetDeadline(time.Now().Add(testTimeout)))
	local, err := listener.AcceptTCP()
	f.check(err)
	// Fixed kernel buffers make congestion independent of the machine's settings.
	f.check(local.SetWriteBuffer(128 << 10))
	f.check(remote.SetReadBuffer(128 << 10))

	s := &session{remote: remote, onFrame: onFrame, closed: make(chan error, 2)}
	if f.clientTLS != nil {
		s.remote = tls.Client(remote, f.clientTLS)
	}
	written := f.writeAsync(s, append([]byte{0}, earlyData...))
	socket := NewSocket(local, f.serverTLS, tls.Server)
	_, err = io.ReadFull(socket, make([]byte, 1))
	f.check(err)
	f.check(<-written)
	f.check(socket.Detach())
	f.loop.Call(func() {
		if !isClient {
			if s.connection, err = f.loop.Attach(socket, false); err == nil {
				s.connection.Start(s)
			}
		} else if s.client, err = f.loop.AttachClient(socket, false); err == nil {
			s.connection = s.client.connection
			s.client.Start(s)
		}
	})
	f.check(err)
	return s
}

func (f *fixture) writeAsync(s *session, data []byte) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.remote.Write(data)
		result <- err
	}()
	return result
}

func (f *fixture) expectBytes(s *session, expected []byte) {
	f.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(s.remote, actual); err != nil || !bytes.Equal(actual, expected) {
		f.Fatalf("reading %d bytes gave other content, or error %v", len(expected), err)
	}
}

func (f *fixture) waitForClose(s *session) (cause error) {
	f.Helper()
	select {
	case cause = <-s.closed:
	case <-time.After(testTimeout):
		f.Fatal("timed out waiting for HandleClose")
	}
	return cause
}
