package node

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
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
	sender     wire.Sender
	session    *sessions.Session
	permission security.Permission
	// authorize returns the permission of the connection's token or certificate under the current credentials.
	authorize func() security.Permission
	activity  clientActivity
}

// attachClient takes over the slot of admitClient.
func (n *node) attachClient(socket *transport.Socket, token string, welcome *wire.Welcome) {
	tlsState := socket.GetTLSState()
	connection, err := n.loop.AttachClient(socket, welcome.HasChecksums)
	if err != nil {
		n.config.Logger.Warn("attaching a connection failed", "error", err)
		n.clients.releaseSlot()
		return
	}
	handler := &clientHandler{node: n, connection: connection,
		sender: connection, authorize: func() security.Permission {
			permission, _ := n.guard.AuthorizeConnection(tlsState, token)
			return permission
		}}
	handler.permission = handler.authorize()
	if threshold := n.config.SlowRequestThreshold; threshold > 0 {
		handler.sender = newSlowRequestLog(connection, threshold, n.loop, n.config.Logger)
	}
	n.clients.add(handler, n.loop.Now())
	handler.session = n.core.HandleClientOpen(handler.sender, welcome.MinorVersion)
	connection.Start(handler)
}

// HandleFrame implements transport.Handler.
func (h *clientHandler) HandleFrame(frameType wire.FrameType, payload []byte) error {
	if len(payload) < callIDBytes || frameType >= wire.FramePeerBase {
		return fmt.Errorf("frame type %d with %d bytes is not a request", frameType, len(payload))
	}
	h.node.clients.recordActivity(h, h.node.loop.Now())
	h.session.RecordFrame(frameType, len(payload))
	if failure := h.permission.Require(getRequiredPermission(frameType, payload[callIDBytes:])); failure != nil {
		h.connection.Commit(wire.AppendErrorReply(h.connection.Buffer(), binary.LittleEndian.Uint64(payload), failure))
		return nil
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

func (h *clientHandler) close(cause error) {
	h.connection.Close()
	h.HandleClose(cause)
}

// HandleClose implements transport.Handler.
func (h *clientHandler) HandleClose(cause error) {
	h.node.clients.remove(h)
	h.node.core.HandleClientClose(h.sender)
	if errors.Is(cause, transport.ErrDamagedFrame) {
		h.node.config.Logger.Warn("a client's frame was damaged in transit", "error", cause)
	}
	h.node.config.Logger.Debug("a client connection ended", "cause", cause)
}

func getRequiredPermission(frameType wire.FrameType, body []byte) security.Permission {
	switch frameType {
	case wire.FrameWrite:
		return security.PermissionWrite
	case wire.FrameQuery, wire.FrameChanges:
		return security.PermissionRead
	case wire.FrameAdmin:
		var request status.Request
		switch {
		case len(body) > status.MaxRequestBytes || json.Unmarshal(body, &request) != nil:
			return security.PermissionAdmin
		case request.Action == status.ActionCountFailures &&
			max(request.Failed.RefusedCount, request.Failed.UnknownOutcomeCount) > 0:
			return security.PermissionWrite
		case request.Action == status.ActionCountFailures, request.Action == status.ActionTop:
			return security.PermissionRead
		case !request.Action.IsReadOnly():
			return security.PermissionAdmin
		}
	default:
	}
	return security.PermissionMonitor
}
