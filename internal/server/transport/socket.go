package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection with optional TLS. It starts as a blocking io.ReadWriter, for the
// handshake. Detach then takes it from the Go runtime's poller, for a Loop.
type Socket struct {
	io.ReadWriter
	tcp *net.TCPConn
	// secure, cipher and tlsInput are nil without TLS.
	secure   *tls.Conn
	tlsInput *tlsInput
	cipher   *cipherStream
	fd       int
}

// cipherStream is what a tls.Conn reads and writes: the connection at first, and memory once detached.
type cipherStream struct {
	net.Conn
	isDetached    bool
	input, output []byte
}

// Read gives a temporary error when input runs out, after which a tls.Conn remains usable.
func (s *cipherStream) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *cipherStream) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// NewSocket wraps connection with wrap, which is tls.Client or tls.Server, unless config is nil.
func NewSocket(connection *net.TCPConn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *Socket {
	s := &Socket{ReadWriter: connection, tcp: connection, fd: -1}
	if config != nil {
		s.cipher = &cipherStream{Conn: connection}
		s.secure = wrap(s.cipher, config)
		s.ReadWriter, s.tlsInput = s.secure, findTLSInput(s.secure)
	}
	return s
}

// GetTLSState returns nil without TLS.
func (s *Socket) GetTLSState() *tls.ConnectionState {
	if s.secure == nil {
		return nil
	}
	return new(s.secure.ConnectionState())
}

// Detach ends the blocking use of the socket.
func (s *Socket) Detach() error {
	raw, err := s.tcp.SyscallConn()
	if err != nil {
		return err
	}
	var duplicateErr error
	err = raw.Control(func(fd uintptr) { s.fd, duplicateErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	// The kernel would queue megabytes, which nothing could pass. Without the option that costs only latency.
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	if s.cipher != nil {
		s.cipher.isDetached = true
	}
	return errors.Join(err, duplicateErr, s.tcp.Close())
}

// getMinRoundTrip returns the kernel's measurement for a detached socket, or 0.
func (s *Socket) getMinRoundTrip() time.Duration {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	// Before the first sample, Min_rtt is the highest value and Rtt is 0.
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

// hasInput reports whether the kernel holds unread input of a detached socket.
func (s *Socket) hasInput() bool {
	count, err := unix.IoctlGetInt(s.fd, unix.SIOCINQ)
	return err == nil && count > 0
}

// Close releases the socket in either state.
func (s *Socket) Close() {
	_ = s.tcp.Close()
	if s.fd >= 0 {
		_ = unix.Close(s.fd)
		s.fd = -1
	}
}

// transfer makes one non-blocking recv or send. It bypasses the scheduler's bookkeeping for system
// calls, which is only needed for those that block.
func (s *Socket) transfer(trap uintptr, data []byte) (count int, wouldBlock bool, err error) {
	result, _, errno := unix.RawSyscall6(trap, uintptr(s.fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(result), false, nil
	case unix.EAGAIN, unix.EINTR:
		return 0, true, nil
	default:
		return 0, false, errno
	}
}

func (s *Socket) receive(dst []byte, maxBytes int) ([]byte, error) {
	dst = slices.Grow(dst, maxBytes)
	count, wouldBlock, err := s.transfer(unix.SYS_RECVFROM, dst[len(dst):len(dst)+maxBytes])
	if count == 0 && !wouldBlock && err == nil {
		err = io.EOF
	}
	return dst[:len(dst)+count], err
}

// read appends the plaintext that one system call yields. scratch and records hold ciphertext meanwhile.
func (s *Socket) read(dst []byte, maxBytes int, scratch *[]byte, records []byte) ([]byte, error) {
	if s.secure == nil {
		return s.receive(dst, maxBytes)
	}
	var receiveErr error
	*scratch, receiveErr = s.receive((*scratch)[:0], maxBytes)
	s.cipher.input = *scratch
	s.tlsInput.borrowBuffer(records)
	defer s.tlsInput.releaseBuffer()
	for {
		dst = slices.Grow(dst, readBytes/8)
		count, err := s.secure.Read(dst[len(dst):cap(dst)])
		dst = dst[:len(dst)+count]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return dst, receiveErr
		}
		if err != nil {
			return dst, err
		}
	}
}

// write returns how much of data it has taken. With TLS, some of that may remain unwritten.
// scratch holds the ciphertext, and the socket keeps only what the kernel does not take.
func (s *Socket) write(data []byte, scratch *[]byte) (takenBytes int, err error) {
	if s.secure == nil {
		takenBytes, _, err = s.transfer(unix.SYS_SENDTO, data)
		return takenBytes, err
	}
	isShared := len(s.cipher.output) == 0
	if isShared {
		s.cipher.output = (*scratch)[:0]
	}
	if len(s.cipher.output) < readBytes && len(data) > 0 {
		takenBytes, err = s.secure.Write(data[:min(len(data), readBytes)])
		if err != nil {
			return 0, err
		}
	}
	count, _, err := s.transfer(unix.SYS_SENDTO, s.cipher.output)
	if isShared {
		*scratch = s.cipher.output
	}
	switch unwritten := s.cipher.output[count:]; {
	case len(unwritten) == 0:
		s.cipher.output = nil
	case isShared:
		s.cipher.output = slices.Clone(unwritten)
	default:
		s.cipher.output = append(s.cipher.output[:0], unwritten...)
	}
	return takenBytes, err
}

func (s *Socket) countUnwritten() int {
	if s.cipher == nil {
		return 0
	}
	return len(s.cipher.output)
}
