package transport

import "time"

// A client sends its calls in batches, but their replies become ready over several iterations, as each follower
// confirms. Each part would take a packet and its acknowledgement, so packets would grow with the number of clients.
// A worker therefore writes to a connection at most once in each reply interval. One that has had no reply for that
// long never waits. On the event loop, whose load is lower, that gained nothing.
// See journal/measurements/where-the-time-goes.md.
const (
	// A call takes at least two round trips, so a caller that awaits each reply is not delayed.
	replyIntervalRoundTrips = 2
	maxReplyInterval        = 4 * time.Millisecond
	// maxPacedBytes is about the most that the kernel passes to the network at once. A larger write saves nothing.
	maxPacedBytes = 48 << 10
)

// setRoundTrip takes the network's.
func (p *workerPool) setRoundTrip(roundTrip time.Duration) {
	p.replyInterval.Store(int64(min(replyIntervalRoundTrips*roundTrip, maxReplyInterval)))
}

// writePaced writes the dirty connections, but leaves dirty those whose replies wait for the interval.
func (w *socketWorker) writePaced() {
	l, interval := w.loop, time.Duration(w.main.workers.replyInterval.Load())
	paced := l.dirty[:0]
	for _, c := range l.dirty {
		if l.now-c.writtenAt < interval && !c.isCongested && c.Backlog() < maxPacedBytes && !l.isStopping {
			paced = append(paced, c)
			continue
		}
		c.write()
		c.client.publishBacklog()
	}
	clear(l.dirty[len(paced):])
	l.dirty = paced
}
