package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A loop that receives busyFramesPerSecond is never idle, and spends half its time in system calls
// with a few frames each. Iterations of busyBatchDelay save a fifth of its CPU. See journal/transport.md.
const (
	busyFramesPerSecond = 200_000
	busyBatchDelay      = 500 * time.Microsecond
	rateWindow          = 20 * time.Millisecond
)

// frameRate decides whether the loop is busy, from the frames received in the last window.
type frameRate struct {
	count     int
	startedAt time.Duration
	isBusy    bool
}

func (r *frameRate) getBatchDelay(now time.Duration) time.Duration {
	if elapsed := now - r.startedAt; elapsed >= rateWindow {
		*r = frameRate{startedAt: now, isBusy: float64(r.count) >= busyFramesPerSecond*elapsed.Seconds()}
	}
	if r.isBusy {
		return busyBatchDelay
	}
	return 0
}

// collectBatch sleeps until the batch delay after the iteration began. Senders then wake nobody,
// and the next iteration has more to do with each system call.
func (l *Loop) collectBatch() {
	delay := max(l.BatchDelay, l.frameRate.getBatchDelay(l.now))
	if delay == 0 {
		return
	}
	if remaining := l.now + delay - time.Since(l.startedAt); remaining > 0 {
		duration := unix.NsecToTimespec(int64(remaining))
		// A signal only shortens the sleep.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
	}
}
