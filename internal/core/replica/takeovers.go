package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// takeover is the progress of a new owner toward serving its shard.
type takeover struct {
	shard record.ShardID
	// times has the start of each phase, and the end of the last.
	times [status.RecoveryPhaseCount + 1]time.Duration
}

func (t *takeover) getPhaseTime(phase status.RecoveryPhase) time.Duration {
	return t.times[phase+1] - t.times[phase]
}

func (t *takeover) getEnd() time.Duration { return t.times[status.RecoveryPhaseCount] }

// maybeFinishTakeover records the phases once the shard serves.
func (o *owner) maybeFinishTakeover() {
	t := o.takeover
	if t == nil || o.commitIndex < o.startIndex || !o.isIndexed() {
		return
	}
	h := o.host
	o.takeover, t.times[status.RecoveryPhaseCount] = nil, o.getNow()
	h.Stats.RecoveryTime.Observe(t.getEnd() - t.times[0])
	for phase := range status.RecoveryPhaseCount {
		h.Stats.RecoveryPhases[phase].Observe(t.getPhaseTime(phase))
	}
	h.finishedTakeovers = append(h.finishedTakeovers, t)
}

// maybeLogTakeovers logs one record for the shards that have moved to this process together, once the last serves.
func (h *Host) maybeLogTakeovers() {
	finished := h.finishedTakeovers
	isPending := func(s *shard) bool { return s.recovery != nil || s.owner != nil && s.owner.takeover != nil }
	if len(finished) == 0 || len(finished) < len(h.shards) && slices.ContainsFunc(h.owned, isPending) {
		return
	}
	h.finishedTakeovers = nil
	first := slices.MinFunc(finished, func(a, b *takeover) int { return cmp.Compare(a.times[0], b.times[0]) })
	startedAt := first.times[0]
	getElapsed := func(percent int) time.Duration {
		return (finished[(len(finished)*percent-1)/100].getEnd() - startedAt).Round(time.Millisecond)
	}
	last := finished[len(finished)-1]
	attributes := []any{
		"shard_count", len(finished), "began_ago", (h.Executor.Now() - startedAt).Round(time.Millisecond),
		"p50", getElapsed(50), "p90", getElapsed(90), "max", getElapsed(100), "last_shard", last.shard,
	}
	for phase := range status.RecoveryPhaseCount {
		attributes = append(attributes, "last_"+phase.String(), last.getPhaseTime(phase).Round(time.Millisecond))
	}
	h.Logger.Info("took over shards", attributes...)
}
