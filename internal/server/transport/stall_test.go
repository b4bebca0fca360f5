package transport

import (
	"testing"
	"time"
)

func TestFrameSentDuringPauseIsHandledAtLaterTime(t *testing.T) {
	f := newFixture(t, 1<<20)
	var sentAt, handledAt time.Duration
	s := f.connect(true, nil, func(*session, []byte) error {
		handledAt = f.loop.Now()
		return nil
	})
	var err error
	// The pause, the request and its read fall within one iteration.
	f.loop.Call(func() {
		f.now += 1100 * time.Millisecond
		sentAt = f.now
		_, err = s.remote.Write(appendFrame(nil, []byte("request")))
		for deadline := time.Now().Add(testTimeout); err == nil && s.frameCount == 0 && time.Now().Before(deadline); {
			s.connection.read()
		}
	})
	f.check(err)
	if handledAt < sentAt {
		t.Errorf("Now is %v for a frame that was sent at %v", handledAt, sentAt)
	}
}
