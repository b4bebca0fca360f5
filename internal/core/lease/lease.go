// Package lease decides whether a process may give results. A recovery needs no answer from replicas that are dead,
// so their revalidations no longer fence an owner. The owner must therefore have stopped before it can count as dead.
//
// A map is revalidated at a time when the bucket, or a majority of its quorum, had no later one. Either suffices, so
// that reads outlast an outage of the bucket. A process that is up gives results for Duration after a revalidation.
// Package membership has the other half of the argument. See journal/decisions/one-lease.md.
package lease

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// Duration is for how long a process gives results after a revalidation.
	Duration = 4 * time.Second
	// DeclarationDelay is for how long a process must have been unable to renew its lease to count as dead. The last
	// second covers the drift between clocks and, after a statement, the spread of the map.
	DeclarationDelay = Duration + time.Second
	// lateRevalidationAge exceeds the 1 s that a revalidation can take through a peer's heartbeats.
	lateRevalidationAge = 1500 * time.Millisecond
)

var errExpired = record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0,
	"this node may have been declared dead: it was paused, or cut off from most nodes and the bucket")

// Peers is the evidence in heartbeats. The times are on this process's monotonic clock, and rest only on echoes of
// heartbeats that were sent after minEcho.
type Peers interface {
	FindRelayedRevalidation(minEcho time.Duration) time.Duration
	FindMajorityRevalidation(self clustermap.Incarnation, minEcho time.Duration) time.Duration
	SuspectsUpMember() bool
}

// Config configures a Lease.
type Config struct {
	Self       clustermap.Incarnation
	ReadClocks func() Instant
	Peers      Peers
}

// Lease is the lease of one process. All methods run on the event loop.
type Lease struct {
	config  Config
	current *clustermap.Map
	// isAdmitted is set once a map has had this process. isDown says that the current one does not show it as up.
	isAdmitted, isDown bool

	// revalidatedAt is the last revalidation of the current map or an earlier one. renewedAt also covers reads of maps
	// that are not adopted yet, which peers must not learn of.
	revalidatedAt, renewedAt Instant
	// readAt is the start of the last read whose map is adopted.
	readAt time.Duration
	// downVersion is the newest version that was read, and does not show this process as up.
	downVersion uint64
	// divergedAt is when a read last found such a version that does not descend from the current map, or 0.
	divergedAt time.Duration
	// isRolledBack says that the bucket has lost later maps, which may count this process as dead.
	isRolledBack bool
	expiries     expiryGuard
	// arrivedAt is the last reading of CheckArrival.
	arrivedAt Instant

	// suspicion runs while a member that is up is suspected. That member may be marking this process down.
	suspicion membership.Timer
	pauses    pauseGuard
}

// New returns an expired Lease. SetMap must precede all other calls.
func New(config Config) *Lease {
	now := config.ReadClocks()
	expired := now.subtract(Duration)
	return &Lease{
		config: config, revalidatedAt: expired, renewedAt: expired, arrivedAt: now,
		pauses: pauseGuard{lastTick: now}, expiries: expiryGuard{revalidatedAt: now},
	}
}

// SetMap follows the node's map.
func (l *Lease) SetMap(current *clustermap.Map) {
	l.current, l.isAdmitted = current, l.isAdmitted || current.FindMember(l.config.Self) != nil
	l.isDown = l.isEvictedBy(current)
}

func (l *Lease) isEvictedBy(m *clustermap.Map) bool {
	return l.isAdmitted && m.ClusterID == l.current.ClusterID && m.GetState(l.config.Self) != clustermap.Up
}

// Check returns an error if the cluster may count this process as dead.
func (l *Lease) Check() *record.Error { return l.checkAt(l.config.ReadClocks()) }

// CheckArrival is Check with one reading of the clocks for all requests that arrive at the monotonic time now. It
// only refuses early: a result needs a peer's later reply, which must pass Check.
func (l *Lease) CheckArrival(now time.Duration) *record.Error {
	if l.arrivedAt.Monotonic != now {
		l.arrivedAt = l.config.ReadClocks()
	}
	return l.checkAt(l.arrivedAt)
}

func (l *Lease) checkAt(now Instant) *record.Error {
	isEvicted := l.isDown || l.downVersion > l.current.Version || l.IsDivergent() || l.isRolledBack
	if isEvicted || l.expiries.needsSealCheck || now.getElapsed(l.renewedAt) >= Duration {
		return errExpired
	}
	return nil
}

// SetRolledBack ends the lease for as long as the bucket is known to have lost the maps after the current one.
func (l *Lease) SetRolledBack(isRolledBack bool) { l.isRolledBack = isRolledBack }

// RecordRead follows the adoption of the map that a read found. The read began at start.
func (l *Lease) RecordRead(start Instant) {
	l.pauses.recordRead(start)
	l.readAt, l.expiries.hasReadFailed = max(l.readAt, start.Monotonic), false
	l.revalidate(start)
}

// RecordFailedRead follows a read that found no map, or one that does not descend from the current map.
func (l *Lease) RecordFailedRead(start Instant, found *clustermap.Map) {
	l.pauses.recordRead(start)
	l.expiries.hasReadFailed = l.expiries.hasReadFailed || start.Monotonic >= l.readAt
	if found != nil && found.Version > l.current.Version && l.isEvictedBy(found) {
		l.divergedAt = l.config.ReadClocks().Monotonic
	}
}

// IsDivergent reports whether a map of another lineage has ended the lease. No adoption can renew it then, so the
// next read of a descendant does.
func (l *Lease) IsDivergent() bool { return l.readAt < l.divergedAt }

func (l *Lease) revalidate(at Instant) {
	if at.Monotonic > l.revalidatedAt.Monotonic {
		l.expiries.recordRevalidation(at, l.isAdmitted && l.current.HasNumberedNextVersion())
	}
	l.revalidatedAt.advanceTo(at)
	l.renewedAt.advanceTo(at)
}

// Tick takes the peers' revalidations. It reports whether this process was paused since the last call.
func (l *Lease) Tick() (wasPaused bool) {
	now, peers := l.config.ReadClocks(), l.config.Peers
	wasPaused, acceptsMajority := l.pauses.tick(now, l.revalidatedAt)
	l.suspicion.Update(now.Monotonic, peers.SuspectsUpMember())
	at := max(l.revalidatedAt.Monotonic, peers.FindRelayedRevalidation(l.pauses.resumedAt))
	majorityAt := time.Duration(math.MinInt64)
	if acceptsMajority {
		majorityAt = peers.FindMajorityRevalidation(l.config.Self, l.pauses.resumedAt)
	}
	l.revalidate(now.subtract(now.Monotonic - max(at, majorityAt)))
	l.expiries.recordMajority(majorityAt)
	return wasPaused
}

// GetRevalidationAge returns how long ago the bucket or a majority revalidated the current map or an earlier one.
func (l *Lease) GetRevalidationAge() time.Duration {
	return l.config.ReadClocks().getElapsed(l.revalidatedAt)
}

// GetReadTime returns the start of the last read of the bucket whose map is adopted, or 0.
func (l *Lease) GetReadTime() time.Duration { return l.readAt }

// GetTimeSinceTick returns the monotonic time since the last Tick, which is the node's one measure of its pauses.
func (l *Lease) GetTimeSinceTick() time.Duration {
	return l.config.ReadClocks().Monotonic - l.pauses.lastTick.Monotonic
}

// GetTickInterval returns the time between the last two calls of Tick, including any suspension of the machine.
func (l *Lease) GetTickInterval() time.Duration { return l.pauses.tickInterval }

// GetResumeTime returns when the machine's last suspension ended, or 0.
func (l *Lease) GetResumeTime() time.Duration { return l.pauses.getResumeTime(l.config.ReadClocks()) }

// NeedsRead reports whether this process must read the map to go on giving results, or to stop in time.
func (l *Lease) NeedsRead() bool {
	return l.GetRevalidationAge() >= lateRevalidationAge ||
		l.suspicion.HasLasted(l.config.ReadClocks().Monotonic, lateRevalidationAge)
}
