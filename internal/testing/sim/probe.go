package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// probeRetryDelay is shorter than the time for which a starved process runs between two pauses.
const probeRetryDelay = 5 * time.Millisecond

// canDial reports whether a new connection from n reaches other.
func (n *Node) canDial(other *Node) bool {
	return n.canReach(other) && other.canReach(n) && n.cluster.network.undialable != other
}

func (d dialer) Probe(peer clustermap.Incarnation, address string) {
	d.attemptProbe(peer, d.cluster.network.listeners[address], d.cluster.now+dialTimeout)
}

// attemptProbe waits for a paused target, whose kernel accepts the connection meanwhile.
func (d dialer) attemptProbe(peer clustermap.Incarnation, target *Process, deadline time.Duration) {
	isListening := d.Node.canDial(target.Node) && target.Incarnation == peer
	delay := deadline - d.cluster.now
	switch {
	case isListening && target.isServing():
		d.post(d.cluster.Settings.NetworkDelay, func() { d.Core.HandleProbeResult(peer, true) })
	case isListening && target.isPaused && !target.isEnded && delay > probeRetryDelay:
		d.cluster.After(probeRetryDelay, func() { d.attemptProbe(peer, target, deadline) })
	default:
		d.post(delay, func() { d.Core.HandleProbeResult(peer, false) })
	}
}
