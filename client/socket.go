package client

import (
	"net"
	"sync"
	"syscall"
)

// socket is a TCP connection whose Write, after stopBlocking, keeps what the kernel does not take. So any
// goroutine can write, also through TLS, which cannot resume a write.
type socket struct {
	net.Conn
	// writeAvailable writes what the kernel takes at once. It is nil until stopBlocking.
	writeAvailable func(data []byte) (int, error)
	// descriptor is nil unless the socket is detached.
	descriptor *descriptor

	// mutex guards backlog, because TLS also writes from Read and Close.
	mutex   sync.Mutex
	backlog []byte
}

// stopBlocking follows the handshake. With shouldDetach it also removes the socket from the runtime's poller,
// which would wake a thread for each packet. Read then returns os.ErrDeadlineExceeded if nothing has
// arrived, which TLS can resume from.
func (s *socket) stopBlocking(shouldDetach bool) error {
	direct, hasDescriptor := s.Conn.(syscall.Conn)
	if !hasDescriptor {
		s.writeAvailable = func([]byte) (int, error) { return 0, nil }
		return nil
	}
	raw, err := direct.SyscallConn()
	if err != nil {
		return err
	}
	if !shouldDetach {
		s.writeAvailable = newNonblockingWriter(raw)
		return nil
	}
	s.descriptor, err = duplicateDescriptor(raw)
	if err != nil {
		return err
	}
	s.writeAvailable = s.descriptor.write
	return s.Conn.Close()
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.descriptor == nil {
		return s.Conn.Read(buffer)
	}
	return s.descriptor.read(buffer)
}

func (s *socket) Write(data []byte) (writtenBytes int, err error) {
	if s.writeAvailable == nil {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.backlog) == 0 {
		writtenBytes, err = s.writeAvailable(data)
		if err != nil {
			return 0, err
		}
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	return len(data), nil
}

func (s *socket) getBacklog() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlog
}

// writeBacklog passes the backlog to write once, and reports whether the kernel has taken all of it.
func (s *socket) writeBacklog(write func([]byte) (int, error)) (isDrained bool, _ error) {
	backlog := s.getBacklog()
	if len(backlog) == 0 {
		return true, nil
	}
	writtenBytes, err := write(backlog)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlog = s.backlog[writtenBytes:]
	if len(s.backlog) == 0 {
		s.backlog = nil
	}
	return s.backlog == nil, err
}

// drainBacklog blocks until the kernel has taken all that was written.
func (s *socket) drainBacklog() (err error) {
	for isDrained := false; !isDrained && err == nil; {
		isDrained, err = s.writeBacklog(s.Conn.Write)
	}
	return err
}

func (s *socket) Close() error {
	if s.descriptor == nil {
		return s.Conn.Close()
	}
	return s.descriptor.close()
}
