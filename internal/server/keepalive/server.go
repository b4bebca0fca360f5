// Package keepalive serves the ordinary requests of a persistent HTTP/1.1 connection at a lower cost than
// net/http, with the same handler.
//
// For each request net/http starts a goroutine that watches the socket, moves five timers and allocates both headers.
// A Server instead takes the connection over at its first eligible request, and serves the following ones in a loop.
// That loop accepts only a strict subset of the syntax, and refuses nothing: at any other input it returns the
// connection, with the unread bytes. So net/http still does TLS, and checks whatever is unusual or malformed.
// See journal/decisions/http-speed.md.
package keepalive

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// After a return, net/http serves returnedRequestCount requests, so that a client whose requests are all outside
	// the subset seldom pays for two changes.
	returnedRequestCount = 16
	shutdownPollInterval = 10 * time.Millisecond
)

// Server runs an http.Server. Its handler and hooks see no difference between the two ways of serving, except that
// timeouts may last 3% longer at most, and a disconnect is noticed within 2 * watchInterval.
type Server struct {
	inner      *http.Server
	handler    http.Handler
	onState    func(net.Conn, http.ConnState)
	isEligible func(*http.Request) bool
	returned   returnListener
	isClosing  atomic.Bool
	// taken maps each net.Conn that a loop serves to its *loop.
	taken sync.Map
}

type connectionKey struct{}

// New replaces the handler and the hooks of inner, which must have all three and all timeouts. The handler of an
// eligible request must not hijack it, send trailers, or set a deadline while another goroutine reads or writes.
func New(inner *http.Server, isEligible func(*http.Request) bool) *Server {
	s := &Server{
		inner: inner, handler: inner.Handler, onState: inner.ConnState, isEligible: isEligible,
		returned: newReturnListener(),
	}
	addToContext := inner.ConnContext
	inner.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		c := findConnection(accepted)
		return context.WithValue(addToContext(ctx, c.Conn), connectionKey{}, c)
	}
	inner.Handler, inner.ConnState = http.HandlerFunc(s.serveOrTakeOver), s.forwardState
	return s
}

// forwardState hides the takeovers and returns.
func (s *Server) forwardState(accepted net.Conn, state http.ConnState) {
	if returned, isReturned := accepted.(returnedConnection); isReturned {
		if accepted = returned.getConnection().Conn; state == http.StateNew {
			return
		}
	}
	if state == http.StateHijacked {
		if _, isTaken := s.taken.Load(accepted); isTaken {
			return
		}
	}
	s.onState(accepted, state)
}

func (s *Server) serveOrTakeOver(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connectionKey{}).(*connection)
	if c.skipCount--; c.skipCount >= 0 || !isOrdinary(r) || !s.isEligible(r) {
		s.handler.ServeHTTP(w, r)
		return
	}
	l := newLoop(s, c, r)
	s.taken.Store(c.Conn, l)
	shouldReturn := false
	// This also follows a panic of the handler, which net/http then logs.
	defer func() {
		s.taken.Delete(c.Conn)
		if !shouldReturn || !s.returned.add(c.wrapForReturn(r.TLS)) {
			_ = c.Close()
			s.onState(c.Conn, http.StateClosed)
		}
	}()
	// Hijack fails only on a connection that is lost already.
	if _, buffers, err := http.NewResponseController(w).Hijack(); err == nil {
		shouldReturn = l.run(buffers.Reader, r)
		c.skipCount = returnedRequestCount
	}
}

// Serve is that of http.Server.
func (s *Server) Serve(listener net.Listener) error {
	var returns sync.WaitGroup
	defer returns.Wait()
	defer s.returned.Close()
	returns.Go(func() { _ = s.inner.Serve(s.returned) }) // It ends only when its listener is closed.
	return s.inner.Serve(listener)
}

// Shutdown is that of http.Server.
func (s *Server) Shutdown(ctx context.Context) error {
	s.isClosing.Store(true)
	s.closeLoops(false)
	err := s.inner.Shutdown(ctx)
	for err == nil && s.closeLoops(false) > 0 {
		time.Sleep(shutdownPollInterval)
		err = ctx.Err()
	}
	return err
}

// Close is that of http.Server.
func (s *Server) Close() error {
	s.isClosing.Store(true)
	defer s.closeLoops(true)
	return s.inner.Close()
}

// closeLoops closes the idle connections, or all, and returns the number of the others.
func (s *Server) closeLoops(isForced bool) (activeCount int) {
	for _, stored := range s.taken.Range {
		if l := stored.(*loop); l.isIdle.CompareAndSwap(true, false) || isForced {
			_ = l.connection.Close()
		} else {
			activeCount++
		}
	}
	return activeCount
}

// returnListener passes connections back to net/http.
type returnListener struct {
	connections chan net.Conn
	lifetime    context.Context
	end         context.CancelFunc
}

func newReturnListener() returnListener {
	lifetime, end := context.WithCancel(context.Background())
	return returnListener{make(chan net.Conn), lifetime, end}
}

func (l returnListener) add(connection net.Conn) (isAccepted bool) {
	select {
	case l.connections <- connection:
		return true
	case <-l.lifetime.Done():
		return false
	}
}

func (l returnListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l returnListener) Close() error {
	l.end()
	return nil
}

func (returnListener) Addr() net.Addr { return new(net.TCPAddr) }
