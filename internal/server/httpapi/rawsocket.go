package httpapi

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawTransfer reads or writes a nonblocking socket without telling the scheduler. A write that delivers its packets can
// take 20 µs, after which the runtime's monitor would pass the processor to another thread.
type rawTransfer struct {
	systemCall, flags uintptr
	// await is Read or Write of a syscall.RawConn. attempt is t.attemptOnce, which is thus allocated once.
	await   func(func(fd uintptr) bool) error
	attempt func(fd uintptr) bool

	buffer []byte
	count  int
	errno  syscall.Errno
}

func newRawTransfer(await func(func(uintptr) bool) error, systemCall, flags uintptr) *rawTransfer {
	t := &rawTransfer{systemCall: systemCall, flags: flags, await: await}
	t.attempt = t.attemptOnce
	return t
}

func (t *rawTransfer) attemptOnce(fd uintptr) (isDone bool) {
	count, _, errno := unix.RawSyscall6(t.systemCall, fd,
		uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)), t.flags, 0, 0)
	t.count, t.errno = int(count), errno
	return errno != unix.EAGAIN
}

func (t *rawTransfer) run(buffer []byte) (int, error) {
	t.buffer = buffer
	err := t.await(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, t.errno
	case t.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return t.count, nil
}

var isRaw = os.Getenv("QX_RAW") != ""

func (c *coalescingConnection) Read(buffer []byte) (int, error) {
	if !isRaw {
		return c.TCPConn.Read(buffer)
	}
	return c.reader.run(buffer)
}

func (c *coalescingConnection) writeAll(data []byte) (writtenBytes int, err error) {
	if !isRaw {
		return c.TCPConn.Write(data)
	}
	for count := 0; err == nil && writtenBytes < len(data); writtenBytes += count {
		count, err = c.writer.run(data[writtenBytes:])
	}
	return writtenBytes, err
}
