package partition

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns both ends of a connection to node 0 that has completed its handshake.
func connect(t *testing.T, network *Network, node net.Listener, incarnation uint64) (dialer, acceptor net.Conn) {
	t.Helper()
	dialer, err := net.Dial("tcp", network.GetProxyAddress(0))
	requireNoError(t, err)
	requireNoError(t, wire.WriteHandshake(dialer, wire.FrameHello, wire.Hello{Incarnation: incarnation}))
	acceptor, err = node.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = dialer.Close(), acceptor.Close() })
	requireNoError(t, wire.ReadHandshake(acceptor, wire.FrameHello, &wire.Hello{}))
	requireNoError(t, wire.WriteHandshake(acceptor, wire.FrameWelcome, wire.Welcome{}))
	requireNoError(t, wire.ReadHandshake(dialer, wire.FrameWelcome, &wire.Welcome{}))
	return dialer, acceptor
}

func receiveByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := io.ReadFull(connection, make([]byte, 1))
	return err
}

// startNetwork returns the listener of node 0, in a network where incarnation 77 is node 1.
func startNetwork(t *testing.T) (*Network, net.Listener) {
	t.Helper()
	node, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { node.Close() })
	network, err := Listen(node.Addr().(*net.TCPAddr).Port, 1)
	requireNoError(t, err)
	t.Cleanup(network.Close)
	network.Identify(77, 1)
	return network, node
}

func TestOneWayCutHoldsBytesUntilHealed(t *testing.T) {
	network, node := startNetwork(t)
	peer, peerAcceptor := connect(t, network, node, 77)
	client, clientAcceptor := connect(t, network, node, 0)

	network.SetRule(func(from, to int) bool { return from == 1 && to == 0 })
	for _, sender := range []net.Conn{peer, peerAcceptor, client} {
		_, err := sender.Write([]byte{1})
		requireNoError(t, err)
	}
	requireNoError(t, receiveByte(peer, time.Minute))
	requireNoError(t, receiveByte(clientAcceptor, time.Minute))
	if err := receiveByte(peerAcceptor, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("reading from the cut link gave %v, expected a timeout", err)
	}
	network.SetRule(nil)
	requireNoError(t, receiveByte(peerAcceptor, time.Minute))
}
