package node

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/server/transport"
)

const callIDBytes = 8

var errNoTurn = record.NewRefusal(record.CodeBufferFull, record.CauseNode, 0,
	"other clients' uploads hold this node's memory for large requests")

// clientHandler authorizes the requests of one client connection.
type clientHandler struct {
	node       *node
	connection *transport.Client
	// sender is connection, or its slowRequestLog.
	sender  wire.Sender
	session *sessions.Session
	grant   *security.Grant
	// authorize returns the grant of the connection's token or certificate under the current credentials, or nil.
	authorize func() *security.Grant
	activity  clientActivity
	// isGateway marks the client of a node's HTTP API, which alone reads and writes reserved accounts.
	isGateway bool
	// embeddedCalls is indexed by continuation.
	embeddedCalls map[uint64]*embeddedCall
}

// attachClient takes over the slot of admitClient.
func (n *node) attachClient(socket *transport.Socket, hello *wire.Hello, grant *security.Grant, welcome *wire.Welcome) {
	tlsState := socket.GetTLSState()
	connection, err := n.loop.AttachClient(socket, welcome.HasChecksums)
	if err != nil {
		n.config.Logger.Warn("attaching a connection failed", "error", err)
		n.clients.releaseSlot()
		return
	}
	handler := &clientHandler{node: n, connection: connection,
		sender: connection, grant: grant, authorize: func() *security.Grant {
			current, _ := n.guard.AuthorizeConnection(tlsState, hello.Token)
			return current
		}}
	handler.isGateway = hello.IsOperator && grant.Permission.Has(security.PermissionPeer)
	if threshold := n.config.SlowRequestThreshold; threshold > 0 {
		handler.sender = newSlowRequestLog(connection, threshold, n.loop, n.config.Logger)
	}
	n.clients.add(handler, n.loop.Now())
	handler.session = n.core.HandleClientOpen(handler.sender, welcome.MinorVersion)
	connection.Start(handler)
	// A reload may have followed the handshake.
	handler.closeIfRevoked()
}

// HandleFrame implements transport.Handler.
func (h *clientHandler) HandleFrame(frameType wire.FrameType, payload []byte) error {
	if len(payload) < callIDBytes || frameType >= wire.FramePeerBase {
		return fmt.Errorf("frame type %d with %d bytes is not a request", frameType, len(payload))
	}
	h.node.clients.recordActivity(h, h.node.loop.Now())
	h.session.RecordFrame(frameType, len(payload))
	if failure := h.authorizeFrame(frameType, payload[callIDBytes:]); failure != nil {
		h.connection.Commit(wire.AppendErrorReply(h.connection.Buffer(), binary.LittleEndian.Uint64(payload), failure))
		return nil
	}
	switch callID := binary.LittleEndian.Uint64(payload); frameType {
	case wire.FrameHTTP:
		h.handleHTTP(callID, payload[callIDBytes:])
		return nil
	case wire.FrameCancel:
		h.endEmbedded(func(call *embeddedCall) bool { return call.callID == callID })
	default:
	}
	if log, ok := h.sender.(*slowRequestLog); ok {
		log.recordRequest(frameType, payload)
	}
	return h.node.core.HandleClientFrame(h.sender, frameType, payload)
}

// RefuseFrame implements transport.FrameRefuser.
func (h *clientHandler) RefuseFrame(frameType wire.FrameType, head []byte, payloadBytes int) {
	h.session.RecordFrame(frameType, payloadBytes)
	h.connection.Commit(wire.AppendErrorReply(h.connection.Buffer(), binary.LittleEndian.Uint64(head), errNoTurn))
}

func (h *clientHandler) closeIfRevoked() {
	if !h.grant.Equal(h.authorize()) {
		h.close(errRevoked)
	}
}

func (h *clientHandler) close(cause error) {
	h.connection.Close()
	h.HandleClose(cause)
}

// HandleClose implements transport.Handler.
func (h *clientHandler) HandleClose(cause error) {
	h.node.clients.remove(h)
	h.endEmbedded(func(*embeddedCall) bool { return true })
	h.node.core.HandleClientClose(h.sender)
	if errors.Is(cause, transport.ErrDamagedFrame) {
		h.node.config.Logger.Warn("a client's frame was damaged in transit", "error", cause)
	}
	h.node.config.Logger.Debug("a client connection ended", "cause", cause)
}
