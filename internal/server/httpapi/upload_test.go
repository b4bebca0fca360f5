package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	echoHead        = "PUT /echo?timeout=1m HTTP/1.1\r\nHost: localhost\r\n"
	embeddedRequest = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
)

// pipeListener accepts connections in memory, which work with the clock of synctest.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// echoSession is a connection to a server with one more route, which replies with the request's body.
type echoSession struct {
	net.Conn
	t       *testing.T
	server  *server
	replies *bufio.Reader
}

func runEchoSession(t *testing.T, test func(*echoSession)) {
	synctest.Test(t, func(t *testing.T) {
		httpServer := NewServer(Config{Guard: must(security.NewGuard("", false)), MemoryLimitBytes: 1 << 30})
		defer httpServer.Close()
		s := httpServer.Handler.(*server)
		echo := func(x *exchange) error {
			return s.consumeBody(x, record.MaxValueBytes, func(body []byte) error {
				x.reply(http.StatusOK, binaryType, body)
				return nil
			})
		}
		s.routes = append(s.routes, route{method: http.MethodPut, segments: []string{"echo"}, handle: echo})
		local, remote := net.Pipe()
		listener := make(pipeListener, 1)
		listener <- remote
		go func() { _ = httpServer.Serve(listener) }()
		// The clock stops when this function returns, so all timers must have fired.
		defer time.Sleep(time.Hour)
		defer local.Close()
		test(&echoSession{local, t, s, bufio.NewReader(local)})
	})
}

// sendParts writes in the background, and sleeps for interval after each part.
func (s *echoSession) sendParts(interval time.Duration, parts ...string) {
	go func() {
		for _, part := range parts {
			_, _ = io.WriteString(s, part)
			time.Sleep(interval)
		}
	}()
}

func (s *echoSession) expectReply(expectedStatus int, expectsClose bool) {
	s.t.Helper()
	response, err := http.ReadResponse(s.replies, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || response.Close != expectsClose {
		s.t.Errorf("got %d %.100q (%v) with close=%t, expected %d with close=%t",
			response.StatusCode, body, err, response.Close, expectedStatus, expectsClose)
	}
}

func TestUnreadBodyIsNeverParsedAsRequest(t *testing.T) {
	const chunkedHead = echoHead + "Transfer-Encoding: chunked\r\n\r\n"
	length := fmt.Sprintf("Content-Length: %d\r\n\r\n", 1+len(embeddedRequest))
	for name, test := range map[string]struct {
		start          string
		stall          time.Duration
		expectedStatus int
	}{
		"stall":            {echoHead + length + "a", transferTimeout + time.Second, 503},
		"stallAfterReply":  {"PUT /x HTTP/1.1\r\nHost: localhost\r\n" + length, transferTimeout + time.Second, 404},
		"malformedChunk":   {chunkedHead + "1\r\na\r\nxyz\r\n", 0, 400},
		"malformedTrailer": {chunkedHead + "1\r\na\r\n0\r\nxyz\r\n\r\n", 0, 400},
		"chunksInHTTP10": {
			"PUT /echo HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n", 0, 400,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runEchoSession(t, func(s *echoSession) {
				s.sendParts(test.stall, test.start, embeddedRequest)
				s.expectReply(test.expectedStatus, true)
				if rest, _ := io.ReadAll(s.replies); len(rest) > 0 {
					s.t.Errorf("the rest of the body got the reply %.100q", rest)
				}
			})
		})
	}
}

// net/http reads a short rest of a body after the handler, and panics if it then reads another request.
func TestBodyBeyondDiscardLimitEndsConnection(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		parts := []string{fmt.Sprintf("%sContent-Length: %d\r\n\r\n", echoHead, maxDiscardedBytes+chunkBytes)}
		for chunk := strings.Repeat("a", chunkBytes); len(parts) < 2+maxDiscardedBytes/chunkBytes; {
			parts = append(parts, chunk)
		}
		s.sendParts(0, parts...)
		s.expectReply(http.StatusRequestEntityTooLarge, true)
		_ = s.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := s.replies.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			s.t.Errorf("the next read gave %v, expected a closed connection", err)
		}
	})
}

func TestSlowUploadSucceedsAndKeepsConnection(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		part := strings.Repeat("a", smallBodyBytes)
		s.sendParts(transferTimeout-time.Second,
			fmt.Sprintf("%sContent-Length: %d\r\n\r\n", echoHead, 4*len(part)), part, part, part, part, embeddedRequest)
		s.expectReply(http.StatusOK, false)
		s.expectReply(http.StatusOK, false)
	})
}

func TestUploadOfSingleBytesTimesOut(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		s.sendParts(transferTimeout/3, echoHead+"Content-Length: 5\r\n\r\n", "a", "a", "a", "a", "a")
		s.expectReply(http.StatusServiceUnavailable, true)
	})
}

func TestWaitForBodyBudgetDoesNotCountAsUploadTime(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		bodies := s.server.bodyBudget
		bodies.TryAcquire(bodies.size)
		time.AfterFunc(transferTimeout+time.Second, func() { bodies.Release(bodies.size) })
		s.sendParts(0, fmt.Sprintf("%sContent-Length: %d\r\n\r\n", echoHead, chunkBytes),
			strings.Repeat("a", chunkBytes))
		s.expectReply(http.StatusOK, false)
	})
}

// slowReader takes a second for each read.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer[:min(len(buffer), 8<<10)])
}

func TestSlowDownloadOfLargestValueSucceeds(t *testing.T) {
	runEchoSession(t, func(s *echoSession) {
		s.sendParts(0, fmt.Sprintf("%sContent-Length: %d\r\n\r\n", echoHead, record.MaxValueBytes),
			strings.Repeat("a", record.MaxValueBytes))
		s.replies.Reset(slowReader{s})
		s.expectReply(http.StatusOK, false)
	})
}
