package dispatch

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// verifyFrame returns payload without its checksum. It accepts routes with a wrong one when they arrive for the
// second time: a proxy's translation of the nodes' addresses repeats, and damage in transit does not.
func (l *Link) verifyFrame(frameType wire.FrameType, payload []byte) ([]byte, error) {
	content, err := wire.VerifyChecksum(frameType, payload)
	if err == nil || len(payload) < wire.ChecksumBytes {
		return content, err
	}
	content = payload[:len(payload)-wire.ChecksumBytes]
	routes := l.findRoutes(frameType, content)
	isRepeated := func(other *Link) bool { return bytes.Equal(other.unverifiedRoutes, routes) }
	if len(routes) > 0 && slices.ContainsFunc(l.dispatcher.links, isRepeated) {
		return content, nil
	}
	l.unverifiedRoutes = bytes.Clone(routes)
	return nil, err
}

// findRoutes returns the encoded routes in a frame, or nil if it has none.
func (l *Link) findRoutes(frameType wire.FrameType, content []byte) []byte {
	if frameType == wire.FrameRouteUpdate {
		return content
	}
	if frameType == wire.FrameReply && l.routeRequest != nil {
		if reply, err := wire.ParseReply(content); err == nil && reply.CallID == l.routeRequest.attempt.callID {
			return reply.Body
		}
	}
	return nil
}
