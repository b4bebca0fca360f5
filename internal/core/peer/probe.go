package peer

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// A link works over a connection that either end has dialed, but clients must dial a node's own address.
// Probes test that address. See journal/bugs/blocked-inbound-port.md.
const (
	probeInterval = 4 * time.Second
	// probeRetryDelay follows a failed probe, and a new connection.
	probeRetryDelay = 500 * time.Millisecond
	// minFailedProbeCount consecutive failures make a peer undialable.
	minFailedProbeCount = 2
)

// addressProbe is the state of the probes of one peer.
type addressProbe struct {
	isRunning   bool
	nextRunAt   time.Duration
	failedCount int
}

// ProbeAddresses starts the probes that are due, of the watched peers for which isProbed returns true.
func (t *Table) ProbeAddresses(isProbed func(clustermap.Incarnation) bool) {
	for _, link := range t.links {
		switch probe := &link.probe; {
		case !link.isWatched || !isProbed(link.Incarnation):
			probe.failedCount = 0
		case link.IsConnected() && !probe.isRunning && t.executor.Now() >= probe.nextRunAt:
			probe.isRunning = true
			t.config.Network.Probe(link.Incarnation, link.address)
		}
	}
}

// HandleProbeResult ends a Network.Probe. A failure counts only while the peer is responsive, and so could have
// answered.
func (t *Table) HandleProbeResult(peer clustermap.Incarnation, isReached bool) {
	probe, delay := &t.Get(peer).probe, probeRetryDelay
	if isReached {
		probe.failedCount, delay = 0, probeInterval
	} else if t.IsResponsive(peer) {
		probe.failedCount++
		if probe.failedCount == minFailedProbeCount {
			t.config.Logger.Warn("a peer runs, but cannot be dialed; check its --advertise and the firewalls",
				"peer", t.current.GetNodeIDs(peer), "address", t.Get(peer).address)
		}
	}
	probe.isRunning, probe.nextRunAt = false, t.executor.Now()+t.executor.Jitter(delay)
}

// ListUndialable returns the peers that run, but do not answer at their addresses.
func (t *Table) ListUndialable() (undialable []clustermap.Incarnation) {
	for _, link := range t.links {
		if link.probe.failedCount >= minFailedProbeCount {
			undialable = append(undialable, link.Incarnation)
		}
	}
	return undialable
}
