package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Above minBusyFrameRate a second, a loop spends half its time in system calls with a few frames each, and
// the kernel tends to move it to the CPU of the sender that wakes it. The batch delay rises linearly from
// there, to maxBatchDelay at maxBusyFrameRate. See journal/loop-stalls.md.
const (
	minBusyFrameRate, maxBusyFrameRate = 120_000, 200_000
	maxBatchDelay                      = 500 * time.Microsecond
	rateWindow                         = 20 * time.Millisecond
)

// frameRate derives the batch delay from the frames received in the last window.
type frameRate struct {
	count                 int
	startedAt, batchDelay time.Duration
}

func (r *frameRate) getBatchDelay(now time.Duration) time.Duration {
	if elapsed := now - r.startedAt; elapsed >= rateWindow {
		fraction := (float64(r.count)/elapsed.Seconds() - minBusyFrameRate) / (maxBusyFrameRate - minBusyFrameRate)
		*r = frameRate{startedAt: now, batchDelay: time.Duration(min(max(fraction, 0), 1) * float64(maxBatchDelay))}
	}
	return r.batchDelay
}

// IsBusy reports whether the frame rate in the last window was above minBusyFrameRate.
func (l *Loop) IsBusy() bool { return l.frameRate.batchDelay > 0 }

// collectBatch sleeps until the batch delay after the iteration began. Senders then wake nobody,
// and the next iteration has more to do with each system call.
func (l *Loop) collectBatch() {
	delay := max(l.BatchDelay, l.frameRate.getBatchDelay(l.now))
	if delay == 0 {
		return
	}
	if remaining := l.now + delay - l.readClock(); remaining > 0 {
		duration := unix.NsecToTimespec(int64(remaining))
		// A signal only shortens the sleep.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
	}
}
