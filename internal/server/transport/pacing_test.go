package transport

import (
	"testing"
	"time"
)

// connectPaced returns a client of a worker that has just had a reply, and is to wait interval for the next.
func (f *fixture) connectPaced(interval time.Duration) *session {
	f.addWorkers()
	s := f.connectToWorker()
	f.exchangeFrame(s, 10)
	f.loop.workers.replyInterval.Store(int64(interval))
	return s
}

// sendAndAwaitHandling returns once the event loop has echoed one more frame, of sizeBytes.
func (f *fixture) sendAndAwaitHandling(s *session, sizeBytes int) (frame []byte) {
	f.Helper()
	var earlierBytes int64
	f.loop.Call(func() { earlierBytes = s.client.relayedBytes })
	frame = generateFrames(sizeBytes)
	f.check(<-f.writeAsync(s, frame))
	f.waitUntil("the frame is echoed", func() bool { return s.client.relayedBytes > earlierBytes })
	return frame
}

func TestPacedRepliesShareAWriteOnceTheyAreLarge(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	s := f.connectPaced(time.Hour)
	var expected []byte
	for range maxPacedBytes / 10_000 {
		expected = append(expected, f.sendAndAwaitHandling(s, 10_000)...)
	}
	var writtenBytes int64
	f.loop.Call(func() { writtenBytes = f.loop.GetUsage().ClientOutput.SizeBytes })
	if writtenBytes >= 10_000 {
		t.Errorf("%d bytes were written within the interval", writtenBytes)
	}
	f.expectBytes(s, append(expected, f.sendAndAwaitHandling(s, 10_000)...))
}

func TestPacedReplyLeavesWithoutAFurtherEvent(t *testing.T) {
	for name, endWait := range map[string]func(*fixture, *session){
		"the interval's end": func(f *fixture, _ *session) { f.loop.workers.setRoundTrip(time.Millisecond) },
		"a recall":           func(f *fixture, s *session) { f.loop.Call(func() { s.client.recallFor(time.Hour) }) },
		"a stop":             func(f *fixture, _ *session) { f.loop.Post(f.loop.Stop) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, noLimitBytes)
			s := f.connectPaced(time.Hour)
			frame := f.sendAndAwaitHandling(s, 10)
			time.Sleep(5 * processorHoldTime)
			endWait(f, s)
			f.expectBytes(s, frame)
		})
	}
}
