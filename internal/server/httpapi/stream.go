package httpapi

import (
	"context"
	"iter"
	"net/http"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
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

// drain is maybeSendChunk for an encoder that holds the buffer.
func (r *chunkedReply) drain(buffer []byte) []byte {
	r.buffer = buffer
	r.maybeSendChunk()
	return r.buffer
}

func (r *chunkedReply) sendChunk() { abortOnError(r.sendBuffer()) }

func (r *chunkedReply) beginBody() {
	if !r.hasChunks {
		r.exchange.writer.Header()["Content-Type"], r.hasChunks = r.contentType, true
		r.exchange.writeHeader(http.StatusOK)
	}
}

func (r *chunkedReply) sendBuffer() error {
	r.beginBody()
	err := r.exchange.send(r.buffer)
	r.buffer = r.buffer[:0]
	return err
}

func abortOnError(sendErr error) {
	if sendErr != nil {
		panic(http.ErrAbortHandler)
	}
}

func (r *chunkedReply) finish() {
	if r.hasChunks {
		r.sendChunk()
	} else {
		r.exchange.reply(http.StatusOK, r.contentType, r.buffer)
	}
}

// limitEachWait applies the request's timeout to the wait for each element of a paged call, instead
// of to the whole reply.
func limitEachWait[T any](x *exchange, open func(context.Context) iter.Seq2[T, error]) iter.Seq2[T, error] {
	return client.WithElementTimeout(x.getContext(), x.timeout, open)
}

// failStream returns err if the reply has not begun. Otherwise it ends the body with the error, and
// closes the connection without the final chunk. A client that misses the truncation, as over
// HTTP/1.0, still cannot parse the body as a result.
func (s *server) failStream(reply *chunkedReply, err error) error {
	if !reply.hasChunks {
		return err
	}
	reply.buffer = append(jsonl.AppendError(reply.buffer, s.classifyError(err)), '\n')
	reply.sendChunk()
	_ = http.NewResponseController(reply.exchange.writer).Flush()
	panic(http.ErrAbortHandler)
}
