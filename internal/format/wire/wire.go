package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// ProtocolVersion covers the handshake and the frames of clients. It changes only if a released
	// client can no longer use a node.
	ProtocolVersion = 2
	// MinorVersion counts the additions to ProtocolVersion. A connection uses the lower one of its two
	// sides. Version 1 has credits, subscriptions to routes, pings and the causes of refusals. Version 2 has timelines.
	// Version 3 has request IDs in FrameHTTP.
	MinorVersion = 3
	// OverdueWritesMinorVersion is the first in which a shard with an overdue flush does not count as caught up.
	OverdueWritesMinorVersion = 3
	// TimelinesMinorVersion is the first that has FrameTimelines, and timelines in conditions and cursors.
	TimelinesMinorVersion = 2
	// HeaderBytes is the size of a frame without its payload.
	HeaderBytes = 5
	// MaxPayloadBytes fits the largest write or page, with all its names.
	MaxPayloadBytes = 8 << 20
	// MaxReplyBodyBytes leaves space for a reply's call ID, code and checksum.
	MaxReplyBodyBytes = MaxPayloadBytes - 8 - 1 - ChecksumBytes
	// MaxHandshakeBytes bounds what an unauthenticated connection can make a node buffer.
	MaxHandshakeBytes = 8 << 10
)

// FrameType selects the meaning of a frame's payload.
type FrameType uint8

const (
	// FrameHello carries a Hello as JSON.
	FrameHello FrameType = iota + 1
	// FrameWelcome carries a Welcome as JSON.
	FrameWelcome
	// FrameWrite carries a call ID and an encoded write. The reply's body is a record.Position.
	FrameWrite
	// FrameQuery carries a call ID and an encoded query. The reply's body is a record.Page.
	FrameQuery
	// FrameRoutes carries only a call ID. The reply's body is Routes.
	FrameRoutes
	// FrameAdmin carries a call ID and a status.Request as JSON. The reply's body is JSON.
	FrameAdmin
	// FrameReply carries a call ID, a record.Code, and the body or the error.
	FrameReply
	// FrameMapVersion carries an 8-byte version. A node sends it to a new client, and to all when it
	// adopts a map that changes an owner or a node, before any reply that the change causes.
	FrameMapVersion
	// FrameCancel carries the call ID of a query or change request whose caller has left. It has no
	// reply of its own, and the call may get none.
	FrameCancel
	// FrameChanges carries a call ID and a change.Request. The reply's body is a change.Reply.
	FrameChanges
	// FrameTiming carries a call ID and a Timing. It directly precedes the reply to a call whose ID has TimedCallFlag.
	FrameTiming
	// FrameCredit carries a u64. A client sends writes and queries while their total cost on the connection is lower.
	FrameCredit
	// FrameSubscribe carries a call ID, and the MapVersion and Digest of the client's Routes. The reply's body
	// is an update of them. A FrameRouteUpdate follows each change, until the call is canceled.
	FrameSubscribe
	// FrameRouteUpdate carries the difference from the routes that the connection was last sent.
	FrameRouteUpdate
	// FramePing carries only a call ID. The reply's body is empty.
	FramePing
	// FrameTimelines carries the record.Timelines of all later replies on the connection, which begins with none.
	FrameTimelines
	// FramePull carries a call ID and a standby's pull.Request. The reply's body is a pull.Reply.
	FramePull
	// FrameHTTP carries a call ID and an HTTPRequest. The reply's body is an HTTPPart.
	FrameHTTP
	// FramePeerBase is the first of the types that only peers may send.
	FramePeerBase FrameType = 32
)

// BeginFrame appends a frame header. The caller appends the payload and calls EndFrame with the
// length that dst had before.
func BeginFrame(dst []byte, frameType FrameType) []byte {
	return append(dst, 0, 0, 0, 0, byte(frameType))
}

// EndFrame sets the payload size of the frame that begins at dst[start].
func EndFrame(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-HeaderBytes))
	return dst
}

// ParseHeader decodes the first HeaderBytes of data.
func ParseHeader(data []byte, maxPayloadBytes int) (frameType FrameType, payloadBytes int, err error) {
	size := binary.LittleEndian.Uint32(data)
	if data[headerCheckOffset] != 0 && VerifyHeader(data) == nil {
		size &= 1<<(8*headerCheckOffset) - 1
	}
	if uint64(size) > uint64(maxPayloadBytes) {
		return 0, 0, fmt.Errorf("frame payload has %d bytes, the limit is %d", size, maxPayloadBytes)
	}
	return FrameType(data[4]), int(size), nil
}

// BeginRequest appends a frame header and a call ID.
func BeginRequest(dst []byte, frameType FrameType, callID uint64) []byte {
	return codec.AppendUint64(BeginFrame(dst, frameType), callID)
}

// AppendReply appends a successful reply frame.
func AppendReply(dst []byte, callID uint64, body []byte) []byte {
	start := len(dst)
	dst = append(BeginRequest(dst, FrameReply, callID), byte(record.CodeOK))
	return EndFrame(append(dst, body...), start)
}

const (
	// CauseCallFlag in a call ID asks for the Cause and RetryAfter of a refusal.
	CauseCallFlag uint64 = 1 << 62
	// StaleCallFlag in a call ID lets a standby answer a query.
	StaleCallFlag uint64 = 1 << 61
	// causeCodeFlag in a reply's code says that those two replace the operation index.
	causeCodeFlag = 0x80
)

// AppendErrorReply appends a failed reply frame.
func AppendErrorReply(dst []byte, callID uint64, failure *record.Error) []byte {
	start := len(dst)
	dst = append(BeginRequest(dst, FrameReply, callID), byte(failure.Code))
	if callID&CauseCallFlag != 0 && failure.Cause != record.CauseNone {
		dst[len(dst)-1] |= causeCodeFlag
		dst = codec.AppendUint32(append(dst, byte(failure.Cause)), uint32(max(failure.RetryAfter.Milliseconds(), 0)))
	} else {
		dst = codec.AppendUint32(dst, uint32(int32(failure.OperationIndex)))
	}
	return EndFrame(append(dst, failure.Message...), start)
}

// Reply is a decoded FrameReply. Body aliases the payload.
type Reply struct {
	CallID  uint64
	Body    []byte
	Failure *record.Error
}

// ParseReply decodes the payload of a FrameReply.
func ParseReply(payload []byte) (Reply, error) {
	d := codec.NewDecoder(payload)
	reply := Reply{CallID: d.ReadUint64()}
	code := d.ReadUint8()
	if record.Code(code) == record.CodeOK {
		reply.Body = d.ReadRest()
		return reply, d.Finish()
	}
	reply.Failure = &record.Error{Code: record.Code(code), OperationIndex: record.NoOperation}
	if reply.CallID&CauseCallFlag != 0 && code&causeCodeFlag != 0 {
		reply.Failure.Code &^= causeCodeFlag
		reply.Failure.Cause = record.Cause(d.ReadUint8())
		reply.Failure.RetryAfter = time.Duration(d.ReadUint32()) * time.Millisecond
		if reply.Failure.Code == record.CodeOK || reply.Failure.Cause == record.CauseNone {
			d.Fail()
		}
	} else {
		reply.Failure.OperationIndex = int(int32(d.ReadUint32()))
	}
	reply.Failure.Message = string(d.ReadRest())
	return reply, d.Finish()
}

// Hello opens a connection.
type Hello struct {
	ProtocolVersion int    `json:"protocol_version"`
	Token           string `json:"token,omitempty"`
	// MinorVersion is sent by a client.
	MinorVersion int `json:"minor_version,omitempty"`
	// HasChecksums is sent by a client without TLS. See Welcome.
	HasChecksums bool `json:"checksums,omitempty"`
	// IsOperator asks for one of the connections that a node reserves beyond its limit on clients.
	IsOperator bool `json:"operator,omitempty"`
	// ClusterID is required from a peer. A node refuses a client that sends another one than its own.
	ClusterID string `json:"cluster_id,omitempty"`
	// Incarnation is nonzero exactly when the dialer is a peer.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Target is the incarnation that a peer means to reach. Another one only introduces itself.
	Target uint64 `json:"target,omitempty"`
	// PeerProtocolVersion is sent by a peer. See GetPeerProtocolVersion.
	PeerProtocolVersion int `json:"peer_protocol_version,omitempty"`
}

// Welcome answers Hello. After a refusal the node closes the connection.
type Welcome struct {
	// HTTPURL is the base of the node's HTTP API, or empty if other machines cannot reach that.
	HTTPURL string `json:"http_url,omitempty"`

	Code        record.Code `json:"code,omitempty"`
	Message     string      `json:"message,omitempty"`
	ClusterID   string      `json:"cluster_id,omitempty"`
	NodeID      string      `json:"node_id,omitempty"`
	Incarnation uint64      `json:"incarnation,omitempty"`
	// SourceClusterID, IsStandby and IsStopped are as in Cluster. A peer gets no IsStopped.
	SourceClusterID string `json:"source_cluster_id,omitempty"`
	IsStandby       bool   `json:"standby,omitempty"`
	IsStopped       bool   `json:"stopped,omitempty"`
	// MinorVersion is that of a client's connection.
	MinorVersion int `json:"minor_version,omitempty"`
	// HasChecksums accepts that of a Hello: all later frames, in both directions, end with a checksum.
	HasChecksums bool `json:"checksums,omitempty"`
	// PeerProtocolVersion is sent to a peer of the same cluster, also with a refusal.
	PeerProtocolVersion int `json:"peer_protocol_version,omitempty"`
	// IsUnregistered marks the refusal of a peer whose registration is not in the node's bucket.
	IsUnregistered bool `json:"unregistered,omitempty"`
}

// TunnelProtocol is the value of Upgrade with which a node's HTTP API relays a connection to a binary port.
const TunnelProtocol = "qshard"

// WriteHandshake sends a Hello or a Welcome.
func WriteHandshake(w io.Writer, frameType FrameType, message any) error {
	payload, err := json.Marshal(message)
	if err != nil {
		return err
	}
	_, err = w.Write(EndFrame(append(BeginFrame(nil, frameType), addChecksumMember(payload)...), 0))
	return err
}

// ReadHandshake receives a Hello or a Welcome, and reads nothing beyond it.
func ReadHandshake(r io.Reader, expectedType FrameType, message any) error {
	header := make([]byte, HeaderBytes)
	if _, err := io.ReadFull(r, header); err != nil {
		return err
	}
	frameType, size, err := ParseHeader(header, MaxHandshakeBytes)
	if err != nil || frameType != expectedType {
		return errors.New("the other side does not speak the qshard protocol, or only one side uses TLS")
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(r, payload); err != nil {
		return err
	}
	if err := verifyChecksumMember(payload); err != nil {
		return err
	}
	return json.Unmarshal(payload, message)
}

// PerformHandshake performs the dialer's half of the handshake. A refusal is a *record.Error.
func PerformHandshake(connection io.ReadWriter, hello Hello) (Welcome, error) {
	hello.ProtocolVersion = ProtocolVersion
	if err := WriteHandshake(connection, FrameHello, hello); err != nil {
		return Welcome{}, err
	}
	var welcome Welcome
	if err := ReadHandshake(connection, FrameWelcome, &welcome); err != nil {
		return Welcome{}, err
	}
	if welcome.Code != record.CodeOK {
		return welcome, record.Errorf(welcome.Code, "%s", welcome.Message)
	}
	return welcome, nil
}
