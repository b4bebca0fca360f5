package httpclient

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// PoolOptions bound the connections to each node.
type PoolOptions struct {
	ConnectionCount int
	// MaxWait is how long a request waits for a connection that other requests keep busy.
	MaxWait time.Duration
}

// DefaultPoolOptions have a short queue, since a longer one would only measure the generator.
var DefaultPoolOptions = PoolOptions{maxConnectionsPerNode, 250 * time.Millisecond}

// readBufferBytes take most pages with one system call.
const readBufferBytes = 32 << 10

// ErrPoolExhausted reports a request that was not sent.
var ErrPoolExhausted = errors.New("the request was not sent: all connections to the node are busy")

// pool has the connections to one node. It makes each exchange on the caller's goroutine, where
// http.Transport involves three and takes more CPU than the node does.
type pool struct {
	tlsConfig *tls.Config
	maxWait   time.Duration
	// busy has an element for each exchange in progress.
	busy chan struct{}

	mutex sync.Mutex
	idle  []*pooledConnection
}

type pooledConnection struct {
	net.Conn
	reader *bufio.Reader
	writer *bufio.Writer
}

func newPool(tlsConfig *tls.Config, options PoolOptions) *pool {
	return &pool{tlsConfig: tlsConfig, maxWait: options.MaxWait, busy: make(chan struct{}, options.ConnectionCount)}
}

func (p *pool) exchange(request *http.Request) (reply, error) {
	ctx := request.Context()
	if !p.acquireSlot() {
		return reply{}, ErrPoolExhausted
	}
	defer func() { <-p.busy }()
	connection, err := p.takeConnection(request)
	if err != nil {
		return reply{}, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	received, err := connection.exchange(request)
	if stopClosing() && err == nil && !received.isLast {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = append(p.idle, connection)
	} else {
		_ = connection.Close()
		if ctx.Err() == nil {
			// The node has probably closed the idle ones too, which nothing else would notice.
			p.closeIdleConnections()
		}
	}
	return received, err
}

// acquireSlot starts a timer only if it must wait.
func (p *pool) acquireSlot() (isAcquired bool) {
	select {
	case p.busy <- struct{}{}:
		return true
	default:
	}
	select {
	case p.busy <- struct{}{}:
		return true
	case <-time.After(p.maxWait):
		return false
	}
}

func (p *pool) takeConnection(request *http.Request) (*pooledConnection, error) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mutex.Unlock()
		connection := p.idle[last]
		p.idle = p.idle[:last]
		return connection, nil
	}
	p.mutex.Unlock()
	dial := new(net.Dialer).DialContext
	if request.URL.Scheme == "https" {
		dial = (&tls.Dialer{Config: p.tlsConfig}).DialContext
	}
	connection, err := dial(request.Context(),
		"tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), request.URL.Scheme)))
	if err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(connection, readBufferBytes)
	return &pooledConnection{connection, reader, bufio.NewWriter(connection)}, nil
}

func (p *pool) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.idle {
		_ = connection.Close()
	}
	p.idle = nil
}

func (c *pooledConnection) exchange(request *http.Request) (reply, error) {
	if err := cmp.Or(request.Write(c.writer), c.writer.Flush()); err != nil {
		return reply{}, err
	}
	return readReply(http.ReadResponse(c.reader, request))
}

type reply struct {
	statusCode int
	header     http.Header
	body       []byte
	// isLast is set if the node closes the connection.
	isLast bool
}

func readReply(response *http.Response, err error) (reply, error) {
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	body, err := readBody(response)
	return reply{response.StatusCode, response.Header, body, response.Close}, err
}

// readBody takes a body of known length with one allocation, and without a system call for each doubling of a buffer.
func readBody(response *http.Response) ([]byte, error) {
	if response.ContentLength < 0 || response.ContentLength > maxReplyBytes {
		return io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	}
	body := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, body)
	return body, err
}
