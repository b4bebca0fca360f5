//go:build linux

package limits

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

var (
	firstSeed    = flag.Uint64("first-seed", 6, "the first seed")
	seedCount    = flag.Uint64("seeds", 1, "the number of seeds")
	requestCount = flag.Int("requests", 240, "the number of requests of a seed")
)

const (
	// loadTimeout ends a request under load, where it may fail.
	loadTimeout = 5 * time.Second
	// The copies of the largest requests can take a node of up to maxSmallNodeBytes over its limit, which is an open
	// bug. They cannot explain more than maxKnownExcessBytes.
	maxSmallNodeBytes, maxKnownExcessBytes = 256 << 20, 64 << 20
	excessBugName, excessSymptom           = "largest-items-exceed-small-nodes", "exceeds its limit"
)

func TestLongValidRequestsAtLimits(t *testing.T) {
	longtest.Require(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := loadCluster(t, seed, *requestCount)
			r.repeatFailedRequests()
			r.stopNodes()
			if r.knownExcess != nil {
				knownbug.ExpectFailure(t, excessBugName, excessSymptom, r.knownExcess)
			}
		})
	}
}

// The seed has 48 callers and nodes of 96 MiB, which take minutes to accept the repeats of their largest writes.
func TestLongLargestRequestsFitSmallestNodes(t *testing.T) {
	longtest.Require(t)
	const seed, requestCount = 3, 300
	r := loadCluster(t, seed, requestCount)
	r.stopNodes()
	knownbug.ExpectIntermittentFailure(t, excessBugName, excessSymptom, r.knownExcess)
}

// run is the cluster and the load of one seed.
type run struct {
	t       *testing.T
	config  devcluster.Config
	cluster *devcluster.Cluster
	callers []*caller
	// knownExcess is the last one within maxKnownExcessBytes.
	knownExcess error

	mutex          sync.Mutex
	failedRequests []request
}

func drawConfig(random *rand.Rand) devcluster.Config {
	config := devcluster.Config{
		NodeCount: choose(random, 3, 4), ShardCount: choose(random, 4, 32, 256), BucketInMemory: true,
		MemoryLimitBytes: choose[int64](random, 96, 96, 128, 256, 256, 512, 1024) << 20,
		CacheLimitBytes:  choose[int64](random, 64, 256) << 20,
		NodeArguments:    []string{fmt.Sprint("--processors=", choose(random, 1, 2, 4, 8))},
		BucketArguments: choose(random, clustertest.FastBucketArguments,
			[]string{"--put-latency-ms=50,500", "--get-latency-ms=20,100"}),
	}
	config.RackCount = config.NodeCount
	return config
}

// loadCluster returns when the load has ended, and the cluster is ready again.
func loadCluster(t *testing.T, seed uint64, requestCount int) *run {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &run{t: t, config: drawConfig(random)}
	callerCount := choose(random, 4, 16, 48)
	t.Logf("%d nodes of %d MiB, %d shards, %d callers, %v %v", r.config.NodeCount, r.config.MemoryLimitBytes>>20,
		r.config.ShardCount, callerCount, r.config.NodeArguments, r.config.BucketArguments)
	r.cluster = clustertest.Start(t, r.config)
	for index := range callerCount {
		c, err := client.New(client.Options{Endpoints: r.cluster.GetEndpoints(), FailFastWhenFull: index%4 == 3})
		r.requireSuccess(err)
		httpURL := r.cluster.Nodes[index%r.config.NodeCount].HTTPURL
		r.callers = append(r.callers, &caller{Client: c, transport: &http.Transport{}, httpURL: httpURL})
		t.Cleanup(r.callers[index].closeConnections)
	}
	g := &generator{schema: drawSchema(random), random: random, shardCount: r.config.ShardCount, startTime: time.Now()}

	r.offerLoad("the first load", g, requestCount/2, func() {})
	r.restartWithEmptyDisks()
	g.favorsBursts = seed%4 == 1
	r.offerLoad("the load on cold tables", g, requestCount/2, func() {
		r.checkMemory("the load before the failover")
		r.requireSuccess(r.cluster.Restart(random.IntN(r.config.NodeCount)))
	})
	r.requireSuccess(r.cluster.WaitUntilReady(clustertest.NewContext(t)))
	return r
}

func (r *run) requireSuccess(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// send panics with all stacks if the call hangs, since no later step could end it.
func (r *run) send(request request, c *caller, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	defer cancel()
	watchdog := time.AfterFunc(timeout+clustertest.Timeout, func() {
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1)
		panic(request.description + " has outlasted its deadline")
	})
	defer watchdog.Stop()
	return request.send(ctx, c)
}

// offerLoad calls injectFault after half of the requests have begun.
func (r *run) offerLoad(name string, g *generator, count int, injectFault func()) {
	var senders sync.WaitGroup
	requests, startTime, failedCount := make(chan request), time.Now(), len(r.failedRequests)
	for _, c := range r.callers {
		senders.Go(func() {
			for request := range requests {
				if err := r.send(request, c, loadTimeout); isTransient(err) {
					r.mutex.Lock()
					r.failedRequests = append(r.failedRequests, request)
					r.mutex.Unlock()
				} else if err != nil {
					r.t.Errorf("%s: %s failed: %.600v", name, request.description, err)
				}
			}
		})
	}
	// A fatal error must not leave senders that report to the finished test.
	waitForSenders := sync.OnceFunc(func() {
		close(requests)
		senders.Wait()
	})
	defer waitForSenders()
	for index := range count {
		if index == count/2 {
			injectFault()
		}
		requests <- g.drawRequest()
	}
	waitForSenders()
	r.t.Logf("%s: %d of %d requests failed, in %v",
		name, len(r.failedRequests)-failedCount, count, time.Since(startTime).Round(time.Second))
	r.checkMemory(name)
}

func (r *run) repeatFailedRequests() {
	startTime := time.Now()
	for _, request := range r.failedRequests {
		// The preceding repeat, or the merges and expiries that the load has left, can still cause a refusal.
		var lastFailure error
		requestTime := time.Now()
		clustertest.WaitUntil(r.t, func() error {
			err := r.send(request, r.callers[0], clustertest.Timeout)
			if err == nil {
				return nil
			}
			lastFailure = fmt.Errorf("%s failed on the idle cluster: %w", request.description, err)
			if !isTransient(err) {
				r.t.Fatal(lastFailure)
			}
			return lastFailure
		})
		if elapsed := time.Since(requestTime); elapsed > loadTimeout {
			r.t.Logf("%s took %v on the idle cluster: %v", request.description, elapsed.Round(time.Second), lastFailure)
		}
	}
	r.t.Logf("the repeats took %v", time.Since(startTime).Round(time.Second))
	r.checkMemory("the repeats")
}

// checkMemory compares the peak of each node's present process with its limit.
func (r *run) checkMemory(name string) {
	var peaksMiB []uint64
	for _, node := range r.cluster.Nodes {
		peakBytes, err := testcluster.ReadPeakMemoryBytes(node.PID)
		r.requireSuccess(err)
		peaksMiB = append(peaksMiB, peakBytes>>20)
		excessBytes := int64(peakBytes) - r.config.MemoryLimitBytes
		err = fmt.Errorf("after %s, the peak of %s exceeds its limit by %d MiB", name, node.ID, excessBytes>>20)
		switch {
		case excessBytes <= 0:
		case excessBytes <= maxKnownExcessBytes && r.config.MemoryLimitBytes <= maxSmallNodeBytes:
			r.knownExcess = err
		default:
			r.t.Error(err)
		}
	}
	r.t.Logf("%s: the peaks are %v MiB", name, peaksMiB)
}

func (r *run) stopNodes() {
	for index := range r.cluster.Nodes {
		r.requireSuccess(r.cluster.Signal(index, syscall.SIGTERM))
	}
	for index := range r.cluster.Nodes {
		r.requireSuccess(r.cluster.WaitForExit(clustertest.NewContext(r.t), index))
	}
}

func (r *run) restartWithEmptyDisks() {
	r.stopNodes()
	for index, node := range r.cluster.Nodes {
		r.requireSuccess(os.RemoveAll(node.CacheDirectory))
		r.requireSuccess(r.cluster.Restart(index))
	}
	r.requireSuccess(r.cluster.WaitUntilReady(clustertest.NewContext(r.t)))
}
