//go:build unix

package client

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// descriptor is a non-blocking socket that the runtime's poller does not watch.
type descriptor struct{ number int }

// newNonblockingWriter returns a function, not safe for concurrent use, that writes what the kernel takes at once.
func newNonblockingWriter(raw syscall.RawConn) func([]byte) (int, error) {
	// These outlive a call, so that it allocates nothing.
	var pending []byte
	var writtenBytes int
	var writeErr error
	write := func(number uintptr) { writtenBytes, writeErr = (&descriptor{int(number)}).write(pending) }
	return func(data []byte) (int, error) {
		pending = data
		err := raw.Control(write)
		pending = nil
		if err != nil {
			return 0, err
		}
		return writtenBytes, writeErr
	}
}

func duplicateDescriptor(raw syscall.RawConn) (*descriptor, error) {
	var err error
	var d descriptor
	controlErr := raw.Control(func(original uintptr) {
		d.number, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	return &d, nil
}

func (d *descriptor) read(buffer []byte) (int, error) {
	switch readBytes, err := unix.Read(d.number, buffer); {
	case errors.Is(err, unix.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case readBytes == 0:
		return 0, io.EOF
	default:
		return readBytes, nil
	}
}

// write returns 0 if the kernel's buffer is full.
func (d *descriptor) write(data []byte) (int, error) {
	writtenBytes, err := unix.Write(d.number, data)
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return max(writtenBytes, 0), os.NewSyscallError("write", err)
}

func (d *descriptor) close() error { return unix.Close(d.number) }
