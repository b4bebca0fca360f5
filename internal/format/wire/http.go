package wire

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// HTTPMinorVersion is the first that has FrameHTTP.
	HTTPMinorVersion = 2
	// RequestIDMinorVersion is the first that has HTTPRequest.ID.
	RequestIDMinorVersion = 3
	// HTTPPartBytes is about the most of a body that one HTTPPart has.
	HTTPPartBytes = 192 << 10
	// HTTPPartInterval is the longest that a node holds a FrameHTTP. It then sends an empty part, so that a client
	// can tell a long request from a silent node.
	HTTPPartInterval = 500 * time.Millisecond
)

// HTTPRequest is a request of the HTTP API on a client's connection. It lets a client leave an operation of many
// steps to a node, with no second address, credential or protocol.
type HTTPRequest struct {
	// Continuation, unless 0, asks for the next part of an earlier request's reply, and the other fields are absent.
	Continuation uint64
	// Target is the escaped path with its query.
	Method, Target string
	Body           []byte
	// ID, unless zero, is the request's Idempotency-Key. IsRepeat says that an earlier attempt may still be running.
	ID       record.RequestID
	IsRepeat bool
}

// HTTPPart is the reply to a FrameHTTP. The client asks for each part, which limits what a node holds for it.
type HTTPPart struct {
	// Continuation is 0 in the last part, and only that one has a Status.
	Continuation uint64
	Status       int
	Body         []byte
}

// AppendHTTPRequest appends the encoding of request.
func AppendHTTPRequest(dst []byte, request *HTTPRequest) []byte {
	if dst = codec.AppendUvarint(dst, request.Continuation); request.Continuation != 0 {
		return dst
	}
	if request.ID != (record.RequestID{}) {
		// An empty method announces the ID.
		dst = codec.AppendBool(append(codec.AppendBytes(dst, ""), request.ID[:]...), request.IsRepeat)
	}
	return append(codec.AppendBytes(codec.AppendBytes(dst, request.Method), request.Target), request.Body...)
}

// ParseHTTPRequest decodes untrusted bytes, which the body aliases.
func ParseHTTPRequest(encoded []byte) (request HTTPRequest, _ error) {
	d := codec.NewDecoder(encoded)
	if request.Continuation = d.ReadUvarint(); request.Continuation != 0 {
		return request, d.Finish()
	}
	if request.Method = d.ReadString(); request.Method == "" {
		copy(request.ID[:], d.ReadFixed(len(request.ID)))
		if request.IsRepeat, request.Method = d.ReadBool(), d.ReadString(); !request.ID.IsValid() {
			d.Fail()
		}
	}
	request.Target, request.Body = d.ReadString(), d.ReadRest()
	return request, d.Finish()
}

// AppendHTTPPart appends the encoding of part.
func AppendHTTPPart(dst []byte, part *HTTPPart) []byte {
	return append(codec.AppendUvarint(codec.AppendUvarint(dst, part.Continuation), uint64(part.Status)), part.Body...)
}

// ParseHTTPPart is the inverse of AppendHTTPPart. The body aliases encoded.
func ParseHTTPPart(encoded []byte) (HTTPPart, error) {
	d := codec.NewDecoder(encoded)
	part := HTTPPart{Continuation: d.ReadUvarint(), Status: int(d.ReadUvarint()), Body: d.ReadRest()}
	return part, d.Finish()
}
