package wire_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func encodeReply(dst []byte, reply wire.Reply) []byte {
	if reply.Failure != nil {
		return wire.AppendErrorReply(dst, reply.CallID, reply.Failure)
	}
	return wire.AppendReply(dst, reply.CallID, reply.Body)
}

func expectReplyRoundTrip(t rapid.TB, reply wire.Reply) {
	const prefix = "earlier frames"
	frame := encodeReply([]byte(prefix), reply)[len(prefix):]
	frameType, payloadBytes, err := wire.ParseHeader(frame, wire.MaxPayloadBytes)
	if err != nil || frameType != wire.FrameReply || payloadBytes != len(frame)-wire.HeaderBytes {
		t.Fatalf("the header of %x gave type %d, size %d and error %v", frame, frameType, payloadBytes, err)
	}
	parsed, err := wire.ParseReply(frame[wire.HeaderBytes:])
	if err != nil || parsed.CallID != reply.CallID || !bytes.Equal(parsed.Body, reply.Body) ||
		!reflect.DeepEqual(parsed.Failure, reply.Failure) {
		t.Fatalf("reply is %+v with error %v, expected %+v", parsed, err, reply)
	}
}

func TestReplyRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		callID := rapid.Uint64().Draw(t, "callID")
		expectReplyRoundTrip(t, wire.Reply{CallID: callID, Body: rapid.SliceOf(rapid.Byte()).Draw(t, "body")})
		expectReplyRoundTrip(t, wire.Reply{CallID: callID, Failure: &record.Error{
			Code: record.Code(rapid.IntRange(1, 127).Draw(t, "code")), Message: rapid.String().Draw(t, "message"),
			OperationIndex: rapid.IntRange(record.NoOperation, record.MaxOperationCount).Draw(t, "operationIndex"),
		}})
		retryAfter := time.Duration(rapid.Uint32().Draw(t, "retryAfterMs")) * time.Millisecond
		refusal := record.NewRefusal(record.CodeUnavailable, record.CauseShard, retryAfter, "recovering")
		expectReplyRoundTrip(t, wire.Reply{CallID: callID | wire.CauseCallFlag, Failure: refusal})
		callID &^= wire.CauseCallFlag
		plain := record.Errorf(refusal.Code, "recovering")
		if !bytes.Equal(wire.AppendErrorReply(nil, callID, refusal), wire.AppendErrorReply(nil, callID, plain)) {
			t.Fatal("a call without CauseCallFlag was sent a cause")
		}
	})
}

func TestPayloadLimit(t *testing.T) {
	frame := wire.EndFrame(append(wire.BeginFrame(nil, wire.FrameWrite), "1234"...), 0)
	for limit, isValid := range map[int]bool{3: false, 4: true} {
		if _, _, err := wire.ParseHeader(frame, limit); (err == nil) != isValid {
			t.Errorf("4 bytes with limit %d gave error %v", limit, err)
		}
	}
	const operationOverheadBytes = 32
	namesBytes := record.MaxPageLimit * (record.MaxCollectionBytes + record.MaxKeyBytes + operationOverheadBytes)
	largest := record.MaxAccountBytes + max(namesBytes+record.MaxPageBytes+record.MaxValueBytes,
		record.MaxWriteBytes+record.MaxOperationCount*operationOverheadBytes)
	if largest > wire.MaxPayloadBytes {
		t.Errorf("a write or page can have %d bytes, which is over MaxPayloadBytes", largest)
	}
}

func TestGreet(t *testing.T) {
	performHandshake := func(
		received string,
	) (sent *bytes.Buffer, unread *strings.Reader, welcome wire.Welcome, err error) {
		sent, unread = new(bytes.Buffer), strings.NewReader(received)
		welcome, err = wire.PerformHandshake(struct {
			io.Reader
			io.Writer
		}{unread, sent}, wire.Hello{Token: "secret"})
		return sent, unread, welcome, err
	}
	encode := func(welcome wire.Welcome) string {
		var frame strings.Builder
		if err := wire.WriteHandshake(&frame, wire.FrameWelcome, welcome); err != nil {
			t.Fatal(err)
		}
		return frame.String()
	}

	sent, unread, welcome, err := performHandshake(encode(wire.Welcome{NodeID: "n1"}) + "next")
	if err != nil || welcome.NodeID != "n1" || unread.Len() != len("next") {
		t.Errorf("welcome is %+v with error %v and %d unread bytes", welcome, err, unread.Len())
	}
	var hello wire.Hello
	if err := wire.ReadHandshake(sent, wire.FrameHello, &hello); err != nil ||
		hello != (wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: "secret"}) {
		t.Errorf("hello is %+v with error %v", hello, err)
	}
	if _, _, _, err := performHandshake(encode(wire.Welcome{Code: record.CodeUnauthenticated})); !errors.Is(err,
		record.Errorf(record.CodeUnauthenticated, "")) {
		t.Errorf("a refusal gave error %v", err)
	}
	for _, received := range []string{
		"HTTP/1.1 400 Bad Request\r\n", encode(wire.Welcome{Message: strings.Repeat("a", wire.MaxHandshakeBytes)}),
	} {
		if _, _, _, err := performHandshake(received); err == nil || !strings.Contains(err.Error(), "qshard protocol") {
			t.Errorf("%.20q gave error %v", received, err)
		}
	}
}

func TestFlippedBitChangesNoWelcome(t *testing.T) {
	sent := wire.Welcome{ClusterID: "0123abcd", Incarnation: 7, MinorVersion: 1, HasChecksums: true}
	var frame bytes.Buffer
	if err := wire.WriteHandshake(&frame, wire.FrameWelcome, sent); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * frame.Len() {
		damaged := bytes.Clone(frame.Bytes())
		damaged[bit/8] ^= 1 << (bit % 8)
		var received wire.Welcome
		if wire.ReadHandshake(bytes.NewReader(damaged), wire.FrameWelcome, &received) == nil && received != sent {
			t.Fatalf("%q was accepted as %+v", damaged, received)
		}
	}
}

var exampleRoutes = wire.Routes{
	MapVersion: 7, Nodes: []wire.RouteNode{{ID: "n0", Address: "a:1"}, {ID: "n1", Address: "b:2"}},
	Controller: wire.NoNode, Owners: []int{1, wire.NoNode, 0},
}

func TestRoutes(t *testing.T) {
	parsed, err := wire.ParseRoutes(wire.AppendRoutes(nil, &exampleRoutes))
	if err != nil || !reflect.DeepEqual(*parsed, exampleRoutes) {
		t.Errorf("routes are %+v with error %v, expected %+v", parsed, err, exampleRoutes)
	}
	for _, routes := range []wire.Routes{
		{Nodes: exampleRoutes.Nodes},
		{Nodes: exampleRoutes.Nodes, Owners: []int{2}},
		{Nodes: exampleRoutes.Nodes, Owners: []int{0}, Controller: 2},
	} {
		if _, err := wire.ParseRoutes(wire.AppendRoutes(nil, &routes)); err == nil {
			t.Errorf("routes %+v were accepted", routes)
		}
	}
}

func FuzzParseRoutes(f *testing.F) {
	f.Add(wire.AppendRoutes(nil, &exampleRoutes))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if routes, err := wire.ParseRoutes(encoded); err == nil {
			for _, index := range append(routes.Owners, routes.Controller) {
				if index < wire.NoNode || index >= len(routes.Nodes) {
					t.Fatalf("node index %d is outside %d nodes", index, len(routes.Nodes))
				}
			}
		}
	})
}

func FuzzParseReply(f *testing.F) {
	f.Add(wire.AppendReply(nil, 1, []byte("body"))[wire.HeaderBytes:])
	f.Add(wire.AppendErrorReply(nil, 1, record.NewConditionError(3))[wire.HeaderBytes:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if reply, err := wire.ParseReply(payload); err == nil {
			expectReplyRoundTrip(t, reply)
		}
	})
}

func FuzzReadHandshake(f *testing.F) {
	f.Add(wire.EndFrame(append(wire.BeginFrame(nil, wire.FrameHello), `{"protocol_version":1}`...), 0))
	f.Fuzz(func(t *testing.T, received []byte) {
		reader := bytes.NewReader(received)
		_ = wire.ReadHandshake(reader, wire.FrameHello, new(wire.Hello))
		if readBytes := len(received) - reader.Len(); readBytes > wire.HeaderBytes+wire.MaxHandshakeBytes {
			t.Errorf("the handshake read %d bytes", readBytes)
		}
	})
}
