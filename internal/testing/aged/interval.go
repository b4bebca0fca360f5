package aged

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
)

// The groups of calls, besides one for each requestKind.
const (
	groupWrites      = "writes"
	groupConditional = "conditional writes"
	groupReads       = "reads"
	// groupRecent has the reads of first and second pages, of their records, and of absent ones.
	groupRecent = "recent reads"
	// groupMoved has the reads that a shard has answered since it got a new owner, within one phase.
	groupMoved            = "moved shards' reads"
	groupMovedFirstSecond = "those in the 1st second"
	// groupOrdinary has all calls except those of the hotAccountCount busiest accounts.
	groupOrdinary = "ordinary accounts"
	// groupSendDelays shows whether the generator was the limit.
	groupSendDelays = "send delays"
	// These are parts of the calls' latencies.
	groupQueueWaits       = "waits in the owner"
	groupReplicationWaits = "waits for followers"

	hotAccountCount = 10
	minStall        = 5 * time.Second
)

var summaryGroups = []string{
	groupWrites, groupConditional, groupReads, groupRecent, groupMoved, groupMovedFirstSecond, groupOrdinary,
	groupSendDelays, groupQueueWaits, groupReplicationWaits,
}

// interval is a line of the JSON output. It has either the requests that were scheduled from Time on,
// or the stand-in's counts at Time.
type interval struct {
	Phase       string                `json:"phase,omitempty"`
	Time        time.Time             `json:"time"`
	Groups      map[string]*latencies `json:"groups,omitempty"`
	WriteStages breakdown             `json:"write_stages,omitempty"`
	ReadStages  breakdown             `json:"read_stages,omitempty"`
	// Failure is the error of one of the failed calls.
	Failure string `json:"failure,omitempty"`
	// FailureCounts is keyed by the kind of call and its error.
	FailureCounts countMap `json:"failure_counts,omitempty"`
	// StallCounts has the calls that took at least minStall from their sending, by the address of the shard's owner.
	StallCounts countMap            `json:"stall_counts,omitempty"`
	Bucket      *bucketserver.Stats `json:"bucket,omitempty"`
}

// countMap is a multiset. The zero value is empty.
type countMap map[string]int64

func (c *countMap) add(key string, count int64) {
	if *c == nil {
		*c = countMap{}
	}
	(*c)[key] += count
}

func (i *interval) getGroup(name string) *latencies {
	group := i.Groups[name]
	if group == nil {
		if i.Groups == nil {
			i.Groups = map[string]*latencies{}
		}
		group = &latencies{}
		i.Groups[name] = group
	}
	return group
}

func (i *interval) countCalls() int64 { return i.getGroup(groupSendDelays).Count }

func (i *interval) countFailures() int64 {
	return i.getGroup(groupWrites).FailureCount + i.getGroup(groupReads).FailureCount
}

func (i *interval) addRequests(other *interval) {
	for name, group := range other.Groups {
		i.getGroup(name).add(group)
	}
	i.WriteStages.add(other.WriteStages)
	i.ReadStages.add(other.ReadStages)
	if i.Failure == "" {
		i.Failure = other.Failure
	}
	for cause, count := range other.FailureCounts {
		i.FailureCounts.add(cause, count)
	}
}

func (i *interval) printSummary(w io.Writer) {
	printLine(w, latenciesHeader)
	for _, name := range summaryGroups {
		if group := i.getGroup(name); group.Count > 0 {
			printLine(w, "%s", group.formatRow(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(i.Groups)) {
		if !slices.Contains(summaryGroups, name) {
			printLine(w, "%s", i.getGroup(name).formatRow("- "+name))
		}
	}
	printLine(w, "%s", breakdownHeader)
	i.WriteStages.printRows(w, groupWrites)
	i.ReadStages.printRows(w, groupReads)
	if i.Failure != "" {
		printLine(w, "  first failure: %s", i.Failure)
	}
	for _, cause := range slices.Sorted(maps.Keys(i.FailureCounts)) {
		printLine(w, "  %d failed %s", i.FailureCounts[cause], cause)
	}
	if writeMs := i.getGroup(groupWrites).getPercentileMs(99); writeMs > 0 {
		printLine(w, "  read p99: %.2f times the write p99", i.getGroup(groupReads).getPercentileMs(99)/writeMs)
	}
}

const rowHeader = "UTC         writes write p99     reads  read p99  send p99 " +
	"ordinary max bucket wait on moved   failed"

func (i *interval) formatRow() string {
	writes, reads, moved := i.getGroup(groupWrites), i.getGroup(groupReads), i.getGroup(groupMoved)
	return fmt.Sprintf("%s %9d %9.1f %9d %9.1f %9.1f %12.0f %10.2f%% %7.2f%% %8d", i.Time.UTC().Format(time.TimeOnly),
		writes.Count, writes.getPercentileMs(99), reads.Count, reads.getPercentileMs(99),
		i.getGroup(groupSendDelays).getPercentileMs(99), i.getGroup(groupOrdinary).getPercentileMs(100),
		reads.getPercentage(reads.BucketWaitCount), moved.getPercentage(moved.BucketWaitCount), i.countFailures())
}
