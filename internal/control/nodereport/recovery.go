package nodereport

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CanRecover reports whether a recovery from config would have sufficient answers, if every process
// that is up in m or has a report in s answered.
func (s Set) CanRecover(m *clustermap.Map, config *clustermap.Config) bool {
	return quorum.Insufficient != quorum.Assess(config,
		func(process clustermap.Incarnation, _ record.Epoch) quorum.Status {
			state := m.GetState(process)
			if state == clustermap.Down && s.Find(process) != nil {
				return quorum.Answered
			}
			return quorum.ExpectStatus(state)
		})
}
