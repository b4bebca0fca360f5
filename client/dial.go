package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// dialTimeout bounds each step: a TCP connection, discovery, and TLS with the handshake. None includes a look-up.
	dialTimeout       = 3 * time.Second
	maxDiscoveryBytes = 4 << 10
)

func isURL(endpoint string) bool { return strings.Contains(endpoint, "://") }

func validateEndpoint(endpoint string, hasTLS bool) error {
	if !isURL(endpoint) {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return record.Errorf(record.CodeInvalidArgument, "endpoint %q is neither an HTTP URL nor host:port",
				endpoint)
		}
		return nil
	}
	parsed, err := url.Parse(endpoint)
	switch {
	case err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
		return record.Errorf(record.CodeInvalidArgument, "endpoint %q is not a valid http or https URL", endpoint)
	case hasTLS && parsed.Scheme == "http":
		return record.Errorf(record.CodeInvalidArgument, "endpoint %q must use https, because TLS is configured",
			endpoint)
	case !hasTLS && parsed.Scheme == "https":
		// The binary connections would otherwise carry the token in plaintext.
		return record.Errorf(record.CodeInvalidArgument,
			"endpoint %q uses https, but no TLS configuration (CA certificate) is given", endpoint)
	}
	return nil
}

// dial returns a connection that has completed the handshake. The code of a failure is that of a refused
// credential, CodeCursorExpired for another cluster, CodeInvalidArgument for another protocol, or CodeUnavailable.
func (c *Client) dial(ctx context.Context, endpoint string) (*connection, *Error) {
	connection, err := c.openConnection(ctx, endpoint)
	if err == nil {
		return connection, nil
	}
	code := record.CodeUnavailable
	if refusal, ok := errors.AsType[*Error](err); ok {
		code, err = refusal.Code, errors.New(refusal.Message)
	} else if errors.As(err, new(*tls.CertificateVerificationError)) {
		code = record.CodeUnauthenticated
	} else if errors.Is(err, dispatch.ErrOtherCluster) {
		code = record.CodeCursorExpired
	}
	return nil, record.Errorf(code, "connect to %s: %v", endpoint, err)
}

func (c *Client) openConnection(ctx context.Context, address string) (*connection, error) {
	if isURL(address) {
		discovered, err := c.discoverAddress(ctx, address)
		if err != nil {
			return nil, err
		}
		c.discoveryURL.Store(new(address))
		address = discovered
	}
	if baseURL := c.discoveryURL.Load(); baseURL != nil && c.options.IsOperator && !c.options.ManualPolling {
		return c.openDirectlyOrTunneled(ctx, *baseURL, address)
	}
	return c.dialNode(ctx, address)
}

// connectToNode dials address, and completes the handshake.
func (c *Client) connectToNode(
	ctx context.Context, dial func(context.Context, string) (net.Conn, error), address string,
) (*connection, error) {
	dialed, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := c.openSocket(ctx, dialed, address)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	welcome, err := wire.PerformHandshake(connection, wire.Hello{
		Token: c.options.Token, MinorVersion: wire.MinorVersion, HasChecksums: c.options.TLS == nil,
		IsOperator: c.options.IsOperator,
	})
	if !stopClosing() {
		return nil, fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err == nil {
		err = c.checkCluster(welcome.GetCluster())
	}
	if err == nil {
		err = connection.socket.stopBlocking(c.options.ManualPolling)
	}
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	connection.welcome = welcome
	return connection, nil
}

// openSocket also completes the TLS handshake.
func (c *Client) openSocket(ctx context.Context, dialed net.Conn, address string) (*connection, error) {
	s := &socket{Conn: dialed}
	if c.options.TLS == nil {
		return &connection{Conn: s, socket: s}, nil
	}
	config := c.options.TLS.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	secured := tls.Client(s, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = s.Close()
		return nil, err
	}
	return &connection{Conn: secured, socket: s}, nil
}

// httpReply has the fields of a discovery, or of an error.
type httpReply struct {
	Address, Message string
	wire.Cluster
}

func readHTTPReply(response *http.Response) (reply httpReply, err error) {
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxDiscoveryBytes)).Decode(&reply)
	return reply, err
}

// discoverAddress asks a node's HTTP API for the address of its binary protocol. It binds the Client to that node's
// cluster, because behind a forwarded port the address can belong to another one.
func (c *Client) discoverAddress(ctx context.Context, baseURL string) (address string, _ error) {
	err := c.requestHTTP(ctx, baseURL, "/v1/discovery", http.Header{},
		func(response *http.Response, _ net.Conn) error {
			reply, err := readHTTPReply(response)
			switch {
			case response.StatusCode == http.StatusUnauthorized:
				return record.Errorf(record.CodeUnauthenticated, "%s", reply.Message)
			case response.StatusCode == http.StatusForbidden:
				return record.Errorf(record.CodePermissionDenied, "%s", reply.Message)
			case err != nil || response.StatusCode != http.StatusOK || reply.Address == "":
				return fmt.Errorf("GET /v1/discovery returned status %d and no node address", response.StatusCode)
			}
			address = reply.Address
			return c.checkCluster(reply.Cluster)
		})
	return address, err
}

// requestHTTP sends a GET on a connection of its own. handle must close the response's body, or keep the connection.
func (c *Client) requestHTTP(
	ctx context.Context, baseURL, target string, header http.Header, handle func(*http.Response, net.Conn) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var connection atomic.Pointer[net.Conn]
	dialServer := func(_ context.Context, _, address string) (net.Conn, error) {
		dialed, err := c.dialHost(ctx, address)
		timer := time.AfterFunc(dialTimeout, func() { cancel(context.DeadlineExceeded) })
		context.AfterFunc(ctx, func() { timer.Stop() })
		connection.Store(&dialed)
		return dialed, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(baseURL, "/")+target, nil)
	if err != nil {
		return err
	}
	request.Header = header
	if c.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	//nolint:bodyclose // handle does.
	response, err := (&http.Transport{
		DialContext: dialServer, TLSClientConfig: c.options.TLS, DisableKeepAlives: true,
	}).RoundTrip(request)
	if err != nil {
		return err
	}
	return handle(response, *connection.Load())
}
