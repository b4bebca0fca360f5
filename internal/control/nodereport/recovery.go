package nodereport

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CanRecover reports whether a recovery from config would have sufficient answers, if every process
// that is up in m, has a report in s or is among others answered.
func (s Set) CanRecover(m *clustermap.Map, config *clustermap.Config, others ...clustermap.Incarnation) bool {
	return s.hasCoverage(m, config, others, quorum.ExpectStatus(clustermap.Dead))
}

// MayRecover is CanRecover if the dead processes have stopped cleanly, which only a recovery finds out.
// Where the two differ, each commit of config needs a dead or answering process, so none is possible.
func (s Set) MayRecover(m *clustermap.Map, config *clustermap.Config, others ...clustermap.Incarnation) bool {
	return s.hasCoverage(m, config, others, quorum.Stopped)
}

func (s Set) hasCoverage(
	m *clustermap.Map, config *clustermap.Config, others []clustermap.Incarnation, deadStatus quorum.Status,
) bool {
	return quorum.Insufficient != quorum.Assess(config,
		func(process clustermap.Incarnation, _ record.Epoch) quorum.Status {
			state := m.GetState(process)
			if state == clustermap.Down && (s.Find(process) != nil || slices.Contains(others, process)) {
				return quorum.Answered
			}
			if state == clustermap.Dead {
				return deadStatus
			}
			return quorum.ExpectStatus(state)
		})
}

// HasShard reports whether any report in s has a shard that matches.
func (s Set) HasShard(matches func(Shard) bool) bool {
	return slices.ContainsFunc(s, func(report Received) bool { return slices.ContainsFunc(report.Shards, matches) })
}

// HasRecoveries reports whether any shard in s does not serve yet.
func (s Set) HasRecoveries() bool {
	return s.HasShard(func(shard Shard) bool { return shard.IsRecovering })
}
