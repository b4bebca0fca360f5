package node

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/resolver"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/mockdns"
)

// startMockPeer returns the address of a listener that answers one hello as incarnation, or never if that is 0.
func startMockPeer(t *testing.T, incarnation uint64) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		if incarnation != 0 && wire.ReadHandshake(connection, wire.FrameHello, new(wire.Hello)) == nil {
			_ = wire.WriteHandshake(connection, wire.FrameWelcome, wire.Welcome{Incarnation: incarnation})
		}
		<-t.Context().Done()
	}()
	return listener.Addr().String()
}

func TestMemberIsDialedAtItsEndpointDuringSlowLookup(t *testing.T) {
	const target, other = 7, 9
	for name, test := range map[string]struct {
		lookupDelay                  time.Duration
		atEndpoint, atName, expected uint64
	}{
		"silent name server":            {resolveTimeout, target, 0, target},
		"other process at the endpoint": {3 * resolver.FallbackDelay, other, target, target},
		"silent endpoint":               {3 * resolver.FallbackDelay, 0, target, target},
		"replacement at the name":       {3 * resolver.FallbackDelay, other, other, other},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			address := strings.Replace(startMockPeer(t, test.atName), "127.0.0.1", "peer.test.", 1)
			endpoint := startMockPeer(t, test.atEndpoint)
			n := newDialingNode(t, test.lookupDelay)
			socket, welcome, err := n.dialMember(ctx, wire.Hello{Target: target}, address, endpoint, func() {})
			if socket != nil {
				socket.Close()
			}
			if err != nil || welcome.Incarnation != test.expected || ctx.Err() != nil {
				t.Errorf("reached incarnation %d (error %v), expected %d within %v",
					welcome.Incarnation, err, test.expected, dialTimeout)
			}
		})
	}
}

func TestSlowNameServerLeavesTheDialItsTimeout(t *testing.T) {
	n := newDialingNode(t, dialTimeout)
	address := strings.Replace(startMockPeer(t, 7), "127.0.0.1", "peer.test.", 1)
	socket, _, err := n.dialMember(t.Context(), wire.Hello{Target: 7}, address, "", func() {})
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}

func newDialingNode(t *testing.T, lookupDelay time.Duration) *node {
	guard, err := security.NewGuard("", false, "127.0.0.1:0", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return &node{guard: guard, resolver: &resolver.Resolver{NameServers: mockdns.NewResolver(lookupDelay, 1)}}
}

// A member behind NAT has no endpoint in the map.
func TestMemberWithoutEndpointIsDialedDuringSlowLookup(t *testing.T) {
	const target, suspicionDelay, lookupDelay = 7, time.Second, 2 * time.Second
	n := newDialingNode(t, lookupDelay)
	address := strings.Replace(startMockPeer(t, target), "127.0.0.1", "peer.test.", 1)
	n.prefetchAddresses(&clustermap.Map{
		Version: 1, Members: []clustermap.Member{{Identity: clustermap.Identity{Address: address}}},
	})
	time.Sleep(2 * lookupDelay)
	ctx, cancel := context.WithTimeout(t.Context(), suspicionDelay)
	defer cancel()
	socket, _, err := n.dialMember(ctx, wire.Hello{Target: target}, address, "", func() {})
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}
