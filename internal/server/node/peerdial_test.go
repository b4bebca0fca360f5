package node

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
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
	guard, err := security.NewGuard("", false, "127.0.0.1:0", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		lookupDelay                  time.Duration
		atEndpoint, atName, expected uint64
	}{
		"silent name server":            {resolveTimeout, target, 0, target},
		"other process at the endpoint": {3 * lookupFallbackDelay, other, target, target},
		"silent endpoint":               {3 * lookupFallbackDelay, 0, target, target},
		"successor at the name":         {3 * lookupFallbackDelay, other, other, other},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			address := strings.Replace(startMockPeer(t, test.atName), "127.0.0.1", "peer.test.", 1)
			endpoint := startMockPeer(t, test.atEndpoint)
			n := &node{guard: guard, resolver: mockdns.NewResolver(test.lookupDelay, 1)}
			socket, welcome, err := n.dialMember(ctx, wire.Hello{Target: target}, address, endpoint)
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

// A member behind NAT has no endpoint in the map.
func TestMemberWithoutEndpointIsDialedDuringSlowLookup(t *testing.T) {
	const target, suspicionDelay = 7, time.Second
	guard, err := security.NewGuard("", false, "127.0.0.1:0", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &node{guard: guard}
	dial := func(lookupDelay, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		n.resolver = mockdns.NewResolver(lookupDelay, 1)
		address := strings.Replace(startMockPeer(t, target), "127.0.0.1", "peer.test.", 1)
		socket, _, err := n.dialMember(ctx, wire.Hello{Target: target}, address, "")
		if socket != nil {
			socket.Close()
		}
		return err
	}
	if err := dial(0, dialTimeout); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "slow-lookup-marks-peers-down", "i/o timeout", dial(2*suspicionDelay, suspicionDelay))
}
