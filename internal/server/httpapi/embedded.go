package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

// embeddedConnectionCount is the data connections as which an embedded request counts. It has no socket, but its parts
// are larger than a connection's chunk. Only a reply with a share of the result budget fills them.
const embeddedConnectionCount = 2

// EmbeddedServer serves the requests for data that arrive in a wire.FrameHTTP. They share the handlers and the limits
// of the HTTP port.
type EmbeddedServer struct{ server *server }

// NewEmbeddedServer takes the result of NewServer, before anything wraps its handler.
func NewEmbeddedServer(httpServer *http.Server) EmbeddedServer {
	return EmbeddedServer{httpServer.Handler.(*server)}
}

// EmbeddedCall is a request in progress. Its owner must call Cancel.
type EmbeddedCall struct {
	// Parts has the reply, whose last part has a Status. It is closed early if the request is aborted.
	Parts  <-chan wire.HTTPPart
	Cancel context.CancelFunc
}

// embeddedInput is what an exchange has instead of a connection.
type embeddedInput struct {
	// grant is that of the client's connection, which a revocation closes.
	grant *security.Grant
	// body is complete, and has its share of the budget.
	body []byte
	// isRepeat says that an earlier attempt with the request's ID may still be running.
	isRepeat bool
}

// Start copies request, and serves it on a goroutine. It never blocks.
func (e EmbeddedServer) Start(request *wire.HTTPRequest, grant *security.Grant) (EmbeddedCall, *record.Error) {
	s := e.server
	target, err := url.ParseRequestURI(request.Target)
	if err != nil || len(request.Target)+len(request.Method) > maxHeaderBytes {
		return EmbeddedCall{}, record.Errorf(record.CodeInvalidArgument,
			"the target is %.64q, expected a path and a query of at most %d bytes", request.Target, maxHeaderBytes)
	}
	release, failure := s.admitEmbedded(len(request.Body))
	if failure != nil {
		return EmbeddedCall{}, failure
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	w := &partWriter{header: http.Header{}, parts: make(chan wire.HTTPPart), canceled: ctx.Done(), cancel: cancel}
	// No proxy can have changed the path.
	r := &http.Request{
		Method: request.Method, URL: target, ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{PathHeader: {request.Target}}, ContentLength: int64(len(request.Body)), Body: http.NoBody,
	}
	if request.ID != (record.RequestID{}) {
		r.Header.Set("Idempotency-Key", client.RequestID(request.ID).String())
	}
	x := s.newExchange(w, r.WithContext(ctx))
	x.embedded = &embeddedInput{grant, bytes.Clone(request.Body), request.IsRepeat}
	go func() {
		defer release()
		s.serveEmbedded(x, w)
	}()
	return EmbeddedCall{w.parts, cancel}, nil
}

func (s *server) admitEmbedded(bodyBytes int) (release func(), _ *record.Error) {
	chargedBytes := int64(bodyBytes)
	if bodyBytes <= typicalConnectionBytes {
		chargedBytes = 0
	} else if !s.bodyBudget.TryAcquire(chargedBytes) {
		return nil, record.Errorf(record.CodeBufferFull,
			"other requests hold this node's %d bytes for their bodies of this size", s.bodyBudget.size)
	}
	if !s.connections.reserveData(embeddedConnectionCount) {
		s.bodyBudget.Release(chargedBytes)
		return nil, record.Errorf(record.CodeUnavailable,
			"this node has as many HTTP requests in progress as its --memory-limit and open files permit")
	}
	return func() {
		s.connections.releaseData(embeddedConnectionCount)
		s.bodyBudget.Release(chargedBytes)
	}, nil
}

// serveEmbedded survives a handler's panic, as net/http does.
func (s *server) serveEmbedded(x *exchange, w *partWriter) {
	defer close(w.parts)
	defer func() {
		cause := recover()
		if err, _ := cause.(error); cause != nil && !errors.Is(err, http.ErrAbortHandler) {
			s.Logger.Error("HTTP handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	if err := s.serveRoute(x, getEscapedPath(x.request)); err != nil {
		s.replyWithError(x, err)
	}
	_ = w.sendPart(wire.HTTPPart{Status: w.status, Body: w.buffer}) // This fails only if the client has left.
}

// partWriter is the http.ResponseWriter of an embedded request. It drops the headers.
type partWriter struct {
	header   http.Header
	status   int
	buffer   []byte
	parts    chan wire.HTTPPart
	canceled <-chan struct{}
	cancel   context.CancelFunc
}

func (w *partWriter) Header() http.Header { return w.header }

func (w *partWriter) WriteHeader(status int) { w.status = status }

// SetWriteDeadline honors only a deadline that has passed. The reader of the parts ends a call whose client is slow.
func (w *partWriter) SetWriteDeadline(deadline time.Time) error {
	if !deadline.After(time.Now()) {
		w.cancel()
	}
	return nil
}

func (w *partWriter) Write(data []byte) (int, error) {
	if len(w.buffer)+len(data) > wire.HTTPPartBytes && len(w.buffer) > 0 {
		if err := w.sendPart(wire.HTTPPart{Body: w.buffer}); err != nil {
			return 0, err
		}
		w.buffer = make([]byte, 0, wire.HTTPPartBytes)
	}
	w.buffer = append(w.buffer, data...)
	return len(data), nil
}

func (w *partWriter) sendPart(part wire.HTTPPart) error {
	select {
	case w.parts <- part:
		return nil
	case <-w.canceled:
		return io.ErrClosedPipe
	}
}
