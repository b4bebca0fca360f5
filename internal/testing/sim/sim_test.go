package sim

import (
	"bytes"
	"flag"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// TestSeeds runs seedCount seeds, and then up to maxBiasedSeedCount biased ones until it has reached every path.
const seedCount, maxBiasedSeedCount = 1000, 10_000

var replayedSeed = flag.Uint64("seed", 0, "make TestSeeds run only this seed, and print its trace")

func TestSeeds(t *testing.T) {
	if *replayedSeed != 0 {
		if err := RunSeed(*replayedSeed, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	var coverage Coverage
	addResult := func(result *Result) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		coverage.Add(&result.Coverage)
	}
	for result := range RunSeeds(1, seedCount, runtime.GOMAXPROCS(0)) {
		addResult(&result)
	}
	for result := range RunSeeds(FirstBiasedSeed, maxBiasedSeedCount, runtime.GOMAXPROCS(0)) {
		if slices.Min(coverage[:]) > 0 {
			break
		}
		addResult(&result)
	}
	for path := range PathCount {
		if coverage[path] == 0 {
			t.Errorf("no seed reached the path %q", path)
		}
	}
}

func TestSeedDeterminesTrace(t *testing.T) {
	hashes := map[uint64]bool{}
	for seed := uint64(1); seed <= 20; seed++ {
		var first, second bytes.Buffer
		plain, traced := RunSeed(seed, nil), RunSeed(seed, &first)
		RunSeed(seed, &second)
		if plain.TraceHash != traced.TraceHash || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("runs of seed %d differ: hashes %x and %x, traces of %d and %d bytes",
				seed, plain.TraceHash, traced.TraceHash, first.Len(), second.Len())
		}
		if hashes[plain.TraceHash] {
			t.Fatalf("seed %d has the hash of an earlier seed", seed)
		}
		hashes[plain.TraceHash] = true
	}
}

func TestScaleModeMeasuresFailovers(t *testing.T) {
	report, err := MeasureScale(1, 12, 64)
	if err != nil {
		t.Fatal(err)
	}
	if report.Median.ControlFrames == 0 || report.Controller.ControlBytes <= report.Median.ControlBytes {
		t.Errorf("usage is %+v, expected control frames, and most bytes on the controller", report.Usage)
	}
	for _, failover := range report.Failovers {
		if failover.ShardCount == 0 || failover.Time == 0 {
			t.Errorf("failover is %+v, expected shards that took some time to recover", failover)
		}
	}
}

// startCluster returns a ready cluster, and fails the test on a violation that it does not expect.
func startCluster(t *testing.T, settings Settings) *Cluster {
	t.Helper()
	c := NewCluster(settings, nil)
	if *tracesScenarios {
		c.trace.output = os.Stdout
	}
	t.Cleanup(func() {
		c.Close()
		if err := c.Err(); err != nil {
			t.Error(err)
		}
	})
	if !c.RequireReady() {
		t.FailNow()
	}
	return c
}

func requireValue(t *testing.T, c *Cluster, key, expected string) {
	t.Helper()
	call := c.Execute(c.NewGet("account", key))
	if rows := call.GetRows(); len(rows) != 1 || string(rows[0].Value) != expected {
		t.Fatalf("reading %s gave %v and the failure %v, expected %q", key, rows, call.Failure, expected)
	}
}

func requirePut(t *testing.T, c *Cluster, key, value string) {
	t.Helper()
	if call := c.Execute(c.NewPut("account", key, value)); !call.IsOK() {
		t.Fatalf("writing %s failed: %v", key, call.Failure)
	}
}

func TestLoneFollowerKeepsUnflushedWrite(t *testing.T) {
	c := startCluster(t, NewSettings(6))
	requirePut(t, c, "key", "value")
	c.GetFollowers(0)[0].CrashSilently()
	c.GetOwner(0).CrashSilently()
	requireValue(t, c, "key", "value")
	if c.Coverage[PathWitnessRecovery] != 1 || c.Coverage[PathLossReport] != 0 {
		t.Errorf("%d witness recoveries and %d loss reports, expected 1 and 0",
			c.Coverage[PathWitnessRecovery], c.Coverage[PathLossReport])
	}
}

func TestHeldFramesDelayCommit(t *testing.T) {
	c := startCluster(t, NewSettings(3))
	rule := c.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameAppend {
			return Hold
		}
		return Pass
	})
	call := c.Send(c.GetOwner(0), c.NewPut("account", "key", "value"))
	c.RunFor(time.Second)
	if call.IsDone || rule.CountHeld() == 0 {
		t.Fatalf("the write is done: %t, with %d held frames", call.IsDone, rule.CountHeld())
	}
	rule.Remove()
	rule.Release()
	if !c.Wait(call).IsOK() {
		t.Fatalf("the write failed: %v", call.Failure)
	}
}

func TestLossOfBothHoldersIsReported(t *testing.T) {
	c := startCluster(t, NewSettings(3))
	requirePut(t, c, "key", "value")
	for _, n := range c.Nodes {
		n.Restart()
	}
	if call := c.Execute(c.NewGet("account", "key")); call.Failure == nil || call.Failure.Code != record.CodeNotFound {
		t.Fatalf("reading the lost record gave the failure %v, expected not_found", call.Failure)
	}
	if count := len(c.GetMap().LossReports); count != 1 || c.Coverage[PathPermittedLoss] != 1 {
		t.Errorf("%d loss reports and %d lost entries, expected 1 and 1", count, c.Coverage[PathPermittedLoss])
	}
}

func TestCheckerNoticesLostSegment(t *testing.T) {
	c := startCluster(t, NewSettings(3))
	requirePut(t, c, "key", "value")
	c.RunFor(logstream.FlushDeadline)
	for _, key := range c.ListKeys(logstream.KeyPrefix) {
		c.RemoveObject(key)
	}
	for _, n := range c.Nodes {
		n.Restart()
	}
	c.Execute(c.NewGet("account", "key"))
	if c.violation == nil || c.violation.Property != "P1" {
		t.Errorf("the violation is %v, expected one of P1", c.violation)
	}
	c.violation = nil
}
