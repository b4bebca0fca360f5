package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/bucketguard"
)

const (
	// dialTimeout is that of a real node.
	dialTimeout = 1500 * time.Millisecond
	// maxRetransmissionDelay is how long a stalled connection may take to notice a healed partition.
	maxRetransmissionDelay = time.Second
)

type network struct {
	// listeners has the newest process at each address, which may have ended.
	listeners map[string]*Process
	// stalled has the pumps of the connections that wait for a partition to heal or a process to resume.
	stalled    []func()
	freeChunks [][]byte
	// bytesPerSecond has the links that are throttled.
	bytesPerSecond map[[2]*Node]int
	// undialable, unless nil, is behind a firewall that passes only the connections which it dials.
	undialable *Node
}

// socketPair holds the connections to one peer and selects among them, as a real node does.
type socketPair struct{ inbound, outbound, active *socket }

// Partition blocks traffic until it is healed. Connections stall and dials time out.
type Partition struct {
	cluster *Cluster
	links   [][2]*Node
}

// Partition blocks all traffic between the two sides.
func (c *Cluster) Partition(side, otherSide []*Node) *Partition {
	return c.blockLinks(append(listLinks(side, otherSide), listLinks(otherSide, side)...))
}

// PartitionOneWay blocks what senders send to receivers.
func (c *Cluster) PartitionOneWay(senders, receivers []*Node) *Partition {
	return c.blockLinks(listLinks(senders, receivers))
}

// Isolate blocks all traffic between nodes and the rest of the cluster.
func (c *Cluster) Isolate(nodes ...*Node) *Partition {
	return c.Partition(nodes, c.listOtherNodes(nodes))
}

func (c *Cluster) listOtherNodes(excluded []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(excluded, n) })
}

func listLinks(senders, receivers []*Node) (links [][2]*Node) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				links = append(links, [2]*Node{sender, receiver})
			}
		}
	}
	return links
}

func (c *Cluster) blockLinks(links [][2]*Node) *Partition {
	for _, link := range links {
		link[0].blockCounts[link[1].index]++
	}
	c.tracef("partition blocks %v", links)
	return &Partition{c, links}
}

// Heal ends the partition.
func (p *Partition) Heal() {
	if p.links == nil {
		return
	}
	p.cluster.tracef("partition heals %v", p.links)
	for _, link := range p.links {
		link[0].blockCounts[link[1].index]--
	}
	p.links = nil
	p.cluster.resumeSockets(p.cluster.drawSkewedDuration(maxRetransmissionDelay))
}

// Throttle limits each connection from senders to receivers to bytesPerSecond, until restore is called.
func (c *Cluster) Throttle(senders, receivers []*Node, bytesPerSecond int) (restore func()) {
	links := listLinks(senders, receivers)
	c.tracef("%v carry %d bytes a second", links, bytesPerSecond)
	if c.network.bytesPerSecond == nil {
		c.network.bytesPerSecond = map[[2]*Node]int{}
	}
	for _, link := range links {
		c.network.bytesPerSecond[link] = bytesPerSecond
	}
	return func() {
		for _, link := range links {
			delete(c.network.bytesPerSecond, link)
		}
		for _, p := range c.processes {
			for _, s := range p.sockets {
				s.cancelThrottling()
				// A closed socket leaves its process's list while its queue is still in flight.
				s.remote.cancelThrottling()
			}
		}
	}
}

// reserveBandwidth returns how long a throttled link takes to carry its queue and sizeBytes more.
func (c *Cluster) reserveBandwidth(s *socket, sizeBytes int) time.Duration {
	bytesPerSecond := c.network.bytesPerSecond[[2]*Node{s.process.Node, s.remote.process.Node}]
	if bytesPerSecond == 0 {
		return 0
	}
	s.busyUntil = max(s.busyUntil, c.now) + time.Duration(sizeBytes)*time.Second/time.Duration(bytesPerSecond)
	return s.busyUntil - c.now
}

// String returns the node's ID.
func (n *Node) String() string { return n.ID }

// canReach reports whether packets pass from n to other. A nil node is outside every partition.
func (n *Node) canReach(other *Node) bool {
	return n == nil || other == nil || n.blockCounts[other.index] == 0
}

func (c *Cluster) drawNetworkDelay() time.Duration {
	if c.drawChance(c.Settings.DelaySpikeRatio) {
		return c.drawSkewedDuration(100 * time.Millisecond)
	}
	return c.drawDuration(c.Settings.NetworkDelay/4, c.Settings.NetworkDelay)
}

func (c *Cluster) resumeSockets(maxDelay time.Duration) {
	for _, pump := range c.network.stalled {
		c.After(c.drawDuration(0, maxDelay), pump)
	}
	c.network.stalled = c.network.stalled[:0]
}

// listen gives p its address. The machine now resets the connections of a silent predecessor.
func (c *Cluster) listen(p *Process) {
	if previous := c.network.listeners[p.address]; previous != nil {
		previous.closeSockets()
	}
	c.network.listeners[p.address] = p
}

// ResetConnections breaks the process's connections, which loses a suffix of what is in flight.
func (p *Process) ResetConnections() {
	p.cluster.tracef("%v has its connections reset", p)
	p.resetClients()
	for _, s := range p.sockets {
		for _, end := range []*socket{s, s.remote} {
			end.loseSuffix()
			end.sendEOF()
		}
	}
}

// dialer implements peer.Network for one process.
type dialer struct{ *Process }

func (d dialer) Dial(peer clustermap.Incarnation, address string) {
	c := d.cluster
	deadline := c.now + dialTimeout
	finish := func(isRefused bool, replacement clustermap.Incarnation) {
		d.post(c.drawNetworkDelay(), func() { d.Core.HandleDialResult(peer, isRefused, replacement) })
	}
	var attempt func()
	isAccepted := false
	attempt = func() {
		target := c.network.listeners[address]
		isReachable := d.Node.canDial(target.Node)
		if isReachable && !target.isEnded && !isAccepted {
			isAccepted = true
			d.post(0, func() { d.Core.HandleDialAccepted(peer) })
		}
		switch {
		case d.isEnded:
		case isReachable && target.isEnded && !target.isSilent:
			finish(true, 0)
		case isReachable && target.isServing() && target.Incarnation != peer:
			finish(false, target.Incarnation)
		case isReachable && target.isServing():
			d.verifyAndConnect(target, deadline)
		case c.now >= deadline:
			finish(false, 0)
		case isReachable && !target.isEnded:
			// The kernel has accepted the connection, and the process will answer when it runs.
			c.After(min(dialTimeout/10, deadline-c.now), attempt)
		default:
			c.After(min(maxRetransmissionDelay, deadline-c.now), attempt)
		}
	}
	c.After(c.drawNetworkDelay(), attempt)
}

// verifyAndConnect connects once target has found that the dialer shares its bucket, as a real handshake does.
func (d dialer) verifyAndConnect(target *Process, deadline time.Duration) {
	c, isFinished := d.cluster, false
	finish := func(err error) {
		if isFinished || d.isEnded {
			return
		}
		isFinished = true
		if err == nil && target.isServing() {
			d.connect(target)
			return
		}
		d.post(c.drawNetworkDelay(), func() {
			isRefused := errors.Is(err, clustermap.ErrUnregistered)
			d.Core.HandleDialResult(target.Incarnation, isRefused, 0)
			if isRefused {
				d.Core.HandleIncompatiblePeer(target.Incarnation, bucketguard.ErrOtherBucket)
			}
		})
	}
	c.After(max(deadline-c.now, 0), func() { finish(context.DeadlineExceeded) })
	target.handle(func() {
		target.Core.VerifyPeer(d.Incarnation, func(err error) { c.After(0, func() { finish(err) }) })
	})
}

func (d dialer) connect(target *Process) {
	if d.Node.bucket != target.Node.bucket {
		d.cluster.failf("damage", "%v accepted a link from %v, which uses another bucket", target, d.Process)
	}
	outbound, inbound := d.newSocket(), target.newSocket()
	outbound.remote, inbound.remote = inbound, outbound
	target.handle(func() { target.attach(inbound, false) })
	d.post(d.cluster.drawNetworkDelay(), func() {
		d.attach(outbound, true)
		d.Core.HandleDialResult(target.Incarnation, false, 0)
	})
}

func (d dialer) Disconnect(peer clustermap.Incarnation) {
	other := d.cluster.byIncarnation[peer]
	if pair := d.peers[other]; pair != nil {
		pair.inbound.close()
		pair.outbound.close()
		delete(d.peers, other)
	}
}

func (p *Process) attach(s *socket, isOutbound bool) {
	other := s.remote.process
	if p.peers[other] == nil {
		p.peers[other] = &socketPair{}
	}
	slot := &p.peers[other].inbound
	if isOutbound {
		slot = &p.peers[other].outbound
	}
	(*slot).close()
	*slot, s.isAttached = s, true
	s.remote.schedulePump()
	p.selectSocket(other)
}

// detach handles the end of a connection that the process did not close itself.
func (p *Process) detach(s *socket) {
	s.close()
	pair := p.peers[s.remote.process]
	if pair.inbound == s {
		pair.inbound = nil
	} else {
		pair.outbound = nil
	}
	p.selectSocket(s.remote.process)
}

func (p *Process) selectSocket(other *Process) {
	pair := p.peers[other]
	selected := pair.inbound
	if selected == nil || pair.outbound != nil && p.Incarnation < other.Incarnation {
		selected = pair.outbound
	}
	switch selected {
	case nil:
		delete(p.peers, other)
		p.Core.HandleDisconnected(other.Incarnation)
	case pair.active:
	default:
		pair.active, p.history.receivedAt[other.Incarnation] = selected, p.cluster.now
		p.Core.HandleConnected(other.Incarnation, selected)
	}
}
