package client

import (
	"net"
	"syscall"
)

// connection is a socket, or TLS over it.
type connection struct {
	net.Conn
	socket *socket
	// httpURL is from the node's Welcome.
	httpURL string
}

// socket is a TCP connection that blocks until it is detached, and never afterwards. A detached
// socket's Read returns os.ErrDeadlineExceeded if nothing has arrived, which TLS can resume from.
// Its Write keeps what the kernel does not take, because TLS cannot resume a write.
type socket struct {
	net.Conn
	// descriptor is nil until the socket is detached.
	descriptor *descriptor
	backlog    []byte
}

// detach removes the socket from the runtime's poller, which would wake a thread for each packet.
func (s *socket) detach() (err error) {
	if s.descriptor, err = duplicateDescriptor(s.Conn.(syscall.Conn)); err != nil {
		return err
	}
	return s.Conn.Close()
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.descriptor == nil {
		return s.Conn.Read(buffer)
	}
	return s.descriptor.read(buffer)
}

func (s *socket) Write(data []byte) (writtenBytes int, err error) {
	if s.descriptor == nil {
		return s.Conn.Write(data)
	}
	if len(s.backlog) == 0 {
		if writtenBytes, err = s.descriptor.write(data); err != nil {
			return 0, err
		}
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	return len(data), nil
}

// writeBacklog reports whether the kernel has taken all that was written.
func (s *socket) writeBacklog() (isDrained bool, err error) {
	if len(s.backlog) == 0 {
		return true, nil
	}
	writtenBytes, err := s.descriptor.write(s.backlog)
	s.backlog = s.backlog[writtenBytes:]
	return len(s.backlog) == 0, err
}

func (s *socket) Close() error {
	if s.descriptor == nil {
		return s.Conn.Close()
	}
	return s.descriptor.close()
}
