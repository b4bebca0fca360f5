package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/bucketguard"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/transport"
)

const (
	// dialTimeout is short, because a dial that began during a partition delays the first one after
	// it. It starts once the address is resolved.
	dialTimeout = 1500 * time.Millisecond
	// resolveTimeout lets the resolver pass over two name servers that do not answer.
	resolveTimeout = 15 * time.Second

	upgradeHint = "only adjacent cluster versions run together, so upgrade one release at a time and run " +
		"'qshard finalize-upgrade' after each, or stop all nodes before starting any of the new release"
)

type direction int

const (
	inbound direction = iota
	outbound
)

// peerConnections holds the connections to one peer, by direction. When both sides have dialed,
// both send on the one that the lower incarnation dialed, so that replies carry TCP's
// acknowledgements. The other stays open and idle.
type peerConnections struct {
	connections [2]*transport.Connection
	active      *transport.Connection
}

type peerHandler struct {
	node       *node
	peer       clustermap.Incarnation
	direction  direction
	connection *transport.Connection
}

// Dial implements peer.Network. It defers the work, because core.New calls it before n.core is set.
func (n *node) Dial(peer clustermap.Incarnation, address string) {
	n.loop.Post(func() { n.startDial(peer, address) })
}

// Probe implements peer.Network. A listener that is not the hello's target names itself and then closes the
// connection, without waiting for its event loop.
func (n *node) Probe(peer clustermap.Incarnation, address string) {
	hello := n.newHello(n.identity.Incarnation)
	n.loop.Spawn(func(ctx context.Context) func() {
		// A new client has no earlier answer. An error leaves no address, and so no welcome.
		resolved, _ := n.resolver.Resolve(ctx, address)
		socket, welcome, _ := n.dialPeer(ctx, hello, func() {}, resolved...)
		if socket != nil {
			socket.Close()
		}
		return func() { n.core.HandleProbeResult(peer, welcome.Incarnation == uint64(peer)) }
	})
}

func (n *node) newHello(target clustermap.Incarnation) wire.Hello {
	return wire.Hello{
		ClusterID: n.clusterID, Incarnation: uint64(n.identity.Incarnation), Target: uint64(target),
		PeerProtocolVersion: wire.GetPeerProtocolVersion(n.core.GetClusterVersion()),
	}
}

func (n *node) startDial(peer clustermap.Incarnation, address string) {
	hello, endpoint := n.newHello(peer), ""
	if member := n.core.GetMap().FindMember(peer); member != nil {
		endpoint = member.Endpoint
	}
	n.loop.Spawn(func(ctx context.Context) func() {
		socket, welcome, err := n.dialMember(ctx, hello, address, endpoint, func() {
			n.loop.Post(func() { n.core.HandleDialAccepted(peer) })
		})
		found, incompatibility := clustermap.Incarnation(welcome.Incarnation), n.findIncompatibility(&welcome)
		err = cmp.Or(incompatibility, err)
		if err != nil {
			found = 0
		} else if found == peer {
			return func() {
				n.attachPeer(socket, peer, outbound)
				n.core.HandleDialResult(peer, false, 0)
			}
		}
		if socket != nil {
			socket.Close()
		}
		isRejected := incompatibility != nil || welcome.Code != record.CodeOK && welcome.Code != record.CodeUnavailable
		isRefused := errors.Is(err, syscall.ECONNREFUSED) ||
			errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
		networkErr, isNetworkErr := errors.AsType[net.Error](err)
		isSilent := isNetworkErr && networkErr.Timeout() && !errors.As(err, new(*net.DNSError))
		if err != nil && !isRefused && !isSilent && ctx.Err() == nil {
			n.config.Logger.Warn("connecting to a peer failed", "address", address, "error", err)
		}
		return func() {
			n.core.HandleDialResult(peer, isRefused || isRejected, found)
			if incompatibility != nil {
				n.core.HandleIncompatiblePeer(peer, incompatibility)
			}
		}
	})
}

// findIncompatibility returns why this process can never link to the one of its cluster that sent welcome, or nil.
func (n *node) findIncompatibility(welcome *wire.Welcome) error {
	switch {
	case welcome.ClusterID != n.clusterID:
	case !wire.IsPeerProtocolSupported(welcome.PeerProtocolVersion):
		return fmt.Errorf("its peer protocol version %d is unsupported; %s", welcome.PeerProtocolVersion, upgradeHint)
	case welcome.IsUnregistered:
		return bucketguard.ErrOtherBucket
	}
	return nil
}

// dialPeer returns a detached socket to the first of the resolved addresses that accepts one, and the answer to hello.
// Both may be set even after an error. It calls onAccepted before the handshake.
func (n *node) dialPeer(
	ctx context.Context, hello wire.Hello, onAccepted func(), addresses ...string,
) (*transport.Socket, wire.Welcome, error) {
	var firstErr error
	for _, address := range addresses {
		// What remains of the timeout is the handshake's.
		dialer := net.Dialer{Deadline: time.Now().Add(dialTimeout)}
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			onAccepted()
			_ = connection.SetDeadline(dialer.Deadline) // It fails only on a closed connection.
			return n.performPeerHandshake(ctx, hello, connection.(*net.TCPConn))
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, wire.Welcome{}, firstErr
}

// performPeerHandshake performs the dialer's half of the handshake, unless ctx ends first.
func (n *node) performPeerHandshake(
	ctx context.Context, hello wire.Hello, connection *net.TCPConn,
) (*transport.Socket, wire.Welcome, error) {
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()
	socket := transport.NewSocket(connection, n.guard.PeerTLS(), tls.Client)
	welcome, err := wire.PerformHandshake(socket, hello)
	if err != nil {
		return socket, welcome, err
	}
	return socket, welcome, socket.Detach()
}

// Disconnect implements peer.Network.
func (n *node) Disconnect(peer clustermap.Incarnation) {
	if pair := n.peers[peer]; pair != nil {
		for _, connection := range pair.connections {
			if connection != nil {
				connection.Close()
			}
		}
		delete(n.peers, peer)
	}
}

func (n *node) attachPeer(socket *transport.Socket, peer clustermap.Incarnation, side direction) {
	if peer == n.identity.Incarnation {
		socket.Close()
		return
	}
	connection, err := n.loop.Attach(socket, false)
	if err != nil {
		n.config.Logger.Warn("attaching a connection failed", "error", err)
		return
	}
	if n.peers[peer] == nil {
		n.peers[peer] = &peerConnections{}
	}
	pair := n.peers[peer]
	if replaced := pair.connections[side]; replaced != nil {
		replaced.Close()
	}
	pair.connections[side] = connection
	n.selectConnection(peer)
	connection.Start(&peerHandler{n, peer, side, connection})
}

// selectConnection tells the core on which connection to send, if that has changed.
func (n *node) selectConnection(peer clustermap.Incarnation) {
	pair := n.peers[peer]
	selected := pair.connections[inbound]
	if selected == nil || pair.connections[outbound] != nil && n.identity.Incarnation < peer {
		selected = pair.connections[outbound]
	}
	switch selected {
	case nil:
		delete(n.peers, peer)
		n.core.HandleDisconnected(peer)
	case pair.active:
	default:
		pair.active = selected
		n.core.HandleConnected(peer, &wire.ChecksumSender{Sender: selected})
	}
}

// HandleFrame implements transport.Handler.
func (h *peerHandler) HandleFrame(frameType wire.FrameType, payload []byte) error {
	payload, err := wire.VerifyChecksum(frameType, payload)
	if err == nil {
		err = h.node.core.HandlePeerFrame(h.peer, frameType, payload)
	}
	if err != nil {
		h.node.config.Logger.Error("a peer sent a malformed frame", "peer", h.peer, "type", frameType, "error", err)
	}
	return err
}

// HandlePartialFrame implements transport.InputObserver.
func (h *peerHandler) HandlePartialFrame() { h.node.core.HandlePeerInput(h.peer) }

// HandleClose implements transport.Handler.
func (h *peerHandler) HandleClose(error) {
	h.node.peers[h.peer].connections[h.direction] = nil
	h.node.selectConnection(h.peer)
}
