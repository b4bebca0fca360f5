// Package election decides which process may update the cluster map. It performs no I/O and reads no clock.
//
// Each process reports to the first one in the order of succession that it reaches, which is then a candidate. No
// result affects safety, because only one update of each version is stored. The rules keep the sides of a partition
// from taking the map from each other:
//
//   - A candidate with a majority acts at once.
//   - A candidate that the controller could have marked down, but has not, acts at once with half, and otherwise after
//     Timeout. So does any candidate whose controller has ended.
//   - Any other acts only once the controller's counter in the bucket has stood still.
//
// See journal/decisions/one-election.md.
package election

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

// View is what a candidate knows at one instant.
type View struct {
	Now time.Duration
	Map *clustermap.Map
	// Supporters has the reports of the processes that rely on the candidate as the controller, itself included.
	Supporters nodereport.Set
	// IsControllerSilent says that the map and its controller's Counter have stood still.
	IsControllerSilent bool
	// Stalled has the peers that are responsive, and say that they cannot use the bucket. They oppose no candidate,
	// because they can store no map, and will report to the one that does.
	Stalled []clustermap.Incarnation
}

// Election is the state of one process.
type Election struct {
	self                          clustermap.Incarnation
	inMinority, controllerSilence membership.Timer
	needsCounter                  bool
}

// New returns the Election of the process self.
func New(self clustermap.Incarnation) *Election { return &Election{self: self} }

// Reset is for a process that is no longer a candidate.
func (e *Election) Reset() { *e = Election{self: e.self} }

// NeedsCounter reports whether the last result of MayAct depended on View.IsControllerSilent.
func (e *Election) NeedsCounter() bool { return e.needsCounter }

// MayAct reports whether this candidate may update the map.
func (e *Election) MayAct(view View) bool {
	m, votes := view.Map, view.Supporters.CountVotes(view.Map, view.Stalled...)
	e.inMinority.Update(view.Now, votes.Lead <= 0)
	e.controllerSilence.Update(view.Now, view.IsControllerSilent)
	isMember := m.FindMember(e.self) != nil
	// No controller can mark down a process that it has never received messages from, or one that is down already.
	mayHaveCompetitor := (!isMember || m.GetState(e.self) == clustermap.Down) && votes.NonVoterCount > 0 &&
		m.Controller != e.self && !view.Supporters.HasEnded(m, m.Controller)
	// A single process can serve no shard. A new one still takes the map, in which others then find its address.
	e.needsCounter = votes.Lead <= 0 && mayHaveCompetitor && (!isMember || len(view.Supporters) > 1)
	switch {
	case e.isJoinDeferred(view):
		return false
	case votes.Lead > 0:
		return true
	case !mayHaveCompetitor:
		return votes.Lead == 0 || e.inMinority.HasLasted(view.Now, Timeout)
	case isMember && len(view.Supporters) <= votes.NonVoterCount:
		// The members that are up may be the larger side. They leave a controller without the bucket in that time.
		return e.needsCounter && e.controllerSilence.HasLasted(view.Now, 2*Timeout)
	}
	return e.needsCounter && view.IsControllerSilent
}

// isJoinDeferred reports whether this process could take the map, but not join it. Others would not find it there, and
// take the map in turn. Each version that one of them skips defers its join again.
func (e *Election) isJoinDeferred(view View) bool {
	own := view.Supporters.Find(e.self)
	return own != nil && own.Join == nil && view.Map.FindMember(e.self) == nil && view.Map.Controller != e.self
}
