package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

var (
	dashboardVariables = strings.NewReplacer("$job", "qshard", "$instance", ".*", "$__rate_interval", "5m")
	legendLabelPattern = regexp.MustCompile(`{{(\w+)}}`)
)

// dashboardTarget is one query of a Grafana panel.
type dashboardTarget struct{ Expr, LegendFormat string }

// startPrometheus scrapes the nodes, and returns the URL for queries.
func (f *fixture) startPrometheus() string {
	ports, err := devcluster.ReservePorts(1)
	requireSuccess(f.t, err)
	f.t.Cleanup(ports.Release)
	address, directory := fmt.Sprint("127.0.0.1:", ports.First), f.t.TempDir()
	targets := strings.ReplaceAll(strings.Join(f.GetEndpoints(), `", "`), "http://", "")
	config := `scrape_configs: [{job_name: qshard, scrape_interval: 1s, static_configs: [{targets: ["` +
		targets + `"]}]}]`
	requireSuccess(f.t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(config), 0o600))
	command := newCommand(f.t, "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--web.listen-address="+address, "--log.level=error")
	command.Dir, command.Stderr = directory, f.t.Output()
	requireSuccess(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	return "http://" + address + "/api/v1/query"
}

// queryMaximum returns the highest finite value of target. Each series must have the labels of the legend.
func queryMaximum(t *testing.T, queryURL string, target dashboardTarget) (float64, error) {
	response, err := http.PostForm(queryURL, url.Values{"query": {dashboardVariables.Replace(target.Expr)}})
	if err != nil {
		return 0, err
	}
	var reply struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	_, body := readResponse(t, response)
	err = json.Unmarshal([]byte(body), &reply)
	maximum := math.Inf(-1)
	for _, series := range reply.Data.Result {
		for _, match := range legendLabelPattern.FindAllStringSubmatch(target.LegendFormat, -1) {
			if series.Metric[match[1]] == "" {
				t.Fatalf("a series of %s lacks the label %s of its legend", target.Expr, match[1])
			}
		}
		value, parseErr := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
		if parseErr == nil && !math.IsNaN(value) {
			maximum = max(maximum, value)
		}
	}
	if err != nil || math.IsInf(maximum, 0) {
		return 0, fmt.Errorf("%s has no finite value: %s", target.Expr, body)
	}
	return maximum, nil
}

func TestEveryDashboardQueryHasData(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip(err)
	}
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []dashboardTarget
		}
	}
	content, err := os.ReadFile("../../../monitoring/dashboard.json")
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(content, &dashboard))

	f := startFixture(t, devcluster.Config{NodeCount: 4, NodeArguments: []string{"--checkpoint-age=2s"}})
	queryURL := f.startPrometheus()
	f.startWorkload()
	go func() {
		for _, err := range f.client.FollowChanges(t.Context(), client.ChangeOptions{}) {
			if err != nil {
				return
			}
		}
	}()
	f.signalNode("n3", syscall.SIGKILL)

	// The other panels may show 0.
	minimums := map[string]float64{
		"Nodes up": 3, "Nodes not scraped": 1, "Problems": 1, "Owned shards": 8, "Stored tables": 1, "Throughput": 1,
		"Write latency": 1e-5, "Read latency": 1e-5, "Flush latency": 1e-3, "Change stream delay": 0.1,
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			clustertest.WaitUntil(t, func() error {
				value, err := queryMaximum(t, queryURL, target)
				if err == nil && value < minimums[panel.Title] {
					err = fmt.Errorf("%s is %g, expected at least %g", target.Expr, value, minimums[panel.Title])
				}
				return err
			})
		}
		delete(minimums, panel.Title)
	}
	if len(minimums) > 0 {
		t.Errorf("the dashboard lacks the panels %v", minimums)
	}
}
