package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleeper waits with microsecond precision and without spinning. An idle Go runtime rounds
// time.Sleep up to a millisecond, which would be added to every latency. A timerfd wakes the
// network poller on time, and unlike nanosleep it frees the P for the goroutines that the caller
// has just made runnable.
type sleeper struct {
	descriptor int
	file       *os.File
}

func newSleeper() (*sleeper, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &sleeper{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleep requires a positive duration, because zero disarms the timer.
func (s *sleeper) sleep(duration time.Duration) error {
	timer := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
	if err := unix.TimerfdSettime(s.descriptor, 0, &timer, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	_, err := s.file.Read(expirationCount[:])
	return err
}

func (s *sleeper) Close() error { return s.file.Close() }
