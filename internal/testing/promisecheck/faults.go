package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

const (
	flushDeadline    = 5 * time.Second
	failoverDeadline = 15 * time.Second
)

// fault is an injected fault. Exemptions follow from it, never from the cluster's claim that a shard must wait.
type fault struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// SilentNodes reached neither their peers nor the bucket. With LosesMemory, they never resumed.
	SilentNodes   []string `json:"silent_nodes"`
	LosesMemory   bool     `json:"loses_memory"`
	IsBucketDown  bool     `json:"bucket_down"`
	DamagedShards []int    `json:"damaged_shards"`
}

// findPlacement returns the last sample of the shard before at.
func (r *recording) findPlacement(shard int, at time.Time) (found placement) {
	for _, sample := range r.Placements[shard] {
		if sample.Time.Before(at) {
			found = sample
		}
	}
	return found
}

func (c *checker) mayWait(shard int, f fault) bool {
	before := c.findPlacement(shard, f.Start)
	return before.Owner != "" && guarantee.ExplainWait(append([]string{before.Owner}, before.Followers...), before.Witnesses, f.SilentNodes) != ""
}

// mayLose reports whether a fault destroyed the holders of an entry from the time at before its flush was due.
func (c *checker) mayLose(shard int, at time.Time) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool {
		return f.LosesMemory && f.Start.Sub(at) < flushDeadline && at.Before(f.End) && c.mayWait(shard, f)
	})
}

// isPermittedLoss also requires a loss report that covers revision.
func (c *checker) isPermittedLoss(shard int, revision record.Position, at time.Time) bool {
	return c.mayLose(shard, at) && slices.ContainsFunc(c.LossReports, func(report status.LossReport) bool {
		return report.Shard == shard && uint32(revision.Epoch) < report.Epoch && revision.IsAfter(workload.ParseRevision(client.Revision(report.LastRevision)))
	})
}

// isDamaged includes the time that a shard may take to resume.
func (c *checker) isDamaged(shard int, at time.Time) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool {
		return slices.Contains(f.DamagedShards, shard) && at.After(f.Start) && at.Sub(f.End) < failoverDeadline
	})
}

// measureUnexemptOutage returns the longest part of an outage that no fault exempts. It requires faults in order of their start.
func (c *checker) measureUnexemptOutage(shard int, start, end time.Time) (longest time.Duration) {
	for _, f := range c.faults {
		if f.Start.Before(end) && f.End.After(start) && (f.IsBucketDown || slices.Contains(f.DamagedShards, shard) || c.mayWait(shard, f)) {
			longest, start = max(longest, f.Start.Sub(start)), f.End
		}
	}
	return max(longest, end.Sub(start))
}

// listRequests describes the requests that were sent between start and end, in order.
func (a *accountHistory) listRequests(start, end time.Time) (requests []string) {
	addRequest := func(kind string, attempt history.Attempt) {
		if attempt.Call.After(start) && attempt.Call.Before(end) {
			requests = append(requests, fmt.Sprintf("%v (%s)", attempt, kind))
		}
	}
	for _, s := range a.Steps {
		for _, attempt := range s.Attempts {
			addRequest("write", attempt)
		}
		addRequest("read", s.Read)
	}
	slices.Sort(requests)
	return requests
}

// checkOutages measures the gaps between the acknowledgements of an account's writes.
func (c *checker) checkOutages(account *accountHistory, acknowledgedAt []time.Time) {
	start := c.Start
	for _, end := range append(acknowledgedAt, c.End) {
		duration, unexempt := end.Sub(start), c.measureUnexemptOutage(account.Shard, start, end)
		faultName := "none"
		for _, f := range c.faults {
			if f.Start.Before(start.Add(duration / 2)) {
				faultName = f.Name
			}
		}
		summary := c.Outages[faultName]
		if unexempt.Seconds() > summary.LongestSeconds {
			summary.LongestSeconds, summary.Shard = unexempt.Round(time.Millisecond).Seconds(), account.Shard
			summary.Requests = account.listRequests(start, end)
		}
		if unexempt > failoverDeadline {
			c.addViolation(promiseFailover, account, "no write was acknowledged for %v from %s (%s); status: %+v",
				duration, start.UTC().Format(time.StampMilli), faultName, c.findPlacement(account.Shard, start.Add(failoverDeadline)).ShardStatus)
		} else if duration > failoverDeadline {
			summary.ExemptCount++
		}
		c.Outages[faultName], start = summary, end
	}
}
