package health

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// Above maxColdPercent of a node's reads, the bucket's latency is the node's p99.
	maxColdPercent = 1
	// minColdReadCount in a callWindow keeps an export or a few old records from being a problem.
	minColdReadCount = 10
)

func hasColdReads(report *nodereport.Report) bool {
	recent := &report.Recent
	return recent.ColdReadCount >= minColdReadCount && 100*recent.ColdReadCount > maxColdPercent*recent.ReadAttemptCount
}

// checkColdReads reports the nodes whose reads wait for the bucket, and the disk that would end that.
func (d *diagnosis) checkColdReads() {
	var coldCount, attemptCount uint64
	var worstP99Ms float64
	var neededBytes int64
	var isFilling, isTooSmall bool
	nodes := d.listReporters(func(report *nodereport.Report) bool {
		stats := &report.Stats
		if !hasColdReads(report) || stats.OwnedWarmth == 1 {
			return false
		}
		coldCount, attemptCount = coldCount+report.Recent.ColdReadCount, attemptCount+report.Recent.ReadAttemptCount
		worstP99Ms, neededBytes = max(worstP99Ms, stats.ReadP99Ms), max(neededBytes, stats.CacheNeededBytes)
		isFilling = isFilling || stats.IsCacheFilling
		isTooSmall = isTooSmall || stats.CacheLimitBytes < stats.CacheNeededBytes
		return true
	})
	if len(nodes) == 0 {
		return
	}
	var actions []string
	if isFilling || !isTooSmall {
		actions = append(actions, "Wait: the disk cache is still filling.")
	}
	if isTooSmall {
		actions = append(actions,
			fmt.Sprintf("The disk cache is too small: all reads are local with %s for each node. "+
				"Give --cache-dir that space and raise --cache-limit, or add nodes.",
				humanize.IBytes(uint64(neededBytes))))
	}
	d.addProblem(status.KindReadsCold, warning,
		fmt.Sprintf("In the last %v, %d of %d reads on %s waited for the bucket. The read p99 is up to %.0f ms.",
			callWindow, coldCount, attemptCount, formatNames(nodes), worstP99Ms),
		strings.Join(actions, " "))
}
