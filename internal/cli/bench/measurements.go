package bench

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// TimelineInterval is the resolution of a timeline.
const TimelineInterval = 100 * time.Millisecond

const (
	measurementsVersion = 1
	maxMismatchExamples = 10
)

// The groups whose write latency is reported apart.
const (
	GroupHot      = "hot"
	GroupOwned    = "owned"
	GroupFollowed = "followed"
	GroupOther    = "other"
	// GroupOrdinary overlaps the others: it has all accounts but the Config.HottestCount hottest.
	GroupOrdinary = "ordinary"
	// groupOrdinaryReads has their reads.
	groupOrdinaryReads = "ordinary reads"
)

// Counts are the outcomes of a run. All but Wrong exclude the warm-up.
type Counts struct {
	Acknowledged int64 `json:"acknowledged"`
	// Refused writes were certainly not applied. Unknown ones may have been.
	Refused int64 `json:"refused"`
	Unknown int64 `json:"unknown"`
	// Unsent counts the refused writes and failed reads that exceeded the in-flight limit.
	Unsent      int64 `json:"unsent"`
	Gets        int64 `json:"gets"`
	Lists       int64 `json:"lists"`
	FailedReads int64 `json:"failed_reads"`
	// Verified writes were read back correctly. The read-back of Unverified ones got no answer.
	Verified   int64 `json:"verified"`
	Unverified int64 `json:"unverified"`
	Wrong      int64 `json:"wrong"`
}

func (c *Counts) add(other Counts) {
	c.Acknowledged += other.Acknowledged
	c.Refused += other.Refused
	c.Unknown += other.Unknown
	c.Unsent += other.Unsent
	c.Gets += other.Gets
	c.Lists += other.Lists
	c.FailedReads += other.FailedReads
	c.Verified += other.Verified
	c.Unverified += other.Unverified
	c.Wrong += other.Wrong
}

// Measurements are the raw results of a generator, a process, or several concurrent processes.
// Unlike quantiles, they can be merged.
type Measurements struct {
	Version int `json:"version"`
	Counts
	// Start is the beginning of Duration. It is zero for a single generator.
	Start     time.Time     `json:"start,omitzero"`
	Duration  time.Duration `json:"duration_ns"`
	MaxOutage time.Duration `json:"max_outage_ns"`
	// GeneratorCPU is the CPU time of the processes that sent the load.
	GeneratorCPU time.Duration `json:"generator_cpu_ns"`
	Writes       *Histogram    `json:"writes"`
	Reads        *Histogram    `json:"reads"`
	// SendDelay is the generator's own part of each latency.
	SendDelay *Histogram            `json:"send_delay"`
	Groups    map[string]*Histogram `json:"groups"`
	// Timeline holds the writes by scheduled Unix time divided by TimelineInterval.
	Timeline map[int64]*Histogram `json:"timeline"`
	// OrdinaryWaits has the longest wait of a write or read of GroupOrdinary, with the keys of Timeline.
	OrdinaryWaits map[int64]time.Duration `json:"ordinary_waits_ns,omitempty"`
	Cluster       *ClusterUsage           `json:"cluster"`
	Mismatches    []string                `json:"mismatches"`
	// FailureCounts divides the failed writes and reads by cause.
	FailureCounts map[string]int64 `json:"failures_by_cause"`
}

// NewMeasurements returns empty measurements.
func NewMeasurements() *Measurements {
	return &Measurements{
		Version: measurementsVersion, Writes: NewHistogram(), Reads: NewHistogram(), SendDelay: NewHistogram(),
		Groups: map[string]*Histogram{}, Timeline: map[int64]*Histogram{}, FailureCounts: map[string]int64{},
		OrdinaryWaits: map[int64]time.Duration{},
	}
}

// ReadMeasurements decodes the JSON form of Measurements.
func ReadMeasurements(r io.Reader) (*Measurements, error) {
	m := Measurements{FailureCounts: map[string]int64{}}
	if err := json.NewDecoder(r).Decode(&m); err != nil {
		return nil, err
	}
	if m.Version != measurementsVersion {
		return nil, fmt.Errorf("measurements version is %d, expected %d", m.Version, measurementsVersion)
	}
	histograms := slices.AppendSeq([]*Histogram{m.Writes, m.Reads, m.SendDelay}, maps.Values(m.Groups))
	if slices.Contains(slices.AppendSeq(histograms, maps.Values(m.Timeline)), nil) {
		return nil, errors.New("measurements lack a histogram")
	}
	return &m, nil
}

// Merge adds the measurements of other load.
func (m *Measurements) Merge(other *Measurements) {
	m.add(other.Counts)
	m.extendPeriod(other)
	m.MaxOutage = max(m.MaxOutage, other.MaxOutage)
	m.GeneratorCPU += other.GeneratorCPU
	m.Writes.Merge(other.Writes)
	m.Reads.Merge(other.Reads)
	m.SendDelay.Merge(other.SendDelay)
	for group, histogram := range other.Groups {
		getHistogram(m.Groups, group, reportDigits).Merge(histogram)
	}
	for interval, histogram := range other.Timeline {
		getHistogram(m.Timeline, interval, timelineDigits).Merge(histogram)
	}
	for interval, wait := range other.OrdinaryWaits {
		m.OrdinaryWaits[interval] = max(m.OrdinaryWaits[interval], wait)
	}
	for cause, count := range other.FailureCounts {
		m.FailureCounts[cause] += count
	}
	// Every process observes the whole cluster, so one observation suffices.
	m.Cluster = cmp.Or(m.Cluster, other.Cluster)
	m.Mismatches = append(m.Mismatches, other.Mismatches...)
	m.Mismatches = m.Mismatches[:min(len(m.Mismatches), maxMismatchExamples)]
}

// extendPeriod covers both periods, so that runs that did not coincide cannot add up their rates.
func (m *Measurements) extendPeriod(other *Measurements) {
	m.Start = cmp.Or(m.Start, other.Start)
	lag := cmp.Or(other.Start, m.Start).Sub(m.Start)
	lead := min(lag, 0)
	m.Start, m.Duration = m.Start.Add(lead), max(m.Duration, lag+other.Duration)-lead
}

func (m *Measurements) recordMismatch(mismatch Mismatch) {
	m.Wrong++
	if len(m.Mismatches) < maxMismatchExamples {
		m.Mismatches = append(m.Mismatches, mismatch.String())
	}
}

func getHistogram[Key comparable](histograms map[Key]*Histogram, key Key, digitCount int) *Histogram {
	histogram := histograms[key]
	if histogram == nil {
		histogram = newHistogram(digitCount)
		histograms[key] = histogram
	}
	return histogram
}

// WriteTimeline writes one CSV row for each interval in which a write was scheduled.
func (m *Measurements) WriteTimeline(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	endRow := func(ordinaryColumn any) {
		if len(m.OrdinaryWaits) > 0 {
			fmt.Fprint(buffered, ",", ordinaryColumn)
		}
		fmt.Fprintln(buffered)
	}
	fmt.Fprint(buffered, "time_s,unix_ms,writes_per_s,p50_ms,p99_ms,max_ms,failures")
	endRow("ordinary_max_ms")
	intervals := slices.Sorted(maps.Keys(m.Timeline))
	for _, interval := range intervals {
		histogram := m.Timeline[interval]
		latency := histogram.Summarize()
		fmt.Fprintf(buffered, "%.1f,%d,%.0f,%.3f,%.3f,%.3f,%d",
			float64(interval-intervals[0])*TimelineInterval.Seconds(), interval*TimelineInterval.Milliseconds(),
			float64(histogram.countSuccesses())/TimelineInterval.Seconds(),
			latency.P50, latency.P99, latency.Max, histogram.failureCount)
		endRow(m.OrdinaryWaits[interval].Milliseconds())
	}
	return buffered.Flush()
}
