package health

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// minFailureDuration keeps the errors that a retry hides out of status.
	minFailureDuration = 2 * time.Second
	// retryDelay is how long a failed request is left to its sender before the monitor repeats it.
	retryDelay = time.Second
	// minPause is the shortest interval between two ticks that counts as a pause of this process.
	minPause = time.Second

	// ProbeSuffix ends the key of each PUT and DELETE of the monitor. No such object ever exists,
	// because the PUT's condition requires one.
	ProbeSuffix = ".probe"
)

type method uint8

const (
	methodPut method = iota
	methodGet
	methodList
	methodDelete
	methodCount
)

var (
	methodNames = [methodCount]string{"PUT", "GET", "LIST", "DELETE"}
	jobs        = [bucket.PriorityCount]status.Job{
		bucket.PriorityMap: status.JobMap, bucket.PriorityFlush: status.JobFlush,
		bucket.PriorityRecovery: status.JobRecovery,
		bucket.PriorityRead:     status.JobRead, bucket.PriorityCheckpoint: status.JobCheckpoint,
		bucket.PriorityCompaction: status.JobCompaction, bucket.PriorityBackground: status.JobCollection,
	}
)

// failingRequest stands for all failing requests of one method and priority, until it succeeds.
// Successes with other keys prove nothing, because a policy or a fault can concern one prefix.
type failingRequest struct {
	key                       string
	err                       error
	firstSentAt, lastFailedAt time.Duration
	isRetrying, isRepeated    bool
}

// isLasting needs a second failure, unless the first took too long for any flush: a slow bucket can take
// minFailureDuration for a single error.
func (f *failingRequest) isLasting() bool {
	duration := f.lastFailedAt - f.firstSentAt
	return f.isRepeated && duration >= minFailureDuration || duration > logstream.PlannedDeadline
}

// BucketMonitor is a bucket.Store that observes another. It sees the failures that no job can report,
// because the job is still retrying or its caller has left. The Store methods run in tasks, and the
// others on the event loop.
type BucketMonitor struct {
	store    bucket.Store
	executor task.Executor
	self     clustermap.Incarnation
	// probeCount belongs to the event loop.
	probeCount uint64

	mutex sync.Mutex
	// now is the time of the last Tick, since tasks have no clock.
	now time.Duration
	// pausedDuration sums the pauses of this process, which are no part of the bucket's latency.
	pausedDuration time.Duration
	failing        [methodCount][bucket.PriorityCount]*failingRequest
	// These have that of PUT and that of GET.
	gauges      [methodGet + 1]latencyGauge
	outages     [methodGet + 1]outageGauge
	errorGauges [methodGet + 1]errorGauge
	// observedUntil is observationPeriod after the last RefreshReachability.
	observedUntil time.Duration
}

// NewBucketMonitor returns the monitor of store for the process self.
func NewBucketMonitor(store bucket.Store, executor task.Executor, self clustermap.Incarnation) *BucketMonitor {
	return &BucketMonitor{store: store, executor: executor, self: self, now: executor.Now()}
}

// Get implements bucket.Store.
func (m *BucketMonitor) Get(ctx context.Context, key string, byteRange bucket.Range) (object bucket.Object, err error) {
	m.observeRequest(ctx, methodGet, key, func() error {
		object, err = m.store.Get(ctx, key, byteRange)
		return err
	})
	return object, err
}

// Put implements bucket.Store.
func (m *BucketMonitor) Put(
	ctx context.Context, key string, data []byte, expectedETag string,
) (etag string, err error) {
	m.observeRequest(ctx, methodPut, key, func() error {
		etag, err = m.store.Put(ctx, key, data, expectedETag)
		return err
	})
	return etag, err
}

// List implements bucket.Store.
func (m *BucketMonitor) List(ctx context.Context, prefix string) (objects []bucket.ObjectInfo, err error) {
	m.observeRequest(ctx, methodList, prefix, func() error {
		objects, err = m.store.List(ctx, prefix)
		return err
	})
	return objects, err
}

// Delete implements bucket.Store.
func (m *BucketMonitor) Delete(ctx context.Context, keys []string) (err error) {
	if len(keys) > 0 {
		m.observeRequest(ctx, methodDelete, keys[0], func() error {
			err = m.store.Delete(ctx, keys)
			return err
		})
	}
	return err
}

func (m *BucketMonitor) observeRequest(ctx context.Context, method method, key string, send func() error) {
	m.mutex.Lock()
	startedAt, pausedDuration := m.now, m.pausedDuration
	m.mutex.Unlock()
	err, priority := send(), bucket.GetPriority(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sentAt := startedAt + m.pausedDuration - pausedDuration
	isAnswered := err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrPreconditionFailed)
	if isMeasured(method, priority) && (isAnswered || ctx.Err() == nil) {
		m.gauges[method].record(sentAt, m.now, isAnswered)
		if isAnswered {
			m.errorGauges[method].recordAnswer(m.now)
			if priority == bucket.PriorityFlush {
				m.gauges[method].postponeProbe(m.now)
			}
		} else {
			m.errorGauges[method].recordFailure(m.now, key, err)
		}
	}
	if method <= methodGet && (isAnswered || ctx.Err() == nil && !bucket.IsQueueTimeout(err)) {
		// A pause still counts here, because it leaves this node no evidence that the bucket has worked.
		m.recordOutcome(method, priority, startedAt, isAnswered)
	}
	switch failing := m.failing[method][priority]; {
	case isAnswered:
		if failing != nil && failing.key == key {
			m.failing[method][priority] = nil
		}
	case ctx.Err() != nil:
	case method == methodGet && priority >= bucket.PriorityRead && bucket.IsQueueTimeout(err):
		// The node asks for more than the bucket's rate allows, which checkColdReads explains.
	case failing == nil:
		m.failing[method][priority] = &failingRequest{key: key, err: err, firstSentAt: sentAt, lastFailedAt: m.now}
	case failing.key == key:
		failing.err, failing.lastFailedAt, failing.isRepeated = err, m.now, true
	}
}

// startProbe sends a request that changes nothing, but meets the same policy and faults as one for key.
func (m *BucketMonitor) startProbe(method method, priority bucket.Priority, key string, done func()) {
	// No two probes write one key, since a store may allow that only once a second.
	m.probeCount++
	probeKey := fmt.Sprintf("%s.%v-%d%s", key, m.self, m.probeCount, ProbeSuffix)
	m.executor.Spawn(func(ctx context.Context) func() {
		ctx = bucket.WithPriority(ctx, priority)
		m.observeRequest(ctx, method, key, func() (err error) {
			switch method {
			case methodPut:
				_, err = m.store.Put(ctx, probeKey, []byte(ProbeSuffix), bucket.UnmatchedETag)
			case methodGet:
				_, err = m.store.Get(ctx, key, bucket.Range{Length: 1})
			case methodList:
				_, err = m.store.List(ctx, probeKey)
			default:
				err = m.store.Delete(ctx, []string{probeKey})
			}
			return err
		})
		return done
	})
}

// Tick repeats the failed requests that their senders have given up, so that each failure is listed
// for exactly as long as it lasts.
func (m *BucketMonitor) Tick() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.executor.Now()
	if interval := now - m.now; interval >= minPause {
		m.pausedDuration += interval
		for method := range m.gauges {
			m.gauges[method].waitingSince += interval
		}
	}
	m.now = now
	m.probeSlowMethods()
	m.probeFailingMethods()
	m.probeIntermittentMethods()
	for method := range methodCount {
		for priority, failing := range m.failing[method] {
			if failing != nil && !failing.isRetrying && m.now-failing.lastFailedAt >= retryDelay {
				failing.isRetrying = true
				m.startProbe(method, bucket.Priority(priority), failing.key, func() { failing.isRetrying = false })
			}
		}
	}
}

// ListFailures returns one failure for each method and job whose requests keep failing.
func (m *BucketMonitor) ListFailures() (failures []status.Failure) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for method, name := range methodNames {
		addFailure := func(job status.Job, key string, err error) {
			failures = append(failures, status.Failure{
				Job: job, Shard: status.NoShard, Method: name, Message: fmt.Sprintf("%s %s: %v", name, key, err),
			})
		}
		isExplained := false
		for priority, failing := range m.failing[method] {
			if failing != nil && failing.isLasting() {
				addFailure(jobs[priority], failing.key, failing.err)
				isExplained = isExplained || bucket.Priority(priority) <= bucket.PriorityFlush
			}
		}
		if method < len(m.errorGauges) && m.errorGauges[method].isIntermittent && !isExplained {
			addFailure(status.JobMap, m.errorGauges[method].key, m.errorGauges[method].err)
		}
	}
	return failures
}
