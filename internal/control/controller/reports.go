package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

const (
	// Between these bounds, the interval grows by minReportInterval for each reportBatchCount members.
	// The upper one bounds the age of the measurements in status, and of the measured load.
	minReportInterval = 500 * time.Millisecond
	maxReportInterval = 2 * time.Second
	reportBatchCount  = 75

	reportLifetimeIntervals = 5
	loadWindowIntervals     = 10
)

// GetReportInterval returns how often a node reports while nothing changes.
func (c *Controller) GetReportInterval() time.Duration {
	batchCount := max(len(c.current.Members)/reportBatchCount, 1)
	return min(time.Duration(batchCount)*minReportInterval, maxReportInterval)
}

// getLoadWindow returns the time constant of the average of each shard's request rate.
func (c *Controller) getLoadWindow() time.Duration {
	return loadWindowIntervals * c.GetReportInterval()
}

// ListReports returns the reports of the nodes that now rely on this process as the controller.
func (c *Controller) ListReports() nodereport.Set {
	return slices.DeleteFunc(slices.Clone(c.reports), func(report nodereport.Received) bool {
		isResponsive := report.Sender == c.config.Self || report.IsStopped ||
			c.config.Peers.IsResponsive(report.Sender)
		return !isResponsive || !c.IsActing() && report.MapController != c.current.Controller
	})
}

func (c *Controller) expireReports() {
	oldest := c.executor.Now() - reportLifetimeIntervals*c.GetReportInterval()
	c.reports = slices.DeleteFunc(c.reports, func(report nodereport.Received) bool {
		return report.ReceivedAt < oldest
	})
}

func (c *Controller) decayLoads() {
	if elapsed := c.executor.Now() - c.lastDecayAt; elapsed >= minReportInterval {
		c.lastDecayAt += elapsed
		factor := max(1-elapsed.Seconds()/c.getLoadWindow().Seconds(), 0)
		for shard := range c.loads {
			c.loads[shard] *= factor
		}
	}
}

// HandleReport replaces the sender's previous report.
func (c *Controller) HandleReport(sender clustermap.Incarnation, report *nodereport.Report) {
	received := nodereport.Received{Report: report, Sender: sender, ReceivedAt: c.executor.Now()}
	index, found := c.reports.Search(sender)
	if found {
		c.isDue = c.isDue || !slices.Equal(c.reports[index].Suspected, report.Suspected)
		c.reports[index] = received
	} else {
		c.reports = slices.Insert(c.reports, index, received)
	}
	c.isDue = c.isDue || !found || c.hasPendingActivation(received)
	c.RecordRequestCounts(report.RequestCounts)
	for _, load := range report.Loads {
		if int(load[0]) < len(c.loads) {
			c.loads[load[0]] = max(c.loads[load[0]], float64(load[1]))
		}
	}
}

// RecordRequestCounts adds nodereport.Report.RequestCounts to the average of each shard's request rate.
func (c *Controller) RecordRequestCounts(counts [][2]uint32) {
	for _, count := range counts {
		if int(count[0]) < len(c.loads) {
			c.loads[count[0]] += float64(count[1]) / c.getLoadWindow().Seconds()
		}
	}
}

// ListOwnedLoads returns nodereport.Report.Loads for this process.
func (c *Controller) ListOwnedLoads() (loads [][2]uint32) {
	for shard, load := range c.loads {
		if load >= 1 && c.current.Shards[shard].Current().Owner() == c.config.Self {
			loads = append(loads, [2]uint32{uint32(shard), uint32(load)})
		}
	}
	return loads
}

// ListRedirected returns nodereport.Report.Redirected for this process.
func (c *Controller) ListRedirected() (senders []clustermap.Incarnation) {
	if c.IsActing() {
		return nil
	}
	for _, report := range c.ListReports() {
		if report.Sender != c.config.Self {
			senders = append(senders, report.Sender)
		}
	}
	return senders
}
