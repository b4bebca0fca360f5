package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/status"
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

// Report is everything that a node asks of the controller. Each one is complete, so a lost report
// needs no retry and a new controller needs no state from the old one.
type Report struct {
	// Join is set until the node finds itself in the map.
	Join *clustermap.Identity `json:",omitzero"`
	// Replaces names the members with the sender's node ID and endpoint, in a map that the sender
	// held while it held that endpoint. They are provably dead.
	Replaces []clustermap.Incarnation `json:",omitzero"`
	// MapController is the controller in the sender's map.
	MapController clustermap.Incarnation

	Reachable, Suspected []clustermap.Incarnation `json:",omitzero"`
	// SlowFrom and SlowTo name the peers from and to which frames take a second or more.
	SlowFrom, SlowTo []clustermap.Incarnation `json:",omitzero"`
	// Redirected names the processes that report to the sender because they cannot reach the controller.
	Redirected      []clustermap.Incarnation `json:",omitzero"`
	IsBucketStalled bool                     `json:",omitzero"`
	// IsStopping asks for a drain. IsStopped says that the sender has written its clean seal.
	IsStopping, IsStopped bool `json:",omitzero"`
	// Drain and DeclareDead relay an operator's requests.
	Drain, DeclareDead []clustermap.Incarnation `json:",omitzero"`

	Shards []replica.ShardReport `json:",omitzero"`
	// RequestCounts has pairs of a shard ID and its requests since the previous report.
	RequestCounts [][2]uint32 `json:",omitzero"`
	// Loads has pairs of a shard ID and its average requests a second. It goes only to a new
	// controller, which must plan a failover before it can have an average of its own.
	Loads   [][2]uint32 `json:",omitzero"`
	Figures status.Figures
}

// receivedReport is immutable, so a task may read it.
type receivedReport struct {
	*Report
	sender     clustermap.Incarnation
	receivedAt time.Duration
}

// HandleReport replaces the sender's previous report.
func (c *Controller) HandleReport(sender clustermap.Incarnation, report *Report) {
	received := receivedReport{report, sender, c.executor.Now()}
	index, found := slices.BinarySearchFunc(c.reports, sender, compareSender)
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
		if report.sender != c.config.Self {
			senders = append(senders, report.sender)
		}
	}
	return senders
}

func compareSender(report receivedReport, sender clustermap.Incarnation) int {
	return cmp.Compare(report.sender, sender)
}

// findReport returns the report of sender in reports, which is sorted by sender, or nil.
func findReport(reports []receivedReport, sender clustermap.Incarnation) *receivedReport {
	if index, found := slices.BinarySearchFunc(reports, sender, compareSender); found {
		return &reports[index]
	}
	return nil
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
func indexShardReports(m *clustermap.Map, reports []receivedReport) []*replica.ShardReport {
	indexed := make([]*replica.ShardReport, len(m.Shards))
	for _, received := range reports {
		for index := range received.Shards {
			report := &received.Shards[index]
			if int(report.Shard) >= len(m.Shards) {
				continue
			}
			if config := m.Shards[report.Shard].Current(); config.Epoch == report.Epoch && config.Owner() == received.sender {
				indexed[report.Shard] = report
			}
		}
	}
	return indexed
}
