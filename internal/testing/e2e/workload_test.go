package e2e

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// writeInterval paces each writer, so that several clusters can share two cores.
const writeInterval = 40 * time.Millisecond

// workload keeps one writer busy on every shard. Any failed request fails the test, since the
// client retries through a failover.
type workload struct {
	fixture  *fixture
	accounts []*account
	isEnding atomic.Bool
	failed   atomic.Bool
	writers  sync.WaitGroup
}

// account has one writer. Its write N puts log/N and sets state/counter to N.
type account struct {
	name              string
	acknowledgedCount atomic.Int64
	revision          client.Revision
	longestWrite      time.Duration
}

// startWorkload returns once every shard has acknowledged writes.
func (f *fixture) startWorkload() *workload {
	f.t.Helper()
	w := &workload{fixture: f}
	shardCount, isCovered := f.getStatus().Shards.Total, map[int]bool{}
	for index := 0; len(isCovered) < shardCount; index++ {
		name := fmt.Sprint("account-", index)
		if shard := f.getPlacement(name).Shard; !isCovered[shard] {
			isCovered[shard], w.accounts = true, append(w.accounts, &account{name: name})
		}
	}
	for _, a := range w.accounts {
		w.writers.Go(func() { w.runWriter(a) })
	}
	f.t.Cleanup(w.stop)
	w.waitForProgress()
	return w
}

func (w *workload) runWriter(a *account) {
	t := w.fixture.t
	for ticks := time.Tick(writeInterval); !w.isEnding.Load(); <-ticks {
		if err := a.writeNext(t.Context(), w.fixture.client); err != nil && t.Context().Err() == nil {
			t.Errorf("%s, after %d writes: %v", a.name, a.acknowledgedCount.Load(), err)
			w.failed.Store(true)
			return
		}
	}
}

// writeNext makes a write whose conditions fail if it applies twice or its predecessor is lost,
// and then reads it.
func (a *account) writeNext(ctx context.Context, cluster *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, clustertest.Timeout)
	defer cancel()
	number, startTime := strconv.FormatInt(a.acknowledgedCount.Load()+1, 10), time.Now()
	revision, err := cluster.Write(
		ctx, client.Write{Account: a.name, IfAccountRevision: a.revision, Operations: []client.Operation{
			{Collection: "log", Key: number, Value: []byte(a.name + number), IfAbsent: true},
			{Collection: "state", Key: "counter", Value: []byte(number)},
		}})
	if err != nil {
		return fmt.Errorf("write: %w", err)
	}
	if revision <= a.revision {
		return fmt.Errorf("revision %s follows %s", revision, a.revision)
	}
	a.revision, a.longestWrite = revision, max(a.longestWrite, time.Since(startTime))
	a.acknowledgedCount.Add(1)
	counter, err := cluster.Get(ctx, a.name, "state", "counter")
	if err != nil {
		return fmt.Errorf("read: %w", err)
	}
	if string(counter.Value) != number || counter.Revision != revision {
		return fmt.Errorf("read %s at revision %s, expected %s at %s",
			counter.Value, counter.Revision, number, revision)
	}
	return nil
}

// waitForProgress waits until every shard has acknowledged a write that began after this call.
func (w *workload) waitForProgress() {
	t := w.fixture.t
	t.Helper()
	targetCounts := make([]int64, len(w.accounts))
	for index, a := range w.accounts {
		targetCounts[index] = a.acknowledgedCount.Load() + 2
	}
	clustertest.WaitUntil(t, func() error {
		if w.failed.Load() {
			t.FailNow()
		}
		for index, a := range w.accounts {
			if a.acknowledgedCount.Load() < targetCounts[index] {
				return fmt.Errorf("%s has no new acknowledged write", a.name)
			}
		}
		return nil
	})
}

// stop waits for the requests in flight.
func (w *workload) stop() {
	w.isEnding.Store(true)
	w.writers.Wait()
}

func (w *workload) countWrites() (writeCount int) {
	for _, a := range w.accounts {
		writeCount += int(a.acknowledgedCount.Load())
	}
	return writeCount
}

// verify stops the workload, and checks that each account holds exactly its acknowledged writes
// and accepts another.
func (w *workload) verify() {
	t := w.fixture.t
	t.Helper()
	w.stop()
	var longestWrite time.Duration
	for _, a := range w.accounts {
		count := a.acknowledgedCount.Load()
		expected, actual := map[string]string{"state/counter": fmt.Sprint(count)}, map[string]string{}
		for number := int64(1); number <= count; number++ {
			expected[fmt.Sprint("log/", number)] = fmt.Sprint(a.name, number)
		}
		for found, err := range w.fixture.client.Export(clustertest.NewContext(t), a.name) {
			requireSuccess(t, err)
			actual[found.Collection+"/"+found.Key] = string(found.Value)
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("%s has %d records and counter %q, which differ from its %d acknowledged writes",
				a.name, len(actual), actual["state/counter"], count)
		}
		requireSuccess(t, a.writeNext(t.Context(), w.fixture.client))
		longestWrite = max(longestWrite, a.longestWrite)
	}
	t.Logf("%d writes verified; the longest took %v", w.countWrites(), longestWrite.Round(time.Millisecond))
}
