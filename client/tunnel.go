package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// openDirectlyOrTunneled tries first the way that worked last, since a failure can take dialTimeout. baseURL is
// the HTTP endpoint that would relay the connection.
func (c *Client) openDirectlyOrTunneled(ctx context.Context, baseURL, address string) (*connection, error) {
	var directErr, tunnelErr error
	prefersTunnel := c.prefersTunnel.Load()
	for _, isTunneled := range []bool{prefersTunnel, !prefersTunnel} {
		dial, failure := c.dialHost, &directErr
		if isTunneled {
			failure = &tunnelErr
			dial = func(ctx context.Context, address string) (net.Conn, error) {
				return c.dialTunnel(ctx, baseURL, address)
			}
		}
		connection, err := c.connectToNode(ctx, dial, address)
		if err == nil {
			c.prefersTunnel.Store(isTunneled)
			return connection, nil
		}
		if errors.As(err, new(*Error)) {
			return nil, err // The node has refused, and would do so again.
		}
		*failure = err
	}
	return nil, fmt.Errorf("%w; through %s: %s", directErr, baseURL, tunnelErr.Error())
}

// dialTunnel returns a connection that the HTTP API at baseURL relays to the binary port at address.
func (c *Client) dialTunnel(ctx context.Context, baseURL, address string) (tunnel net.Conn, err error) {
	query := url.Values{"address": {address}, "timeout": {(dialTimeout / 2).String()}}
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {wire.TunnelProtocol}}
	err = c.requestHTTP(ctx, baseURL, "/v1/tunnel?"+query.Encode(), header,
		func(response *http.Response, dialed net.Conn) error {
			if stream, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
				tunnel = tunnelConnection{dialed, stream}
				return nil
			}
			reply, _ := readHTTPReply(response) // The status is reason enough.
			return fmt.Errorf("GET /v1/tunnel returned status %d: %s", response.StatusCode, reply.Message)
		})
	return tunnel, err
}

// tunnelConnection is a stream within an HTTP connection. It has no descriptor, since that may have TLS.
type tunnelConnection struct {
	net.Conn
	stream io.ReadWriter
}

func (t tunnelConnection) Read(buffer []byte) (int, error) { return t.stream.Read(buffer) }

func (t tunnelConnection) Write(data []byte) (int, error) { return t.stream.Write(data) }
