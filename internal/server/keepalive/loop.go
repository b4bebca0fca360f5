package keepalive

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// watchInterval separates the checks of whether a slow request's client is still there.
const watchInterval = 250 * time.Millisecond

// loop serves the requests of one connection in sequence.
type loop struct {
	server     *Server
	connection *connection
	// template has the fields that all requests of the connection share.
	template *http.Request
	parser   parser
	reader   *bufio.Reader
	body     body
	response response

	readDeadline, writeDeadline lazyDeadline
	// isIdle is cleared by the next request or by a shutdown, whichever is first.
	isIdle atomic.Bool

	// watchMutex guards the rest. watchTimer is nil from a check without a request until the next one.
	watchMutex sync.Mutex
	watchTimer *time.Timer
	// cancelRequest is nil between requests. isSlow says that the last check has seen this one.
	cancelRequest context.CancelFunc
	isSlow        bool
}

func newLoop(s *Server, c *connection, first *http.Request) *loop {
	template := &http.Request{RemoteAddr: first.RemoteAddr, TLS: first.TLS}
	l := &loop{server: s, connection: c, template: template.WithContext(context.WithoutCancel(first.Context()))}
	l.response = response{loop: l, header: http.Header{}}
	return l
}

// run serves first, whose body reader has yet to read, and the later requests. It reports whether the connection
// has input for net/http, and otherwise leaves it to be closed.
func (l *loop) run(reader *bufio.Reader, first *http.Request) (shouldReturn bool) {
	l.connection.takeBack(reader)
	reader.Reset(l)
	l.reader = reader
	for r := first; l.serveRequest(r) && l.waitForInput(r); {
		input, _ := reader.Peek(reader.Buffered()) // That needs no read.
		r = l.template
		headBytes := l.parser.parseHead(input, r)
		if headBytes == 0 || !l.server.isEligible(r) {
			l.connection.takeBack(reader)
			return l.connection.SetDeadline(time.Time{}) == nil
		}
		_, _ = reader.Discard(headBytes)
		l.server.onState(l.connection.Conn, http.StateActive)
	}
	return false
}

// Read is the source of l.reader.
func (l *loop) Read(buffer []byte) (int, error) {
	if err := l.readDeadline.apply(l.connection.SetReadDeadline); err != nil {
		return 0, err
	}
	return l.connection.Read(buffer)
}

func (l *loop) waitForInput(previous *http.Request) (hasInput bool) {
	l.server.onState(l.connection.Conn, http.StateIdle)
	l.readDeadline.expected = time.Now().Add(l.server.inner.IdleTimeout)
	l.isIdle.Store(true)
	if l.server.isClosing.Load() {
		return false
	}
	input, err := l.reader.Peek(1)
	// Old clients send a line end after the body of a POST.
	for err == nil && previous.Method == http.MethodPost && (input[0] == '\r' || input[0] == '\n') {
		_, _ = l.reader.Discard(1)
		input, err = l.reader.Peek(1)
	}
	return l.isIdle.CompareAndSwap(true, false) && err == nil
}

// serveRequest reports whether the connection can carry another.
func (l *loop) serveRequest(head *http.Request) (isReusable bool) {
	ctx, cancel := context.WithCancel(l.template.Context())
	defer cancel()
	r, now := head.WithContext(ctx), time.Now()
	l.body, r.Body = body{l.reader, r.ContentLength}, &l.body
	l.readDeadline.expected = now.Add(l.server.inner.ReadTimeout)
	l.writeDeadline.expected = now.Add(l.server.inner.WriteTimeout)
	l.watchRequest(cancel)
	defer l.watchRequest(nil)
	l.response.reset()
	l.server.handler.ServeHTTP(&l.response, r)
	return l.response.finish()
}

// watchRequest has cancel called if the client disconnects. One timer serves all requests of a watchInterval.
func (l *loop) watchRequest(cancel context.CancelFunc) {
	l.watchMutex.Lock()
	defer l.watchMutex.Unlock()
	l.cancelRequest, l.isSlow = cancel, false
	if cancel != nil && l.watchTimer == nil {
		l.watchTimer = time.AfterFunc(watchInterval, l.checkClient)
	}
}

func (l *loop) checkClient() {
	l.watchMutex.Lock()
	defer l.watchMutex.Unlock()
	switch {
	case l.cancelRequest == nil:
		l.watchTimer = nil
	case l.isSlow && l.connection.isDisconnected():
		l.cancelRequest()
		l.watchTimer = nil
	default:
		l.isSlow = true
		l.watchTimer.Reset(watchInterval)
	}
}

// body is that of a request with Content-Length.
type body struct {
	source         io.Reader
	remainingBytes int64
}

func (b *body) Read(buffer []byte) (count int, err error) {
	if b.remainingBytes > 0 {
		count, err = b.source.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
		b.remainingBytes -= int64(count)
	}
	switch {
	case b.remainingBytes == 0:
		return count, io.EOF
	case err == io.EOF:
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (*body) Close() error { return nil }
