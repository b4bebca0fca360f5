package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/histogram"
)

// One link is suspected only after a second, because a few lost packets silence it for most of that.
// A member that none of its peers receives messages from has stalled or failed as a whole. It is marked down once that
// has lasted stallFactor times as long as any recent stall. See journal/decisions/failover-time.md.
const (
	// MinSilenceTimeout applies while no node has stalled.
	MinSilenceTimeout = 600 * time.Millisecond
	stallFactor       = 2
	// A silence of more than maxStallDuration was a fault, and says nothing about the noise.
	maxStallDuration = 2 * time.Second
	// A stall is recent for one to two stallWindows.
	stallWindow = 10 * time.Minute
	// maxOutageGrowthDelay spans the last part of the silence timeout and one heartbeat interval.
	maxOutageGrowthDelay = 700 * time.Millisecond
)

// silences tracks the members that no peer receives messages from.
type silences struct {
	minTimeout time.Duration
	// startTimes has, for each of them, the latest time at which a peer can have received messages from it.
	startTimes map[clustermap.Incarnation]time.Duration
	// stalls has the silences that ended by themselves. longestStalls has the longest one in the window
	// that began at windowStartedAt, and in the one before.
	stalls          histogram.Histogram
	longestStalls   [2]time.Duration
	windowStartedAt time.Duration
}

// listSilent returns the members that are late at this process, and at each of their other peers that it receives
// messages from.
func (t *Tracker) listSilent(view View) []clustermap.Incarnation {
	own := view.Supporters.Find(t.self)
	if own == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(own.Late), func(member clustermap.Incarnation) bool {
		lateCount := 0
		for _, report := range view.Supporters {
			switch {
			case slices.Contains(own.Late, report.Sender):
			case slices.Contains(report.Late, member):
				lateCount++
			case slices.Contains(report.Reachable, member):
				return true
			}
		}
		return lateCount < 2
	})
}

// UpdateSilences follows the members that no peer receives messages from. A candidate calls it even while it may not
// act.
func (t *Tracker) UpdateSilences(view View) {
	s, silent := &t.silences, t.listSilent(view)
	if view.Now-s.windowStartedAt >= stallWindow {
		s.longestStalls, s.windowStartedAt = [2]time.Duration{0, s.longestStalls[0]}, view.Now
	}
	maps.DeleteFunc(s.startTimes, func(member clustermap.Incarnation, startedAt time.Duration) bool {
		hasEnded := !slices.Contains(silent, member)
		if duration := view.Now - startedAt; hasEnded && duration <= maxStallDuration &&
			view.isResponsiveToAny(member) {
			s.stalls.Observe(duration)
			s.longestStalls[0] = max(s.longestStalls[0], duration)
		}
		return hasEnded
	})
	for _, member := range silent {
		if _, isKnown := s.startTimes[member]; !isKnown && view.Map.GetState(member) == clustermap.Up {
			s.startTimes[member] = view.Now - view.LateTimeout
		}
	}
}

func (v View) isResponsiveToAny(member clustermap.Incarnation) bool {
	for _, report := range v.Supporters {
		if slices.Contains(report.Reachable, member) && !slices.Contains(report.Late, member) {
			return true
		}
	}
	return false
}

// GetSilenceTimeout returns for how long no peer must have received messages from a member before it is marked down.
// Most peers' suspicion marks it down in any case.
func (t *Tracker) GetSilenceTimeout() time.Duration {
	return max(stallFactor*slices.Max(t.silences.longestStalls[:]), t.silences.minTimeout, MinSilenceTimeout)
}

// RaiseSilenceTimeout makes minTimeout a lower bound of GetSilenceTimeout.
func (t *Tracker) RaiseSilenceTimeout(minTimeout time.Duration) { t.silences.minTimeout = minTimeout }

// GetStalls returns the durations of the silences that have ended by themselves.
func (t *Tracker) GetStalls() histogram.Histogram { return t.silences.stalls }

func (t *Tracker) isSilent(member clustermap.Incarnation) bool {
	_, isSilent := t.silences.startTimes[member]
	return isSilent
}

// hasTimedOut also consults View.IsResponsive, which discounts the time in which this process did not run.
func (t *Tracker) hasTimedOut(view View, member clustermap.Incarnation) bool {
	return t.isSilent(member) && view.Now-t.silences.startTimes[member] >= t.GetSilenceTimeout() &&
		!view.IsResponsive(member)
}

// IsOutageGrowing delays updates briefly while a member is not responsive, but would not yet be
// marked down. Nodes that fail together are suspected up to a heartbeat interval apart, and an
// update between them would give shards to nodes that have failed.
func (t *Tracker) IsOutageGrowing(view View) bool {
	votes := t.countSuspicions(view)
	isGrowing := slices.ContainsFunc(view.Map.Members, func(member clustermap.Member) bool {
		id := member.Incarnation
		isFailing := member.State == clustermap.Up && id != t.self && (t.isSilent(id) || !view.IsResponsive(id))
		return isFailing && votes[id] <= 0 && !t.hasTimedOut(view, id)
	})
	t.growingOutage.Update(view.Now, isGrowing)
	return isGrowing && !t.growingOutage.HasLasted(view.Now, maxOutageGrowthDelay)
}
