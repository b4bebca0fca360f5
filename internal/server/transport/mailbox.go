package transport

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mailbox is a queue of functions with one receiver, which it wakes through an eventfd. A channel
// would put the receiver in the run queue of the sender's processor, and epoll could not wait for it.
// Senders and the receiver never wait for each other, since an event loop that waits loses its processor.
type mailbox struct {
	// fd becomes readable after each push to an empty queue.
	fd     int
	newest atomic.Pointer[message]

	sealMutex sync.RWMutex
	isSealed  bool
}

type message struct {
	function func()
	previous *message
}

func (m *mailbox) open() (err error) {
	m.fd, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return os.NewSyscallError("eventfd", err)
}

// push reports false after seal.
func (m *mailbox) push(function func()) bool {
	m.sealMutex.RLock()
	defer m.sealMutex.RUnlock()
	if m.isSealed {
		return false
	}
	if m.enqueue(function) {
		m.wake()
	}
	return true
}

// enqueue is push for a sender that precedes seal. It reports whether wake must follow.
func (m *mailbox) enqueue(function func()) (wasEmpty bool) {
	added := &message{function: function, previous: m.newest.Load()}
	for !m.newest.CompareAndSwap(added.previous, added) {
		added.previous = m.newest.Load()
	}
	return added.previous == nil
}

// wake fails only if the counter is about to overflow, and then the receiver wakes anyway.
func (m *mailbox) wake() { m.accessCounter(unix.SYS_WRITE) }

// takeAll returns the functions in the order of their pushes. It does not block.
func (m *mailbox) takeAll() (functions []func()) {
	// The read only resets the counter, and fails only if that is already 0.
	m.accessCounter(unix.SYS_READ)
	for next := m.newest.Swap(nil); next != nil; next = next.previous {
		functions = append(functions, next.function)
	}
	slices.Reverse(functions)
	return functions
}

// accessCounter adds 1 to the eventfd, or resets it. Neither waits, so the scheduler need not know.
func (m *mailbox) accessCounter(systemCall uintptr) {
	counter := uint64(1)
	_, _, _ = unix.RawSyscall(systemCall, uintptr(m.fd), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
}

// seal ends the use of fd by push, so that the receiver may close it.
func (m *mailbox) seal() {
	m.sealMutex.Lock()
	defer m.sealMutex.Unlock()
	m.isSealed = true
}
