package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

// Report is the result of a run. Its JSON form is a public interface.
type Report struct {
	WritesPerSecond float64 `json:"writes_per_s"`
	ReadsPerSecond  float64 `json:"reads_per_s"`
	Counts
	Write     Latency `json:"write_ms"`
	Read      Latency `json:"read_ms"`
	SendDelay Latency `json:"send_delay_ms"`
	// WriteGroups is set with a hot account, a watched node or Config.HottestCount. Write covers all groups.
	WriteGroups map[string]Latency `json:"write_groups_ms,omitempty"`
	// OrdinaryRead has the reads of the accounts in GroupOrdinary.
	OrdinaryRead Latency      `json:"ordinary_read_ms,omitzero"`
	MaxOutage    Milliseconds `json:"max_outage_ms"`
	// GeneratorCPUMicrosecondsPerWrite includes the client, and the reads that accompany a write.
	GeneratorCPUMicrosecondsPerWrite float64 `json:"generator_cpu_us_per_write"`
	// ClusterUsage is nil if the cluster's status was not available at both ends of the run.
	*ClusterUsage
	Mismatches    []string         `json:"wrong_examples,omitempty"`
	FailureCounts map[string]int64 `json:"failures_by_cause,omitempty"`

	Measurements *Measurements `json:"-"`
	Ledger       *Ledger       `json:"-"`
}

// ClusterUsage is what the nodes spent during a run, on all their clients, by their own measurements.
type ClusterUsage struct {
	CPUMicrosecondsPerWrite float64 `json:"cpu_us_per_write"`
	BucketWritesPerSecond   float64 `json:"bucket_writes_per_s"`
	BucketReadsPerSecond    float64 `json:"bucket_reads_per_s"`
}

// ComputeUsage subtracts cumulative measurements. An incarnation that started meanwhile counts from 0.
func ComputeUsage(before, after []status.Node, elapsed time.Duration) *ClusterUsage {
	initial := map[string]status.NodeStats{}
	for _, node := range before {
		initial[node.Incarnation] = node.Figures
	}
	var cpuSeconds, writeCount, bucketWriteCount, bucketReadCount float64
	for _, node := range after {
		first := initial[node.Incarnation]
		// A new controller has no measurements for a node that is down.
		if node.ProcessCPUSeconds <= first.ProcessCPUSeconds {
			continue
		}
		cpuSeconds += node.ProcessCPUSeconds - first.ProcessCPUSeconds
		writeCount += float64(node.WriteCount - first.WriteCount)
		bucketWriteCount += float64(node.BucketWriteCount - first.BucketWriteCount)
		bucketReadCount += float64(node.BucketReadCount - first.BucketReadCount)
	}
	if writeCount == 0 {
		return nil
	}
	return &ClusterUsage{
		CPUMicrosecondsPerWrite: roundToHundredths(cpuSeconds * 1e6 / writeCount),
		BucketWritesPerSecond:   computeRate(bucketWriteCount, elapsed),
		BucketReadsPerSecond:    computeRate(bucketReadCount, elapsed),
	}
}

func roundToHundredths(x float64) float64 { return math.Round(x*100) / 100 }

func computeRate(count float64, elapsed time.Duration) float64 {
	if elapsed <= 0 {
		return 0
	}
	return roundToHundredths(count / elapsed.Seconds())
}

// Summarize turns the measurements into a report.
func (m *Measurements) Summarize() Report {
	report := Report{
		WritesPerSecond: computeRate(float64(m.Acknowledged), m.Duration),
		ReadsPerSecond:  computeRate(float64(m.Gets+m.Lists), m.Duration),
		Counts:          m.Counts,
		Write:           m.Writes.Summarize(), Read: m.Reads.Summarize(), SendDelay: m.SendDelay.Summarize(),
		WriteGroups: map[string]Latency{},
		MaxOutage:   Milliseconds(m.MaxOutage.Microseconds()) / 1000,

		GeneratorCPUMicrosecondsPerWrite: roundToHundredths(
			m.GeneratorCPU.Seconds() * 1e6 / float64(max(1, m.Acknowledged))),

		ClusterUsage: m.Cluster, Mismatches: m.Mismatches, FailureCounts: m.FailureCounts, Measurements: m,
	}
	for group, histogram := range m.Groups {
		report.WriteGroups[group] = histogram.Summarize()
	}
	report.OrdinaryRead = report.WriteGroups[groupOrdinaryReads]
	delete(report.WriteGroups, groupOrdinaryReads)
	return report
}

// CheckAnswers returns an error if an answer was wrong, or if the read-back shows too little: nothing
// at all, or with isExhaustive less than every write.
func (r Report) CheckAnswers(isExhaustive bool) error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("the cluster gave %d wrong answers", r.Wrong)
	case r.Verified == 0 || isExhaustive && r.Unverified > 0:
		return fmt.Errorf("the check is incomplete: %d writes were read back, and %d could not be read",
			r.Verified, r.Unverified)
	}
	return nil
}

// String formats the report for a terminal.
func (r Report) String() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-14s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("writes", "%.0f/s: %d acknowledged, %d refused, %d unknown",
		r.WritesPerSecond, r.Acknowledged, r.Refused, r.Unknown)
	addLine("write latency", "%v", r.Write)
	for _, group := range slices.Sorted(maps.Keys(r.WriteGroups)) {
		addLine("  "+group, "%v (%d writes, %d failed)",
			r.WriteGroups[group], r.WriteGroups[group].Count, r.WriteGroups[group].FailedCount)
	}
	if r.Read.Count > 0 {
		addLine("reads", "%.0f/s: %d gets, %d lists, %d failed", r.ReadsPerSecond, r.Gets, r.Lists, r.FailedReads)
		addLine("read latency", "%v", r.Read)
	}
	if reads := r.OrdinaryRead; reads.Count > 0 {
		addLine("  "+GroupOrdinary, "%v (%d reads, %d failed)", reads, reads.Count, reads.FailedCount)
	}
	addLine("send delay", "%v (included above)", r.SendDelay)
	addLine("generator", "%.1f µs of CPU a write", r.GeneratorCPUMicrosecondsPerWrite)
	if r.Unsent > 0 {
		addLine("unsent", "%d requests exceeded the in-flight limit and count as failed", r.Unsent)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.FailureCounts)) {
		addLine("failed", "%d × %s", r.FailureCounts[cause], cause)
	}
	addLine("longest outage", "%.1f ms", r.MaxOutage)
	if r.ClusterUsage != nil {
		addLine("cluster", "%.1f µs of CPU a write; %.1f bucket writes/s, %.1f bucket reads/s",
			r.CPUMicrosecondsPerWrite, r.BucketWritesPerSecond, r.BucketReadsPerSecond)
	}
	addLine("answers", "%d wrong; %d writes read back, %d could not be read", r.Wrong, r.Verified, r.Unverified)
	for _, mismatch := range r.Mismatches {
		addLine("  wrong", "%s", mismatch)
	}
	return text.String()
}
