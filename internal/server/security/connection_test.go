package security_test

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// dial connects to address, with TLS unless clientTLS is nil. It repeats a handshake that the node has timed out.
func dial(t *testing.T, address string, clientTLS *tls.Config) (connection net.Conn) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		socket, err := net.Dial("tcp", address)
		requireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		requireNoError(t, socket.SetDeadline(time.Now().Add(clustertest.Timeout)))
		connection = socket
		if clientTLS == nil {
			return nil
		}
		secured := tls.Client(socket, clientTLS)
		connection = secured
		return secured.Handshake()
	})
	return connection
}

// performHandshake repeats the handshake until the node accepts or refuses hello.
func (c *securedCluster) performHandshake(
	t *testing.T, nodeIndex int, hello wire.Hello,
) (connection net.Conn, welcome wire.Welcome) {
	t.Helper()
	clustertest.WaitUntil(t, func() (err error) {
		connection = dial(t, c.Nodes[nodeIndex].Address, c.clientTLS)
		welcome, err = wire.PerformHandshake(connection, hello)
		if welcome.Code != record.CodeOK {
			return nil
		}
		return err
	})
	return connection, welcome
}

func (c *securedCluster) dialAsClient(t *testing.T, nodeIndex int, credential string) (net.Conn, wire.Welcome) {
	t.Helper()
	connection, welcome := c.performHandshake(t, nodeIndex, wire.Hello{Token: c.tokens[credential]})
	if welcome.Code != record.CodeOK {
		t.Fatalf("the %s token got %+v", credential, welcome)
	}
	return connection, welcome
}

func (c *securedCluster) getHTTPAddress() string {
	return strings.TrimPrefix(c.Nodes[0].HTTPURL, "https://")
}

func send(t *testing.T, connection net.Conn, data []byte) {
	t.Helper()
	requireNoError(t, getError(connection.Write(data)))
}

// requireClosed waits until the node closes or resets connection.
func requireClosed(t *testing.T, connection net.Conn, description string) {
	t.Helper()
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the node kept the connection open after %s", description)
	}
}

// checkPeerHandshake claims the identity of a real node, which any client can learn.
func (c *securedCluster) checkPeerHandshake(t *testing.T) {
	_, identity := c.dialAsClient(t, 1, "monitor")
	if identity.Incarnation == 0 {
		t.Fatal("the Welcome has no incarnation to claim")
	}
	for credential, token := range c.tokens {
		connection, welcome := c.performHandshake(t, 0, wire.Hello{
			Token: token, ClusterID: identity.ClusterID, Incarnation: identity.Incarnation,
		})
		if welcome.Code != record.CodePermissionDenied && welcome.Code != record.CodeUnauthenticated {
			t.Fatalf("a peer's Hello with the %s token got %+v", credential, welcome)
		}
		requireClosed(t, connection, "a refused Hello")
	}
}

func (c *securedCluster) checkPeerFrames(t *testing.T) {
	for _, credential := range strings.Fields(everyone) {
		for frameType := wire.FramePeerBase; frameType < 2*wire.FramePeerBase; frameType++ {
			connection, _ := c.dialAsClient(t, 0, credential)
			send(t, connection, wire.EndFrame(wire.BeginRequest(nil, frameType, 1), 0))
			requireClosed(t, connection, "a peer frame from a client")
		}
	}
}

func (c *securedCluster) checkPlaintext(t *testing.T) {
	if _, err := wire.PerformHandshake(dial(t, c.Nodes[0].Address, nil),
		wire.Hello{Token: c.tokens["read"]}); err == nil {
		t.Error("the binary port accepted a plaintext Hello")
	}
	request, err := http.NewRequestWithContext(t.Context(),
		http.MethodGet, "http://"+c.getHTTPAddress()+"/v1/status", nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.tokens["read"])
	if statusCode, _ := performRoundTrip(t, nil, request); statusCode != http.StatusBadRequest {
		t.Errorf("plaintext HTTP: status %d", statusCode)
	}
}

func (c *securedCluster) checkOversizedInput(t *testing.T) {
	encodeHeader := func(frameType wire.FrameType, payloadBytes uint32) []byte {
		return append(binary.LittleEndian.AppendUint32(nil, payloadBytes), byte(frameType))
	}
	// The padding is valid JSON, so a node without the limit would welcome this Hello.
	hello, err := json.Marshal(wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: c.tokens["read"]})
	requireNoError(t, err)
	hello = append(hello, strings.Repeat(" ", wire.MaxHandshakeBytes)...)
	connection := dial(t, c.Nodes[0].Address, c.clientTLS)
	// The node may close the connection after the header, while the rest is being written.
	_, err = connection.Write(append(encodeHeader(wire.FrameHello, uint32(len(hello))), hello...))
	if !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		requireNoError(t, err)
	}
	var welcome wire.Welcome
	if wire.ReadHandshake(connection, wire.FrameWelcome, &welcome) == nil && welcome.Code == record.CodeOK {
		t.Error("an oversized Hello was welcomed")
	}
	for _, payloadBytes := range []uint32{wire.MaxPayloadBytes + 1, math.MaxUint32} {
		connection, _ := c.dialAsClient(t, 0, "write")
		send(t, connection, encodeHeader(wire.FrameWrite, payloadBytes))
		requireClosed(t, connection, "the header of an oversized frame")
	}
	statusCode, _ := c.sendRequest(t, "missing", http.MethodGet, "/healthz?"+strings.Repeat("x", 48<<10), "")
	if statusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("an oversized HTTP header: status %d", statusCode)
	}
}

// checkSilentConnections opens all connections first, so that their timeouts run concurrently.
func (c *securedCluster) checkSilentConnections(t *testing.T) {
	connections := map[string]net.Conn{}
	for port, address := range map[string]string{"binary": c.Nodes[0].Address, "HTTP": c.getHTTPAddress()} {
		connections["no TLS handshake on the "+port+" port"] = dial(t, address, nil)
		connections["silence after TLS on the "+port+" port"] = dial(t, address, c.clientTLS)
		partial := dial(t, address, c.clientTLS)
		send(t, partial, []byte("GET"))
		connections["a partial header on the "+port+" port"] = partial
	}
	requireNoError(t, getError(c.newClient(t, "write").Put(clustertest.NewContext(t), "target", "c", "k", nil)))
	for description, connection := range connections {
		requireClosed(t, connection, description)
	}
}
