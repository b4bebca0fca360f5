package controller

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// expectedEvidence is the best that a recovery could learn now. A shard for which even that is
// insufficient keeps its configuration, so a controller on the small side of a partition cannot
// disturb it, and a paused owner that returns simply goes on.
type expectedEvidence struct {
	current *clustermap.Map
	reports []receivedReport
}

// HasAnswered implements quorum.Evidence.
func (e expectedEvidence) HasAnswered(process clustermap.Incarnation) bool {
	state := e.current.GetState(process)
	return state == clustermap.Up || state == clustermap.Down && findReport(e.reports, process) != nil
}

// GetMarkCounter implements quorum.Evidence.
func (expectedEvidence) GetMarkCounter(clustermap.Incarnation, record.Epoch, int) uint32 { return 0 }

// IsPairRecovered implements quorum.Evidence.
func (e expectedEvidence) IsPairRecovered(owner, follower clustermap.Incarnation) bool {
	return e.current.GetState(owner) == clustermap.Dead && e.current.GetState(follower) == clustermap.Dead
}
