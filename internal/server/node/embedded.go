package node

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/httpapi"
)

const (
	// continuationTimeout is how long a client may take to ask for the next part of a reply.
	continuationTimeout = 30 * time.Second
	// maxEmbeddedBacklogBytes of unread replies get a connection refusals instead of further parts.
	maxEmbeddedBacklogBytes = 8 << 20
)

var (
	errEmbeddedAborted = record.Errorf(record.CodeUnavailable, "the node has ended the request before its reply")
	errEmbeddedBacklog = record.Errorf(record.CodeUnavailable, "the connection has too many unread replies")
)

// embeddedCall is a request of a wire.FrameHTTP, across the calls that ask for its parts. It belongs to the event loop.
type embeddedCall struct {
	httpapi.EmbeddedCall
	continuation uint64
	// callID is the one that waits for a part, unless idleTimer is set.
	callID    uint64
	idleTimer *time.Timer
}

func (h *clientHandler) handleHTTP(callID uint64, body []byte) {
	call, failure := h.findOrStartEmbedded(body)
	if failure != nil {
		h.connection.Commit(wire.AppendErrorReply(h.connection.Buffer(), callID, failure))
		return
	}
	call.callID, call.idleTimer = callID, nil
	go func() {
		part, isOpen := wire.HTTPPart{}, true
		select {
		case part, isOpen = <-call.Parts:
		case <-time.After(wire.HTTPPartInterval):
		}
		h.node.loop.Post(func() { h.sendPart(call, &part, isOpen) })
	}()
}

func (h *clientHandler) findOrStartEmbedded(body []byte) (*embeddedCall, *record.Error) {
	request, err := wire.ParseHTTPRequest(body)
	switch call := h.embeddedCalls[request.Continuation]; {
	case err != nil:
		return nil, record.Errorf(record.CodeInvalidArgument, "the HTTP request is malformed")
	case h.connection.Backlog() > maxEmbeddedBacklogBytes:
		h.endEmbedded(func(other *embeddedCall) bool { return other == call })
		return nil, errEmbeddedBacklog
	case call != nil && call.idleTimer != nil && call.idleTimer.Stop():
		return call, nil
	case request.Continuation != 0:
		return nil, errEmbeddedAborted
	}
	started, failure := h.node.clients.embedded.Start(&request, h.grant)
	if failure != nil {
		return nil, failure
	}
	// A client that has reconnected must not continue another call.
	h.node.clients.lastContinuation++
	call := &embeddedCall{EmbeddedCall: started, continuation: h.node.clients.lastContinuation}
	if h.embeddedCalls == nil {
		h.embeddedCalls = map[uint64]*embeddedCall{}
	}
	h.embeddedCalls[call.continuation] = call
	return call, nil
}

func (h *clientHandler) sendPart(call *embeddedCall, part *wire.HTTPPart, isOpen bool) {
	if h.embeddedCalls[call.continuation] == nil {
		return
	}
	if !isOpen || part.Status != 0 {
		h.removeEmbedded(call)
	} else {
		part.Continuation = call.continuation
		call.idleTimer = time.AfterFunc(continuationTimeout, func() {
			h.node.loop.Post(func() { h.removeEmbedded(call) })
		})
	}
	buffer := h.connection.Buffer()
	if !isOpen {
		h.connection.Commit(wire.AppendErrorReply(buffer, call.callID, errEmbeddedAborted))
		return
	}
	frame := append(wire.BeginRequest(buffer, wire.FrameReply, call.callID), byte(record.CodeOK))
	h.connection.Commit(wire.EndFrame(wire.AppendHTTPPart(frame, part), len(buffer)))
}

func (h *clientHandler) removeEmbedded(call *embeddedCall) {
	delete(h.embeddedCalls, call.continuation)
	call.Cancel()
}

// endEmbedded drops the calls that match, without a reply.
func (h *clientHandler) endEmbedded(matches func(*embeddedCall) bool) {
	for _, call := range h.embeddedCalls {
		if matches(call) {
			h.removeEmbedded(call)
		}
	}
}
