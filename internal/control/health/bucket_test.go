package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// monitorFixture is a store that denies the PUTs under deniedPrefix, with its monitor.
type monitorFixture struct {
	bucket.Store
	executor     tasktest.Executor
	monitor      *BucketMonitor
	deniedPrefix string
	putCount     int
	putKeys      []string
	// flushLatency delays the PUTs of flushes.
	flushLatency time.Duration
}

func newMonitorFixture(deniedPrefix string) *monitorFixture {
	f := &monitorFixture{Store: memstore.New(), deniedPrefix: deniedPrefix}
	f.monitor = NewBucketMonitor(f, &f.executor, 1)
	return f
}

func (f *monitorFixture) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	f.putCount, f.putKeys = f.putCount+1, append(f.putKeys, key)
	if bucket.GetPriority(ctx) == bucket.PriorityFlush {
		f.advance(f.flushLatency)
	}
	if strings.HasPrefix(key, f.deniedPrefix) {
		return "", errors.New("access denied")
	}
	return f.Store.Put(ctx, key, data, expectedETag)
}

func (f *monitorFixture) advance(duration time.Duration) {
	for end := f.executor.Time + duration; f.executor.Time < end; f.executor.RunTasks() {
		f.executor.Time += 50 * time.Millisecond
		f.monitor.Tick()
	}
}

func TestAbandonedRequestIsListedForAsLongAsItWouldFail(t *testing.T) {
	f, ctx := newMonitorFixture("shards/"), bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint)
	if _, err := f.monitor.Put(ctx, "shards/0/manifest", nil, ""); err == nil || f.monitor.ListFailures() != nil {
		t.Fatalf("one failed PUT gave %v and the failures %v", err, f.monitor.ListFailures())
	}
	f.advance(time.Minute)
	_, err := f.monitor.Put(ctx, "other", nil, "")
	expected := status.Failure{
		Job: status.JobCheckpoint, Shard: status.NoShard, Method: "PUT",
		Message: "PUT shards/0/manifest: access denied",
	}
	if failures := f.monitor.ListFailures(); err != nil || len(failures) != 1 || failures[0] != expected {
		t.Errorf("after a PUT of another key (%v) the failures are %+v", err, failures)
	}
	f.deniedPrefix = "none"
	f.advance(retryDelay)
	if objects, _ := f.List(ctx, "shards/"); f.monitor.ListFailures() != nil || len(objects) > 0 {
		t.Errorf("after the repair the failures are %+v, and the probes have stored %v",
			f.monitor.ListFailures(), objects)
	}
}

func TestOneSlowErrorIsListedOnlyIfNoFlushCouldWaitForIt(t *testing.T) {
	for latency, expected := range map[time.Duration]bool{3 * time.Second: false, 8 * time.Second: true} {
		f := newMonitorFixture("log/")
		f.flushLatency = latency
		_, err := f.monitor.Put(bucket.WithPriority(t.Context(), bucket.PriorityFlush), "log/0", nil, "")
		if failures := f.monitor.ListFailures(); err == nil || (len(failures) > 0) != expected {
			t.Errorf("a PUT that took %v gave %v and the failures %+v", latency, err, failures)
		}
	}
}

func TestBucketIsProbedOnlyOnDemand(t *testing.T) {
	f := newMonitorFixture("none")
	f.advance(time.Minute)
	if f.putCount > 0 || f.monitor.IsReachable() {
		t.Fatalf("an idle monitor has sent %d PUTs, or reports the bucket as reachable", f.putCount)
	}
	pollFor := func(duration time.Duration) bool {
		for range duration / (100 * time.Millisecond) {
			f.monitor.RefreshReachability(nil)
			f.advance(100 * time.Millisecond)
		}
		return f.monitor.IsReachable()
	}
	if isReachable := pollFor(5 * reachabilityProbeInterval); !isReachable || f.putCount != 5 {
		t.Errorf("reachable is %v after %d PUTs, expected true after 5", isReachable, f.putCount)
	}
	f.deniedPrefix = ""
	if pollFor(reachabilityLifetime) {
		t.Error("a bucket that denies PUTs is reachable")
	}
}

func TestSlowFlushesReplaceProbes(t *testing.T) {
	const flushCount = 10
	f, ctx := newMonitorFixture("none"), bucket.WithPriority(t.Context(), bucket.PriorityFlush)
	f.flushLatency = reachabilityProbeInterval - 100*time.Millisecond
	for index := range flushCount {
		if _, err := f.monitor.Put(ctx, strings.Repeat("k", index+1), nil, ""); err != nil {
			t.Fatal(err)
		}
		f.monitor.RefreshReachability(nil)
	}
	if f.putCount != flushCount || !f.monitor.IsReachable() {
		t.Errorf("reachable is %v after %d PUTs, expected true after %d",
			f.monitor.IsReachable(), f.putCount, flushCount)
	}
}

// R2 and GCS allow one write a second to a key.
func TestNoTwoProbesOfClusterWriteOneKey(t *testing.T) {
	f := newMonitorFixture("map/")
	for process := range clustermap.Incarnation(3) {
		f.monitor = NewBucketMonitor(f, &f.executor, process+1)
		_, _ = f.monitor.Put(t.Context(), fmt.Sprint("map/", process), nil, "")
		for range 3 {
			f.monitor.RefreshReachability(nil)
			f.advance(reachabilityProbeInterval)
		}
	}
	slices.Sort(f.putKeys)
	if distinctCount := len(slices.Compact(slices.Clone(f.putKeys))); distinctCount != f.putCount || f.putCount < 12 {
		t.Errorf("the PUTs had the keys %v, expected at least 12, all distinct", f.putKeys)
	}
}
