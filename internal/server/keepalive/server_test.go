package keepalive

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

const testTimeout = 30 * time.Second

type testServer struct {
	*Server
	t         *testing.T
	address   string
	clientTLS *tls.Config
	// hanging receives each request for /hang, which then waits for release or for its context.
	hanging  chan *http.Request
	release  chan struct{}
	isClosed chan struct{}

	mutex  sync.Mutex
	states map[net.Conn][]http.ConnState
}

// ServeHTTP echoes the body, and says in a header who has served it.
func (s *testServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, isInLoop := w.(*response)
	w.Header().Set("Served", fmt.Sprint(isInLoop, " ", r.TLS != nil))
	switch r.URL.Path {
	case "/hang":
		s.hanging <- r
		select {
		case <-s.release:
		case <-r.Context().Done():
		}
	case "/unread":
		return
	case "/short":
		w.Header().Set("Content-Length", "1")
		return
	case "/abort":
		_, _ = w.Write(make([]byte, flushBytes))
		panic(http.ErrAbortHandler)
	case "/not-modified":
		w.WriteHeader(http.StatusNotModified)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	if r.URL.Path != "/chunks" {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	_, _ = w.Write(body[:len(body)/2])
	_, _ = w.Write(body[len(body)/2:])
}

func startServer(t *testing.T, isSecure bool, timeout time.Duration) *testServer {
	t.Parallel()
	s := &testServer{
		t: t, hanging: make(chan *http.Request, 1), release: make(chan struct{}), isClosed: make(chan struct{}, 8),
		states: map[net.Conn][]http.ConnState{},
	}
	s.Server = New(&http.Server{
		Handler: s, ReadTimeout: timeout, WriteTimeout: testTimeout, IdleTimeout: timeout,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
		ConnState: func(connection net.Conn, state http.ConnState) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.states[connection] = append(s.states[connection], state); state == http.StateClosed {
				s.isClosed <- struct{}{}
			}
		},
	}, func(r *http.Request) bool { return r.URL.Path != "/ineligible" })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	if s.address = listener.Addr().String(); isSecure {
		source := httptest.NewTLSServer(nil)
		source.Close()
		listener = tls.NewListener(listener, source.TLS)
		s.clientTLS = source.Client().Transport.(*http.Transport).TLSClientConfig
	}
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

// connect returns a connection that a loop has taken over.
func (s *testServer) connect() *testClient {
	dial := net.Dial
	if s.clientTLS != nil {
		dial = (&tls.Dialer{Config: s.clientTLS}).Dial
	}
	connection, err := dial("tcp", s.address)
	requireSuccess(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	requireSuccess(s.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	c := &testClient{connection, s.t, bufio.NewReader(connection)}
	c.send(formatPut("/", "first"))
	c.expectEcho("first")
	return c
}

func formatPut(path, body string) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func (c *testClient) send(text string) {
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Error(err)
	}
}

func (c *testClient) receive() (_ http.Response, body string, _ error) {
	reply, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return http.Response{}, "", err
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	return *reply, string(data), err
}

func (c *testClient) expectEcho(expected string) http.Response {
	c.t.Helper()
	reply, body, err := c.receive()
	if err != nil || body != expected {
		c.t.Fatalf("the reply is %.80q with error %v, expected %.80q", body, err, expected)
	}
	return reply
}

func (c *testClient) expectEnd() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); len(rest) > 0 || err != nil {
		c.t.Errorf("the connection went on with %.80q and error %v, expected its end", rest, err)
	}
}

func TestPipelinedRequestsSurviveTakeoversAndReturns(t *testing.T) {
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", isSecure), func(t *testing.T) {
			s := startServer(t, isSecure, testTimeout)
			c := s.connect()
			var requests, bodies []string
			for index := range 400 {
				// A body that looks like a request shows any error in the framing.
				body := strings.Repeat(formatPut("/", strconv.Itoa(index)), []int{0, 1, 3, 100, 1000}[index%5])
				request := formatPut([]string{"/", "/chunks", "/"}[index%3], body)
				switch index % 120 {
				case 21:
					request = formatPut("/ineligible", body)
				case 61:
					request = fmt.Sprintf("PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"+
						"%x\r\n%s\r\n0\r\n\r\n", len(body), body)
				case 101:
					request, body = "GET /not-modified HTTP/1.1\r\nHost: a\r\n\r\n", ""
				case 111:
					request = "POST" + strings.TrimPrefix(request, "PUT") + "\r\n"
				}
				requests, bodies = append(requests, request), append(bodies, body)
			}
			go c.send(strings.Join(requests, ""))
			var servers []string
			for _, body := range bodies {
				servers = append(servers, c.expectEcho(body).Header.Get("Served"))
			}
			if servers = slices.Compact(servers); len(servers) < 10 ||
				slices.Contains(servers, fmt.Sprint("false ", !isSecure)) {
				t.Errorf("the servers were %q, expected many changes and TLS %v", servers, isSecure)
			}
			requireSuccess(t, c.Close())
			<-s.isClosed
			s.checkStates()
		})
	}
}

// checkStates requires the states of one connection of net/http.
func (s *testServer) checkStates() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, states := range s.states {
		isIrregular := func(state http.ConnState) bool { return state != http.StateActive && state != http.StateIdle }
		if len(s.states) > 1 || states[0] != http.StateNew ||
			slices.ContainsFunc(states[1:len(states)-1], isIrregular) {
			s.t.Errorf("one of %d connections had the states %v", len(s.states), states)
		}
	}
}

func TestLibraryRefusesMalformedRequest(t *testing.T) {
	c := startServer(t, false, testTimeout).connect()
	c.send("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab")
	c.expectEcho("400 Bad Request")
	c.expectEnd()
}

func TestUnreadBodyIsNotTakenForRequest(t *testing.T) {
	c := startServer(t, false, testTimeout).connect()
	c.send(formatPut("/unread", formatPut("/", "smuggled")))
	if !c.expectEcho("").Close {
		t.Error("the reply does not announce the end of the connection")
	}
	c.expectEnd()
}

func TestIncompleteMessagesEndConnection(t *testing.T) {
	s := startServer(t, false, testTimeout)
	for _, path := range []string{"/short", "/abort"} {
		c := s.connect()
		c.send(formatPut(path, ""))
		if _, _, err := c.receive(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%s gave %v, expected a truncated reply", path, err)
		}
	}
	c := s.connect()
	c.send(strings.TrimSuffix(formatPut("/", "ab"), "b"))
	requireSuccess(t, c.Conn.(*net.TCPConn).CloseWrite())
	if reply := c.expectEcho("a"); reply.StatusCode != http.StatusBadRequest {
		t.Errorf("a truncated body gave %s", reply.Status)
	}
}

func TestSilentClientsTimeOut(t *testing.T) {
	s := startServer(t, false, 2*time.Second)
	idle, stalled := s.connect(), s.connect()
	stalled.send(strings.TrimSuffix(formatPut("/", "ab"), "b"))
	stalled.expectEcho("a")
	stalled.expectEnd()
	idle.expectEnd()
}

func TestOnlyDisconnectCancelsSlowRequest(t *testing.T) {
	s := startServer(t, true, testTimeout)
	c := s.connect()
	c.send(formatPut("/hang", ""))
	ctx := (<-s.hanging).Context()
	c.send(formatPut("/", "pipelined"))
	time.Sleep(3 * watchInterval)
	requireSuccess(t, ctx.Err())
	requireSuccess(t, c.Close())
	select {
	case <-ctx.Done():
	case <-time.After(testTimeout):
		t.Error("the request outlived its client")
	}
}

func TestShutdownClosesIdleConnectionsAndAwaitsRequests(t *testing.T) {
	s := startServer(t, false, testTimeout)
	idle, active := s.connect(), s.connect()
	active.send(formatPut("/hang", "last"))
	<-s.hanging
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := s.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the shutdown gave %v during a request, expected a timeout", err)
	}
	idle.expectEnd()
	close(s.release)
	if !active.expectEcho("last").Close {
		t.Error("the reply does not announce the end of the connection")
	}
	requireSuccess(t, s.Shutdown(t.Context()))
	active.expectEnd()
}

func TestHeaderValueCannotEndItsField(t *testing.T) {
	if field := string(appendField(nil, "A", "b\r\nC: é")); field != "A: b  C: é\r\n" {
		t.Errorf("the field is %q", field)
	}
}
