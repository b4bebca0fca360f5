package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

const (
	// Between these bounds, the interval grows by minReportInterval for each reportBatchCount members.
	// The upper one bounds the age of the figures in status, and of the measured load.
	minReportInterval = 500 * time.Millisecond
	maxReportInterval = 2 * time.Second
	reportBatchCount  = 75

	reportLifetimeIntervals = 4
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

// Report is what a node sends to the controller.
type Report = nodereport.Report

type receivedReport = nodereport.Received

// ListReports returns the reports of the nodes that rely on this process as the controller.
func (c *Controller) ListReports() nodereport.Set { return c.listSupporters() }

// HandleReport replaces the sender's previous report.
func (c *Controller) HandleReport(sender clustermap.Incarnation, report *Report) {
	received := receivedReport{Report: report, Sender: sender, ReceivedAt: c.executor.Now()}
	index, found := nodereport.Set(c.reports).Search(sender)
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

// RecordRequestCounts adds Report.RequestCounts to the average of each shard's request rate.
func (c *Controller) RecordRequestCounts(counts [][2]uint32) {
	for _, count := range counts {
		if int(count[0]) < len(c.loads) {
			c.loads[count[0]] += float64(count[1]) / c.getLoadWindow().Seconds()
		}
	}
}

// ListOwnedLoads returns Report.Loads for this process.
func (c *Controller) ListOwnedLoads() (loads [][2]uint32) {
	for shard, load := range c.loads {
		if load >= 1 && c.current.Shards[shard].Current().Owner() == c.config.Self {
			loads = append(loads, [2]uint32{uint32(shard), uint32(load)})
		}
	}
	return loads
}

// ListRedirected returns Report.Redirected for this process.
func (c *Controller) ListRedirected() (senders []clustermap.Incarnation) {
	if c.IsActing() {
		return nil
	}
	for _, report := range c.listSupporters() {
		if report.Sender != c.config.Self {
			senders = append(senders, report.Sender)
		}
	}
	return senders
}

func findReport(reports nodereport.Set, sender clustermap.Incarnation) *receivedReport {
	return reports.Find(sender)
}

// isWidelySuspected reports whether more of reports suspect member than reach it.
func isWidelySuspected(reports []receivedReport, member clustermap.Incarnation) bool {
	balance := 0
	for _, report := range reports {
		if slices.Contains(report.Suspected, member) {
			balance++
		} else if slices.Contains(report.Reachable, member) {
			balance--
		}
	}
	return balance > 0
}

// indexShardReports returns, for each shard, its current owner's report about its current epoch, or nil.
func indexShardReports(m *clustermap.Map, reports nodereport.Set) []*nodereport.Shard {
	return reports.IndexShards(m)
}
