package client

import (
	"cmp"
	"context"
	"net"
	"time"
)

// fallbackDelay after the dial of one IP address of a host, that of the next begins. It is net.Dialer's default.
const fallbackDelay = 300 * time.Millisecond

// dialHost resolves the host of address, and returns a TCP connection to it. Only the resolver's own limits bound the
// look-up, because a silent name server adds seconds to every one.
func (c *Client) dialHost(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	// The zero IPAddr keeps an empty host, which means this machine.
	ipAddresses := []net.IPAddr{{}}
	if host != "" {
		ipAddresses, err = c.resolver.LookupIPAddr(ctx, host)
	}
	if err != nil {
		return nil, err
	}
	if len(ipAddresses) == 0 {
		return nil, &net.AddrError{Err: "the host has no IP address", Addr: host}
	}
	return c.dialAnyAddress(ctx, ipAddresses, port)
}

// dialAnyAddress returns the first connection, or else the first error. Each dial has dialTimeout.
func (c *Client) dialAnyAddress(ctx context.Context, ipAddresses []net.IPAddr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, errs := make(chan net.Conn), make(chan error, len(ipAddresses))
	dialAddress := func(ipAddress net.IPAddr) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		connection, err := c.dialContext(ctx, "tcp", net.JoinHostPort(ipAddress.String(), port))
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
	for startedCount, failedCount := 0, 0; failedCount < len(ipAddresses); {
		if startedCount < len(ipAddresses) {
			go dialAddress(ipAddresses[startedCount])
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
