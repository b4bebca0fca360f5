package clustertest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

const (
	probeInterval  = 100 * time.Millisecond
	probeTimeout   = time.Second
	scrapeInterval = 500 * time.Millisecond
	// minStallDuration is the least time between two probes' replies that counts as a stall.
	minStallDuration = 250 * time.Millisecond
	// A fault explains refusals for failoverDeadline after its end. A stall does so for stallFactor
	// times its duration if that is less, so that short ones do not excuse a whole test.
	failoverDeadline = 15 * time.Second
	stallFactor      = 5
)

var (
	refusalCounterPattern = regexp.MustCompile(`(?m)^(qshard_(?:failed_calls_total\{.*|(?:writes|reads)_total` +
		`\{code="(?:buffer_full|unavailable|outcome_unknown|not_owner)")\}) (\S+)$`)
	moveCounterPattern = regexp.MustCompile(`outcome_unknown|not_owner`)

	// monitors has the RefusalMonitor of each node's HTTP address.
	monitors sync.Map
)

type period struct{ start, end time.Time }

// refusal happened at some time in its period.
type refusal struct {
	period
	description string
	// mayFollowMove is set for the replies of a shard that has moved. Shards return, and clients
	// keep old routes, for any time after a fault.
	mayFollowMove bool
}

func (r refusal) isExplainedBy(disruption period) bool {
	return !r.end.Before(disruption.start) && (r.mayFollowMove || !r.start.After(disruption.end))
}

// RefusalMonitor fails a test if a node refuses an attempt that no injected fault or measured stall
// explains. It reads the nodes' counters, because clients hide refusals by retrying. It notices by
// itself that a process is paused, ends or restarts. Any other fault needs BeginFault.
type RefusalMonitor struct {
	mutex    sync.Mutex
	refusals []refusal
	// disruptions has the periods in which refusals are explained.
	disruptions []period
}

// MonitorRefusals observes the present nodes of a ready cluster without credentials, until the test ends.
func MonitorRefusals(t testing.TB, cluster *devcluster.Cluster) *RefusalMonitor {
	m := &RefusalMonitor{}
	var probers sync.WaitGroup
	for _, endpoint := range cluster.GetEndpoints() {
		monitors.Store(strings.TrimPrefix(endpoint, "http://"), m)
		p := m.newProber(endpoint+"/readyz/node", endpoint+"/metrics")
		probers.Go(func() { p.run(t.Context()) })
	}
	if cluster.Bucket.PID != 0 {
		p := m.newProber(cluster.Bucket.URL+"/_admin/config", "")
		probers.Go(func() { p.run(t.Context()) })
	}
	t.Cleanup(func() {
		probers.Wait()
		for _, r := range m.listUnexplained() {
			t.Errorf("no fault or stall explains the refusal by %s: %s", r.end.Format(time.StampMilli), r.description)
		}
	})
	return m
}

// BeginFault explains refusals from now until failoverDeadline after endFault, or the end of the test.
func (m *RefusalMonitor) BeginFault() (endFault func()) {
	index := m.addDisruption(period{time.Now(), time.Now().AddDate(1, 0, 0)})
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.disruptions[index].end = time.Now().Add(failoverDeadline)
	}
}

// ExpectMoves explains the replies of shards that move from now on, as in a drain, but no later refusal.
func (m *RefusalMonitor) ExpectMoves() { m.addDisruption(period{time.Now(), time.Now()}) }

// RecordRefusal tells the RefusalMonitor of the node with the HTTP address, if any, of a reply that a test retries.
func RecordRefusal(address, description string) {
	if m, isFound := monitors.Load(address); isFound {
		m.(*RefusalMonitor).addRefusal(refusal{period: period{time.Now(), time.Now()}, description: description})
	}
}

func (m *RefusalMonitor) addRefusal(r refusal) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refusals = append(m.refusals, r)
}

func (m *RefusalMonitor) addDisruption(disruption period) (index int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.disruptions = append(m.disruptions, disruption)
	return len(m.disruptions) - 1
}

func (m *RefusalMonitor) listUnexplained() []refusal {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.refusals), func(r refusal) bool {
		return slices.ContainsFunc(m.disruptions, r.isExplainedBy)
	})
}

// prober observes one process. metricsURL is empty for the stand-in.
type prober struct {
	monitor              *RefusalMonitor
	client               *http.Client
	probeURL, metricsURL string
	lastReplyTime        time.Time
	// counts has the refusal counters from the scrape that began at lastScrapeTime.
	counts         map[string]float64
	lastScrapeTime time.Time
}

func (m *RefusalMonitor) newProber(probeURL, metricsURL string) *prober {
	// The first requests report to another monitor, which discards the counts from the cluster's start.
	p := &prober{
		monitor: &RefusalMonitor{}, client: &http.Client{Transport: &http.Transport{}, Timeout: Timeout},
		probeURL: probeURL, metricsURL: metricsURL, counts: map[string]float64{},
	}
	p.fetchBody(probeURL)
	p.scrapeCounters()
	p.monitor, p.client.Timeout = m, probeTimeout
	return p
}

func (p *prober) run(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(probeInterval)
		p.fetchBody(p.probeURL)
		if time.Since(p.lastScrapeTime) >= scrapeInterval {
			p.scrapeCounters()
		}
	}
	p.scrapeCounters()
	p.client.CloseIdleConnections()
}

// fetchBody records a disruption if the reply is late or missing, or if the last connection has ended.
func (p *prober) fetchBody(url string) string {
	isReused := false
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }}
	body, err := readURL(httptrace.WithClientTrace(context.Background(), trace), p.client, url)
	start, now := p.lastReplyTime, time.Now()
	p.lastReplyTime = now
	switch elapsed := now.Sub(start); {
	case err != nil || !isReused:
		p.monitor.addDisruption(period{start, now.Add(failoverDeadline)})
	case elapsed >= minStallDuration:
		p.monitor.addDisruption(period{start, now.Add(min(stallFactor*elapsed, failoverDeadline))})
	}
	return string(body)
}

func readURL(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (p *prober) scrapeCounters() {
	if p.metricsURL == "" {
		return
	}
	startTime := time.Now()
	matches := refusalCounterPattern.FindAllStringSubmatch(p.fetchBody(p.metricsURL), -1)
	for _, match := range matches {
		name := match[1]
		count, _ := strconv.ParseFloat(match[2], 64) // The format has only valid numbers.
		if count > p.counts[name] {
			description := fmt.Sprintf("%s rose by %v at %s", name, count-p.counts[name], p.metricsURL)
			mayFollowMove := moveCounterPattern.MatchString(name)
			p.monitor.addRefusal(refusal{period{p.lastScrapeTime, time.Now()}, description, mayFollowMove})
		}
		p.counts[name] = count
	}
	if len(matches) > 0 {
		p.lastScrapeTime = startTime
	}
}
