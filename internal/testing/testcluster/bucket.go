package testcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
)

// S3's limits of requests a second for one prefix.
const (
	s3PutLimit = 3500
	s3GetLimit = 5500
)

// GetBucketDirectory returns where the stand-in keeps its objects.
func (c *Cluster) GetBucketDirectory() string { return filepath.Join(c.Directory, "bucket") }

// GetTrashDirectory returns where it moves deleted ones, with Setup.KeepsTrash.
func (c *Cluster) GetTrashDirectory() string { return filepath.Join(c.Directory, "bucket-trash") }

// GetNormalBucket returns the stand-in's settings without a fault.
func (c *Cluster) GetNormalBucket() bucketserver.Settings {
	getLimit := c.Options.GetsPerNode * float64(c.Options.NodeCount)
	if getLimit < 0 {
		getLimit = s3GetLimit
	}
	return bucketserver.Settings{
		PutLatencyMs: slices.Clone(c.Options.BucketLatencyMs), GetLatencyMs: slices.Clone(c.Options.BucketLatencyMs),
		PutLimitPerS: s3PutLimit, GetLimitPerS: getLimit, PutLateDelayMs: []float64{1000, 10_000},
	}
}

// ImpairBucket replaces any earlier bucket fault, and returns the time of this one.
func (c *Cluster) ImpairBucket(description string, change func(*bucketserver.Settings)) time.Time {
	if c.IsRunning() {
		c.LogEvent("bucket: %s", description)
	}
	settings := c.GetNormalBucket()
	change(&settings)
	c.ConfigureBucket(settings)
	return time.Now()
}

// CutOffBucket leaves the requests of the given nodes, or of all, unanswered.
func (c *Cluster) CutOffBucket(nodes ...int) time.Time {
	ids := c.GetNodeIDs(nodes)
	description := "no replies"
	if len(nodes) > 0 {
		description += fmt.Sprint(" to ", ids)
	}
	return c.ImpairBucket(description, func(s *bucketserver.Settings) {
		s.PutHangRatio, s.GetHangRatio, s.FaultClients = 1, 1, ids
	})
}

// ConfigureBucket replaces all settings of the stand-in.
func (c *Cluster) ConfigureBucket(settings bucketserver.Settings) {
	url := c.Processes.Bucket.URL + "/_admin/config"
	c.AbortOnError("configure the bucket", callStandIn(c.Context, http.MethodPost, url, settings, &settings))
}

// GetBucketStats returns the stand-in's counts.
func (c *Cluster) GetBucketStats() bucketserver.Stats {
	stats, err := FetchBucketStats(c.Context, c.Processes.Bucket.URL)
	c.AbortOnError("get the bucket's counts", err)
	return stats
}

// FetchBucketStats returns the counts of any stand-in.
func FetchBucketStats(ctx context.Context, standInURL string) (stats bucketserver.Stats, _ error) {
	err := callStandIn(ctx, http.MethodGet, standInURL+"/_admin/stats", nil, &stats)
	return stats, err
}

func callStandIn(ctx context.Context, method, url string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s %s: %s: %s", method, url, response.Status, body))
	}
	return json.Unmarshal(body, output)
}
