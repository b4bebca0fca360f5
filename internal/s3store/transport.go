package s3store

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
)

// transferBytes is the most that one system call sends or one read requests. It is also the unit of
// an attempt's progress.
const transferBytes = 256 << 10

var transferBuffers = sync.Pool{New: func() any { return new([transferBytes]byte) }}

// httpClient sends the SDK's requests.
type httpClient struct{ http.Client }

func newHTTPClient(transport *http.Transport, inFlightLimit int) *httpClient {
	maxConnectionCount := 2 * (min(maxUrgentInFlight, inFlightLimit/4) + inFlightLimit) // Both lanes.
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxConnectionCount, maxConnectionCount
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return largeWriteConnection{connection}, nil
	}
	return &httpClient{http.Client{Transport: transport, CheckRedirect: checkRedirect}}
}

// Do sets two fields that the SDK leaves empty.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	// Without a version, net/http sends the body without waiting for "100 Continue". An early 503 or
	// 307 then reaches the caller as a connection reset.
	request.ProtoMajor, request.ProtoMinor = 1, 1
	// Without GetBody, net/http neither follows a redirect nor replaces a stale idle connection.
	if body, ok := request.Context().Value(payloadKey{}).(*payload); ok && request.Body != nil {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(body.newReader()), nil }
	}
	return c.Client.Do(request)
}

// checkRedirect follows one 307 from a plaintext endpoint, which is how the stand-in spreads its
// keys. A request that began under TLS is never sent elsewhere.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if next.Response.StatusCode != http.StatusTemporaryRedirect || len(previous) > 1 || previous[0].URL.Scheme != "http" {
		return http.ErrUseLastResponse
	}
	next.Header.Del("X-Amz-Security-Token")
	return nil
}

// largeWriteConnection sends request bodies in writes of transferBytes. net/http would use 32 KiB,
// and allocate that for each request.
type largeWriteConnection struct{ net.Conn }

func (c largeWriteConnection) ReadFrom(body io.Reader) (int64, error) {
	buffer := transferBuffers.Get().(*[transferBytes]byte)
	defer transferBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c.Conn}, body, buffer[:])
}

type payloadKey struct{}

// payload lends the data of one PUT attempt to net/http, which may still be reading a body after
// the response has arrived or the request was cancelled.
type payload struct {
	progress *progress

	mutex     sync.Mutex
	data      []byte
	isRevoked bool
}

func (p *payload) newReader() *io.SectionReader { return io.NewSectionReader(p, 0, int64(len(p.data))) }

// ReadAt is called only with ranges within data, by a SectionReader.
func (p *payload) ReadAt(buffer []byte, offset int64) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRevoked {
		return 0, http.ErrBodyReadAfterClose
	}
	p.progress.advance()
	return copy(buffer, p.data[offset:]), nil
}

// revoke ends all access to data.
func (p *payload) revoke() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRevoked = true
}
