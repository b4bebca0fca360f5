package checker

import (
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

func newTestOptions(t *testing.T, nodeCount int) testcluster.Options {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	return testcluster.Options{
		Binary: clustertest.GetBinary(t), Dir: t.TempDir(), CommitPolicy: testcluster.PolicyInSync,
		NodeCount: nodeCount, RackCount: 6, FeedCount: 3, ShardCount: 32,
		BucketLatencyMs: []float64{2, 10}, GetsPerNode: -1, RebalanceWait: 3 * time.Second,
	}
}

var testLoad = Load{
	Rate: 200, ReadRatio: 1, ValueBytes: 256, HistoryRate: 200, ConsumerCount: 2, Seed: 1,
	Sequential: sequential.Options{StepInterval: 400 * time.Millisecond},
}

func requirePass(t *testing.T, result verdict.Result, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
	for _, violation := range result.Violations {
		t.Error(violation.Text)
	}
}

func TestScenariosOnRealProcesses(t *testing.T) {
	t.Parallel()
	// The storm needs 12 nodes to lose five.
	nodeCounts := map[string]int{"backlog": 6, "correlated-loss": 6, "recovery-storm": 12, "random": 6}
	for scenario, nodeCount := range nodeCounts {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), Config{
				Options: newTestOptions(t, nodeCount), Load: testLoad, Scenario: scenario, Output: t.Output(),
				TrialCount: 1, Duration: 10 * time.Second, WarmUp: 2 * time.Second, DiscountsStalls: true,
			})
			requirePass(t, result, err)
		})
	}
}

// Only the aged background keeps to its recorder's part of the shards.
func TestAuditAcceptsALossOnlyWithItsFault(t *testing.T) {
	t.Parallel()
	for name, isAged := range map[string]bool{"aged data": true, "new accounts": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAuditOfPowerCut(t, isAged)
		})
	}
}

// Two recorders share a cluster behind TLS. All nodes are killed under their load, while the bucket takes no flush.
func checkAuditOfPowerCut(t *testing.T, isAged bool) {
	options, load := newTestOptions(t, 6), testLoad
	options.TLS, load.IsAged, load.Aged = true, isAged, aged.Options{Mix: "social", Interval: time.Second}
	load.Sequential.ProbeCount, load.Sequential.RollBackAfter = 2, time.Second
	data := &dataset.Source{
		Accounts: dataset.Accounts{AccountsPerNode: 50, Records: 100}, DataDir: t.TempDir(),
		Format: dataset.NewestFormat,
	}
	options.CacheLimit = 64 << 20
	setup := testcluster.Setup{Name: "recording", Output: t.Output(), Data: data}
	result, err := testcluster.Run(t.Context(), &options, setup, func(c *testcluster.Cluster) error {
		files := []string{filepath.Join(c.Directory, "part-0"), filepath.Join(c.Directory, "part-1")}
		recordingContext, stopRecording := context.WithCancel(c.Context)
		var recorders, probes sync.WaitGroup
		for part, file := range files {
			probes.Add(1)
			load.Sequential.OnProbesDone = sync.OnceFunc(probes.Done)
			recorder := RecordOptions{
				Connection: c.Connection, Load: load, Part: dataset.Part{Part: part, PartCount: len(files)},
				Shape: data.GetShape(options.NodeCount, options.ShardCount), Duration: time.Hour, File: file,
			}
			recorders.Go(func() {
				defer recorder.Load.Sequential.OnProbesDone()
				result, err := recorder.Record(recordingContext, t.Output())
				requirePass(t, result, err)
			})
		}
		// A probe compares at once, and so cannot know of a permitted loss. Its writes are flushed before the cut.
		probes.Wait()
		c.Sleep(8 * time.Second)
		powerCut := cutPower(c)
		stopRecording()
		recorders.Wait()
		faults, err := json.Marshal([]fault{powerCut})
		for _, file := range files {
			// A stall of the machine is not discounted here, so only the scenarios bound outages.
			audit := AuditOptions{
				Connection: c.Connection, File: file, MaxOutage: time.Hour, ErasureDeadline: time.Hour,
			}
			if result, err := audit.Audit(c.Context, io.Discard); err != nil || result.ViolationCount == 0 {
				t.Errorf("without the fault, the audit of %s found no loss and had the error %v", file, err)
			}
			audit.Faults = faults
			result, err := audit.Audit(c.Context, t.Output())
			requirePass(t, result, err)
		}
		return err
	})
	requirePass(t, result, err)
}

func cutPower(c *testcluster.Cluster) fault {
	nodes, start := c.ListNodes(), c.CutOffBucket()
	c.Sleep(time.Second)
	c.SignalNodes(syscall.SIGKILL, nodes...)
	c.HealLinksAndBucket()
	c.RestartNodes(nodes...)
	c.WaitUntilReady()
	return fault{Name: "power cut", Start: start, End: time.Now(), SilentNodes: c.GetNodeIDs(nodes), LosesMemory: true}
}
