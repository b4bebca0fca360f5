package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	minProbeInterval = 20 * time.Millisecond
	// probeIntervalDivisor spaces probes at 2% of the outage so far, which bounds both their load
	// and the error of the measurement.
	probeIntervalDivisor = 50
	// All shards together get one probe in each probeTickInterval, and probesPerSuccess for each one that
	// succeeds. So probes add little to an outage or an overload, and still find its end at once.
	probeTickInterval = 20 * time.Millisecond
	probesPerSuccess  = 2
)

// outageTracker measures outages that contain a failed write. Most accounts are written too rarely
// for the load itself to show when they recover, so the tracker writes to the failed account until
// the shard acknowledges a write that began after the failure. It probes one account of each shard at a time.
type outageTracker struct {
	ctx     context.Context
	cancel  context.CancelFunc
	config  *Config
	target  target
	outages []atomic.Pointer[openOutage]
	probes  sync.WaitGroup
	ticks   <-chan time.Time
	credits chan struct{}
	// acknowledged has a token for each shard that has accepted a write while its probe waited.
	acknowledged []chan struct{}

	mutex     sync.Mutex
	maxOutage time.Duration
}

// openOutage began with failure, and has a running probe.
type openOutage struct {
	failure     WriteOutcome
	cancelProbe context.CancelFunc
}

func newOutageTracker(ctx context.Context, config *Config, target target, shardCount int) *outageTracker {
	ctx, cancel := context.WithCancel(ctx)
	acknowledged := make([]chan struct{}, shardCount)
	for shard := range acknowledged {
		acknowledged[shard] = make(chan struct{}, 1)
	}
	return &outageTracker{
		ctx: ctx, cancel: cancel, config: config, target: target,
		outages: make([]atomic.Pointer[openOutage], shardCount),
		ticks:   time.Tick(probeTickInterval), credits: make(chan struct{}, shardCount), acknowledged: acknowledged,
	}
}

// recordSuccess ends the shard's outage, or lets its probe skip the queue if success may precede the failure. An
// overload fails writes of thousands of shards and most of their probes, although the shards accept other writes.
func (t *outageTracker) recordSuccess(success *WriteOutcome) {
	switch outage := t.outages[success.Shard].Load(); {
	case outage == nil:
	case success.Scheduled.After(outage.failure.Completed):
		t.endOutage(outage, success.Position, nil)
	default:
		offerToken(t.acknowledged[success.Shard])
	}
}

func offerToken(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}

// recordFailure starts a probe unless the shard has one.
func (t *outageTracker) recordFailure(account string, failure WriteOutcome) {
	if t.outages[failure.Shard].Load() != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	outage := &openOutage{failure: failure, cancelProbe: cancel}
	if !t.outages[failure.Shard].CompareAndSwap(nil, outage) {
		cancel()
		return
	}
	t.probes.Go(func() {
		position, err := t.probeAccount(ctx, account, &outage.failure)
		t.endOutage(outage, position, err)
	})
}

// endOutage reports outage, unless it has ended already.
func (t *outageTracker) endOutage(outage *openOutage, position record.Position, err error) {
	outcome := outage.failure
	if !t.outages[outcome.Shard].CompareAndSwap(outage, nil) {
		return
	}
	outage.cancelProbe()
	outcome.IsProbe, outcome.Position, outcome.Err, outcome.Completed = true, position, err, time.Now()
	if t.config.OnWrite != nil {
		t.config.OnWrite(outcome)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxOutage = max(t.maxOutage, outcome.Completed.Sub(outcome.Scheduled))
}

// probeAccount returns an error only if ctx ends first.
func (t *outageTracker) probeAccount(
	ctx context.Context, account string, failure *WriteOutcome,
) (record.Position, error) {
	operations := []client.Operation{{Collection: probeCollection, Key: "probe", Value: []byte("probe")}}
	for {
		select {
		case <-t.ticks:
		case <-t.credits:
		case <-t.acknowledged[failure.Shard]:
		case <-ctx.Done():
			return record.Position{}, failure.Err
		}
		writeCtx, cancel := context.WithTimeout(ctx, t.config.Timeout)
		revision, err := t.target.Write(writeCtx, client.Write{Account: account, Operations: operations})
		cancel()
		if err == nil {
			for range probesPerSuccess {
				offerToken(t.credits)
			}
			return record.ParsePosition(string(revision))
		}
		select {
		case <-ctx.Done():
			return record.Position{}, err
		case <-time.After(max(minProbeInterval, time.Since(failure.Scheduled)/probeIntervalDivisor)):
		}
	}
}

// finish ends the outages that are still open and returns the longest of all.
func (t *outageTracker) finish() time.Duration {
	t.cancel()
	t.probes.Wait()
	return t.maxOutage
}
