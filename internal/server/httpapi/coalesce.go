package httpapi

import (
	"bytes"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// minCoalescedBytes is the shortest body that may not fit into the 4 KiB buffer of net/http together with its header.
const minCoalescedBytes = 3 << 10

// bufferPool has empty *bytes.Buffer for replies.
var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	bufferPool.Put(buffer)
}

// NewListener lets a server send a reply of up to chunkBytes with one system call. Otherwise net/http makes one for the
// first 4 KiB, and TLS one for each record. A listener for TLS must wrap the result.
// See journal/decisions/http-speed.md.
func NewListener(listener net.Listener) net.Listener { return coalescingListener{listener} }

type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		return &coalescingConnection{TCPConn: tcp}, err
	}
	return connection, err
}

// coalescingConnection holds back writes while more are certain to follow. Its writers, net/http or TLS, take turns.
type coalescingConnection struct {
	*net.TCPConn
	// expectedBytes is a lower bound on what will be written without a further request. It is atomic because TLS also
	// writes from Read.
	expectedBytes atomic.Int64
	// pending is nil unless bytes are held back.
	pending *bytes.Buffer
}

func (c *coalescingConnection) Write(data []byte) (int, error) {
	if c.expectedBytes.Add(-int64(len(data))) > 0 {
		if c.pending == nil {
			c.pending = bufferPool.Get().(*bytes.Buffer)
		}
		return c.pending.Write(data)
	}
	pending := c.pending
	if pending == nil {
		return c.TCPConn.Write(data)
	}
	c.pending = nil
	defer releaseBuffer(pending)
	writtenBytes, err := (&net.Buffers{pending.Bytes(), data}).WriteTo(c.TCPConn)
	return max(int(writtenBytes)-pending.Len(), 0), err
}

// announceBody must directly precede the write of a whole body. The reply to HEAD never has one.
func (x *exchange) announceBody(sizeBytes int) {
	if sizeBytes < minCoalescedBytes || sizeBytes > chunkBytes || x.request.Method == http.MethodHead {
		return
	}
	if coalescing, ok := unwrapTLS(x.connection).(*coalescingConnection); ok {
		coalescing.expectedBytes.Store(int64(sizeBytes))
	}
}
