package controller

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
)

// expectedEvidence is the best that a recovery could learn now. A shard for which even that is
// insufficient keeps its configuration, so a controller on the small side of a partition cannot
// disturb it, and a paused owner that returns simply goes on.
type expectedEvidence struct {
	current *clustermap.Map
	reports []receivedReport
}

// GetStatus implements quorum.Evidence.
func (e expectedEvidence) GetStatus(process clustermap.Incarnation, _ record.Epoch) quorum.Status {
	state := e.current.GetState(process)
	if state == clustermap.Down && findReport(e.reports, process) != nil {
		return quorum.Answered
	}
	return quorum.ExpectStatus(state)
}
