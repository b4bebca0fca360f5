package client

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"
)

// idleReadInterval is how often Receive reads a connection that owes no reply, for announcements.
const idleReadInterval = 5 * time.Millisecond

// Flush writes the calls that have been queued, as far as the connections take them without
// blocking. It does nothing without Options.ManualPolling.
func (c *Client) Flush() {
	for _, l := range c.routes.Load().linkList {
		l.polled.run(l.flush)
	}
}

// Receive delivers the replies that have arrived, without blocking. It does nothing without
// Options.ManualPolling.
func (c *Client) Receive() {
	now := time.Now()
	for _, l := range c.routes.Load().linkList {
		l.polled.run(func(session *polledSession) error { return l.drain(session, now) })
	}
}

// polledSession is a connection that Flush and Receive operate.
type polledSession struct {
	*connection
	replies      replyBuffer
	lastReadTime time.Time
	disconnect   context.CancelCauseFunc
}

// polledSlot holds a link's session while it is connected. Its mutex keeps the socket from being
// closed, and its descriptor reused, during a system call.
type polledSlot struct {
	mutex   sync.Mutex
	session *polledSession
}

func (s *polledSlot) set(session *polledSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = session
}

// run applies operation to the session, if there is one, and ends the session if it fails.
func (s *polledSlot) run(operation func(*polledSession) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		return
	}
	if err := operation(s.session); err != nil {
		s.session.disconnect(err)
		s.session = nil
	}
}

// servePolled lends a connection to Flush and Receive until ctx ends.
func (l *link) servePolled(ctx context.Context, cancel context.CancelCauseFunc, connection *connection) {
	if err := connection.socket.detach(); err != nil {
		cancel(err)
	} else {
		l.polled.set(&polledSession{connection: connection, replies: newReplyBuffer(), disconnect: cancel})
		<-ctx.Done()
		l.polled.set(nil)
	}
	_ = connection.Close()
}

// flush takes no batch while the socket has a backlog, so calls for a stalled node stay unsent.
func (l *link) flush(session *polledSession) error {
	for {
		if isDrained, err := session.socket.writeBacklog(); !isDrained {
			return err
		}
		l.mutex.Lock()
		source, batch := l.takeBatch()
		l.mutex.Unlock()
		if source == nil {
			return nil
		}
		if err := l.writeBatch(session, source, batch); err != nil {
			return err
		}
	}
}

func (l *link) drain(session *polledSession, now time.Time) error {
	l.mutex.Lock()
	isReplyOwed := l.calls.inFlightCount > 0
	l.mutex.Unlock()
	if !isReplyOwed && now.Sub(session.lastReadTime) < idleReadInterval {
		return nil
	}
	session.lastReadTime = now
	if err := l.receive(session, &session.replies); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}
