package node

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/server/transport"
)

const (
	handshakeTimeout = 3 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

func (n *node) accept(listener *net.TCPListener) {
	serverTLS := n.guard.ServerTLS()
	// Further connections wait in the listener's queue.
	handshakes := make(chan struct{}, n.connectionLimits.handshakeCount)
	for {
		connection, err := listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			n.config.Logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		default:
			handshakes <- struct{}{}
			n.goroutines.Go(func() {
				defer func() { <-handshakes }()
				socket := transport.NewSocket(connection, serverTLS, tls.Server)
				err := errors.Join(connection.SetDeadline(time.Now().Add(handshakeTimeout)), n.welcome(socket))
				if err != nil {
					n.config.Logger.Info("a handshake failed", "remote", connection.RemoteAddr(), "error", err)
					socket.Close()
				}
			})
		}
	}
}

// welcome performs the listener's half of the handshake, and passes the socket to the loop.
func (n *node) welcome(socket *transport.Socket) error {
	var hello wire.Hello
	if err := wire.ReadHandshake(socket, wire.FrameHello, &hello); err != nil {
		return err
	}
	var welcome wire.Welcome
	grant, failure := n.authorize(socket, &hello)
	if failure == nil {
		cluster := n.core.DescribeCluster()
		welcome = wire.Welcome{
			ClusterID: n.clusterID, NodeID: n.identity.ID, Incarnation: uint64(n.identity.Incarnation),
			HTTPURL: n.getPublicURL(), SourceClusterID: cluster.SourceID, IsStandby: cluster.IsStandby,
			IsStopped: cluster.IsStopped && hello.Incarnation == 0,
		}
		welcome.MinorVersion = min(hello.MinorVersion, wire.MinorVersion)
		welcome.HasChecksums = hello.HasChecksums
		if hello.Incarnation != 0 {
			failure = n.checkPeer(&hello, &welcome)
		} else {
			failure = n.admitClient(hello.IsOperator)
		}
	}
	if failure != nil {
		welcome.Code, welcome.Message = failure.Code, failure.Message
		return errors.Join(failure, wire.WriteHandshake(socket, wire.FrameWelcome, welcome))
	}
	var isAttached bool
	defer func() {
		if hello.Incarnation == 0 && !isAttached {
			n.clients.releaseSlot()
		}
	}()
	if err := wire.WriteHandshake(socket, wire.FrameWelcome, welcome); err != nil {
		return err
	}
	if hello.Target != 0 && hello.Target != welcome.Incarnation {
		socket.Close()
		return nil
	}
	if err := socket.Detach(); err != nil {
		return err
	}
	isAttached = n.loop.Call(func() {
		if peer := clustermap.Incarnation(hello.Incarnation); peer != 0 {
			n.attachPeer(socket, peer, inbound)
		} else {
			n.attachClient(socket, &hello, grant, &welcome)
		}
	})
	if !isAttached {
		return errStopped
	}
	return nil
}

// checkPeer refuses a process of this cluster that speaks another protocol or uses another bucket.
func (n *node) checkPeer(hello *wire.Hello, welcome *wire.Welcome) *record.Error {
	welcome.PeerProtocolVersion = wire.GetPeerProtocolVersion(n.core.GetClusterVersion())
	if !wire.IsPeerProtocolSupported(hello.PeerProtocolVersion) {
		return record.Errorf(record.CodeInvalidArgument,
			"the dialer speaks peer protocol version %d, but node %s speaks version %d; %s",
			hello.PeerProtocolVersion, n.identity.ID, welcome.PeerProtocolVersion, upgradeHint)
	}
	if hello.Target != 0 && hello.Target != welcome.Incarnation {
		return nil
	}
	results := make(chan error, 1)
	n.loop.Post(func() {
		n.core.VerifyPeer(clustermap.Incarnation(hello.Incarnation), func(err error) { results <- err })
	})
	err := os.ErrDeadlineExceeded
	select {
	case err = <-results:
	case <-time.After(handshakeTimeout):
	}
	if err == nil {
		return nil
	}
	welcome.IsUnregistered = errors.Is(err, clustermap.ErrUnregistered)
	return record.Errorf(record.CodeUnavailable, "node %s cannot verify that the dialer shares its bucket: %v",
		n.identity.ID, err)
}

func (n *node) authorize(socket *transport.Socket, hello *wire.Hello) (*security.Grant, *record.Error) {
	grant, failure := n.guard.AuthorizeConnection(socket.GetTLSState(), hello.Token)
	isPeer := hello.Incarnation != 0
	switch {
	case failure != nil:
	case isPeer && !grant.Permission.Has(security.PermissionPeer):
		failure = grant.Permission.Require(security.PermissionPeer)
	case hello.ProtocolVersion != wire.ProtocolVersion:
		failure = record.Errorf(record.CodeInvalidArgument,
			"the dialer speaks protocol version %d, but node %s speaks version %d",
			hello.ProtocolVersion, n.identity.ID, wire.ProtocolVersion)
	case hello.ClusterID != n.clusterID && (isPeer || hello.ClusterID != ""):
		failure = record.Errorf(record.CodeInvalidArgument,
			"the dialer belongs to cluster %.32q, but node %s belongs to cluster %q",
			hello.ClusterID, n.identity.ID, n.clusterID)
	}
	return grant, failure
}
