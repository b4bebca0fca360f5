package dispatch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A Dispatcher keeps to the first cluster that it reaches, with two exceptions. It leaves a cluster for one that was
// promoted from it, and a standby that refuses its calls for that standby's source, or for another standby of that
// source that was promoted. See journal/decisions/switchover-and-promotion.md.

// ErrOtherCluster is the failure to connect to a node of a cluster that has nothing to do with the Dispatcher's.
var ErrOtherCluster = errors.New("the node belongs to cluster")

var errClusterLeft = errors.New("the client has moved to another cluster")

var errBoundClusterLeft = record.Errorf(record.CodeCursorExpired,
	"the call depends on the cluster from before a switchover or a promotion")

// GetClusterID returns the cluster to which calls go, or "" before the first handshake.
func (d *Dispatcher) GetClusterID() string { return d.cluster.ID }

// GetSourceID returns the cluster that the Dispatcher's follows or has replaced, or "".
func (d *Dispatcher) GetSourceID() string { return d.cluster.SourceID }

// CheckCluster binds the Dispatcher to found if that is its first cluster. It refuses an unrelated one.
func (d *Dispatcher) CheckCluster(found wire.Cluster) error {
	switch {
	case found.ID == "":
	case d.cluster.ID == "" || d.cluster.ID == found.ID:
		d.updateCluster(found)
	case found.SourceID != d.cluster.ID && found.ID != d.cluster.SourceID && !d.hasSameSource(found):
		return fmt.Errorf("%w %q, expected %q", ErrOtherCluster, found.ID, d.cluster.ID)
	}
	return nil
}

func (d *Dispatcher) hasSameSource(found wire.Cluster) bool {
	return found.SourceID != "" && found.SourceID == d.cluster.SourceID && found.ID != d.cluster.ID
}

// updateCluster ignores a node that has yet to learn of the promotion.
func (d *Dispatcher) updateCluster(found wire.Cluster) {
	if d.cluster.SourceID == "" || d.cluster.IsStandby {
		d.cluster = found
	}
}

// HandleWelcome precedes HandleConnected. After a failure the driver closes the connection instead, and passes that to
// HandleDisconnected.
func (l *Link) HandleWelcome(found wire.Cluster) *record.Error {
	d := l.dispatcher
	if l.phase == dialing && d.isSuperseded(found) {
		d.moveToCluster(found, l)
	}
	if d.cluster.ID == "" || d.cluster.ID == found.ID {
		d.updateCluster(found)
	}
	l.clusterID = found.ID
	if l.isInOtherCluster() {
		return record.Errorf(record.CodeUnavailable, "%s belongs to cluster %s, which has not replaced cluster %s",
			l.Endpoint, found.ID, d.cluster.ID)
	}
	return nil
}

func (l *Link) isInOtherCluster() bool {
	return l.clusterID != "" && l.clusterID != l.dispatcher.cluster.ID
}

// isSuperseded needs a recent refusal to leave a standby, which may have been promoted since its last welcome.
func (d *Dispatcher) isSuperseded(found wire.Cluster) bool {
	isPromoted := !found.IsStandby && found.SourceID != "" && found.SourceID == d.cluster.ID
	isRefusingStandby := d.cluster.IsStandby && d.now-d.notPrimaryAt < SilenceTimeout
	return isPromoted ||
		isRefusingStandby && (found.ID == d.cluster.SourceID || !found.IsStandby && d.hasSameSource(found))
}

func (d *Dispatcher) hasLeftClusterOf(call *Call) bool {
	return call.ClusterID != "" && call.ClusterID != d.cluster.ID
}

// moveToCluster takes all calls from their links, and asks first for the routes of found.
func (d *Dispatcher) moveToCluster(found wire.Cluster, first *Link) {
	d.cluster = found
	for _, l := range d.listHolders() {
		for _, call := range l.listCalls(func(s slot) bool { return d.hasLeftClusterOf(s.call) }) {
			call.lastFailure = errBoundClusterLeft
			d.fail(call, l, nil)
		}
	}
	d.routes, d.nodes, d.mismatch = &wire.Routes{}, nil, nil
	d.search = routeSearch{askAt: Never, startedAt: Never}
	for _, l := range d.links {
		l.announcedVersion, l.isOlderThanRoutes = 0, false
		if l != first {
			l.disconnect(errClusterLeft)
		}
		d.moveCalls(l, true)
	}
	first.askedAt, first.failedAt = -Never, -Never
	d.requestRoutes(d.now)
}

// HasOtherEndpoints reports whether any endpoint may belong to another cluster.
func (d *Dispatcher) HasOtherEndpoints() bool {
	return slices.ContainsFunc(d.seeds, (*Link).mayBeInOtherCluster)
}

// IsPrimaryInDoubt reports whether the welcomes give a reason to look for the primary among the other endpoints.
func (d *Dispatcher) IsPrimaryInDoubt() bool {
	return (d.cluster.IsStandby || d.cluster.IsStopped) && d.HasOtherEndpoints() ||
		slices.ContainsFunc(d.seeds, (*Link).isInOtherCluster)
}

func (l *Link) mayBeInOtherCluster() bool { return l.clusterID != l.dispatcher.cluster.ID }

// searchOtherCluster dials the endpoints that may belong to another cluster.
func (d *Dispatcher) searchOtherCluster() {
	for _, seed := range d.seeds {
		if seed.mayBeInOtherCluster() {
			seed.Connect()
		}
	}
}

// handleNotPrimary lets a call wait for the primary, unless all endpoints belong to a cluster that will not become it.
func (l *Link) handleNotPrimary(call *Call, refusal *record.Error) {
	d := l.dispatcher
	d.notPrimaryAt = d.now
	d.searchOtherCluster()
	if !d.HasOtherEndpoints() && !IsTransient(refusal) {
		d.fail(call, l, nil)
		return
	}
	l.retryOrFail(call, refusal)
}
