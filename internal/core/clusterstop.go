package core

import "cmp"

// getReportedStop returns nodereport.Report.StopFor.
func (c *Core) getReportedStop() string {
	if c.current.StoppedFor != "" {
		return ""
	}
	stop, _ := c.host.GetClusterStop()
	return cmp.Or(stop.StandbyID, c.requestedStop)
}
