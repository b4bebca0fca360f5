package peer

import (
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// One in phaseShiftCount heartbeats is a quarter of an interval early. A receiver with a CPU quota runs once in
	// each 100 ms, so it would otherwise delay all alike, which looks like an offset of its clock.
	phaseShiftCount = 4
	// LateTimeout is how long a peer may be silent before the controller learns of it. Of that,
	// IdleLateTimeout is unexpected on a link that carries only heartbeats.
	LateTimeout     = 300 * time.Millisecond
	IdleLateTimeout = LateTimeout - heartbeatInterval
	// SilenceTimeout is how long a peer may be silent before it is suspected.
	SilenceTimeout = time.Second
	// reconnectTimeout ends a silent connection, because TCP's own retransmission timer can take
	// minutes to notice that a partition has healed.
	reconnectTimeout = 3 * time.Second
	idleTimeout      = 10 * time.Second
	initialDialDelay = 100 * time.Millisecond
	maxDialDelay     = time.Second
)

// Network opens and closes connections. It reports their fate through the Table's Handle methods,
// never from inside these calls.
type Network interface {
	// Dial leads, within a bounded time, to exactly one HandleDialResult, which a
	// HandleConnected precedes if the dial succeeded. HandleDialAccepted precedes the handshake.
	Dial(peer clustermap.Incarnation, address string)
	// Probe tests whether peer answers a new connection to address, and closes that. It leads, within a
	// bounded time, to exactly one HandleProbeResult.
	Probe(peer clustermap.Incarnation, address string)
	// Disconnect closes the connections to peer, without a HandleDisconnected.
	Disconnect(peer clustermap.Incarnation)
}

// Config configures a Table.
type Config struct {
	Network       Network
	GetWallTimeMs func() int64
	// GetBucketTimeMs is optional, and returns 0 while the bucket's time is unknown.
	GetBucketTimeMs func() int64
	// GetRevalidationAge returns how long ago this node's map was last revalidated. See FindRelayedRevalidation.
	GetRevalidationAge func() time.Duration
	Logger             *slog.Logger
}

// Table holds a node's links.
type Table struct {
	// IsBucketStalled is announced in heartbeats.
	IsBucketStalled bool

	config   Config
	executor task.Executor
	current  clustermap.Stored
	quorum   clustermap.Quorum
	deltas   []mapMessage
	// links has the values of byIncarnation in a deterministic order.
	links         []*Link
	byIncarnation map[clustermap.Incarnation]*Link

	hasChanged      bool
	nextHeartbeatAt time.Duration
	heartbeatCount  int

	// clusterOffsetMs is the cluster's time minus this node's monotonic clock.
	clusterOffsetMs  int64
	hasConfirmedTime bool
	offsetScratch    []int64

	requestsProbesUntil time.Duration
	echoScratch         []time.Duration
	isVoteWithdrawn     bool
}

// NewTable returns a Table without links.
func NewTable(config Config, executor task.Executor, current clustermap.Stored) *Table {
	return &Table{
		config: config, executor: executor, current: current, quorum: current.GetQuorum(),
		byIncarnation: map[clustermap.Incarnation]*Link{},
	}
}

// Get returns the link to peer. The pointer stays valid while peer is in the map.
func (t *Table) Get(peer clustermap.Incarnation) *Link {
	link := t.byIncarnation[peer]
	if link == nil {
		link = &Link{Incarnation: peer, lastWatchedAt: t.executor.Now()}
		t.byIncarnation[peer] = link
		t.links = append(t.links, link)
	}
	return link
}

// Watch starts to dial and monitor peer, if it is not watched yet.
func (t *Table) Watch(peer clustermap.Incarnation, address string) *Link {
	link := t.Get(peer)
	link.address = address
	if !link.isWatched {
		link.isWatched = true
		if !link.IsConnected() {
			link.lastReceivedAt = t.executor.Now()
			t.maybeDial(link)
		}
	}
	return link
}

// Unwatch stops monitoring the links for which isUnneeded returns true.
func (t *Table) Unwatch(isUnneeded func(*Link) bool) {
	for _, link := range t.links {
		if link.isWatched && isUnneeded(link) {
			link.isWatched, link.isSuspected, link.isRefused, link.isLate = false, false, false, false
		}
	}
}

// ListWatched returns the watched peers that are responsive, and those that are suspected.
func (t *Table) ListWatched() (reachable, suspected []clustermap.Incarnation) {
	for _, link := range t.links {
		switch {
		case link.isSuspected:
			suspected = append(suspected, link.Incarnation)
		case link.isWatched && link.IsConnected():
			reachable = append(reachable, link.Incarnation)
		}
	}
	return reachable, suspected
}

// ListLate returns the watched peers that have been silent for LateTimeout.
func (t *Table) ListLate() (late []clustermap.Incarnation) {
	for _, link := range t.links {
		if link.isLate {
			late = append(late, link.Incarnation)
		}
	}
	return late
}

// HasStalledPeer reports whether a connected peer says that it cannot use the bucket.
func (t *Table) HasStalledPeer() bool {
	return slices.ContainsFunc(t.links, func(link *Link) bool { return link.IsConnected() && link.IsBucketStalled() })
}

// TakeChange reports whether any peer's reachability has changed since the last call.
func (t *Table) TakeChange() bool {
	hasChanged := t.hasChanged
	t.hasChanged = false
	return hasChanged
}

// HandleConnected installs the connection on which frames to peer are sent from now on.
func (t *Table) HandleConnected(peer clustermap.Incarnation, sender wire.Sender) *Link {
	link := t.Get(peer)
	link.sender, link.isRefused, link.dialDelay, link.remote = sender, false, 0, heartbeat{}
	link.connectedAt, link.lastWatchedAt = t.executor.Now(), t.executor.Now()
	t.RecordFrame(link)
	link.echoedAt, t.hasChanged = t.executor.Now(), true
	// Until its clock is read again, the peer counts for the previous result, as while it was silent.
	link.clockOffsetMs, link.hasClock = t.clusterOffsetMs, link.hasClock && t.hasConfirmedTime
	t.updateSuspicion(link)
	t.resendMaps(link, link.maps.announcedVersion)
	t.sendHeartbeat(link)
	return link
}

// HandleDisconnected redials at once: a refusal then exposes a crashed process within a round trip.
func (t *Table) HandleDisconnected(peer clustermap.Incarnation) {
	link := t.Get(peer)
	link.sender, link.isListening = nil, false
	t.maybeDial(link)
}

// HandleDialAccepted notes that some process holds the address of peer, whether or not it will answer.
func (t *Table) HandleDialAccepted(peer clustermap.Incarnation) {
	link := t.Get(peer)
	if !link.isListening {
		link.listeningSince = t.executor.Now()
	}
	link.isListening, link.isDialAccepted = true, link.isDialing
}

// HasListenerStarted reports whether the address of peer has begun to accept connections in the last duration, and
// still does. A restarted node listens from its first moment, but answers only after its first PUTs.
func (t *Table) HasListenerStarted(peer clustermap.Incarnation, duration time.Duration) bool {
	link := t.byIncarnation[peer]
	return link != nil && link.isListening && !link.IsConnected() && t.executor.Now()-link.listeningSince < duration
}

// HandleDialResult ends a Dial. isRefused says that the address actively rejected the dial, and
// replacement, unless 0, that another process answered there.
func (t *Table) HandleDialResult(peer clustermap.Incarnation, isRefused bool, replacement clustermap.Incarnation) {
	link := t.Get(peer)
	link.isDialing, link.isListening, link.isDialAccepted = false, link.isDialAccepted, false
	if link.IsConnected() {
		return
	}
	if replacement != 0 && replacement != link.Replacement {
		link.Replacement, t.hasChanged = replacement, true
	}
	link.isRefused = link.isRefused || isRefused || replacement != 0
	link.nextDialAt = t.executor.Now() + t.executor.Jitter(link.dialDelay)
	link.dialDelay = min(max(2*link.dialDelay, initialDialDelay), maxDialDelay)
	t.updateSuspicion(link)
	t.maybeDial(link)
}

// IsResponsive reports whether peer is well within the silence timeout. When a partition
// begins, this turns false for all peers behind it before the first of them is suspected.
func (t *Table) IsResponsive(peer clustermap.Incarnation) bool {
	link := t.byIncarnation[peer]
	return link != nil && link.IsConnected() && !link.isSuspected &&
		t.executor.Now()-link.lastReceivedAt < SilenceTimeout*6/10
}

// RecordFrame notes that a frame has arrived on link.
func (t *Table) RecordFrame(link *Link) {
	link.lastReceivedAt, link.lastFrameAt = t.executor.Now(), t.executor.Now()
}

func (t *Table) maybeDial(link *Link) {
	if link.isWatched && !link.IsConnected() && !link.isDialing && t.executor.Now() >= link.nextDialAt {
		link.isDialing = true
		t.config.Network.Dial(link.Incarnation, link.address)
	}
}

func (t *Table) isSilent(link *Link) bool {
	return t.executor.Now()-link.lastReceivedAt > SilenceTimeout
}

// isBroken reports whether either direction has been silent for reconnectTimeout. The peer may be
// responsive on a new connection while this node still sends on one that the peer has closed.
func (t *Table) isBroken(link *Link) bool {
	now := t.executor.Now()
	return now-link.lastReceivedAt > reconnectTimeout || link.remote.isSilent && now-link.echoedAt > reconnectTimeout
}

func (t *Table) updateSuspicion(link *Link) {
	if isLate := link.isWatched && t.executor.Now()-link.lastReceivedAt > LateTimeout; isLate != link.isLate {
		link.isLate, t.hasChanged = isLate, true
	}
	isSuspected := link.isWatched && (link.isRefused || link.remote.isSilent || t.isSilent(link))
	if isSuspected != link.isSuspected {
		link.isSuspected, t.hasChanged = isSuspected, true
		t.config.Logger.Info("peer reachability changed",
			"peer", t.current.GetNodeIDs(link.Incarnation), "suspected", isSuspected)
	}
}

// Tick sends heartbeats, updates suspicion, and opens and closes connections. sinceLastTick shows a pause.
func (t *Table) Tick(sinceLastTick time.Duration) {
	now := t.executor.Now()
	// Time in which this process did not run says nothing about its peers.
	var ownPause time.Duration
	if sinceLastTick > heartbeatInterval {
		ownPause = sinceLastTick
	}
	isHeartbeatDue := now >= t.nextHeartbeatAt
	if isHeartbeatDue {
		t.nextHeartbeatAt = now + heartbeatInterval - time.Millisecond
		if t.heartbeatCount++; t.heartbeatCount%phaseShiftCount == 0 {
			t.nextHeartbeatAt -= heartbeatInterval / 4
		}
	}
	for _, link := range t.links {
		link.lastReceivedAt, link.echoedAt = min(link.lastReceivedAt+ownPause, now), min(link.echoedAt+ownPause, now)
		link.lastFrameAt = min(link.lastFrameAt+ownPause, now)
		if link.isWatched {
			link.lastWatchedAt = now
		}
		t.updateSuspicion(link)
		t.updateSlowness(link)
		if link.IsConnected() && (t.isBroken(link) || now-link.lastWatchedAt > idleTimeout) {
			t.config.Network.Disconnect(link.Incarnation)
			link.sender = nil
		}
		if isHeartbeatDue && link.IsConnected() {
			t.sendHeartbeat(link)
		}
		t.maybeDial(link)
	}
	t.links = slices.DeleteFunc(t.links, func(link *Link) bool {
		isUnused := now-link.lastWatchedAt > idleTimeout && !link.isDialing &&
			t.current.FindMember(link.Incarnation) == nil
		if isUnused {
			delete(t.byIncarnation, link.Incarnation)
		}
		return isUnused
	})
}
