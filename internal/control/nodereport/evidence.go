package nodereport

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CanRecover reports whether a recovery from config would have sufficient answers, if every process
// that is up in m or has a report in s answered.
func (s Set) CanRecover(m *clustermap.Map, config *clustermap.Config) bool {
	return quorum.IsSufficient(config, expectedEvidence{m, s})
}

// expectedEvidence is the best that a recovery could learn now.
type expectedEvidence struct {
	current *clustermap.Map
	reports Set
}

// HasAnswered implements quorum.Evidence.
func (e expectedEvidence) HasAnswered(process clustermap.Incarnation) bool {
	state := e.current.GetState(process)
	return state == clustermap.Up || state == clustermap.Down && e.reports.Find(process) != nil
}

// GetMarkCounter implements quorum.Evidence.
func (expectedEvidence) GetMarkCounter(clustermap.Incarnation, record.Epoch, int) uint32 { return 0 }

// IsPairRecovered implements quorum.Evidence.
func (e expectedEvidence) IsPairRecovered(owner, follower clustermap.Incarnation) bool {
	return e.current.GetState(owner) == clustermap.Dead && e.current.GetState(follower) == clustermap.Dead
}
