package testcluster

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// GetCounters returns the counters in the metrics of a node by name, each summed over its labels.
func (c *Cluster) GetCounters(node int) map[string]float64 {
	counters := map[string]float64{}
	transport := &http.Transport{TLSClientConfig: c.clientOptions.TLS, DisableKeepAlives: true}
	c.WaitUntil("get the metrics", func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Processes.Nodes[node].HTTPURL+"/metrics", nil)
		if err != nil {
			return err
		}
		if c.clientOptions.Token != "" {
			request.Header.Set("Authorization", "Bearer "+c.clientOptions.Token)
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the status is %s", response.Status)
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		clear(counters)
		for name, family := range families {
			for _, metric := range family.GetMetric() {
				counters[name] += metric.GetCounter().GetValue()
			}
		}
		return err
	})
	return counters
}
