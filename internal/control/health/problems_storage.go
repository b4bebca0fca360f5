package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// When PUTs take about slowLatency, nodes flush more often.
	slowLatency        = 1700 * time.Millisecond
	maxBriefOverdueAge = logstream.FlushDeadline + time.Second
	// maxFailedPercent of reads, or of writes, may fail without being a problem.
	maxFailedPercent = 1

	keepNodesRunning = "Do not kill or restart any node: " +
		"acknowledged writes may be only in their memory, and none is lost while they run. "
)

func (d *diagnosis) filterFailures(matches func(*status.Failure) bool) (failures []status.NodeFailure, nodes []string) {
	for _, failure := range d.failures {
		if matches(&failure.Failure) {
			failures, nodes = append(failures, failure), append(nodes, failure.Node)
		}
	}
	return failures, sortUnique(nodes)
}

// rateFailures returns the rating and the message of the worst of failures.
func rateFailures(failures []status.NodeFailure) (worst rating, message string) {
	ratings := []rating{warning, blockingWarning, blockingCritical}
	for _, failure := range failures {
		if rated := rateFailure(&failure.Failure); slices.Index(ratings, rated) > slices.Index(ratings, worst) {
			worst, message = rated, failure.Message
		}
	}
	return worst, message
}

func rateFailure(failure *status.Failure) rating {
	switch job := failure.Job; {
	case failure.RefusesWrites, job == status.JobMap, job == status.JobFlush,
		job == status.JobRecovery, job == status.JobRead:
		return blockingCritical
	case job == status.JobCheckpoint:
		// The logs grow meanwhile, and a later owner may have no memory for those that it inherits.
		return blockingWarning
	}
	return warning
}

func (d *diagnosis) checkObjects() {
	failures, _ := d.filterFailures(func(failure *status.Failure) bool { return failure.Object != "" })
	if len(failures) == 0 {
		return
	}
	var keys []string
	for _, failure := range failures {
		keys = append(keys, failure.Object)
	}
	d.addProblem(status.KindDataCorrupt, blockingCritical,
		fmt.Sprintf("Bucket objects are missing, damaged, stale or from another cluster: %s. First error: %s",
			formatNames(sortUnique(keys)), failures[0].Message),
		"Keep the nodes running: their memory may hold what the bucket has lost. "+
			"Stop whatever else changes the bucket, run `qshard verify` "+
			"to find all such objects, and put back the newest version of each. Service then resumes by itself.")
}

// checkFlushes leaves to checkLatency the flushes that a slow bucket makes briefly overdue, so that the first problem
// does not change with each of them.
func (d *diagnosis) checkFlushes() {
	var oldestMs int64
	isBucketSlow := slices.ContainsFunc(d.Reports,
		func(report nodereport.Received) bool { return report.PutLatency > logstream.PlannedDeadline })
	nodes := d.listReporters(func(report *nodereport.Report) bool {
		oldestMs = max(oldestMs, report.Stats.UnflushedAgeMs)
		isBrief := report.Stats.UnflushedAgeMs < maxBriefOverdueAge.Milliseconds()
		return report.IsFlushOverdue && (!isBrief || !isBucketSlow)
	})
	if len(nodes) > 0 {
		d.addProblem(status.KindFlushOverdue, blockingCritical,
			fmt.Sprintf("Flushes to the bucket are overdue on %s. The oldest has waited %d s.",
				formatNames(nodes), oldestMs/1000),
			keepNodesRunning+"Check the bucket, its credentials and the network path to it.")
	}
}

func (d *diagnosis) checkBucketRequests() {
	failures, nodes := d.filterFailures(func(failure *status.Failure) bool { return failure.Method != "" })
	if len(failures) == 0 {
		return
	}
	var requests []string
	for _, failure := range failures {
		requests = append(requests, fmt.Sprintf("%s for %s", failure.Method, failure.Job))
	}
	rated, message := rateFailures(failures)
	action := "Check the bucket's policy, its credentials and the network path to it. The nodes retry by themselves."
	if rated.blocksStop {
		action = keepNodesRunning + action
	}
	d.addProblem(status.KindBucketErrors, rated,
		fmt.Sprintf("Bucket requests keep failing on %s: %s. Error: %s",
			formatNames(nodes), formatNames(sortUnique(requests)), message), action)
}

const slowBucketAction = "Postpone restarts and imports. " +
	"If all nodes are affected check the store, and otherwise their network path to it."

// checkLatency is critical if a flush or a recovery could not meet its deadline.
func (d *diagnosis) checkLatency(method method, getLatency func(*nodereport.Report) time.Duration) {
	var slowest time.Duration
	rated := warning
	nodes := d.listReporters(func(report *nodereport.Report) bool {
		slowest = max(slowest, getLatency(report))
		if slowest > logstream.PlannedDeadline || method == methodPut && report.IsFlushTooSlow {
			rated = blockingCritical
		}
		return getLatency(report) > slowLatency
	})
	if len(nodes) > 0 {
		d.addProblem(status.KindBucketSlow, rated, fmt.Sprintf("%ss to the bucket take up to %.1f s on %s.",
			methodNames[method], slowest.Seconds(), formatNames(nodes)), slowBucketAction)
	}
}

func (d *diagnosis) checkBucketLatency() {
	d.checkLatency(methodPut, func(report *nodereport.Report) time.Duration { return report.PutLatency })
	d.checkLatency(methodGet, func(report *nodereport.Report) time.Duration { return report.GetLatency })
	isExplained := slices.ContainsFunc(d.problems, func(problem status.Problem) bool { return problem.BlocksStop })
	if nodes := d.ListNodesAwaitingProbe(); d.Collector == d.Self.Incarnation && len(nodes) > 0 && !isExplained {
		d.addProblem(status.KindBucketSlow, blockingUnknown,
			fmt.Sprintf("The bucket has yet to answer a probe by %s, so it is unknown whether shards can fail over.",
				formatNames(nodes)), slowBucketAction)
	}
}

// checkJobs reports the failures that neither an object nor a failing request of the same job explains.
func (d *diagnosis) checkJobs() {
	isReported := map[status.Job]bool{status.JobErasure: true}
	for _, failure := range d.failures {
		isReported[failure.Job] = isReported[failure.Job] || failure.Method != ""
	}
	for _, first := range d.failures {
		if first.Object != "" || isReported[first.Job] {
			continue
		}
		isReported[first.Job] = true
		failures, nodes := d.filterFailures(func(failure *status.Failure) bool {
			return failure.Job == first.Job && failure.Object == ""
		})
		rated, message := rateFailures(failures)
		d.addProblem(status.KindJobFailing, rated,
			fmt.Sprintf("The %s job keeps failing on %s. Error: %s", first.Job, formatNames(nodes), message),
			"Remove the cause that the error names. The job is retried by itself, and needs no restart.")
	}
}

func (d *diagnosis) checkErasures() {
	failures, nodes := d.filterFailures(func(failure *status.Failure) bool { return failure.Job == status.JobErasure })
	if len(failures) > 0 {
		d.addProblem(status.KindErasureOverdue, warning,
			fmt.Sprintf("The erasure of deleted accounts is overdue on %s: %s.",
				formatNames(nodes), failures[0].Message),
			"Resolve any problem of the bucket first. Without one, "+
				"nodes are still rewriting tables: wait, and avoid restarts, which discard that work.")
	}
}

func (d *diagnosis) checkRefusals() {
	if count := d.shards.ReadOnly; count > 0 {
		nodes := d.listReporters(func(report *nodereport.Report) bool {
			return refusesAllWrites(report) || len(report.ReadOnlyShards) > 0
		})
		d.addProblem(status.KindWritesRefused, blockingCritical,
			fmt.Sprintf("%s all writes, because %s could not keep them.",
				formatShards(count, "refuses", "refuse"), formatNames(nodes)),
			"Resolve the bucket's problem. Writes are then accepted again, with no restart.")
	} else if nodes := d.listReporters(
		func(report *nodereport.Report) bool { return report.Recent.BufferFullCount > 0 }); len(nodes) > 0 {
		d.addProblem(status.KindWritesRefused, warning,
			fmt.Sprintf("Some writes got buffer_full on %s in the last %v.", formatNames(nodes), callWindow),
			"Slow down imports, and the heaviest accounts that `qshard top` names. "+
				"If the load is normal, add nodes or raise --buffer-limit and --memory-limit.")
	}
}

// checkCalls blocks no stop, because the cause may lie with one client.
func (d *diagnosis) checkCalls() {
	var writeCount, failedWriteCount, readCount, failedReadCount uint64
	for _, report := range d.Reports {
		recent := &report.Recent
		writeCount += recent.WriteCount + recent.FailedWriteCount
		failedWriteCount += recent.FailedWriteCount
		readCount += recent.ReadCount + recent.FailedReadCount
		failedReadCount += recent.FailedReadCount
	}
	var failed []string
	if 100*failedWriteCount > maxFailedPercent*writeCount {
		failed = append(failed, fmt.Sprintf("%d of %d writes", failedWriteCount, writeCount))
	}
	if 100*failedReadCount > maxFailedPercent*readCount {
		failed = append(failed, fmt.Sprintf("%d of %d reads", failedReadCount, readCount))
	}
	if len(failed) > 0 {
		d.addProblem(status.KindRequestsFailing, critical,
			fmt.Sprintf("In the last %v, callers got errors for %s.", callWindow, strings.Join(failed, " and ")),
			"Resolve any other problem first. Without one, "+
				"check for overloaded nodes, the clients' network and too short timeouts.")
	}
}

func (d *diagnosis) checkLosses() {
	count, newest := 0, time.Time{}
	for _, loss := range d.Map.LossReports {
		if !loss.IsAcknowledged {
			count++
			if lossTime := time.UnixMilli(loss.TimeMs).UTC(); lossTime.After(newest) {
				newest = lossTime
			}
		}
	}
	if count > 0 {
		d.addProblem(status.KindLossReported, warning,
			fmt.Sprintf("%s may have lost unflushed writes, because all their holders had died. The last was at %s.",
				english.Plural(count, "past recovery", "past recoveries"), newest.Format(time.RFC3339Nano)),
			"Replay the application's writes after each report's last revision, "+
				"if it has them. Then run `qshard acknowledge-losses`.")
	}
}
