package metrics

import "github.com/wuhollow/qshard/internal/format/status"

func (e exporter) exportStandby(s *Snapshot) {
	for direction, count := range map[string]uint64{"sent": s.StandbySentBytes, "received": s.StandbyReceivedBytes} {
		e.sendCounter("standby_bytes_total", "Size of the replies sent to standbys, and received from a source.",
			float64(count), "direction", direction)
	}
	if s.Cluster == nil || s.Cluster.Standby == nil {
		return
	}
	standby := s.Cluster.Standby
	e.sendGauge("cluster_standby_lag_seconds", "Bound on the age of the oldest write that the standby lacks.",
		float64(standby.LagMs)/millisecondsPerSecond)
	for state, count := range map[string]int{
		status.StandbyCopying: standby.CopyingShardCount, status.StandbyStopped: standby.StoppedShardCount,
	} {
		e.sendGauge("cluster_standby_shards", "Shards of a standby that are not following, by state.",
			float64(count), "state", state)
	}
}
