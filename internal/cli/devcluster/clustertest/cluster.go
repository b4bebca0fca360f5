// Package clustertest starts small clusters of real processes for tests.
package clustertest

import (
	"cmp"
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

const (
	// Timeout bounds each wait. It detects a hang and is no measure of speed.
	Timeout = 3 * time.Minute

	pollInterval        = 20 * time.Millisecond
	failureLogLineCount = 30
)

// Start starts a ready cluster and kills it when the test ends. Zero fields of config select 6
// nodes of 256 MiB on 6 racks and 3 feeds, 32 shards, free ports, a temporary directory, and a
// stand-in with FastBucketArguments. Unless config.OnExit is set, a crash fails the test.
func Start(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = GetBinary(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	config.NodeCount = cmp.Or(config.NodeCount, 6)
	config.RackCount = cmp.Or(config.RackCount, 6)
	config.FeedCount = cmp.Or(config.FeedCount, 3)
	config.ShardCount = cmp.Or(config.ShardCount, 32)
	config.MemoryLimitBytes = cmp.Or(config.MemoryLimitBytes, 256<<20)
	config.CacheLimitBytes = cmp.Or(config.CacheLimitBytes, 64<<20)
	config.StopTimeout = cmp.Or(config.StopTimeout, Timeout)
	if config.BucketArguments == nil && config.BucketEndpoint == "" {
		config.BucketArguments = FastBucketArguments
	}
	if config.OnExit == nil {
		config.OnExit = func(exit *devcluster.ExitError) { t.Error(exit) }
	}
	cluster, err := devcluster.Start(NewContext(t), config)
	if err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	t.Cleanup(func() {
		cluster.Kill()
		if t.Failed() {
			logNodeOutput(t, cluster.Nodes)
		}
	})
	return cluster
}

// FastBucketArguments give the stand-in a latency of a few milliseconds.
var FastBucketArguments = []string{"--put-latency-ms=2,10", "--get-latency-ms=2,10"}

func logNodeOutput(t testing.TB, nodes []devcluster.NodeDescription) {
	for _, node := range nodes {
		content, err := os.ReadFile(node.LogFile)
		if err != nil {
			t.Log(err)
			continue
		}
		lines := strings.SplitAfter(string(content), "\n")
		t.Logf("the end of the log of %s:\n%s",
			node.ID, strings.Join(lines[max(len(lines)-failureLogLineCount, 0):], ""))
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil calls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("the condition does not hold after %v: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}
