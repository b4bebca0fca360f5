package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/client"
)

const (
	socketBufferBytes  = 32 << 10
	socketPollInterval = 500 * time.Microsecond
)

// fakeNetwork connects a client and nodes that run on fake time. It uses socket pairs, because
// Options.ManualPolling needs a descriptor, and what is written to one end is readable at once.
type fakeNetwork struct {
	lastPort atomic.Int32
	// listeners has each *fakeListener by its address.
	listeners sync.Map
}

func (n *fakeNetwork) newClient(t *testing.T, options client.Options) *client.Client {
	c := newClient(t, options)
	c.SetDialer(n.dial)
	return c
}

func (n *fakeNetwork) listen() net.Listener {
	listener := &fakeListener{
		address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.lastPort.Add(1))}, dialed: make(chan net.Conn),
	}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	n.listeners.Store(listener.address.String(), listener)
	return listener
}

func (n *fakeNetwork) dial(_ context.Context, _, address string) (net.Conn, error) {
	stored, isFound := n.listeners.Load(address)
	if !isFound {
		return nil, fmt.Errorf("no listener has the address %s", address)
	}
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	local, localErr := newPolledSocket(descriptors[0])
	remote, remoteErr := newPolledSocket(descriptors[1])
	if err := errors.Join(localErr, remoteErr); err != nil {
		return nil, err
	}
	listener := stored.(*fakeListener)
	select {
	case listener.dialed <- &nodeSocket{polledSocket: remote}:
		return local, nil
	case <-listener.lifetime.Done():
		return nil, errors.Join(unix.ECONNREFUSED, local.Close(), remote.Close())
	}
}

type fakeListener struct {
	address  net.Addr
	dialed   chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (l *fakeListener) Addr() net.Addr { return l.address }

func (l *fakeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.dialed:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *fakeListener) Close() error {
	l.cancel()
	return nil
}

// polledSocket sleeps instead of waiting in the runtime's poller, where it would stop fake time.
type polledSocket struct{ *net.UnixConn }

func newPolledSocket(descriptor int) (polledSocket, error) {
	file := os.NewFile(uintptr(descriptor), "socket pair")
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return polledSocket{}, err
	}
	socket := polledSocket{connection.(*net.UnixConn)}
	return socket, socket.SetWriteBuffer(socketBufferBytes)
}

func (s polledSocket) Read(buffer []byte) (int, error) {
	return s.retryUntilReady(readDescriptor, buffer)
}

func (s polledSocket) Write(data []byte) (totalBytes int, _ error) {
	for totalBytes < len(data) {
		writtenBytes, err := s.retryUntilReady(unix.Write, data[totalBytes:])
		if err != nil {
			return totalBytes, err
		}
		totalBytes += writtenBytes
	}
	return totalBytes, nil
}

func (s polledSocket) retryUntilReady(
	transfer func(descriptor int, data []byte) (int, error), data []byte,
) (sizeBytes int, _ error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	for ; ; time.Sleep(socketPollInterval) {
		closeErr := raw.Control(func(descriptor uintptr) { sizeBytes, err = transfer(int(descriptor), data) })
		if closeErr != nil {
			return 0, closeErr
		}
		if !errors.Is(err, unix.EAGAIN) {
			return max(sizeBytes, 0), err
		}
	}
}

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	readBytes, err := unix.Read(descriptor, buffer)
	if readBytes == 0 && err == nil {
		return 0, io.EOF
	}
	return readBytes, err
}

// nodeSocket never waits in Write, whose callers hold mutexes: to wait for one of those stops fake time too.
// Read sends what the kernel did not take.
type nodeSocket struct {
	polledSocket
	mutex   sync.Mutex
	backlog []byte
}

func (s *nodeSocket) Write(data []byte) (int, error) {
	return s.retryUntilReady(s.writeOrQueue, data)
}

func (s *nodeSocket) Read(buffer []byte) (int, error) {
	return s.retryUntilReady(func(descriptor int, buffer []byte) (int, error) {
		_, _ = s.writeOrQueue(descriptor, nil) // The read reports a closed peer.
		return readDescriptor(descriptor, buffer)
	}, buffer)
}

func (s *nodeSocket) writeOrQueue(descriptor int, data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlog = append(s.backlog, data...)
	if len(s.backlog) > 0 {
		writtenBytes, err := unix.Write(descriptor, s.backlog)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			return 0, err
		}
		s.backlog = s.backlog[max(writtenBytes, 0):]
	}
	return len(data), nil
}
