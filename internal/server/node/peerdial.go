package node

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/transport"
)

// lookupFallbackDelay is how long a dial waits for a name server before it tries the member's endpoint. It is well
// below peer.LateTimeout.
const lookupFallbackDelay = 100 * time.Millisecond

// dialMember is dialPeer, but also tries endpoint, the target's clustermap.Identity.Endpoint, while no name server has
// answered. Only the target's own welcome counts there: refusals and successors come from address alone.
func (n *node) dialMember(
	ctx context.Context, hello wire.Hello, address, endpoint string,
) (*transport.Socket, wire.Welcome, error) {
	if _, err := netip.ParseAddrPort(endpoint); err != nil || endpoint == address {
		return n.dialPeer(ctx, hello, address)
	}
	fallbackContext, cancelFallback := context.WithCancel(ctx)
	defer cancelFallback()
	var resolved []string
	var lookupErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		resolved, lookupErr = resolveAddress(ctx, n.resolver, address)
		if dnsErr, isDNSErr := errors.AsType[*net.DNSError](lookupErr); !isDNSErr || dnsErr.IsNotFound {
			cancelFallback()
		}
	}()
	select {
	case <-done:
	case <-time.After(lookupFallbackDelay):
	}
	if fallbackContext.Err() == nil {
		socket, welcome, err := n.dialPeer(fallbackContext, hello, endpoint)
		if err == nil && welcome.Incarnation == hello.Target {
			return socket, welcome, nil
		}
		if socket != nil {
			socket.Close()
		}
	}
	if <-done; lookupErr != nil {
		return nil, wire.Welcome{}, lookupErr
	}
	return n.dialPeer(ctx, hello, resolved...)
}

// resolveAddress returns address with each IP address of its host.
func resolveAddress(ctx context.Context, resolver *net.Resolver, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	hosts, err := resolver.LookupHost(ctx, host)
	resolved := make([]string, len(hosts))
	for index, host := range hosts {
		resolved[index] = net.JoinHostPort(host, port)
	}
	return resolved, err
}
