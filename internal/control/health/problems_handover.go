package health

import (
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// describeStop returns nil unless the cluster has stopped, or some of its nodes have or were asked to.
func (v View) describeStop() *status.Stop {
	if v.Map.StoppedFor != "" {
		return &status.Stop{StandbyClusterID: v.Map.StoppedFor, IsInMap: true}
	}
	for _, report := range v.Reports {
		if report.StopFor != "" {
			return &status.Stop{StandbyClusterID: report.StopFor}
		}
	}
	return nil
}

func (d *diagnosis) checkHandover() {
	switch stop := d.cluster.Stop; {
	case stop == nil:
	case stop.IsInMap:
		d.addProblem(status.KindClusterStopped, warning,
			"The cluster has stopped permanently, for a switchover to cluster "+stop.StandbyClusterID+".",
			"Move all clients there. Once that cluster is the primary, end these nodes and delete their data.")
	case d.IsBucketReachable && !d.hasMapFault():
		d.addProblem(status.KindHandoverUnfinished, blockingWarning,
			"A switchover to cluster "+stop.StandbyClusterID+" is in progress, and the map lacks the stop so far.",
			"Wait. Meanwhile start no node with an empty cache directory, and declare none dead.")
	default:
		d.addProblem(status.KindHandoverUnfinished, blockingCritical,
			"The cluster stops for a switchover to cluster "+stop.StandbyClusterID+", but its map lacks the stop.",
			"Repair the bucket. Until then, start no node with an empty cache directory and declare none dead, "+
				"or both clusters may accept writes.")
	}
	isOverdue := func(standby *nodereport.Standby) bool { return standby.HandoverAge > maxSwitchoverLag }
	switch {
	case !d.Map.IsStandby() || d.Map.Source.Handover == record.HandoverNone:
	case !d.hasStandbyReport(isOverdue):
		d.addProblem(status.KindHandoverUnfinished, warning,
			"The standby's promotion is in progress, and waits for "+d.DescribeHandover()+".",
			"Wait. It usually takes a few seconds.")
	default:
		d.addProblem(status.KindHandoverUnfinished, critical,
			"The standby's promotion waits for "+d.DescribeHandover()+".",
			"Repair those shards in either cluster. 'qshard promote' gives up on the source's, and can lose writes.")
	}
}
