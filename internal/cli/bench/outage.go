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
// a write is acknowledged. It probes one account of each shard at a time.
type outageTracker struct {
	ctx       context.Context
	cancel    context.CancelFunc
	config    *Config
	target    target
	isProbing []atomic.Bool
	probes    sync.WaitGroup
	ticks     <-chan time.Time
	credits   chan struct{}
	// acknowledged has a token for each shard that has accepted a write while its probe waited.
	acknowledged []chan struct{}

	mutex     sync.Mutex
	maxOutage time.Duration
}

func newOutageTracker(ctx context.Context, config *Config, target target, shardCount int) *outageTracker {
	ctx, cancel := context.WithCancel(ctx)
	acknowledged := make([]chan struct{}, shardCount)
	for shard := range acknowledged {
		acknowledged[shard] = make(chan struct{}, 1)
	}
	return &outageTracker{
		ctx: ctx, cancel: cancel, config: config, target: target, isProbing: make([]atomic.Bool, shardCount),
		ticks: time.Tick(probeTickInterval), credits: make(chan struct{}, shardCount), acknowledged: acknowledged,
	}
}

// recordSuccess lets the shard's probe skip the queue. An overload fails writes of thousands of shards and most
// of their probes, and the wait for a turn would otherwise count as an outage.
func (t *outageTracker) recordSuccess(success *WriteOutcome) {
	if t.isProbing[success.Shard].Load() {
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
	if !t.isProbing[failure.Shard].CompareAndSwap(false, true) {
		return
	}
	t.probes.Go(func() {
		outage := failure
		outage.IsProbe = true
		outage.Position, outage.Err = t.probeAccount(account, &failure)
		outage.Completed = time.Now()
		t.isProbing[failure.Shard].Store(false)
		if t.config.OnWrite != nil {
			t.config.OnWrite(outage)
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.maxOutage = max(t.maxOutage, outage.Completed.Sub(outage.Scheduled))
	})
}

// probeAccount returns an error only if the run ends first.
func (t *outageTracker) probeAccount(account string, failure *WriteOutcome) (record.Position, error) {
	operations := []client.Operation{{Collection: probeCollection, Key: "probe", Value: []byte("probe")}}
	for {
		select {
		case <-t.ticks:
		case <-t.credits:
		case <-t.acknowledged[failure.Shard]:
		case <-t.ctx.Done():
		}
		ctx, cancel := context.WithTimeout(t.ctx, t.config.Timeout)
		revision, err := t.target.Write(ctx, client.Write{Account: account, Operations: operations})
		cancel()
		if err == nil {
			for range probesPerSuccess {
				offerToken(t.credits)
			}
			return record.ParseRevision(string(revision))
		}
		select {
		case <-t.ctx.Done():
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
