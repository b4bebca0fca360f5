package core

import "github.com/wuhollow/qshard/internal/control/clustermap"

// ListRunning returns the processes for a heartbeat, or none if this process is not to store one.
func (c *Core) ListRunning() (running []clustermap.Incarnation) {
	if !c.controller.IsActing() || c.guard.GetMapFault() != nil {
		return nil
	}
	for _, report := range c.controller.ListReports() {
		if !report.IsStopped && !report.IsFlushOverdue {
			running = append(running, report.Sender)
		}
	}
	return running
}
