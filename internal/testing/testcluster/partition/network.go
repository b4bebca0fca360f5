// Package partition cuts or slows the links between local nodes. Each node advertises the address of a TCP
// proxy, which learns from the handshake who has dialed it.
//
// A cut link stops carrying bytes and closes nothing, as when packets are dropped, and delivers the
// held bytes when it heals, as TCP's retransmission would.
package partition

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// Clients is the party of every dialer that is not a known node. Other parties are node indexes.
const Clients = -1

const copyBufferBytes = 64 << 10

// Rule reports whether a fault applies to the bytes from one party to another.
type Rule func(from, to int) bool

// Isolate returns the rule that cuts, both ways, the links between members and all other parties.
func Isolate(members ...int) Rule {
	return func(from, to int) bool { return slices.Contains(members, from) != slices.Contains(members, to) }
}

type activeRule struct {
	isCut Rule
	// replaced is closed when another rule takes over.
	replaced chan struct{}
}

// Network is a set of proxies. It is safe for concurrent use.
type Network struct {
	listeners     []net.Listener
	firstNodePort int
	// parties maps an incarnation to its node's index.
	parties    sync.Map
	rule       atomic.Pointer[activeRule]
	filter     atomic.Pointer[FrameFilter]
	throttle   atomic.Pointer[throttle]
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Listen opens a proxy on a free loopback port for each node. The nodes listen on consecutive ports.
func Listen(firstNodePort, nodeCount int) (*Network, error) {
	n := &Network{firstNodePort: firstNodePort}
	n.lifetime, n.cancel = context.WithCancel(context.Background())
	n.SetRule(nil)
	for node := range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			n.Close()
			return nil, err
		}
		n.listeners = append(n.listeners, listener)
		n.goroutines.Go(func() {
			for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
				n.goroutines.Go(func() { n.relayConnection(dialer, node) })
			}
		})
	}
	return n, nil
}

// GetProxyAddress returns the address that a node must advertise.
func (n *Network) GetProxyAddress(node int) string { return n.listeners[node].Addr().String() }

// GetListenAddress returns the address on which a node must listen.
func (n *Network) GetListenAddress(node int) string {
	return fmt.Sprint("127.0.0.1:", n.firstNodePort+node)
}

// Identify assigns an incarnation to a node. The proxies also learn this from each Welcome.
func (n *Network) Identify(incarnation uint64, node int) {
	if incarnation != 0 {
		n.parties.Store(incarnation, node)
	}
}

// SetRule replaces the rule in force. Nil ends every cut.
func (n *Network) SetRule(isCut Rule) {
	if previous := n.rule.Swap(&activeRule{isCut, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// Close ends all connections and waits for their goroutines.
func (n *Network) Close() {
	n.cancel()
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.goroutines.Wait()
}

// link is one direction of a connection.
type link struct {
	network     *Network
	incarnation uint64
	node        int
	isInbound   bool
}

func (l link) getParties() (from, to int) {
	dialer := Clients
	if party, ok := l.network.parties.Load(l.incarnation); ok {
		dialer = party.(int)
	}
	if l.isInbound {
		return dialer, l.node
	}
	return l.node, dialer
}

// waitUntilOpen returns false if the network closes first.
func (l link) waitUntilOpen() bool {
	for {
		rule := l.network.rule.Load()
		if rule.isCut == nil || !rule.isCut(l.getParties()) {
			return true
		}
		select {
		case <-rule.replaced:
		case <-l.network.lifetime.Done():
			return false
		}
	}
}

// copyBytes also holds back the end of the stream, so a cut link does not reveal a death.
func (l link) copyBytes(destination io.Writer, source io.Reader) {
	if filter := l.network.filter.Load(); filter != nil && l.incarnation != 0 {
		destination = &frameWriter{link: l, filter: filter, destination: destination}
	}
	buffer := make([]byte, copyBufferBytes)
	for {
		byteCount, readErr := source.Read(buffer)
		if !l.waitUntilOpen() {
			return
		}
		if err := l.writeThrottled(destination, buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *Network) relayConnection(dialer net.Conn, node int) {
	defer dialer.Close()
	defer context.AfterFunc(n.lifetime, func() { dialer.Close() })()
	var hello wire.Hello
	var helloBytes bytes.Buffer
	if wire.ReadHandshake(io.TeeReader(dialer, &helloBytes), wire.FrameHello, &hello) != nil {
		return
	}
	inbound, outbound := link{n, hello.Incarnation, node, true}, link{n, hello.Incarnation, node, false}
	if !inbound.waitUntilOpen() {
		return
	}
	listener, err := net.Dial("tcp", n.GetListenAddress(node))
	if err != nil {
		outbound.waitUntilOpen()
		return
	}
	defer listener.Close()
	defer context.AfterFunc(n.lifetime, func() { listener.Close() })()
	n.goroutines.Go(func() {
		inbound.copyBytes(listener, io.MultiReader(&helloBytes, dialer))
		listener.Close()
	})
	var welcome wire.Welcome
	var welcomeBytes bytes.Buffer
	if wire.ReadHandshake(io.TeeReader(listener, &welcomeBytes), wire.FrameWelcome, &welcome) == nil {
		n.Identify(welcome.Incarnation, node)
	}
	outbound.copyBytes(dialer, io.MultiReader(&welcomeBytes, listener))
}
