package sim

import "github.com/wuhollow/qshard/internal/control/clustermap"

// canDial reports whether a new connection from n reaches other.
func (n *Node) canDial(other *Node) bool {
	return n.canReach(other) && other.canReach(n) && n.cluster.network.undialable != other
}

func (d dialer) Probe(peer clustermap.Incarnation, address string) {
	target, delay := d.cluster.network.listeners[address], dialTimeout
	isReached := d.Node.canDial(target.Node) && target.isServing() && target.Incarnation == peer
	if isReached {
		delay = d.cluster.Settings.NetworkDelay
	}
	d.post(delay, func() { d.Core.HandleProbeResult(peer, isReached) })
}
