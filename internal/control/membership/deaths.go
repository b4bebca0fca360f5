package membership

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// A member that may be running counts as dead only once its lease has ended. Only a map that shows it as up renews
// that lease, after a read of the bucket or with the echoes of that map's majority. See journal/decisions/one-lease.md.

// cloneDetectionDelay exceeds the time for which an ended process stays responsive, unless its frames were queued.
const cloneDetectionDelay = 2 * time.Second

// downPeriod describes the unbroken run of maps that show a member as down.
type downPeriod struct {
	// down runs from the first of them, and fenced from the first that has ended the member's renewals.
	down, fenced Timer
}

// RecordDownMembers follows the maps of this process. The bucket had next by now.
func (t *Tracker) RecordDownMembers(now time.Duration, previous, next *clustermap.Map) {
	// A member may have been up in a map that this process has skipped.
	isConsecutive, isFencing := next.Version <= previous.Version+1, next.FencesDownMembers()
	periods := map[clustermap.Incarnation]*downPeriod{}
	for index := range next.Members {
		member := &next.Members[index]
		if member.State != clustermap.Down {
			continue
		}
		period := t.downPeriods[member.Incarnation]
		if period == nil || !isConsecutive {
			period = &downPeriod{}
		}
		// A map of version 4 shows no earlier quorum, but the first one of version 5 can have one.
		if next.ClusterVersion != previous.ClusterVersion {
			period.fenced = Timer{}
		}
		period.down.Update(now, true)
		if isFencing {
			period.fenced.Update(now, true)
		}
		periods[member.Incarnation] = period
	}
	t.downPeriods = periods
}

// IsFenced reports whether member has been unable to renew its lease for delay, even if it runs.
func (t *Tracker) IsFenced(member clustermap.Incarnation, now, delay time.Duration) bool {
	period := t.downPeriods[member]
	return period != nil && period.fenced.HasLasted(now, delay)
}

// applyDeaths applies a report's proofs, statements and declarations of death. All but a proof need the stored map to
// show the member as down, so that the update which marks it up again fences this one.
func (d *decider) applyDeaths(report nodereport.Received) {
	for _, member := range report.Replaces {
		d.applyReplacement(member)
	}
	for _, member := range report.Displaces {
		d.applyDisplacement(member)
	}
	for _, member := range report.DeclareDead {
		d.applyStatement(member, "an operator stated that it has ended")
	}
	for _, member := range report.DeclareFenced {
		if d.Supporters.Find(member) == nil && d.IsFenced(member, d.Now, d.DeclarationDelay) {
			d.setState(member, clustermap.Dead, "an operator declared it dead, and its lease has ended")
		}
	}
}

// applyReplacement rejects the proof while member is responsive. The kernel closes the connections of an ended process,
// but a clone of a virtual machine has the boot ID of an original that runs on.
func (d *decider) applyReplacement(member clustermap.Incarnation) {
	isRunning, known := member == d.self || d.IsResponsive(member), d.getHistory(member)
	known.disproved.Update(d.Now, isRunning)
	known.isCloned = known.isCloned || known.disproved.HasLasted(d.Now, cloneDetectionDelay)
	if known.isCloned {
		d.applyDisplacement(member)
	} else if !isRunning {
		d.setState(member, clustermap.Dead, "a new process holds its node ID and endpoint")
	}
}

func (d *decider) applyDisplacement(member clustermap.Incarnation) {
	if d.Supporters.Find(member) == nil {
		d.setState(member, clustermap.Down, "a new process has its node ID and address, without proof of its end")
	}
	d.applyStatement(member, "a new process has its node ID and address, and its lease has ended")
}

// applyStatement needs no quorum. If the statement is false, its delay still outlasts the lease of a minority.
func (d *decider) applyStatement(member clustermap.Incarnation, reason string) {
	period := d.downPeriods[member]
	if period == nil || d.Supporters.Find(member) != nil {
		return
	}
	if dueAt := period.down.startedAt + d.DeclarationDelay; d.Now >= dueAt {
		d.setState(member, clustermap.Dead, reason)
	} else if d.nextDeathAt == 0 || dueAt < d.nextDeathAt {
		d.nextDeathAt = dueAt
	}
}

// mayDeclareSilent reports whether View.DeclareDeadAfter applies. A single process could serve no shard, and a map of
// version 4 lacks the earlier quorums.
func (d *decider) mayDeclareSilent() bool {
	return d.DeclareDeadAfter > 0 && d.Map.ClusterVersion >= clusterversion.V5 &&
		d.Supporters.CountVotes(d.Map).VoterCount >= 2
}

// isSilentForTooLong reports whether View.DeclareDeadAfter declares member dead.
func (d *decider) isSilentForTooLong(member clustermap.Incarnation) bool {
	return d.getHistory(member).silent.HasLasted(d.Now, d.DeclareDeadAfter) &&
		d.GetBucketSilence(member) >= d.DeclareDeadAfter && d.IsFenced(member, d.Now, d.DeclarationDelay)
}

// isObsolete reports whether d.next.Members[index] will never serve again, and neither a shard nor a lease rests on it.
func (d *decider) isObsolete(index int) bool {
	member := &d.next.Members[index]
	return d.GetStream(member.Incarnation).IsCollected && (!d.next.IsNewest(index) || member.IsDecommissioned) &&
		!d.Map.IsReferenced(member.Incarnation) && !d.Map.IsEarlierVoter(member.Incarnation) &&
		d.Map.GetState(member.Incarnation) == clustermap.Down
}
