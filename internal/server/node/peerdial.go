package node

import (
	"context"
	"errors"
	"net/netip"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/resolver"
	"github.com/wuhollow/qshard/internal/server/transport"
)

var errOtherProcess = errors.New("the target did not answer")

// dialMember is dialPeer, but also tries earlier IP addresses and endpoint, the target's clustermap.Identity.Endpoint,
// while no name server has answered. Only the target's own welcome counts there: refusals and replacements come from
// a current answer alone.
func (n *node) dialMember(
	ctx context.Context, hello wire.Hello, address, endpoint string, onAccepted func(),
) (*transport.Socket, wire.Welcome, error) {
	if _, err := netip.ParseAddrPort(endpoint); err != nil {
		endpoint = ""
	}
	var accepted wire.Welcome
	socket, err := resolver.Dial(ctx, n.resolver, address, endpoint,
		func(ctx context.Context, addresses []string, isCurrent bool) (*transport.Socket, error) {
			socket, welcome, err := n.dialPeer(ctx, hello, onAccepted, addresses...)
			if isCurrent || err == nil && welcome.Incarnation == hello.Target {
				accepted = welcome
				return socket, err
			}
			if socket != nil {
				socket.Close()
			}
			return nil, errOtherProcess
		})
	return socket, accepted, err
}

// prefetchAddresses resolves the names of new members, so that a failover needs no name server.
func (n *node) prefetchAddresses(current *clustermap.Map) {
	if current.Version == n.prefetchedVersion {
		return
	}
	n.prefetchedVersion = current.Version
	for member := range current.NewestMembers() {
		if member.State != clustermap.Dead {
			n.resolver.Prefetch(member.Address)
		}
	}
}
