package transport

import (
	"encoding/binary"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// mailbox is a queue of functions with one receiver, which it wakes through an eventfd. A channel
// would put the receiver in the run queue of the sender's processor, and epoll could not wait for it.
type mailbox struct {
	// fd is readable while functions is not empty.
	fd int

	mutex     sync.Mutex
	functions []func()
	isSealed  bool
}

func (m *mailbox) open() (err error) {
	m.fd, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return os.NewSyscallError("eventfd", err)
}

// push reports false after seal.
func (m *mailbox) push(function func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isSealed {
		return false
	}
	m.functions = append(m.functions, function)
	if len(m.functions) == 1 {
		// The write fails only if the counter is about to overflow, and then the receiver wakes anyway.
		_, _ = unix.Write(m.fd, binary.NativeEndian.AppendUint64(nil, 1))
	}
	return true
}

// takeAll does not block.
func (m *mailbox) takeAll() (functions []func()) {
	var counter [8]byte
	// The read only resets the counter, and fails only if that is already 0.
	_, _ = unix.Read(m.fd, counter[:])
	m.mutex.Lock()
	defer m.mutex.Unlock()
	functions, m.functions = m.functions, nil
	return functions
}

// seal ends the use of fd by push, so that the receiver may close it.
func (m *mailbox) seal() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isSealed = true
}
