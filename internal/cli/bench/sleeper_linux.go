package bench

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleeper waits with microsecond precision and without spinning. An idle Go runtime rounds
// time.Sleep up to a millisecond, which would be added to every latency. A blocking timerfd keeps
// the goroutine on its thread, and unlike nanosleep it has no timer slack.
type sleeper struct{ descriptor int }

func newSleeper() (*sleeper, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	return &sleeper{descriptor}, os.NewSyscallError("timerfd_create", err)
}

// sleep may return early. It requires a positive duration, because zero disarms the timer.
func (s *sleeper) sleep(duration time.Duration) error {
	timer := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
	if err := unix.TimerfdSettime(s.descriptor, 0, &timer, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	if _, err := unix.Read(s.descriptor, expirationCount[:]); !errors.Is(err, unix.EINTR) {
		return os.NewSyscallError("read", err)
	}
	return nil
}

func (s *sleeper) Close() error { return unix.Close(s.descriptor) }
