package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	pollInterval      = 50 * time.Millisecond
	probeTimeout      = 2 * time.Second
	maxErrorBodyBytes = 1024
)

// WaitUntilReady waits until every node that should be running answers /readyz with 200 and the
// cluster's status is ready. It returns an *ExitError if a process has ended without being told to.
// Just after a node is killed the cluster may not have noticed, and is still ready.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	endpoints := c.getRunningEndpoints()
	if len(endpoints) == 0 {
		return errors.New("no node is running")
	}
	for _, endpoint := range endpoints {
		if err := c.pollUntil(ctx, func() error { return c.prober.get(ctx, endpoint+"/readyz", nil) }); err != nil {
			return err
		}
	}
	return c.pollUntil(ctx, func() error {
		var cluster status.Cluster
		if err := c.prober.get(ctx, endpoints[0]+"/v1/status", &cluster); err != nil {
			return err
		}
		if !cluster.Ready {
			return fmt.Errorf("the cluster is not ready: shards %+v, problems %+v", cluster.Shards, cluster.Problems)
		}
		return nil
	})
}

func (c *Cluster) getRunningEndpoints() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var endpoints []string
	for index, node := range c.nodes {
		if !node.isExitExpected.Load() && !node.isPaused.Load() {
			endpoints = append(endpoints, c.Nodes[index].HTTPURL)
		}
	}
	return endpoints
}

// pollUntil calls check until it succeeds, a process crashes or ctx ends.
func (c *Cluster) pollUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if crash := c.findCrash(); crash != nil || err == nil {
			return crash
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; the last check failed: %w", ctx.Err(), lastErr)
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) findCrash() error {
	standIn, processes := c.getProcesses()
	if standIn != nil {
		processes = append(processes, standIn)
	}
	for _, p := range processes {
		if err := p.checkCrash(); err != nil {
			return err
		}
	}
	return nil
}

// prober makes the HTTP requests of readiness checks.
type prober struct {
	client *http.Client
	token  string
}

func newProber(credentialsDirectory string) (*prober, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	p := &prober{client: &http.Client{Transport: transport, Timeout: probeTimeout}}
	if credentialsDirectory == "" {
		return p, nil
	}
	layout := security.Layout{Directory: credentialsDirectory}
	var err error
	transport.TLSClientConfig, err = security.LoadClientTLS(layout.GetCAFile())
	if err != nil {
		return nil, err
	}
	p.token, err = security.ReadTokenFile(layout.GetTokenFile(security.RoleMonitor))
	return p, err
}

// get requires status 200, and decodes the JSON body into result unless that is nil.
func (p *prober) get(ctx context.Context, url string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	if p.token != "" && request.URL.Scheme == "https" {
		request.Header.Set("Authorization", "Bearer "+p.token)
	}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
		return fmt.Errorf("GET %s: %s: %s", url, response.Status, bytes.TrimSpace(body))
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
