package client

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/resolver"
)

// fallbackDelay after the dial of one IP address of a host, that of the next begins. It is net.Dialer's default.
const fallbackDelay = 300 * time.Millisecond

// dialHost resolves the host of address, and returns a TCP connection to it. Only the resolver's own limits bound the
// look-up, because a silent name server adds seconds to every one.
func (c *Client) dialHost(ctx context.Context, address string) (net.Conn, error) {
	resolved, err := c.resolver.Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	return c.dialAnyAddress(ctx, resolved)
}

// dialNode returns a connection that has completed the handshake. An earlier IP address of its host serves while no
// name server answers, if a node of the Client's cluster is there. Any of them refuses calls for others' shards.
func (c *Client) dialNode(ctx context.Context, address string) (*connection, error) {
	return resolver.Dial(ctx, &c.resolver, address, "",
		func(ctx context.Context, resolved []string, isCurrent bool) (*connection, error) {
			if !isCurrent && c.GetClusterID() == "" {
				return nil, dispatch.ErrOtherCluster
			}
			dial := func(ctx context.Context, _ string) (net.Conn, error) { return c.dialAnyAddress(ctx, resolved) }
			connected, err := c.connectToNode(ctx, dial, address)
			if err == nil && !isCurrent && connected.welcome.ClusterID == "" {
				_ = connected.Close()
				return nil, dispatch.ErrOtherCluster
			}
			return connected, err
		})
}

// dialAnyAddress returns the first connection, or else the first error. Each dial has dialTimeout.
func (c *Client) dialAnyAddress(ctx context.Context, addresses []string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, errs := make(chan net.Conn), make(chan error, len(addresses))
	dialAddress := func(address string) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		connection, err := c.dialContext(ctx, "tcp", address)
		if err != nil {
			errs <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			_ = connection.Close()
			errs <- ctx.Err()
		}
	}
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		if startedCount < len(addresses) {
			go dialAddress(addresses[startedCount])
			startedCount++
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-errs:
			firstErr, failedCount = cmp.Or(firstErr, err), failedCount+1
		case <-time.After(fallbackDelay):
		}
	}
	return nil, firstErr
}
