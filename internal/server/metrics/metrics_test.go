package metrics

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func newControllerSnapshot() Snapshot {
	snapshot := Snapshot{
		NodeID: "n\"0\n\xff", Rack: "r0", Feed: "f0", Version: "v1", CertificateExpiry: time.Unix(2000, 0),
		NodeStats:   status.NodeStats{UnflushedAgeMs: 1500},
		OwnedShards: 10, RecoveringShards: 3, WaitingShards: 2,
		Bucket:       BucketCounts{Put: 5, List: 6, BytesOut: 7},
		IsController: true,
		Cluster: &status.Cluster{
			Nodes:       []status.Node{{State: status.NodeUp}, {State: status.NodeUp}, {State: status.NodeDown}},
			LossReports: []status.LossReport{{Time: time.Unix(900, 0)}, {Time: time.Unix(800, 0)}},
		},
	}
	snapshot.Failures = []status.Failure{{Job: status.JobCheckpoint}, {Job: status.JobCheckpoint}}
	for _, severity := range []status.Severity{status.SeverityCritical, status.SeverityWarning} {
		for _, kind := range status.Kinds {
			snapshot.Cluster.Problems = append(snapshot.Cluster.Problems,
				status.Problem{Kind: kind, Severity: severity})
		}
	}
	snapshot.WriteCounts[record.CodeBufferFull] = 4
	snapshot.CommitLatency.Observe(20 * time.Millisecond)
	snapshot.CommitLatency.Observe(20*time.Millisecond + 1)
	return snapshot
}

func scrape(t *testing.T, snapshot Snapshot) string {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewHandler(func() (Snapshot, error) { return snapshot, nil }).ServeHTTP(recorder,
		httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if recorder.Code != http.StatusOK {
		t.Fatalf("status %d: %s", recorder.Code, recorder.Body)
	}
	return recorder.Body.String()
}

func TestScrapeFailsWithoutSnapshot(t *testing.T) {
	recorder := httptest.NewRecorder()
	NewHandler(func() (Snapshot, error) { return Snapshot{}, os.ErrClosed }).ServeHTTP(recorder,
		httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if recorder.Code != http.StatusInternalServerError || strings.Contains(recorder.Body.String(), "qshard_") {
		t.Errorf("got status %d, expected 500 without metrics: %s", recorder.Code, recorder.Body)
	}
}

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// findAll returns the submatches of pattern in text, and requires at least one.
func findAll(t *testing.T, pattern, text string) [][]string {
	t.Helper()
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1)
	if matches == nil {
		t.Fatalf("nothing matches %s", pattern)
	}
	return matches
}

func TestSnapshotIsExported(t *testing.T) {
	exposition := scrape(t, newControllerSnapshot())
	for _, expected := range []string{
		`qshard_node_info{feed="f0",node="n\"0\n` + "\uFFFD" + `",rack="r0",version="v1"} 1`,
		`qshard_unflushed_age_seconds 1.5`,
		`qshard_writes_total{code="buffer_full"} 4`,
		`qshard_reads_total{code="data_corrupt"} 0`,
		`qshard_owned_shards{state="serving"} 5`,
		`qshard_commit_duration_seconds_bucket{le="0.02"} 1`,
		`qshard_commit_duration_seconds_bucket{le="0.05"} 2`,
		`qshard_bucket_requests_total{kind="list"} 6`,
		`qshard_bucket_uploaded_bytes_total 7`,
		`qshard_cluster_nodes{state="up"} 2`,
		`qshard_cluster_problem{kind="node_down",severity="critical"} 1`,
		`qshard_failing_jobs{kind="checkpoint"} 2`,
		`qshard_cluster_nodes{state="dead"} 0`,
		`qshard_cluster_last_loss_timestamp_seconds 900`,
		`qshard_certificate_expiry_timestamp_seconds 2000`,
	} {
		if !strings.Contains(exposition, "\n"+expected+"\n") {
			t.Errorf("the exposition lacks %s", expected)
		}
	}
	if problems, err := promlint.New(strings.NewReader(exposition)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint: %v, %v", problems, err)
	}
}

func TestOnlyANodeWithTheClusterStatusExportsClusterMetrics(t *testing.T) {
	snapshot := newControllerSnapshot()
	snapshot.IsController, snapshot.Cluster = false, nil
	if strings.Contains(scrape(t, snapshot), "qshard_cluster_") {
		t.Error("a node that collects no reports exports qshard_cluster_ metrics")
	}
}

func TestEveryKindOfProblemHasAnAlertOfItsName(t *testing.T) {
	alertNames := map[status.Kind]string{}
	for _, match := range findAll(t, `- alert: (\w+)\n.*qshard_cluster_problem\{kind="(\w+)"`,
		readRepositoryFile(t, "monitoring/alerts.yml")) {
		alertNames[status.Kind(match[2])] = match[1]
	}
	for _, kind := range status.Kinds {
		if !strings.EqualFold(alertNames[kind], "qshard"+strings.ReplaceAll(string(kind), "_", "")) {
			t.Errorf("the alert for the kind %s is %q", kind, alertNames[kind])
		}
	}
}

func TestAlertsUseExportedSeries(t *testing.T) {
	exposition := scrape(t, newControllerSnapshot())
	rules := readRepositoryFile(t, "monitoring/alerts.yml")
	for _, selector := range findAll(t, `\b((?:qshard|process)_\w+)(?:\{(\w+)=~?"([^"]+)"\})?`, rules) {
		name, label := selector[1], selector[2]
		// Prometheus 3 rewrites integer bounds, so a rule names both forms.
		for value := range strings.SplitSeq(selector[3], "|") {
			pattern := "(?m)^" + name + "[ {]"
			if label != "" && label != "job" {
				pattern += label + `="` + strings.TrimSuffix(value, ".0") + `"`
			}
			if !regexp.MustCompile(pattern).MatchString(exposition) {
				t.Errorf("no exported series matches %s, which an alert selects", pattern)
			}
		}
	}
}

func TestEveryAlertHasATestAndARunbookSection(t *testing.T) {
	rules := readRepositoryFile(t, "monitoring/alerts.yml")
	ruleTests := readRepositoryFile(t, "monitoring/alerts_test.yml")
	runbook := readRepositoryFile(t, "docs/runbook.md")
	for _, match := range findAll(t, `- alert: (\w+)`, rules) {
		name := match[1]
		if !strings.Contains(runbook, "\n### "+name+"\n") ||
			!strings.Contains(rules, "runbook.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s has no runbook section, or no link to it", name)
		}
		if !strings.Contains(ruleTests, "- alertname: "+name+"\n") {
			t.Errorf("%s has no test in which it fires", name)
		}
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	manual := readRepositoryFile(t, "docs/operations/metrics.md")
	for _, match := range findAll(t, `# TYPE (qshard_\w+)`, scrape(t, newControllerSnapshot())) {
		if !regexp.MustCompile("`" + match[1] + "[`{]").MatchString(manual) {
			t.Errorf("docs/operations/metrics.md does not list %s", match[1])
		}
	}
}
