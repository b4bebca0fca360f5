package transport

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadClock reads the kernel's scheduler statistics of the calling thread. The zero value is ready for use.
type threadClock struct {
	// fd is open unless threadID is 0.
	threadID, fd int
	lastTotal    time.Duration
}

// takeRunnableTime returns how long the thread has run or waited for a CPU since the last call. It returns 0
// if that call was on another thread, or if the kernel keeps no statistics.
func (c *threadClock) takeRunnableTime() time.Duration {
	if threadID := unix.Gettid(); threadID != c.threadID {
		c.open(threadID)
		return 0
	}
	previousTotal := c.lastTotal
	c.readTotal()
	return c.lastTotal - previousTotal
}

func (c *threadClock) open(threadID int) {
	c.close()
	fd, err := unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		c.threadID, c.fd = threadID, fd
		c.readTotal()
	}
}

// readTotal updates lastTotal or closes the clock. It uses a raw system call for the same reason as Loop.wait.
func (c *threadClock) readTotal() {
	var buffer [64]byte
	count, _, errno := unix.RawSyscall6(unix.SYS_PREAD64,
		uintptr(c.fd), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		count = 0
	}
	var runningTime, queuedTime time.Duration
	if _, err := fmt.Sscan(string(buffer[:count]), &runningTime, &queuedTime); err != nil {
		c.close()
		return
	}
	c.lastTotal = runningTime + queuedTime
}

func (c *threadClock) close() {
	if c.threadID != 0 {
		c.threadID = 0
		_ = unix.Close(c.fd)
	}
}
