package testcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// GetCounters returns the counters in the metrics of a node by name, each summed over its labels. A key such as
// "name{a,b}" has the one with those values of its labels, in the order of their names.
func (c *Cluster) GetCounters(node int) map[string]float64 {
	counters := map[string]float64{}
	c.WaitUntil("get the metrics", func(ctx context.Context) error {
		text, err := c.fetchPath(ctx, node, "/metrics")
		if err != nil {
			return err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
		clear(counters)
		for name, family := range families {
			for _, metric := range family.GetMetric() {
				counters[name] += metric.GetCounter().GetValue()
				var values []string
				for _, label := range metric.GetLabel() {
					values = append(values, label.GetValue())
				}
				counters[name+"{"+strings.Join(values, ",")+"}"] = metric.GetCounter().GetValue()
			}
		}
		return err
	})
	return counters
}

// FetchCPUProfile profiles a node for whole seconds.
func (c *Cluster) FetchCPUProfile(node int, duration time.Duration) ([]byte, error) {
	return c.fetchPath(c.Context, node, fmt.Sprint("/debug/pprof/profile?seconds=", max(int(duration.Seconds()), 1)))
}

func (c *Cluster) fetchPath(ctx context.Context, node int, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Processes.Nodes[node].HTTPURL+path, nil)
	if err != nil {
		return nil, err
	}
	if c.adminToken != "" {
		request.Header.Set("Authorization", "Bearer "+c.adminToken)
	}
	transport := &http.Transport{TLSClientConfig: c.clientOptions.TLS, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the status of %s is %s", path, response.Status)
	}
	return io.ReadAll(response.Body)
}
