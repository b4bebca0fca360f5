package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

// rig is a running cluster with its stand-in and a client.
type rig struct {
	*options
	cluster *devcluster.Cluster
	client  *client.Client
	// memoryErr fails the run at its end, so that the later steps still report.
	memoryErr error
}

func startRig(ctx context.Context, o *options) (*rig, error) {
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Binary: o.Binary, Directory: o.Dir, BasePort: o.BasePort, BucketInMemory: o.BucketInMemory,
		NodeCount: o.Nodes, RackCount: 6, FeedCount: 3, ShardCount: o.Shards,
		MemoryLimitBytes: int64(o.MemoryLimit), CacheLimitBytes: int64(o.CacheLimit), NodeArguments: o.NodeFlag,
	})
	if err != nil {
		return nil, err
	}
	r := &rig{options: o, cluster: cluster}
	if r.client, err = r.newClient(); err != nil {
		cluster.Kill()
	}
	return r, err
}

func (r *rig) newClient() (*client.Client, error) {
	return client.New(client.Options{Endpoints: r.cluster.GetEndpoints()})
}

// reportPeakMemory prints the peak resident set of each node since the last call.
func (r *rig) reportPeakMemory() error {
	var peaksMiB []int64
	for _, node := range r.cluster.Nodes {
		peakMiB, err := readPeakMemoryMiB(node.PID)
		if err != nil {
			return fmt.Errorf("node %s: %w", node.ID, err)
		}
		peaksMiB = append(peaksMiB, peakMiB)
		const resetPeak = "5"
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte(resetPeak), 0); err != nil {
			return err
		}
	}
	limitMiB := int64(r.MemoryLimit) >> 20
	report("peak RSS %v MiB, limit %d MiB", peaksMiB, limitMiB)
	if peakMiB := slices.Max(peaksMiB); peakMiB > limitMiB {
		r.memoryErr = fmt.Errorf("a node's peak RSS is %d MiB, expected at most %d", peakMiB, limitMiB)
	}
	return nil
}

func readPeakMemoryMiB(pid int) (int64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(text), "VmHWM:")
	var peakKiB int64
	if _, err := fmt.Sscan(rest, &peakKiB); err != nil {
		return 0, fmt.Errorf("process %d has no VmHWM: %w", pid, err)
	}
	return (peakKiB + 1023) >> 10, nil
}

// bucketStats is the reply of the stand-in's /_admin/stats.
type bucketStats struct {
	Put, Get, Head, List, Delete, Throttled, Objects int64
	BytesIn                                          int64 `json:"bytes_in"`
	StoredBytes                                      int64 `json:"stored_bytes"`
}

func (s bucketStats) countWrites() int64 { return s.Put + s.List + s.Delete }

func (s bucketStats) countReads() int64 { return s.Get + s.Head }

func (r *rig) getBucketStats(ctx context.Context) (stats bucketStats, err error) {
	var body bytes.Buffer
	if err := sendRequest(ctx, http.MethodGet, r.cluster.Bucket.URL+"/_admin/stats", nil, &body); err != nil {
		return stats, err
	}
	return stats, json.Unmarshal(body.Bytes(), &stats)
}

// countRequests returns the growth of the stand-in's counters during work, and its final sizes.
func (r *rig) countRequests(ctx context.Context, work func() error) (bucketStats, error) {
	before, err := r.getBucketStats(ctx)
	if err == nil {
		err = work()
	}
	if err != nil {
		return bucketStats{}, err
	}
	s, err := r.getBucketStats(ctx)
	s.Put, s.Get, s.Head, s.List, s.Delete = s.Put-before.Put, s.Get-before.Get, s.Head-before.Head, s.List-before.List, s.Delete-before.Delete
	s.Throttled, s.BytesIn = s.Throttled-before.Throttled, s.BytesIn-before.BytesIn
	return s, err
}

// reportRequestRates runs work, and prints what it cost in the bucket.
func (r *rig) reportRequestRates(ctx context.Context, work func() error) error {
	startedAt := time.Now()
	s, err := r.countRequests(ctx, work)
	if seconds := time.Since(startedAt).Seconds(); err == nil {
		report("%.0f s; bucket: %.2f writes/s, %.2f reads/s, %d throttled, %.2f GB uploaded, %.2f GB in %d objects",
			seconds, float64(s.countWrites())/seconds, float64(s.countReads())/seconds, s.Throttled, float64(s.BytesIn)/1e9, float64(s.StoredBytes)/1e9, s.Objects)
	}
	return err
}

func (r *rig) setGetLatency(ctx context.Context, minimum, maximum time.Duration) error {
	body := fmt.Appendf(nil, `{"get_latency_ms": [%d, %d]}`, minimum.Milliseconds(), maximum.Milliseconds())
	return sendRequest(ctx, http.MethodPost, r.cluster.Bucket.URL+"/_admin/config", body, io.Discard)
}

// settle waits until the cluster has finished its background work.
func (r *rig) settle(ctx context.Context) error {
	// quietPeriod exceeds the delays before idle work, deletions and log trimming.
	const quietPeriod = 70 * time.Second
	return r.reportRequestRates(ctx, func() error {
		for lastRequestAt := time.Now(); time.Since(lastRequestAt) < quietPeriod; {
			s, err := r.countRequests(ctx, func() error { return sleep(ctx, time.Second) })
			if err != nil {
				return err
			}
			// The controller reads the map every few seconds.
			if s.countWrites() > 0 || s.countReads() > 1 {
				lastRequestAt = time.Now()
			}
		}
		return nil
	})
}

func (r *rig) measureIdle(ctx context.Context) error {
	return r.reportRequestRates(ctx, func() error { return sleep(ctx, r.Duration) })
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxOverloadConnectionCount}}

// sendRequest copies the body of a 200 reply to output. Any other status is an error.
func sendRequest(ctx context.Context, method, url string, body []byte, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // The status is the error, and the message only explains it.
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(message))
	}
	_, err = io.Copy(output, response.Body)
	return err
}
