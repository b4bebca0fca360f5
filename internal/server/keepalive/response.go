package keepalive

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Output waits for the end of the reply until it has flushBytes.
	flushBytes = 4 << 10
	// Data over maxCopiedBytes gets a write of its own, so that a slow client holds no copy of it.
	maxCopiedBytes = 32 << 10
	// unknownLength is that of a body in chunks.
	unknownLength = -1
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// response is an http.ResponseWriter with the methods of http.ResponseController, except for Hijack.
type response struct {
	loop   *loop
	header http.Header
	// output is nil while nothing is unwritten, so that an idle connection has no buffer.
	output *bytes.Buffer
	// remainingBytes is what Content-Length still promises, or unknownLength.
	remainingBytes    int64
	hasHeader, isLast bool
	// err is the first failure to write.
	err error
}

func (w *response) reset() {
	clear(w.header)
	*w = response{loop: w.loop, header: w.header}
}

func (w *response) Header() http.Header { return w.header }

func (w *response) getOutput() *bytes.Buffer {
	if w.output == nil {
		w.output = bufferPool.Get().(*bytes.Buffer)
	}
	return w.output
}

// WriteHeader takes only a final status.
func (w *response) WriteHeader(status int) {
	if w.hasHeader {
		return
	}
	w.hasHeader = true
	head := append(strconv.AppendInt(append(w.getOutput().AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10), ' ')
	head = append(append(append(head, http.StatusText(status)...), "\r\nDate: "...), getDate()...)
	head = append(head, "\r\n"...)
	for name, values := range w.header {
		for _, value := range values {
			head = appendField(head, name, value)
		}
	}
	w.isLast = slices.Contains(w.header["Connection"], "close")
	// The rest of a body must not be taken for a request.
	if !w.isLast && (w.loop.body.remainingBytes > 0 || w.loop.server.isClosing.Load()) {
		w.isLast, head = true, appendField(head, "Connection", "close")
	}
	if lengths := w.header["Content-Length"]; len(lengths) > 0 {
		w.remainingBytes, w.err = strconv.ParseInt(lengths[0], 10, 64)
	} else if status != http.StatusNoContent && status != http.StatusNotModified {
		w.remainingBytes, head = unknownLength, appendField(head, "Transfer-Encoding", "chunked")
	}
	w.output.Write(append(head, "\r\n"...))
}

// appendField replaces control characters, with which a value could end the field.
func appendField(dst []byte, name, value string) []byte {
	dst = append(append(append(dst, name...), ": "...), value...)
	for index := len(dst) - len(value); index < len(dst); index++ {
		dst[index] = max(dst[index], ' ')
	}
	return append(dst, "\r\n"...)
}

type date struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[date]

func getDate() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.unixSeconds != now.Unix() {
		last = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}

func (w *response) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	switch {
	case len(data) == 0:
	case w.remainingBytes == unknownLength:
		w.writeBuffered(append(strconv.AppendInt(make([]byte, 0, 16), int64(len(data)), 16), "\r\n"...))
		w.writeBuffered(data)
		w.writeBuffered([]byte("\r\n"))
	case int64(len(data)) > w.remainingBytes:
		return 0, http.ErrContentLength
	default:
		w.remainingBytes -= int64(len(data))
		w.writeBuffered(data)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *response) writeBuffered(data []byte) {
	if len(data) > maxCopiedBytes {
		w.flushOutput()
		w.writeToSocket(data)
	} else if w.getOutput().Write(data); w.output.Len() >= flushBytes {
		w.flushOutput()
	}
}

func (w *response) flushOutput() {
	if w.output != nil {
		w.writeToSocket(w.output.Bytes())
		w.output.Reset()
		bufferPool.Put(w.output)
		w.output = nil
	}
}

func (w *response) writeToSocket(data []byte) {
	if w.err == nil {
		w.err = w.loop.writeDeadline.apply(w.loop.connection.SetWriteDeadline)
	}
	if w.err == nil {
		_, w.err = w.loop.connection.Write(data)
	}
}

// finish reports whether the reply is complete, and the connection stays open.
func (w *response) finish() (isReusable bool) {
	w.WriteHeader(http.StatusOK)
	if w.remainingBytes == unknownLength {
		w.writeBuffered([]byte("0\r\n\r\n"))
	}
	return w.FlushError() == nil && w.remainingBytes <= 0 && !w.isLast
}

func (w *response) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.flushOutput()
	return w.err
}

// SetReadDeadline takes effect at the next read. It does not take the zero time.
func (w *response) SetReadDeadline(deadline time.Time) error {
	w.loop.readDeadline.expected = deadline
	return nil
}

// SetWriteDeadline is like SetReadDeadline.
func (w *response) SetWriteDeadline(deadline time.Time) error {
	w.loop.writeDeadline.expected = deadline
	return nil
}
