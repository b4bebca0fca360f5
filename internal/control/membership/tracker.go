// Package membership decides, from the nodes' reports, which processes are up, down or dead.
// It performs no I/O and reads no clock.
package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// readmissionDelay is how long a member that is down must be healthy.
	readmissionDelay = 500 * time.Millisecond
	// A node that returns twice within two restartQuarantine periods is quarantined for one.
	restartQuarantine = 5 * time.Second
	// evictionQuarantine is long because an idle member's links always look fast.
	evictionQuarantine = 20 * time.Second
	// minRemainingNodeCount is the fewest nodes that a drain must leave, for three replicas.
	minRemainingNodeCount = 3
)

// Timer measures for how long a condition has held. The zero value is one that does not hold.
type Timer struct {
	isRunning bool
	startedAt time.Duration
}

// Update records whether the condition holds at now.
func (t *Timer) Update(now time.Duration, holds bool) {
	if holds != t.isRunning {
		*t = Timer{holds, now}
	}
}

// HasLasted reports whether the condition has held for duration.
func (t *Timer) HasLasted(now, duration time.Duration) bool {
	return t.isRunning && now-t.startedAt >= duration
}

// View is what a would-be controller knows at one instant.
type View struct {
	Now time.Duration
	Map *clustermap.Map
	// Supporters has the reports of the nodes that rely on this process as the controller.
	Supporters nodereport.Set
	// IsResponsive reports whether a process is well within the silence timeout.
	IsResponsive func(clustermap.Incarnation) bool
	// LateTimeout is for how long, at least, a member has failed to send once all its peers report it as late.
	LateTimeout time.Duration
	// DeclarationDelay outlasts a lease.
	DeclarationDelay time.Duration
	// DeclareDeadAfter, unless 0, declares a member dead once it has been silent that long, both on the network and
	// in the bucket.
	DeclareDeadAfter time.Duration
	// GetStream returns what is known of the log stream of a member that is not up.
	GetStream func(clustermap.Incarnation) StreamState
	// GetBucketSilence returns for how long a member that is down has not renewed its registration,
	// while this process could renew its own.
	GetBucketSilence func(clustermap.Incarnation) time.Duration
	// IsBucketUnconfirmed says that the members' stalls may be the bucket's fault.
	IsBucketUnconfirmed bool
}

// StreamState says whether a log stream ends in a seal, and whether its segments are deleted.
type StreamState struct{ IsSealed, IsCollected bool }

// Decision has the members of the next map. It has no effect on the Tracker until that map is
// stored, so a decision that fails to be stored is simply made again.
type Decision struct {
	Members []clustermap.Member
	// Reasons explains each change of state.
	Reasons map[clustermap.Incarnation]string
	// NextDeathAt, unless 0, is when the first statement of death that awaits only its delay will apply.
	NextDeathAt time.Duration
}

// Tracker holds the timers behind the decisions. A new controller starts without them, which only restarts delays.
type Tracker struct {
	self      clustermap.Incarnation
	histories map[clustermap.Incarnation]*history
	// returnTimes has, by node ID, when a node that had failed or stopped last came up again.
	returnTimes map[string]time.Duration
	// downPeriods has the members that are down. Every process keeps them.
	downPeriods        map[clustermap.Incarnation]*downPeriod
	growingOutage      Timer
	silences           silences
	stallsIgnoredUntil time.Duration
	// delaySamples has the last ones, oldest first.
	delaySamples []delaySample
	// baselineLinks has delaySample.links for a longer time.
	baselineLinks [][][2]clustermap.Incarnation
}

// history is what a Tracker remembers of a member beyond the map.
type history struct {
	healthy, silent, quarantined Timer
	links                        linkHistory
	probation                    probation
	// disproved runs while the member is responsive despite a proof of its end. isCloned says that this has lasted.
	disproved Timer
	isCloned  bool
}

// NewTracker returns the Tracker of the process self.
func NewTracker(self clustermap.Incarnation) *Tracker {
	return &Tracker{
		self: self, histories: map[clustermap.Incarnation]*history{},
		returnTimes: map[string]time.Duration{},
		silences:    silences{startTimes: map[clustermap.Incarnation]time.Duration{}},
	}
}

// ResetTimers is for a process that is no longer a candidate, and so stops observing.
func (t *Tracker) ResetTimers() {
	t.growingOutage = Timer{}
	clear(t.histories)
	clear(t.silences.startTimes)
}

// RecordArrivals notes the members that are up in next but not in previous. It reports whether any of them is
// not quarantined.
func (t *Tracker) RecordArrivals(now time.Duration, previous, next *clustermap.Map) (hasArrival bool) {
	for index := range next.Members {
		member := &next.Members[index]
		if member.State == clustermap.Up && previous.GetState(member.Incarnation) != clustermap.Up {
			hasArrival = hasArrival || !member.IsQuarantined
			if previous.FindNode(member.ID) != nil {
				t.returnTimes[member.ID] = now
			}
		}
	}
	return hasArrival
}

// decider makes one Decision.
type decider struct {
	*Tracker
	View
	next        *clustermap.Map
	reasons     map[clustermap.Incarnation]string
	nextDeathAt time.Duration
}

// Decide returns the members of the next map.
func (t *Tracker) Decide(view View) Decision {
	maps.DeleteFunc(t.histories, func(member clustermap.Incarnation, _ *history) bool {
		return view.Map.GetState(member) == clustermap.Dead
	})
	maps.DeleteFunc(t.returnTimes, func(_ string, returnedAt time.Duration) bool {
		return view.Now-returnedAt > 2*restartQuarantine
	})
	next := *view.Map
	next.Members = slices.Clone(next.Members)
	d := &decider{t, view, &next, map[clustermap.Incarnation]string{}, 0}
	d.evictSuspected()
	d.applyRequests()
	d.reviewMembers(d.evictForBadLinks())
	d.moveUpMembersLast()
	d.reviewDegradations()
	d.admitJoiners()
	return Decision{d.listUncollected(), d.reasons, d.nextDeathAt}
}

func (t *Tracker) getHistory(member clustermap.Incarnation) *history {
	if t.histories[member] == nil {
		t.histories[member] = &history{}
	}
	return t.histories[member]
}

func (d *decider) isUp(member clustermap.Incarnation) bool {
	return d.next.GetState(member) == clustermap.Up
}

func (d *decider) countMembers(matches func(*clustermap.Member) bool) (count int) {
	for index := range d.next.Members {
		if matches(&d.next.Members[index]) {
			count++
		}
	}
	return count
}

func (d *decider) setState(incarnation clustermap.Incarnation, state clustermap.MemberState, reason string) {
	member := d.next.FindMember(incarnation)
	if member != nil && member.State != clustermap.Dead && member.State != state {
		member.State, d.reasons[incarnation] = state, reason
	}
}

// countSuspicions returns, for each suspected member, how many more of its reporting peers suspect it than reach it.
func (t *Tracker) countSuspicions(view View) map[clustermap.Incarnation]int {
	votes := map[clustermap.Incarnation]int{}
	canVote := func(report nodereport.Received) bool {
		return report.Sender == t.self || view.Map.GetState(report.Sender) == clustermap.Up
	}
	for _, report := range view.Supporters {
		for _, member := range report.Suspected {
			if view.Map.GetState(member) == clustermap.Up && canVote(report) {
				votes[member]++
			}
		}
	}
	for _, report := range view.Supporters {
		if len(votes) == 0 || !canVote(report) {
			continue
		}
		for _, member := range report.Reachable {
			if _, isSuspected := votes[member]; isSuspected {
				votes[member]--
			}
		}
	}
	return votes
}

func (d *decider) evictSuspected() {
	for member, votes := range d.countSuspicions(d.View) {
		if votes > 0 && member != d.self {
			d.setState(member, clustermap.Down, "most of its peers suspect it")
		}
	}
	for member := range d.silences.startTimes {
		if d.hasTimedOut(d.View, member) {
			d.setState(member, clustermap.Down, "none of its peers hears it")
		}
	}
}

// CheckDrain refuses a drain of member that would leave m too few nodes. A member that is down counts too,
// because it stays drained when it returns.
func CheckDrain(m *clustermap.Map, member *clustermap.Member) *record.Error {
	canServe := member.State != clustermap.Dead && !member.IsDraining
	if count := m.CountOtherAvailable(member.Incarnation); canServe && count < minRemainingNodeCount {
		return record.Errorf(record.CodeInvalidArgument, "draining %s would leave %d nodes, and three replicas need %d",
			member.ID, count, minRemainingNodeCount)
	}
	return nil
}

func (d *decider) applyRequests() {
	for _, report := range d.Supporters {
		d.applyDeaths(report)
		for _, drained := range report.Drain {
			if member := d.next.FindMember(drained); member != nil && CheckDrain(d.next, member) == nil {
				member.IsDraining, member.IsDecommissioned = true, true
			}
		}
		if member := d.next.FindMember(report.Sender); member != nil && report.IsStopping {
			member.IsDraining = true
		}
		if report.IsStopped {
			d.setState(report.Sender, clustermap.Dead, "it stopped cleanly")
		}
	}
}

// reviewMembers ends quarantines, marks up the members that are healthy again, and marks others
// dead where that is safe or configured. cutOff has the members that still have a broken link.
func (d *decider) reviewMembers(cutOff map[clustermap.Incarnation]bool) {
	mayDeclare := d.mayDeclareSilent()
	minHealthyDuration := readmissionDelay
	if d.countMembers(func(member *clustermap.Member) bool { return member.State == clustermap.Up }) == 0 {
		// Any process can take a map in which no member is up, and each new controller restarts the delay.
		minHealthyDuration = 0
	}
	for index := range d.next.Members {
		member := &d.next.Members[index]
		if member.State == clustermap.Dead {
			continue
		}
		id, h, isDown := member.Incarnation, d.getHistory(member.Incarnation), member.State == clustermap.Down
		isReporting, quarantine := d.Supporters.Find(id) != nil, restartQuarantine
		if h.links.wasEvicted {
			quarantine = evictionQuarantine
		}
		// A running member can contest only a map that is stored.
		wasDown := d.Map.GetState(id) == clustermap.Down
		h.silent.Update(d.Now, mayDeclare && !isReporting && wasDown)
		h.healthy.Update(d.Now, wasDown && isReporting && !cutOff[id] && !d.isSuperseded(index))
		h.quarantined.Update(d.Now, !isDown && member.IsQuarantined)
		// A degraded member that was down would soon be again, so it waits for the end of its probation.
		member.IsQuarantined = member.IsQuarantined &&
			(member.IsDegraded || !h.quarantined.HasLasted(d.Now, quarantine))
		switch {
		case !isDown:
		case d.GetStream(id).IsSealed:
			d.setState(id, clustermap.Dead, "its log stream is sealed")
		case h.healthy.HasLasted(d.Now, minHealthyDuration):
			member.IsQuarantined = member.IsQuarantined || member.IsDegraded || d.isFlapping(member.ID)
			d.setState(id, clustermap.Up, "it is reachable again")
		case d.isObsolete(index):
			d.setState(id, clustermap.Dead, "it was replaced or drained, and no shard needs it")
		case d.isSilentForTooLong(id):
			d.setState(id, clustermap.Dead, "it was silent for longer than --declare-dead-after")
		}
	}
}

// isSuperseded reports whether a later process of the node of d.next.Members[index] may be running, or was drained.
func (d *decider) isSuperseded(index int) bool {
	for ; !d.next.IsNewest(index); index++ {
		later := &d.next.Members[index+1]
		if d.Map.GetState(later.Incarnation) != clustermap.Dead || later.IsDecommissioned {
			return true
		}
	}
	return false
}

// moveUpMembersLast makes a member that has outlived its successors the newest of its node, which alone may be up.
func (d *decider) moveUpMembersLast() {
	members := d.next.Members
	for index := range members {
		if members[index].State == clustermap.Up && !d.next.IsNewest(index) {
			members[index], members[index+1] = members[index+1], members[index]
			d.next.IndexMembers()
		}
	}
}

// isFlapping reports whether a node that returns now must be quarantined. At most a third of the
// members are, so that the others can carry the load.
func (d *decider) isFlapping(id string) bool {
	_, hasReturnedRecently := d.returnTimes[id]
	isQuarantined := func(member *clustermap.Member) bool { return member.IsAvailable() && member.IsQuarantined }
	return hasReturnedRecently &&
		3*(d.countMembers(isQuarantined)+1) <= d.countMembers((*clustermap.Member).IsAvailable)+1
}

// admitJoiners adds new processes. One whose node ID belongs to a member that is up is not added.
func (d *decider) admitJoiners() {
	for _, report := range d.Supporters {
		if report.Join == nil || report.Join.Incarnation != report.Sender ||
			report.IsStopping || d.next.FindMember(report.Sender) != nil {
			continue
		}
		// An older process can have read the map just before the upgrade was finalized.
		if report.Join.GetSupportedVersion() < d.next.ClusterVersion {
			continue
		}
		if previous := d.next.FindNode(report.Join.ID); previous != nil && previous.State == clustermap.Up {
			continue
		}
		index := slices.IndexFunc(d.next.Members, func(member clustermap.Member) bool {
			return member.ID > report.Join.ID
		})
		if index < 0 {
			index = len(d.next.Members)
		}
		d.next.Members = slices.Insert(d.next.Members, index,
			clustermap.Member{Identity: *report.Join, IsQuarantined: d.isFlapping(report.Join.ID)})
		d.next.IndexMembers()
	}
}

// listUncollected leaves out the dead members that nothing refers to. A node's last incarnation
// stays, so that status shows it, until the node is drained and its earlier ones have left.
func (d *decider) listUncollected() []clustermap.Member {
	kept := d.next.Members[:0]
	for index, member := range d.next.Members {
		if member.State == clustermap.Dead && d.Map.GetState(member.Incarnation) == clustermap.Dead {
			member.IsCollected = member.IsCollected ||
				d.GetStream(member.Incarnation) == StreamState{IsSealed: true, IsCollected: true}
		}
		hasEarlier := len(kept) > 0 && kept[len(kept)-1].ID == member.ID
		if !member.IsCollected || d.next.IsNewest(index) && (!member.IsDecommissioned || hasEarlier) {
			kept = append(kept, member)
		}
	}
	return kept
}
