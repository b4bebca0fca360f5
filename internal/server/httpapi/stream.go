package httpapi

import (
	"context"
	"iter"
	"net/http"
	"time"
)

// chunkedReply sends a body that is too long to build in memory. Until its first chunk is full, the
// request can still fail with an ordinary error reply.
type chunkedReply struct {
	exchange    *exchange
	contentType []string
	// buffer is the unsent end of the body. The handler appends to it.
	buffer    []byte
	hasChunks bool
}

// maybeSendChunk sends the buffer if it is full. If the client is gone or too slow, it aborts the handler.
func (r *chunkedReply) maybeSendChunk() {
	if len(r.buffer) >= chunkBytes {
		r.sendChunk()
	}
}

func (r *chunkedReply) sendChunk() {
	r.exchange.writer.Header()["Content-Type"], r.hasChunks = r.contentType, true
	if r.exchange.send(r.buffer) != nil {
		panic(http.ErrAbortHandler)
	}
	r.buffer = r.buffer[:0]
}

func (r *chunkedReply) finish() {
	if r.hasChunks {
		r.sendChunk()
	} else {
		r.exchange.reply(http.StatusOK, r.contentType, r.buffer)
	}
}

// streamSequence appends each element of a paged call to reply. The request's timeout limits each
// wait for the cluster, not the whole reply.
func streamSequence[T any](s *server, reply *chunkedReply, open func(context.Context) iter.Seq2[T, error], appendElement func([]byte, T) []byte) error {
	x := reply.exchange
	ctx, cancel := context.WithCancel(x.request.Context())
	defer cancel()
	timer := time.AfterFunc(x.timeout, cancel)
	defer timer.Stop()
	for element, err := range open(ctx) {
		timer.Stop()
		if err != nil {
			if reply.hasChunks {
				s.abortStream(reply, err)
			}
			return err
		}
		reply.buffer = appendElement(reply.buffer, element)
		reply.maybeSendChunk()
		timer.Reset(x.timeout)
	}
	return nil
}

// abortStream ends the body with the error, and closes the connection without the final chunk. A
// client that misses the truncation, as over HTTP/1.0, still cannot parse the body as a result.
func (s *server) abortStream(reply *chunkedReply, err error) {
	reply.buffer = appendError(reply.buffer, s.classifyError(err))
	reply.sendChunk()
	_ = http.NewResponseController(reply.exchange.writer).Flush()
	panic(http.ErrAbortHandler)
}
