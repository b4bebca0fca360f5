package s3store

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// httpClient sends the SDK's requests.
type httpClient struct {
	http.Client
	clock bucketClock
	// hasS3IdleTimeout is set by the first response that shows it.
	hasS3IdleTimeout atomic.Bool
}

func newHTTPClient(transport *http.Transport, inFlightLimit int) *httpClient {
	maxConnectionCount := 2 * (min(maxUrgentInFlight, inFlightLimit/4) + inFlightLimit) // Both lanes.
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxConnectionCount, maxConnectionCount
	// HTTP/2 would send a hedge on the connection that has stalled, and share one TCP window among all requests.
	transport.Protocols, transport.TLSClientConfig.NextProtos = new(http.Protocols), nil
	transport.Protocols.SetHTTP1(true)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return directConnection{connection.(*net.TCPConn)}, nil
	}
	return &httpClient{Client: http.Client{Transport: transport, CheckRedirect: checkRedirect}}
}

// Do sets two fields that the SDK leaves empty, removes its wrappers from a payload, and reports progress.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	// Without a version, net/http sends the body without waiting for "100 Continue". An early 503 or
	// 307 then reaches the caller as a connection reset.
	request.ProtoMajor, request.ProtoMinor = 1, 1
	// Without GetBody, net/http neither follows a redirect nor replaces a stale idle connection.
	if body, ok := request.Context().Value(payloadKey{}).(*payload); ok && request.Body != nil {
		request.Body = body.newReader()
		request.GetBody = func() (io.ReadCloser, error) { return body.newReader(), nil }
	}
	observed, isObserved := request.Context().Value(progressKey{}).(*progress)
	if !isObserved {
		return c.Client.Do(request)
	}
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secure, isSecure := info.Conn.(*tls.Conn); isSecure {
			info.Conn = secure.NetConn()
		}
		if connection, isDirect := info.Conn.(directConnection); isDirect {
			observed.attachSocket(connection.readSocketState)
		}
	}}
	response, err := c.Client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err == nil {
		observed.advance()
		c.clock.recordResponse(response)
		if !c.hasS3IdleTimeout.Load() && hasS3IdleTimeout(response) {
			c.hasS3IdleTimeout.Store(true)
		}
		response.Body = observedBody{response.Body, observed}
	}
	return response, removeQuery(err)
}

// observedBody reports each part of a response as progress.
type observedBody struct {
	io.ReadCloser
	progress *progress
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.progress.advance()
	}
	return count, err
}

// checkRedirect follows one 307 from a plaintext endpoint, which is how the stand-in spreads its
// keys. A request that began under TLS is never sent elsewhere.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if next.Response.StatusCode != http.StatusTemporaryRedirect ||
		len(previous) > 1 || previous[0].URL.Scheme != "http" {
		return http.ErrUseLastResponse
	}
	next.Header.Del("X-Amz-Security-Token")
	return nil
}

// directConnection sends a payload from its own memory. net/http would copy it through a buffer, in
// writes of 32 KiB. Under TLS, which must copy, net/http does not call ReadFrom.
type directConnection struct{ *net.TCPConn }

func (c directConnection) ReadFrom(body io.Reader) (int64, error) {
	if limited, ok := body.(*io.LimitedReader); ok {
		if reader, ok := limited.R.(*payloadReader); ok && limited.N == int64(reader.countUnread()) {
			return reader.send(c.TCPConn)
		}
	}
	return c.TCPConn.ReadFrom(body)
}

// Close discards the rest of a cancelled request, which the kernel would otherwise go on sending.
func (c directConnection) Close() error {
	if c.readSocketState().hasPendingBytes {
		_ = c.SetLinger(0) // It fails only on a closed connection.
	}
	return c.TCPConn.Close()
}
