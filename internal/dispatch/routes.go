package dispatch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// After a search, revalidation pauses for searchPauseFactor times as long as the answer took. So the slower the
// nodes are, the less they are asked.
const searchPauseFactor = 20

var errRetired = errors.New("the node has left the cluster")

// routeSearch keeps the client subscribed to the routes of one node, so that each change reaches it once.
// A search asks further nodes until one answers, which becomes the source. It begins when the source or
// the routes may be stale, and costs a few dozen bytes if nothing has changed.
type routeSearch struct {
	// source is nil if there is none. subscriptionID is the call ID of its subscription.
	source         *Link
	subscriptionID uint64
	// askAt is when the next node is asked, or Never.
	askAt time.Duration
	// startedAt is Never unless a search is running. Revalidation begins none before allowedAt.
	startedAt, allowedAt time.Duration
	// expectedVersion is the newest that a node has announced. The source has until expectedBy to push it.
	expectedVersion uint64
	expectedBy      time.Duration
	// failure is that of the last request, or nil.
	failure *record.Error
}

func (d *Dispatcher) hasRoutes() bool { return len(d.routes.Owners) > 0 }

// getKnownVersion returns the map version that new routes must exceed. Once no connection is as old as the routes,
// the cluster may have started on an earlier copy of its bucket, with lower versions.
func (d *Dispatcher) getKnownVersion() uint64 {
	if slices.ContainsFunc(d.links, func(l *Link) bool { return l.isOlderThanRoutes }) {
		return d.routes.MapVersion
	}
	return 0
}

func (d *Dispatcher) selectShard(call *Call) record.ShardID {
	return record.SelectShard(call.ShardHash, len(d.routes.Owners))
}

func (d *Dispatcher) findLink(call *Call) *Link {
	if !call.isRouted() || !d.hasRoutes() {
		return cmp.Or(call.Node, d.unrouted)
	}
	if owner := d.routes.Owners[d.selectShard(call)]; owner != wire.NoNode {
		return d.nodes[owner]
	}
	return d.unrouted
}

// RevalidateRoutes is for a caller whose calls with a Node have failed. It may be called at any rate.
func (d *Dispatcher) RevalidateRoutes() { d.revalidateRoutes(d.unrouted) }

// revalidateRoutes reacts to a link that is silent or does not serve its shards. The source will push any
// change, so searches are rare: they only escape a source that is cut off too. A source with no
// outstanding call is trusted until the silence of another node has lasted pingDelay.
func (d *Dispatcher) revalidateRoutes(suspect *Link) {
	s := &d.search
	switch {
	case max(suspect.announcedVersion, s.expectedVersion) > d.routes.MapVersion:
		d.requestRoutes(d.now)
	case s.source == nil:
		d.requestRoutes(min(s.allowedAt, d.now+burstDuration))
	case d.now < s.allowedAt:
	case !slices.Contains(d.nodes, s.source):
		// An endpoint may be another name of the suspect.
		d.requestRoutes(d.now)
	case s.source.IsSuspect() || suspect.IsSilent() || suspect.getSilence() < suspicionDelay:
		d.requestRoutes(d.now)
	}
}

// requestRoutes begins a search at a time, unless one is running.
func (d *Dispatcher) requestRoutes(at time.Duration) {
	if d.search.startedAt == Never {
		d.scheduleAsk(at)
	}
}

func (d *Dispatcher) scheduleAsk(at time.Duration) {
	d.search.askAt = min(d.search.askAt, max(at, d.now))
	d.scheduleAdvance(d.search.askAt)
}

func (d *Dispatcher) handleAnnouncement(l *Link, version uint64) {
	s := &d.search
	l.announcedVersion = version
	if version <= max(d.routes.MapVersion, s.expectedVersion) {
		return
	}
	if s.expectedVersion <= d.routes.MapVersion {
		s.expectedBy = d.now + suspicionDelay
	}
	if s.source == nil || s.source == l || s.source.isLegacy || s.source.IsSuspect() {
		s.expectedBy = d.now
	}
	s.expectedVersion = version
	d.scheduleAdvance(s.expectedBy)
}

func (d *Dispatcher) maybeAskForRoutes() {
	s := &d.search
	if s.expectedVersion > d.routes.MapVersion && s.startedAt == Never && d.isDue(s.expectedBy) {
		s.expectedVersion, s.askAt = 0, d.now
	}
	if d.closeCause != nil || !d.isDue(s.askAt) {
		return
	}
	s.startedAt = min(s.startedAt, d.now)
	if d.now-s.startedAt > SilenceTimeout && !d.hasCallerWaiting() {
		s.startedAt, s.askAt = Never, Never
		return
	}
	if d.now-s.startedAt > SilenceTimeout {
		// The cluster may be gone, and its standby promoted.
		d.searchOtherCluster()
	}
	s.askAt = Never
	d.scheduleAsk(d.now + min(suspicionDelay+d.now-s.startedAt, pingDelay))
	l := slices.MinFunc(d.links, func(a, b *Link) int {
		return cmp.Or(cmp.Compare(d.rankSource(a), d.rankSource(b)), cmp.Compare(a.askedAt, b.askedAt))
	})
	if l.routeRequest == nil {
		l.routeRequest = &Call{Request: Request{Node: l, Deadline: d.now + d.getReplyTimeout()}}
		l.askedAt, l.announcedVersion = d.now, 0
		d.Submit(l.routeRequest)
	}
}

func (d *Dispatcher) hasCallerWaiting() bool {
	return d.unrouted.HasCalls() || slices.ContainsFunc(d.links, func(l *Link) bool {
		return l.getWaitingCost()+l.costs[sent] > 0
	})
}

// rankSource is lower for a better node to ask. Nodes of one rank take turns, so a search escapes those
// with an old map. An endpoint that is no node's address comes first once the nodes have kept failing.
func (d *Dispatcher) rankSource(l *Link) int {
	const announcer, fallback, member, endpoint, suspect, asked = 0, 1, 2, 3, 4, 5
	switch {
	case l.routeRequest != nil:
		return asked
	case l.IsSuspect() || l.isInOtherCluster():
		return suspect
	case l.announcedVersion > d.routes.MapVersion:
		return announcer
	case d.now-max(d.search.startedAt, l.askedAt) > pingDelay && slices.Contains(d.seeds, l):
		return fallback
	case slices.Contains(d.nodes, l):
		return member
	default:
		return endpoint
	}
}

// encodeRouteRequest runs at the transmission, because the frame depends on the connection's version.
func (d *Dispatcher) encodeRouteRequest(call *Call) {
	if call.Node.isLegacy {
		call.Frame = wire.AppendNumberFrame(nil, wire.FrameRoutes, 0)
		return
	}
	frame := codec.AppendUint64(wire.BeginRequest(nil, wire.FrameSubscribe, 0), d.getKnownVersion())
	call.Frame, call.IsCancelable = wire.EndFrame(codec.AppendUint64(frame, d.routes.Digest), 0), true
}

func (d *Dispatcher) handleRouteReply(call *Call) {
	s, l, hadRoutes := &d.search, call.Node, d.hasRoutes()
	l.routeRequest, s.failure = nil, call.Failure
	if s.failure == nil {
		if s.source != nil && s.source != l && !s.source.isLegacy {
			s.source.sendControlFrame(wire.FrameCancel, s.subscriptionID)
		}
		s.source, s.subscriptionID = l, call.attempt.callID
		if err := d.handleRouteUpdate(l, call.Body); err != nil {
			s.failure = record.Errorf(record.CodeUnavailable, "the routes of %s are invalid: %v", l.Endpoint, err)
		}
	}
	if s.failure != nil {
		d.handleRouteFailure(l)
		return
	}
	s.startedAt, s.askAt = Never, Never
	s.allowedAt = d.now + suspicionDelay + min(searchPauseFactor*(d.now-call.submittedAt), 2*SilenceTimeout)
	if s.expectedVersion > d.routes.MapVersion {
		d.scheduleAdvance(s.expectedBy)
	}
	for _, waiter := range d.unrouted.listCalls(func(s slot) bool { return !s.call.isRouted() }) {
		if waiter.sequence < call.sequence || !hadRoutes {
			d.finish(waiter)
		} else {
			d.requestRoutes(d.now)
		}
	}
}

func (d *Dispatcher) handleRouteFailure(l *Link) {
	s := &d.search
	if s.source == l {
		s.source = nil
	}
	if isCredentialFailure(s.failure) {
		d.unrouted.failCalls(s.failure, nil)
	}
	if s.startedAt != Never {
		d.scheduleAsk(d.now + d.drawBackoff(s.startedAt, 0))
	}
}

func (d *Dispatcher) handleRouteUpdate(l *Link, encoded []byte) (err error) {
	var routes *wire.Routes
	if l.isLegacy {
		routes, err = wire.ParseRoutes(encoded)
	} else {
		routes, err = wire.ApplyRouteUpdate(d.routes, encoded)
	}
	switch {
	case errors.Is(err, wire.ErrOtherBase) && d.hasRoutes():
		// Another node's update came between. A new request names the right base.
		d.handleAnnouncement(l, routes.MapVersion)
	case err != nil:
		return err
	case d.hasRoutes() && routes.MapVersion == d.routes.MapVersion && routes.Digest == d.routes.Digest:
		// A node whose version is below the one in a request echoes the client's routes, which confirms nothing.
	case routes.MapVersion > d.getKnownVersion() || !d.hasRoutes():
		d.adoptRoutes(routes)
	}
	return nil
}

// adoptRoutes moves every call whose owner has changed. A late reply from its old owner is ignored.
func (d *Dispatcher) adoptRoutes(routes *wire.Routes) {
	for _, l := range d.links {
		l.isOlderThanRoutes = l.phase == connected
		if routes.MapVersion < d.routes.MapVersion {
			l.announcedVersion, d.search.expectedVersion = 0, 0
		}
	}
	previousNodes := d.nodes
	d.routes, d.nodes = routes, make([]*Link, len(routes.Nodes))
	for index, node := range routes.Nodes {
		d.nodes[index] = d.findOrAddLink(node.Address)
		// The node may have restarted.
		d.nodes[index].dialAt = d.now
	}
	if len(d.pendingWriteCounts) != len(routes.Owners) {
		d.pendingWriteCounts = make([]int, len(routes.Owners))
	}
	d.schedulePreconnects(previousNodes)
	d.driver.PublishRoutes(routes, d.nodes)
	d.moveCalls(d.unrouted, len(previousNodes) > 0)
	var kept []*Link
	for _, l := range d.links {
		d.moveCalls(l, true)
		if slices.Contains(d.nodes, l) || slices.Contains(d.seeds, l) {
			kept = append(kept, l)
			continue
		}
		l.isRetired = true
		l.disconnect(errRetired)
		l.failCalls(nil, nil)
	}
	d.links = kept
}

// schedulePreconnects makes a client that uses all nodes dial a new one before shards move to it. Otherwise
// all clients would dial during that move, each with a call waiting for the handshake.
func (d *Dispatcher) schedulePreconnects(previousNodes []*Link) {
	isUnused := func(l *Link) bool { return l.phase != connected }
	if len(previousNodes) == 0 || slices.ContainsFunc(previousNodes, isUnused) {
		return
	}
	for _, l := range d.nodes {
		if l.phase == disconnected {
			l.preconnectAt = d.now + d.config.DrawDuration(pingDelay)
			d.scheduleAdvance(l.preconnectAt)
		}
	}
}

func (d *Dispatcher) moveCalls(from *Link, isFailover bool) {
	for _, call := range from.listCalls(func(s slot) bool { return d.findLink(s.call) != from }) {
		if call.state == sent {
			from.abandonAttempt(call)
		}
		from.detach(call)
		call.budget, call.overloadDeadline, call.isBacklog = nil, 0, false
		owner := d.findLink(call)
		owner.excessAt = max(owner.excessAt, from.excessAt)
		owner.attach(call)
		owner.addToBacklog(call, isFailover)
		owner.enqueue(call)
	}
}
