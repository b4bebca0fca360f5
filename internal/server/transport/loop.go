// Package transport is a node's event loop and its connections.
//
// One goroutine waits on epoll, reads every ready socket, runs the state machine, and then writes
// each connection's output once. Batches therefore form by themselves under load, across shards
// and clients, and a request crosses no goroutine or lock. See journal/decisions/transport.md.
//
// A busy loop gives its clients' connections to workers: threads that do the same for their sockets, exchange batches
// of frames with the loop, and run its lookups. See journal/decisions/workers.md.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/histogram"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	maxEventCount = 256
	// readBytes is the most that one client contributes to an iteration. A peer gets maxPeerReadCount times as
	// much, so that replication and recoveries come before new requests when iterations are slow.
	readBytes        = 256 << 10
	maxPeerReadCount = 8
	// maxClockLag bounds how far Now precedes the arrival of a frame that is being handled.
	maxClockLag = 100 * time.Millisecond
)

// Loop is an event loop. It implements task.Executor and worker.Pool. Unless noted, its methods and those of its
// connections may be called only on the loop.
type Loop struct {
	task.Goroutines
	// BatchDelay, unless 0, replaces that of the batchPolicy. It is set before Run.
	BatchDelay time.Duration
	// MaxPeerInputBytes bounds the peers' incomplete large frames. The default is the clients' limit.
	MaxPeerInputBytes int

	epollFD      int
	ctx          context.Context
	cancel       context.CancelFunc
	readClock    func() time.Duration
	now, yieldAt time.Duration
	isStopping   bool
	stopped      chan struct{}
	saturation   saturation
	threadClock  threadClock
	batchPolicy  batchPolicy
	// hasPartialTransfer says that a read or write of this iteration has probably left data for the next.
	hasPartialTransfer bool

	connections map[int32]*Connection
	// dirty connections have output to write in this iteration. holding lists the clients with
	// unwritten output or an incomplete frame.
	dirty, holding                      []*Connection
	freeBuffers                         [][]byte
	freeBufferBytes, maxFreeBufferBytes int
	maxClientBacklogBytes               int
	readBuffer                          []byte
	cipherBuffer                        []byte
	recordBuffer                        []byte
	// largeFrames lists the clients with an incomplete large frame, the oldest first.
	largeFrames      []*Connection
	hasWaitingFrames bool
	turnBytes        int
	peerTurns        peerTurns
	// The backlogged connections have filled their last read of this iteration.
	backloggedPeers, backloggedClients []*Connection
	// readyClientCount is the number of clients with an event in this iteration, which has read clientInputBytes.
	readyClientCount, clientInputBytes int

	posted mailbox
	// overduePosted precede the functions in posted.
	overduePosted []func()

	launcher *launcher
	workers  workerPool
	// isWorker marks the Loop of a socketWorker, which has only connections and a mailbox.
	isWorker bool
	// err is the result of Run.
	err error

	usage                      usageCounters
	iterationTime, handoffTime histogram.Histogram
}

// NewLoop returns a Loop that lets all clients together hold maxClientBacklogBytes in unread
// replies and incomplete requests.
func NewLoop(maxClientBacklogBytes int) (*Loop, error) {
	l, err := newPoller(maxClientBacklogBytes)
	if err != nil {
		return nil, err
	}
	if l.launcher, err = startLauncher(); err != nil {
		l.closePoller()
		return nil, fmt.Errorf("poll an eventfd: %w", err)
	}
	startedAt := time.Now()
	l.readClock = func() time.Duration { return time.Since(startedAt) }
	l.saturation.takeTimes = l.threadClock.takeTimes
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

// newPoller returns a Loop that has only an epoll instance and a mailbox.
func newPoller(maxClientBacklogBytes int) (*Loop, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	l := &Loop{
		epollFD: epollFD, stopped: make(chan struct{}), connections: map[int32]*Connection{},
		maxClientBacklogBytes: maxClientBacklogBytes, maxFreeBufferBytes: maxClientBacklogBytes / 4,
		MaxPeerInputBytes: maxClientBacklogBytes,
	}
	if err := l.posted.open(); err != nil {
		return nil, errors.Join(err, unix.Close(epollFD))
	}
	err = unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, l.posted.fd,
		&unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.posted.fd)})
	if err != nil {
		l.closePoller()
		return nil, fmt.Errorf("poll an eventfd: %w", err)
	}
	return l, nil
}

func (l *Loop) closePoller() {
	l.posted.seal()
	_, _ = unix.Close(l.posted.fd), unix.Close(l.epollFD)
}

// allocateBuffers waits for the first connection, which a quiet node's workers never get.
func (l *Loop) allocateBuffers() {
	if l.readBuffer != nil {
		return
	}
	sizeBytes := 2 * readBytes
	if l.isWorker {
		sizeBytes = 3 * workerReadBytes
	}
	l.readBuffer, l.recordBuffer = make([]byte, 0, sizeBytes), make([]byte, 0, tlsInputBytes)
}

// Now implements task.Executor.
func (l *Loop) Now() time.Duration { return l.now }

// detectStall must follow each read of a socket. A process that is paused within an iteration would otherwise
// stamp and time out the frames that were sent meanwhile by the time at which the pause began.
func (l *Loop) detectStall() {
	if now := l.readClock(); now-l.now > maxClockLag {
		l.now = now
	}
}

// Spawn implements task.Executor.
func (l *Loop) Spawn(work func(ctx context.Context) (completion func())) {
	l.launcher.launch(func() {
		if completion := work(l.ctx); completion != nil {
			l.Post(completion)
		}
	})
}

// Post runs function on the loop. It may be called from any goroutine, and reports false if the
// loop has ended.
func (l *Loop) Post(function func()) bool { return l.posted.push(function) }

// Call runs function on the loop and waits for it. It may be called from any other goroutine, and
// reports false if the loop ended first.
func (l *Loop) Call(function func()) bool {
	done := make(chan struct{})
	l.Post(func() {
		function()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-l.stopped:
	}
	// select picks at random if function ran just before the loop ended.
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// Stop makes Run return without delivering another event.
func (l *Loop) Stop() { l.isStopping = true }

func (l *Loop) fail(err error) { l.err, l.isStopping = err, true }

// Run delivers events until Stop. It calls advance after each batch of events, and by the time that
// advance last returned. It then closes all connections, and cancels and awaits all tasks.
func (l *Loop) Run(advance func() (deadline time.Duration)) error {
	defer l.close()
	events := make([]unix.EpollEvent, maxEventCount)
	var deadline, idleSince time.Duration
	for !l.isStopping {
		count, err := l.wait(events, deadline-l.readClock())
		if errors.Is(err, unix.EINTR) {
			// Sockets must be read before timers run, or a pause of this process looks like one of its peers.
			continue
		}
		if err != nil {
			return fmt.Errorf("wait for events: %w", err)
		}
		l.now = l.chargeTime(status.ActivityIdle)
		l.readyClientCount, l.hasPartialTransfer = l.countClients(events[:count]), false
		startedAt := l.now
		l.saturation.recordWait(idleSince, l.now)
		l.renewTimeSlice()
		for _, event := range events[:count] {
			l.dispatch(event)
		}
		if count == maxEventCount {
			l.pollPeers()
		}
		l.readBackloggedClients()
		l.readBackloggedPeers()
		l.chargeTime(status.ActivityInput)
		if !l.isStopping {
			deadline = advance()
		}
		l.chargeTime(status.ActivityTimers)
		l.writeDirty()
		idleSince = l.chargeTime(status.ActivityOutput)
		l.iterationTime.Observe(idleSince - startedAt)
		l.workers.recordIteration(l.now, idleSince)
		hasWorkLeft := deadline <= l.now || l.hasPartialTransfer || count == maxEventCount
		delay := cmp.Or(l.BatchDelay, l.batchPolicy.updateDelay(l.now))
		l.workers.setPolling(delay >= minFullBatchDelay && l.workers.demand.holderCount > 0)
		if count > 0 && !hasWorkLeft {
			l.collectBatch(delay)
		}
	}
	return l.err
}

// wait blocks without telling the scheduler, so the loop keeps its processor. After an ordinary
// system call the runtime's monitor takes the processor back and then polls every 20 µs, which
// costs more than the loop itself at low load. The runtime can still preempt the loop, by a signal.
func (l *Loop) wait(events []unix.EpollEvent, timeout time.Duration) (eventCount int, err error) {
	timeoutMs := max(timeout+time.Millisecond-1, 0).Milliseconds()
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epollFD),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMs), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (l *Loop) dispatch(event unix.EpollEvent) {
	if int(event.Fd) == l.posted.fd {
		l.runPosted()
		return
	}
	connection := l.connections[event.Fd]
	if connection == nil || l.isStopping {
		return
	}
	if event.Events&unix.EPOLLOUT != 0 {
		connection.markDirty()
	}
	if event.Events&^unix.EPOLLOUT == 0 {
		return
	}
	if connection.isWaiting && event.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		// No read will report the failure, and epoll would repeat it in every iteration.
		connection.fail(unix.ECONNRESET)
	}
	isFull := connection.read()
	switch {
	case isFull && connection.isClient:
		l.backloggedClients = append(l.backloggedClients, connection)
	case isFull:
		l.backloggedPeers = append(l.backloggedPeers, connection)
	}
}

// pollPeers serves the peers and the posted functions without an event. epoll reports ready sockets in
// turn, so behind a thousand busy clients they would get one iteration in five. A backlogged peer has its
// further reads already.
func (l *Loop) pollPeers() {
	l.runPosted()
	for fd, connection := range l.connections {
		if !connection.isClient && !slices.Contains(l.backloggedPeers, connection) {
			l.dispatch(unix.EpollEvent{Fd: fd, Events: connection.events})
		}
	}
}

// runPosted leaves the rest to the next iteration after saturationInterval. Hundreds of tasks can complete during
// one slow iteration, each with thousands of operations to apply, and the node must stay heard between them.
func (l *Loop) runPosted() {
	functions := l.posted.takeAll()
	if len(l.overduePosted) > 0 {
		functions, l.overduePosted = append(l.overduePosted, functions...), nil
	}
	startedAt := l.readClock()
	for index, function := range functions {
		if l.isStopping {
			return
		}
		if index > 0 && l.readClock()-startedAt > saturationInterval {
			l.overduePosted = slices.Clone(functions[index:])
			l.posted.wake()
			return
		}
		function()
	}
}

func (l *Loop) writeDirty() {
	l.sendProgressNotices()
	l.limitPeers()
	l.workers.send()
	// A failed write runs a handler, which may add connections to the list.
	for index := 0; index < len(l.dirty); index++ {
		l.dirty[index].write()
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
	if len(l.holding) > 0 {
		l.limitClients()
	}
	l.workers.moveClients()
	l.workers.send()
}

// CountConnections returns the number of open connections.
func (l *Loop) CountConnections() int {
	count := len(l.connections)
	for _, link := range l.workers.links {
		count += len(link.clients)
	}
	return count
}

func (l *Loop) close() {
	l.posted.seal()
	close(l.stopped)
	l.workers.close()
	for _, connection := range l.connections {
		connection.Close()
	}
	l.cancel()
	l.launcher.close()
	l.threadClock.close()
	l.closePoller()
}
