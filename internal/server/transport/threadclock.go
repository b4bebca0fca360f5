package transport

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// schedulerTimes are how long a thread has run, and waited for a CPU.
type schedulerTimes struct{ running, queued time.Duration }

// threadClock reads the kernel's scheduler statistics of the calling thread. The zero value is ready for use.
type threadClock struct {
	// fd is open unless threadID is 0.
	threadID, fd int
	last         schedulerTimes
}

// takeTimes returns the thread's times since the last call. They are 0
// if that call was on another thread, or if the kernel keeps no statistics.
func (c *threadClock) takeTimes() schedulerTimes {
	if threadID := unix.Gettid(); threadID != c.threadID {
		c.open(threadID)
		return schedulerTimes{}
	}
	previous := c.last
	c.readTotal()
	return schedulerTimes{c.last.running - previous.running, c.last.queued - previous.queued}
}

func (c *threadClock) open(threadID int) {
	c.close()
	fd, err := unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		c.threadID, c.fd = threadID, fd
		c.readTotal()
	}
}

// readTotal updates last or closes the clock. It uses a raw system call for the same reason as Loop.wait.
func (c *threadClock) readTotal() {
	var buffer [64]byte
	count, _, errno := unix.RawSyscall6(unix.SYS_PREAD64,
		uintptr(c.fd), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		count = 0
	}
	var times schedulerTimes
	if _, err := fmt.Sscan(string(buffer[:count]), &times.running, &times.queued); err != nil {
		c.close()
		return
	}
	c.last = times
}

func (c *threadClock) close() {
	if c.threadID != 0 {
		c.threadID = 0
		_ = unix.Close(c.fd)
	}
}
