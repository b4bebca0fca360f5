//go:build !linux

package bench

import "time"

// sleeper waits with the precision of the runtime's timers.
type sleeper struct{}

func newSleeper() (*sleeper, error) { return &sleeper{}, nil }

func (*sleeper) sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*sleeper) Close() error { return nil }
