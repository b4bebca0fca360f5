package storage_test

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

// scheduler runs tasks as coroutines in simulated time.
type scheduler struct {
	random *rand.Rand
	now    time.Duration
	// events is sorted by time.
	events []event
	// idle coroutines are reused, because the race detector never frees the state of one that has ended.
	idle []*coroutine
}

type event struct {
	at  time.Duration
	run func()
}

func (s *scheduler) runAfter(delay time.Duration, run func()) {
	at := s.now + delay
	s.events = slices.Insert(s.events,
		sort.Search(len(s.events), func(index int) bool { return s.events[index].at > at }), event{at, run})
}

func (s *scheduler) advance(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		next := s.events[0]
		s.events, s.now = s.events[1:], next.at
		next.run()
	}
	s.now = end
}

// process is the task.Executor of one node. A paused process runs nothing until it resumes.
type process struct {
	*scheduler
	pausedUntil time.Duration
	isDead      bool
	current     *coroutine
	// The requests of the process fail until partitionedUntil.
	partitionedUntil time.Duration
}

type coroutine struct {
	body    func()
	next    func() (struct{}, bool)
	stop    func()
	resume  func()
	suspend func(struct{}) bool
}

func (s *scheduler) acquireCoroutine() *coroutine {
	if last := len(s.idle) - 1; last >= 0 {
		c := s.idle[last]
		s.idle = s.idle[:last]
		return c
	}
	c := new(coroutine)
	c.next, c.stop = iter.Pull(func(suspend func(struct{}) bool) {
		c.suspend = suspend
		for isResumed := true; isResumed; isResumed = suspend(struct{}{}) {
			c.body()
			s.idle = append(s.idle, c)
		}
	})
	return c
}

func (p *process) Now() time.Duration { return p.now }

func (p *process) Jitter(duration time.Duration) time.Duration {
	return duration/2 + time.Duration(p.random.Int64N(int64(duration/2+1)))
}

func (p *process) runWhenResumed(delay time.Duration, run func()) {
	p.runAfter(delay, func() {
		if p.now < p.pausedUntil && !p.isDead {
			p.runWhenResumed(p.pausedUntil-p.now, run)
		} else {
			run()
		}
	})
}

func (p *process) startCoroutine(body func()) {
	c := p.acquireCoroutine()
	c.body = body
	c.resume = func() {
		p.current = c
		c.next()
	}
	p.runWhenResumed(0, c.resume)
}

func (p *process) Spawn(work func(context.Context) func()) {
	p.startCoroutine(func() {
		if completion := work(context.Background()); completion != nil {
			p.runWhenResumed(p.Jitter(time.Millisecond), func() {
				if !p.isDead {
					completion()
				}
			})
		}
	})
}

func (p *process) Sleep(_ context.Context, duration time.Duration) error {
	if c := p.current; !p.isDead {
		p.runWhenResumed(duration, c.resume)
		c.suspend(struct{}{})
	}
	if p.isDead {
		return context.Canceled
	}
	return nil
}

func (p *process) RunParallel(
	ctx context.Context, count, limit int, work func(context.Context, int) error,
) (firstErr error) {
	parent, nextIndex, workerCount := p.current, 0, min(count, limit)
	if count == 0 {
		return nil
	}
	for range workerCount {
		p.startCoroutine(func() {
			for nextIndex < count && firstErr == nil {
				nextIndex++
				if err := work(ctx, nextIndex-1); firstErr == nil {
					firstErr = err
				}
			}
			workerCount--
			if workerCount == 0 {
				p.runWhenResumed(0, parent.resume)
			}
		})
	}
	parent.suspend(struct{}{})
	return firstErr
}

var errInjected = errors.New("injected failure")

// testBucket is the bucket that all processes share.
type testBucket struct {
	objects *memstore.Store
	// maxLatency bounds each direction of a request.
	maxLatency time.Duration
	// failureRatio of the requests fail. A write then is lost, applied, or applied late.
	failureRatio                   float64
	isDown                         bool
	getCount, putCount, otherCount int
	// hasInstantGets keeps a GET from suspending its coroutine, which a shared load in the cache forbids.
	hasInstantGets bool
	// traceHash digests the time and key of every request.
	traceHash uint64
	// checkWrite runs before each change of the bucket is attempted.
	checkWrite func(key string, data []byte, expectedETag string)
	// interceptDelete, unless nil, gets the keys of each DELETE, which then fails.
	interceptDelete func(keys []string)
	// isFailing, unless nil, selects GETs, PUTs and DELETEs that fail after failureLatency.
	isFailing      func(method, key string) bool
	failureLatency time.Duration
}

func (b *testBucket) getRequestCount() int { return b.getCount + b.putCount + b.otherCount }

// store is the view of one process.
type store struct {
	*testBucket
	process *process
}

func (s store) request(ctx context.Context, key string, count *int, apply func() error) error {
	p := s.process
	digest := fnv.New64()
	_, _ = digest.Write([]byte(key))
	*count++
	s.traceHash = s.traceHash*31 + digest.Sum64() + uint64(p.now)
	if err := p.Sleep(ctx, p.Jitter(s.maxLatency)); err != nil || s.isDown || p.now < p.partitionedUntil {
		return errInjected
	}
	if p.random.Float64() < s.failureRatio {
		switch p.random.IntN(3) {
		case 0:
			_ = apply()
		case 1:
			p.runAfter(p.Jitter(20*s.maxLatency), func() { _ = apply() })
		}
		return errInjected
	}
	err := apply()
	if p.Sleep(ctx, p.Jitter(s.maxLatency)) != nil {
		return errInjected
	}
	return err
}

func (s store) injectFailure(ctx context.Context, method string, keys ...string) error {
	if s.isFailing == nil || !slices.ContainsFunc(keys, func(key string) bool { return s.isFailing(method, key) }) {
		return nil
	}
	return cmp.Or(s.process.Sleep(ctx, s.failureLatency), errInjected)
}

func (s store) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if err := s.injectFailure(ctx, "GET", key); err != nil {
		return bucket.Object{}, err
	}
	if s.hasInstantGets {
		s.getCount++
		return s.objects.Get(ctx, key, byteRange)
	}
	var object bucket.Object
	err := s.request(ctx, key, &s.getCount, func() (err error) {
		object, err = s.objects.Get(ctx, key, byteRange)
		return err
	})
	if err != nil {
		return bucket.Object{}, err
	}
	return object, nil
}

func (s store) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if err := s.injectFailure(ctx, "PUT", key); err != nil {
		return "", err
	}
	var etag string
	data = slices.Clone(data)
	err := s.request(ctx, key, &s.putCount, func() (err error) {
		if s.checkWrite != nil {
			s.checkWrite(key, data, expectedETag)
		}
		etag, err = s.objects.Put(ctx, key, data, expectedETag)
		return err
	})
	return etag, err
}

func (s store) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	var objects []bucket.ObjectInfo
	err := s.request(ctx, prefix, &s.otherCount, func() (err error) {
		objects, err = s.objects.List(ctx, prefix)
		return err
	})
	return objects, err
}

func (s store) Delete(ctx context.Context, keys []string) error {
	if err := s.injectFailure(ctx, "DELETE", keys...); err != nil {
		return err
	}
	return s.request(ctx, strings.Join(keys, ","), &s.otherCount, func() error {
		if s.interceptDelete != nil {
			s.interceptDelete(keys)
			return errInjected
		}
		return s.objects.Delete(ctx, keys)
	})
}
