package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/worker"
)

const (
	// A worker reads no socket while the event loop has yet to handle maxUnhandledBytes of its frames. The rest stays
	// in the sockets, where the clients' credit bounds it.
	maxUnhandledBytes = readBytes / 2
	// workerReadBytes is the most that a worker takes from a socket at once.
	workerReadBytes = readBytes / 4
	// earlyWriteBytes of replies are worth a system call of their own.
	earlyWriteBytes = maxUnsentBytes / 2
	// A worker that has been idle for processorHoldTime gives up its processor of the Go runtime. See Loop.wait.
	processorHoldTime = 2 * time.Millisecond
)

// socketWorker is a thread that reads and writes the connections that it has been given, and runs jobs. It passes their
// frames to the event loop in reports.
type socketWorker struct {
	index int
	// loop has the worker's connections and mailbox, and main is the event loop.
	loop, main *Loop
	// report is nil while the worker has nothing for the event loop.
	report *report
	// readyEvents are those that the last wait has returned and that have not been served.
	events, readyEvents []unix.EpollEvent
	// activeUntil is processorHoldTime after the last event or paced reply.
	activeUntil time.Duration
	// jobs have been posted, and have not run.
	jobs limiter.FIFO[*job]
	// undelivered takes the output for clients that the worker does not hold.
	undelivered *worker.Output
	spareOutput worker.Output

	// The event loop reads these, and lowers unhandledBytes.
	unhandledBytes, heldBytes atomic.Int64
}

// report is what a worker has for the event loop, which handles the fields in this order.
type report struct {
	sentAt   time.Duration
	frames   []relayedFrame
	payloads []byte
	finished []*job
	// leaving clients need the loop, which recalls them.
	leaving  []*Client
	returned []returnedClient
}

func (r *report) countBytes() int {
	return len(r.payloads) + len(r.frames)*int(unsafe.Sizeof(relayedFrame{}))
}

// relayedFrame has its payload in report.payloads, from the end of the one before.
type relayedFrame struct {
	client    *Client
	frameType wire.FrameType
	end       int
}

type returnedClient struct {
	client *Client
	cause  error
}

var reports = sync.Pool{New: func() any { return new(report) }}

func newSocketWorker(main *Loop, index int) (*socketWorker, error) {
	loop, err := newPoller(main.workers.maxHeldBytes)
	if err != nil {
		return nil, err
	}
	loop.readClock = main.readClock
	loop.isWorker, loop.maxFreeBufferBytes = true, main.workers.maxHeldBytes/2
	return &socketWorker{index: index, loop: loop, main: main, events: make([]unix.EpollEvent, maxEventCount)}, nil
}

func (w *socketWorker) run() {
	l := w.loop
	for !l.isStopping {
		if err := w.wait(); err != nil && !errors.Is(err, unix.EINTR) {
			w.main.Post(func() { w.main.fail(fmt.Errorf("wait for the events of worker %d: %w", w.index, err)) })
			return
		}
		l.now, l.hasPartialTransfer = l.chargeTime(status.ActivityIdle), false
		l.renewTimeSlice()
		if len(w.readyEvents)+len(l.dirty)+w.jobs.Len() > 0 {
			w.activeUntil = l.now + processorHoldTime
		} else if len(l.holding) == 0 {
			continue
		}
		// Frames go first, so that the loop and the followers work on them during the lookups.
		w.readSockets()
		w.sendReport()
		l.runPosted()
		w.runJobs()
		w.sendReport()
		w.writeDirty()
		w.sendReport()
		l.chargeTime(status.ActivityOutput)
	}
}

// wait fills readyEvents if that is empty. On a busy node an active worker polls, and does not wait for events. Each
// wake-up would cost the event loop several microseconds, for an interrupt of another processor.
func (w *socketWorker) wait() (err error) {
	var count int
	l, timeoutMs := w.loop, -1
	if len(l.holding) > 0 {
		timeoutMs = int(saturationInterval.Milliseconds())
	}
	switch {
	case len(w.readyEvents) > 0 && (w.canRead() || w.jobs.Len() > 0):
		return nil
	case w.jobs.Len() > 0:
		count, err = l.wait(w.events, 0)
	case len(w.readyEvents) > 0:
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(l.posted.fd), Events: unix.POLLIN}}, timeoutMs)
		return err
	case l.now >= w.activeUntil:
		count, err = unix.EpollWait(l.epollFD, w.events, timeoutMs)
	case !w.main.workers.isPolling.Load() && len(l.dirty) == 0 || l.hasPartialTransfer:
		count, err = l.wait(w.events, processorHoldTime)
	default:
		l.collectBatch(minFullBatchDelay)
		count, err = l.wait(w.events, 0)
	}
	w.readyEvents = w.events[:max(count, 0)]
	l.readyClientCount = len(w.readyEvents)
	return err
}

func (w *socketWorker) canRead() bool {
	unhandledBytes := int(w.unhandledBytes.Load())
	if w.report != nil {
		unhandledBytes += w.report.countBytes()
	}
	return unhandledBytes < maxUnhandledBytes
}

// readSockets keeps the events that it does not get to. epoll would report them last again, and so starve them.
func (w *socketWorker) readSockets() {
	l := w.loop
	for ; len(w.readyEvents) > 0 && w.canRead(); w.readyEvents = w.readyEvents[1:] {
		if event := w.readyEvents[0]; int(event.Fd) != l.posted.fd {
			l.dispatch(event)
		}
	}
	clear(l.backloggedClients)
	l.backloggedClients = l.backloggedClients[:0]
}

// writeDirty also publishes the backlogs, and sends away the clients that hold too much.
func (w *socketWorker) writeDirty() {
	l := w.loop
	l.sendProgressNotices()
	w.writePaced()
	l.pruneHolding()
	totalBytes := 0
	for _, c := range l.holding {
		c.client.publishBacklog()
		totalBytes += c.countHeldBytes()
	}
	w.heldBytes.Store(int64(totalBytes))
	if totalBytes > l.maxClientBacklogBytes {
		l.sortHolding()
	}
	for _, c := range l.holding {
		if c.isLeaving || totalBytes > l.maxClientBacklogBytes || c.needsLoop() {
			totalBytes -= c.countHeldBytes()
			w.requestRecall(c)
		}
	}
}

func (c *Client) publishBacklog() {
	c.settledBytes.Store(c.receivedBytes - int64(c.connection.Backlog()))
}

func (w *socketWorker) requestRecall(c *Connection) {
	if !c.isLeaving {
		r := w.getReport()
		c.isLeaving, r.leaving = true, append(r.leaving, c.client)
		c.updateEvents()
	}
}

func (w *socketWorker) handleDelivery(d *delivery) {
	for _, c := range d.attached {
		c.holder.Store(w)
		c.connection.loop, c.connection.handler = w.loop, workerHandler{w, c}
		if err := c.connection.attach(); err != nil {
			c.connection.fail(err)
		}
	}
	// Only a connection that has failed is gone before its recall.
	w.undelivered = &w.spareOutput
	for client, sizeBytes := range d.output.Sizes() {
		if c := client.(*Client); c.holder.Load() == w {
			c.receivedBytes += int64(sizeBytes)
		}
	}
	d.output.Flush(w)
	w.spareOutput.Reset()
	for _, c := range d.recalled {
		if c.holder.Load() == w {
			w.returnClient(c, nil)
		}
	}
	clear(d.attached)
	clear(d.recalled)
	d.attached, d.recalled = d.attached[:0], d.recalled[:0]
	deliveries.Put(d)
}

// returnClient ends the worker's use of the connection with its next report.
func (w *socketWorker) returnClient(c *Client, cause error) {
	c.holder.Store(nil)
	r := w.getReport()
	r.returned = append(r.returned, returnedClient{c, cause})
}

// runJobs leaves those beyond one batch delay to the next iteration. The loop can replace a job only once it is
// reported, so a worker that ran all first would then be idle for a whole exchange, and neglect its sockets meanwhile.
func (w *socketWorker) runJobs() {
	l := w.loop
	l.chargeTime(status.ActivityInput)
	for w.jobs.Len() > 0 {
		j := *w.jobs.Peek()
		w.jobs.Pop()
		w.runJob(j)
		if l.chargeTime(status.ActivityLookups)-l.now >= minFullBatchDelay && !l.isStopping {
			return
		}
	}
}

func (w *socketWorker) runJob(j *job) {
	w.undelivered = &j.output
	j.Run(w.index, w)
	if holder := j.holder; holder != nil && holder != w && j.output.Backlog() > 0 {
		holder.loop.Post(func() { holder.sendReplies(j) })
		return
	}
	r := w.getReport()
	r.finished = append(r.finished, j)
}

// sendReplies takes a job that another worker has run.
func (w *socketWorker) sendReplies(j *job) {
	w.undelivered = &w.spareOutput
	j.output.Flush(w)
	w.spareOutput.Flush(&j.output)
	r := w.getReport()
	r.finished = append(r.finished, j)
}

// GetSender implements worker.Replies.
func (w *socketWorker) GetSender(client wire.Sender) wire.Sender {
	if c, ok := client.(*Client); ok && c.holder.Load() == w {
		// A failed write returns the connection to the event loop.
		if c.connection.maybeWriteEarly(); !c.connection.isClosed {
			return c.connection
		}
	}
	return w.undelivered.GetSender(client)
}

// maybeWriteEarly keeps the replies of a worker with many jobs from waiting for all of them. They would also leave the
// processor's cache, and be postponed as if the client were behind.
func (c *Connection) maybeWriteEarly() {
	if !c.isCongested && len(c.output) >= earlyWriteBytes {
		c.writeOutput()
		c.isCongested = c.Backlog() > 0
	}
}

// ReadClock implements worker.Replies.
func (w *socketWorker) ReadClock() time.Duration { return w.loop.readClock() }

func (w *socketWorker) getReport() *report {
	if w.report == nil {
		w.report = reports.Get().(*report)
	}
	return w.report
}

func (w *socketWorker) sendReport() {
	r := w.report
	if r == nil {
		return
	}
	for _, returned := range r.returned {
		returned.client.connection.detach()
	}
	w.report, r.sentAt = nil, w.loop.readClock()
	w.unhandledBytes.Add(int64(r.countBytes()))
	w.main.Post(func() { w.handleReport(r) })
}

// handleReport runs on the event loop.
func (w *socketWorker) handleReport(r *report) {
	// The report is in another processor's cache.
	prefetch.LoadSlice(r.frames, maxUnhandledBytes)
	prefetch.LoadBytes(r.payloads, maxUnhandledBytes)
	if len(r.frames) > 0 {
		w.main.handoffTime.Observe(w.main.readClock() - r.sentAt)
	}
	start := 0
	for _, frame := range r.frames {
		frame.client.handleRelayedFrame(frame.frameType, r.payloads[start:frame.end:frame.end])
		start = frame.end
	}
	if sizeBytes := int64(r.countBytes()); w.unhandledBytes.Add(-sizeBytes)+sizeBytes >= maxUnhandledBytes {
		w.main.workers.links[w.index].needsWake = true
	}
	for _, j := range r.finished {
		j.finish()
	}
	for _, c := range r.leaving {
		c.recallFor(minLoopStay)
	}
	for _, returned := range r.returned {
		returned.client.takeBack(returned.cause)
	}
	clear(r.frames)
	clear(r.finished)
	clear(r.leaving)
	clear(r.returned)
	*r = report{0, r.frames[:0], r.payloads[:0], r.finished[:0], r.leaving[:0], r.returned[:0]}
	reports.Put(r)
}

// workerHandler is the Handler of a Client's connection while that is with a worker.
type workerHandler struct {
	worker *socketWorker
	client *Client
}

func (h workerHandler) HandleFrame(frameType wire.FrameType, payload []byte) error {
	r := h.worker.getReport()
	r.payloads = append(r.payloads, payload...)
	r.frames = append(r.frames, relayedFrame{h.client, frameType, len(r.payloads)})
	return nil
}

func (h workerHandler) HandleClose(cause error) { h.worker.returnClient(h.client, cause) }
