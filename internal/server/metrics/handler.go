package metrics

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxConcurrentScrapes bounds the snapshots that wait for the event loop. Further scrapes get 503.
const maxConcurrentScrapes = 4

// histogramBounds include the limits that alerts use: 20 ms to commit, 2 s to flush and 15 s to
// recover. Each has at most two significant digits, which makes its count exact.
var histogramBounds = []time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 15 * time.Second, time.Minute,
}

// NewHandler serves the node's, the Go runtime's and the process's metrics. It calls collect once
// for each scrape, possibly from several goroutines. Its error fails the scrape, because counters
// at zero would look like a restart.
func NewHandler(collect func() (Snapshot, error)) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		snapshotCollector(collect),
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

type snapshotCollector func() (Snapshot, error)

// Describe sends nothing, which registers an unchecked collector: the set of metrics changes when
// the node becomes the controller, and registration must not wait for the event loop.
func (snapshotCollector) Describe(chan<- *prometheus.Desc) {}

func (collect snapshotCollector) Collect(output chan<- prometheus.Metric) {
	snapshot, err := collect()
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	exporter(output).exportSnapshot(&snapshot)
}

// exporter sends metrics, prefixing their names. labels alternate names and values.
type exporter chan<- prometheus.Metric

func (e exporter) sendGauge(name, help string, value float64, labels ...string) {
	e.sendValue(prometheus.GaugeValue, name, help, value, labels)
}

func (e exporter) sendCounter(name, help string, value float64, labels ...string) {
	e.sendValue(prometheus.CounterValue, name, help, value, labels)
}

func (e exporter) sendValue(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	e <- prometheus.MustNewConstMetric(newDescription(name, help, labels), kind, value)
}

func (e exporter) sendHistogram(name, help string, durations *Histogram, labels ...string) {
	counts := make(map[float64]uint64, len(histogramBounds))
	for _, bound := range histogramBounds {
		counts[bound.Seconds()] = durations.CountAtMost(bound)
	}
	e <- prometheus.MustNewConstHistogram(newDescription(name, help, labels),
		durations.Count(), durations.SumSeconds(), counts)
}

func newDescription(name, help string, labels []string) *prometheus.Desc {
	values := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		// The library panics on a label value that is not UTF-8, and a flag can supply one.
		values[pair[0]] = strings.ToValidUTF8(pair[1], "\uFFFD")
	}
	return prometheus.NewDesc("qshard_"+name, help, nil, values)
}
