package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/transport"
)

// dialTimeout is short, because a dial that began during a partition delays the first one after it.
const dialTimeout = 1500 * time.Millisecond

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

// Dial implements peer.Network.
func (n *node) Dial(peer clustermap.Incarnation, address string) {
	n.loop.Spawn(func(ctx context.Context) func() {
		socket, found, err := n.dialPeer(ctx, peer, address)
		if err == nil && found == peer {
			return func() {
				n.attachPeer(socket, peer, outbound)
				n.core.HandleDialResult(peer, false, 0)
			}
		}
		if socket != nil {
			socket.Close()
		}
		_, isRejected := errors.AsType[*record.Error](err)
		isRefused := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
		networkErr, isNetworkErr := errors.AsType[net.Error](err)
		if isExpected := isRefused || isNetworkErr && networkErr.Timeout() || ctx.Err() != nil; err != nil && !isExpected {
			n.config.Logger.Warn("connecting to a peer failed", "address", address, "error", err)
		}
		return func() { n.core.HandleDialResult(peer, isRefused || isRejected, found) }
	})
}

// dialPeer returns a detached socket and the incarnation that answered. The socket may be set even
// after an error.
func (n *node) dialPeer(ctx context.Context, peer clustermap.Incarnation, address string) (*transport.Socket, clustermap.Incarnation, error) {
	dialer := net.Dialer{Deadline: time.Now().Add(dialTimeout)}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, 0, err
	}
	socket := transport.NewSocket(connection.(*net.TCPConn), n.guard.PeerTLS(), tls.Client)
	if err := connection.SetDeadline(dialer.Deadline); err != nil {
		return socket, 0, err
	}
	welcome, err := wire.Greet(socket, wire.Hello{ClusterID: n.clusterID, Incarnation: uint64(n.identity.Incarnation), Target: uint64(peer)})
	if err != nil {
		return socket, 0, err
	}
	return socket, clustermap.Incarnation(welcome.Incarnation), socket.Detach()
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

// HandleClose implements transport.Handler.
func (h *peerHandler) HandleClose(error) {
	h.node.peers[h.peer].connections[h.direction] = nil
	h.node.selectConnection(h.peer)
}
