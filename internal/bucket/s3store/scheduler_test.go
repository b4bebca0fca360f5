package s3store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

// These tests run the scheduler under virtual time, against a model of one request class of a
// bucket. Their durations are therefore results of the algorithm, and not of the machine.

// modelBucket behaves like the stand-in.
type modelBucket struct {
	limiter     *rate.Limiter
	isReadClass bool

	mutex                         sync.Mutex
	random                        *rand.Rand
	minLatency, maxLatency        time.Duration
	hangRatio, errorRatio         float64
	acceptedCount, throttledCount int
}

func newModelBucket(limitPerS int) *modelBucket {
	return &modelBucket{
		limiter: rate.NewLimiter(rate.Limit(limitPerS), limitPerS), random: rand.New(rand.NewPCG(1, 2)),
		minLatency: 50 * time.Millisecond, maxLatency: 500 * time.Millisecond,
	}
}

func newReadBucket(limitPerS int) *modelBucket {
	result := newModelBucket(limitPerS)
	result.isReadClass = true
	return result
}

func (b *modelBucket) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *modelBucket) send(ctx context.Context, _ *progress) (struct{}, error) {
	var latency time.Duration
	var result error
	b.update(func() {
		latency = b.minLatency + time.Duration(b.random.Int64N(int64(b.maxLatency-b.minLatency+1)))
		switch {
		case !b.limiter.Allow():
			b.throttledCount++
			latency, result = 50*time.Millisecond, &throttledError{requestCount: 1}
		case b.random.Float64() < b.hangRatio:
			latency = time.Hour
		case b.errorRatio > 0 && b.random.Float64() < b.errorRatio:
			result = errors.New("internal error")
		default:
			b.acceptedCount++
		}
	})
	if err := (task.Goroutines{}).Sleep(ctx, latency); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, result
}

// measure returns the accepted and throttled requests a second over duration.
func (b *modelBucket) measure(duration time.Duration) (acceptedPerS, throttledPerS float64) {
	b.update(func() { b.acceptedCount, b.throttledCount = 0, 0 })
	time.Sleep(duration)
	b.update(func() {
		acceptedPerS, throttledPerS = float64(b.acceptedCount)/duration.Seconds(),
			float64(b.throttledCount)/duration.Seconds()
	})
	return acceptedPerS, throttledPerS
}

// modelNode is a Store without the SDK.
type modelNode struct {
	Store
	bucket         *modelBucket
	completedCount [bucket.PriorityCount]atomic.Int64
}

func newModelNode(target *modelBucket) *modelNode {
	return &modelNode{
		Store: Store{
			readLane: newLane(readFairnessGain, maxDeferrableInFlight), writeLane: newWriteLane(maxDeferrableInFlight),
			httpClient: new(httpClient), logger: slog.New(slog.DiscardHandler),
		},
		bucket: target,
	}
}

func (n *modelNode) request(ctx context.Context, priority bucket.Priority) error {
	selected := n.writeLane
	if n.bucket.isReadClass {
		selected = n.readLane
	}
	_, err := run(bucket.WithPriority(ctx, priority), &n.Store,
		call[struct{}]{selected, 1, &n.counters.put, n.bucket.send})
	if err == nil {
		n.completedCount[priority].Add(1)
	}
	return err
}

// saturate keeps workerCount requests outstanding until ctx ends.
func (n *modelNode) saturate(ctx context.Context, priority bucket.Priority, workerCount int) {
	for range workerCount {
		go func() {
			for ctx.Err() == nil {
				_ = n.request(ctx, priority)
			}
		}()
	}
}

// latencyLog collects the time that each flush takes, with all its retries.
type latencyLog struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

// flushPeriodically starts a flush every interval until ctx ends.
func (n *modelNode) flushPeriodically(ctx context.Context, interval time.Duration, log *latencyLog) {
	go func() {
		for delay := rand.N(interval); (task.Goroutines{}).Sleep(ctx, delay) == nil; delay = interval {
			go func() {
				start := time.Now()
				for n.request(ctx, bucket.PriorityFlush) != nil && ctx.Err() == nil {
					continue
				}
				log.mutex.Lock()
				defer log.mutex.Unlock()
				log.latencies = append(log.latencies, time.Since(start))
			}()
		}
	}()
}

func (l *latencyLog) getQuantile(quantile float64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(l.latencies)
	return l.latencies[int(quantile*float64(len(l.latencies)-1))].Round(time.Millisecond)
}

func TestFlushesOfAllNodesPassAThrottledBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, flushes := newModelBucket(300), &latencyLog{}
		for range 60 {
			node := newModelNode(target)
			node.flushPeriodically(t.Context(), time.Second*60/130, flushes)
			node.saturate(t.Context(), bucket.PriorityCheckpoint, 16)
			node.saturate(t.Context(), bucket.PriorityBackground, 16)
		}
		accepted, throttled := target.measure(60 * time.Second)
		t.Logf("accepted %.0f/s, throttled %.0f/s; flush p50 %v, p99 %v, max %v",
			accepted, throttled, flushes.getQuantile(0.5), flushes.getQuantile(0.99), flushes.getQuantile(1))
		if accepted < 250 || flushes.getQuantile(0.99) > time.Second || flushes.getQuantile(1) > 3*time.Second {
			t.Error("expected at least 250/s accepted, flush p99 under 1s and max under 3s")
		}
	})
}

func TestNodesShareTheRateLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector")
	}
	const duration = 15 * time.Second
	for _, test := range []struct {
		name                                           string
		nodeCount, workerCount, limitPerS, minimumPerS int
	}{
		{"cold start", 60, 128, 5500, 5000},
		{"throttled reads", 60, 32, 500, 450},
		{"small cluster", 6, 512, 5500, 4700},
		{"one node", 1, 512, 5500, 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			target := newReadBucket(test.limitPerS)
			var nodes []*modelNode
			for range test.nodeCount {
				nodes = append(nodes, newModelNode(target))
				nodes[len(nodes)-1].saturate(t.Context(), bucket.PriorityRecovery, test.workerCount)
			}
			time.Sleep(time.Second) // The bucket's burst.
			accepted, throttled := target.measure(duration)
			var counts []int64
			for _, node := range nodes {
				counts = append(counts, node.completedCount[bucket.PriorityRecovery].Load())
			}
			t.Logf("%s: accepted %.0f/s, throttled %.0f/s, %d to %d requests a node",
				test.name, accepted, throttled, slices.Min(counts), slices.Max(counts))
			if accepted < float64(test.minimumPerS) || throttled > accepted/2 ||
				slices.Min(counts) < slices.Max(counts)/8 {
				t.Errorf("%s: expected at least %d/s accepted, at most half as many throttled, "+
					"and an eighth of the busiest node's count for every node", test.name, test.minimumPerS)
			}
		})
	}
}

func TestBackgroundWorkYieldsToOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newReadBucket(500)
		var nodes []*modelNode
		for index := range 20 {
			nodes = append(nodes, newModelNode(target))
			nodes[index].saturate(t.Context(),
				[]bucket.Priority{bucket.PriorityRead, bucket.PriorityBackground}[index%2], 64)
		}
		time.Sleep(30 * time.Second)
		var readCount, backgroundCount int64
		for _, node := range nodes {
			readCount += node.completedCount[bucket.PriorityRead].Load()
			backgroundCount += node.completedCount[bucket.PriorityBackground].Load()
		}
		t.Logf("%d reads, %d background requests", readCount, backgroundCount)
		if readCount < 3*backgroundCount || backgroundCount == 0 {
			t.Error("expected reads to get at least three quarters of the bucket, and background work to progress")
		}
	})
}

func TestRateRecoversAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newReadBucket(5500)
		target.limiter.SetLimit(0)
		newModelNode(target).saturate(t.Context(), bucket.PriorityRead, 64) // 230 requests a second.
		time.Sleep(30 * time.Second)
		if _, throttled := target.measure(10 * time.Second); throttled > 5 {
			t.Errorf("%.0f requests a second during the outage, expected at most 5", throttled)
		}
		target.limiter.SetLimit(5500)
		var rates []float64
		for range 6 {
			accepted, _ := target.measure(time.Second / 2)
			rates = append(rates, accepted)
		}
		t.Logf("requests a second in each half second after the outage: %.0f", rates)
		if rates[4] < 150 {
			t.Error("expected the full rate after 2 s")
		}
	})
}

func TestSlowBucketCausesNoHedgingStorm(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			target, flushes := newModelBucket(3500), &latencyLog{}
			node := newModelNode(target)
			node.flushPeriodically(t.Context(), time.Second, flushes)
			time.Sleep(60 * time.Second)
			before := node.GetCounts()
			target.update(func() { target.minLatency, target.maxLatency = latency, latency })
			time.Sleep(20 * time.Second)
			during := node.GetCounts()
			time.Sleep(60 * time.Second)
			after := node.GetCounts()
			t.Logf("%v PUTs: %d hedges before, %d in the first 20 s, %d in the next 60 s",
				latency, before.Hedged, during.Hedged-before.Hedged, after.Hedged-during.Hedged)
			if during.Hedged > 12 || after.Hedged > during.Hedged ||
				after.Failed > 0 || flushes.getQuantile(1) > latency {
				t.Errorf("counts are %+v and the slowest flush took %v", after, flushes.getQuantile(1))
			}
		})
	}
}

func TestHungRequestsDoNotStallFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, flushes := newModelBucket(3500), &latencyLog{}
		target.hangRatio = 0.01
		node := newModelNode(target)
		node.flushPeriodically(t.Context(), time.Second, flushes)
		time.Sleep(time.Hour)
		t.Logf("%+v; flush p99.9 %v, max %v", node.GetCounts(), flushes.getQuantile(0.999), flushes.getQuantile(1))
		if node.GetCounts().Hedged == 0 || flushes.getQuantile(0.999) > 4*time.Second {
			t.Error("expected hedges to keep flushes under 4 s")
		}
	})
}

func TestHedgesOfReadsStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newReadBucket(5500)
		target.hangRatio = 0.2
		node := newModelNode(target)
		node.saturate(t.Context(), bucket.PriorityRead, 64)
		time.Sleep(5 * time.Minute)
		if counts := node.GetCounts(); counts.Hedged == 0 || counts.Hedged > counts.Put*4/100 || counts.Failed == 0 {
			t.Errorf("counts are %+v, expected timeouts and at most 4%% hedges", counts)
		}
	})
}

func TestFlushRecoversAfterEveryRequestHung(t *testing.T) {
	for outage := time.Second; outage < 30*time.Second; outage += 700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			target := newModelBucket(3500)
			node := newModelNode(target)
			for range latencySampleCount {
				_ = node.request(t.Context(), bucket.PriorityFlush)
			}
			target.update(func() { target.hangRatio = 1 })
			time.AfterFunc(outage, func() { target.update(func() { target.hangRatio = 0 }) })
			start := time.Now()
			for node.request(t.Context(), bucket.PriorityFlush) != nil {
				continue
			}
			if delay := time.Since(start) - outage; delay > minForcedHedgeDelay+target.maxLatency {
				t.Errorf("the flush ended %v after an outage of %v", delay, outage)
			}
		})
	}
}

func TestLaneAdmitsByPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, background := newLane(0, maxDeferrableInFlight), demand{bucket.PriorityBackground, 1}
		for range maxDeferrableInFlight {
			l.tryAcquire(background)
		}
		for range maxDeferrableInFlight / 2 {
			if !l.tryAcquire(demand{bucket.PriorityRead, 1}) {
				t.Fatal("background requests must leave half of the slots")
			}
		}
		if l.tryAcquire(demand{bucket.PriorityRecovery, 1}) || !l.tryAcquire(demand{bucket.PriorityFlush, 1}) {
			t.Fatal("a full lane must refuse recovery and admit flush")
		}
		abandoned, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if l.acquire(abandoned, demand{bucket.PriorityRecovery, 1}) == nil {
			t.Fatal("acquire succeeded on a full lane")
		}
		admitted := make(chan bucket.Priority, bucket.PriorityCount)
		for priority := bucket.PriorityBackground; !isUrgent(priority); priority-- {
			go func() {
				if l.acquire(t.Context(), demand{priority, 1}) == nil {
					admitted <- priority
				}
			}()
			synctest.Wait()
		}
		for expected := bucket.PriorityRecovery; expected < bucket.PriorityCount; expected++ {
			l.release(background, time.Now(), 0)
			if priority := <-admitted; priority != expected {
				t.Errorf("priority %d was admitted, expected %d", priority, expected)
			}
		}
	})
}

func TestCallEndsWhileTheBucketThrottles(t *testing.T) {
	for _, priority := range []bucket.Priority{bucket.PriorityMap, bucket.PriorityBackground} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := newModelNode(newModelBucket(0)).request(t.Context(), priority)
			if isDefinite(err) || time.Since(start) > admissionTimeout+time.Second {
				t.Errorf("priority %d: %v after %v, expected a transient error after %v",
					priority, err, time.Since(start), admissionTimeout)
			}
		})
	}
}

func TestHedgeWaitsForThePutThatFailedItsCondition(t *testing.T) {
	for firstLatency, expected := range map[time.Duration]error{
		initialTail * 3 / 2: nil, time.Hour: bucket.ErrPreconditionFailed,
	} {
		synctest.Test(t, func(t *testing.T) {
			node, start := newModelNode(nil), time.Now()
			send := func(ctx context.Context, _ *progress) (string, error) {
				if node.counters.put.Load() > 1 {
					return "", bucket.ErrPreconditionFailed
				}
				return "etag", task.Goroutines{}.Sleep(ctx, firstLatency)
			}
			etag, err := run(bucket.WithPriority(t.Context(), bucket.PriorityFlush),
				&node.Store, call[string]{node.writeLane, 1, &node.counters.put, send})
			if !errors.Is(err, expected) || (etag == "") != (err != nil) ||
				node.GetCounts().Hedged != 1 || time.Since(start) > minForcedHedgeDelay {
				t.Errorf("first PUT of %v: %q, %v after %v with %+v; expected %v",
					firstLatency, etag, err, time.Since(start), node.GetCounts(), expected)
			}
		})
	}
}

func TestSlowTransferIsNeitherHedgedNorTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newModelNode(nil)
		send := func(_ context.Context, progress *progress) (struct{}, error) {
			for range 1000 {
				time.Sleep(100 * time.Millisecond)
				progress.advance()
			}
			return struct{}{}, nil
		}
		_, err := run(t.Context(), &node.Store, call[struct{}]{node.writeLane, 1, &node.counters.put, send})
		if err != nil || node.GetCounts().Hedged > 0 {
			t.Errorf("%v with %+v, expected one successful attempt", err, node.GetCounts())
		}
	})
}
