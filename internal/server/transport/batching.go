package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/status"
)

// A request costs a node mostly system calls and wake-ups. So a busy loop starts an iteration only once in each
// batch delay: senders then wake nobody, and one send to each peer carries the appends, acknowledgements and
// confirmations of that time. An idle loop never waits. See journal/decisions/coalescing.md.
const (
	// The delay rises linearly between these rates of received frames. One caller that awaits each reply stays below
	// the first, and a node's share of the spike is above the second.
	minBusyFrameRate, maxBusyFrameRate = 10_000, 24_000
	// A request waits for about four iterations, so the full delay is a quarter of the network's round trip, within
	// these bounds.
	minFullBatchDelay, maxFullBatchDelay = 250 * time.Microsecond, time.Millisecond
	roundTripDivisor                     = 4
	rateWindow                           = 10 * time.Millisecond
	// A sample moves an average by 1/smoothingDivisor of their difference.
	smoothingDivisor = 4
)

// batchPolicy derives the batch delay from the load and the network.
type batchPolicy struct {
	// frameCount counts the frames since windowStartedAt.
	frameCount      int
	windowStartedAt time.Duration
	framesPerSecond float64
	// roundTrip is measured when peers connect. Later samples would include the delay itself.
	roundTrip time.Duration
}

func (p *batchPolicy) recordRoundTrip(sample time.Duration) {
	p.roundTrip += (sample - p.roundTrip) / smoothingDivisor
}

// GetRoundTrip returns that of the idle network to the peers, or 0 before the first has connected.
func (l *Loop) GetRoundTrip() time.Duration { return l.batchPolicy.roundTrip }

// updateDelay returns the batch delay for the iteration that began at now.
func (p *batchPolicy) updateDelay(now time.Duration) time.Duration {
	if elapsed := now - p.windowStartedAt; elapsed >= rateWindow {
		weight := min(float64(elapsed)/float64(smoothingDivisor*rateWindow), 1)
		p.framesPerSecond += weight * (float64(p.frameCount)/elapsed.Seconds() - p.framesPerSecond)
		p.frameCount, p.windowStartedAt = 0, now
	}
	fraction := (p.framesPerSecond - minBusyFrameRate) / (maxBusyFrameRate - minBusyFrameRate)
	fullDelay := min(max(p.roundTrip/roundTripDivisor, minFullBatchDelay), maxFullBatchDelay)
	return time.Duration(min(max(fraction, 0), 1) * float64(fullDelay))
}

// collectBatch sleeps until delay after the iteration began.
func (l *Loop) collectBatch(delay time.Duration) {
	if delay == 0 {
		return
	}
	if remaining := l.now + delay - l.readClock(); remaining > 0 {
		duration := unix.NsecToTimespec(int64(remaining))
		// A signal only shortens the sleep.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
		l.chargeTime(status.ActivityBatchDelay)
	}
}
