package checker

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

// The bounds that the store promises.
const (
	flushDeadline    = 5 * time.Second
	failoverDeadline = 15 * time.Second
)

const (
	maxRunDuration   = 7 * 24 * time.Hour
	maxMismatchCount = 1 << 20
)

// Load describes the traffic of a run.
type Load struct {
	// Rate, ReadRatio, KeyCount and ValueBytes describe the background load, as in bench.Config.
	Rate, ReadRatio      float64
	KeyCount, ValueBytes int
	// HistoryRate is the operations a second whose histories are checked for linearizability.
	HistoryRate float64
	// ConsumerCount is the number of partitions in which the change stream is read. With 0 it is not checked.
	ConsumerCount int
	Seed          uint64
}

// traffic is the running load: the background of package bench and the recorded workload.
type traffic struct {
	observer
	recorder *workload.Recorder
	// changes is nil without consumers.
	changes *changeMonitor
	stop    chan struct{}
	// finished is closed when the background has ended and report and err are set.
	finished chan struct{}
	report   bench.Report
	err      error

	mismatchMutex sync.Mutex
	recording     Recording
}

// startTraffic completes config from load. config.OnAcknowledged also receives the background writes.
func startTraffic(ctx context.Context, r *reporter, load Load, config workload.Config) (*traffic, error) {
	t := &traffic{stop: make(chan struct{}), finished: make(chan struct{})}
	t.outages, t.recording.ShardCount = map[[2]int64]shardInterval{}, config.ShardCount
	config.Rate, config.Seed = load.HistoryRate, load.Seed
	if config.OnAcknowledged == nil {
		config.OnAcknowledged = func(int, record.Position, time.Time) {}
	}
	var err error
	if load.ConsumerCount > 0 {
		if t.changes, err = startChangeMonitor(ctx, r, config.Client, config.ShardCount, load); err != nil {
			return nil, err
		}
	}
	if t.recorder, err = workload.Start(ctx, config); err != nil {
		return nil, err
	}
	background := bench.Config{
		Client: config.Client, Rate: load.Rate, Duration: maxRunDuration, Stop: t.stop, Seed: load.Seed,
		ZipfExponent: 0.99, KeyCount: load.KeyCount, ValueBytes: load.ValueBytes, ReadRatio: load.ReadRatio, ListRatio: 0.5,
		VerifyAll: true, SkipReadBack: true, OnMismatch: t.recordMismatch,
		OnWrite: func(outcome bench.WriteOutcome) {
			t.observeWrite(outcome)
			if outcome.Err == nil {
				config.OnAcknowledged(outcome.Shard, outcome.Position, outcome.Completed)
			}
			if outcome.Err == nil && !outcome.IsProbe && t.changes != nil {
				t.changes.live.recordAcknowledgement(outcome.Shard, outcome.Position, outcome.Scheduled)
			}
		},
	}
	go func() {
		defer close(t.finished)
		t.report, t.err = bench.Run(ctx, background)
	}()
	return t, nil
}

func (t *traffic) recordMismatch(mismatch bench.Mismatch) {
	t.mismatchMutex.Lock()
	defer t.mismatchMutex.Unlock()
	if len(t.recording.Mismatches) < maxMismatchCount {
		t.recording.Mismatches = append(t.recording.Mismatches, mismatch)
	}
}

// finish stops the load, reports on it, and checks the longest outage outside exempt.
func (t *traffic) finish(r *reporter, exempt *exemptions, maxOutage time.Duration) (*Recording, error) {
	if close(t.stop); t.changes != nil {
		t.changes.stopConsumers()
	}
	t.recording.Accounts = t.recorder.Stop()
	<-t.finished
	if t.err != nil {
		return nil, fmt.Errorf("background load: %w", t.err)
	}
	report := &t.report
	t.recording.Ledger = *report.Ledger
	r.addFigure("background writes", "%.0f/s: %d acknowledged, %d refused, %d unknown; %v",
		report.WritesPerSecond, report.Acknowledged, report.Refused, report.Unknown, report.Write)
	r.addFigure("background reads", "%.0f/s, %d failed; %v", report.ReadsPerSecond, report.FailedReads, report.Read)
	r.addFigure("longest outage", "%.1f ms", report.MaxOutage)
	if report.Acknowledged == 0 {
		r.addViolation(Safety, "no background write was acknowledged, so the run proves nothing")
	}
	if longest, duration := findLongest(maps.Values(t.outages), exempt); duration > maxOutage {
		r.addViolation(Timing, "an outage lasted %v outside any exemption, the limit is %v: %v", roundDuration(duration), maxOutage, longest)
	}
	return &t.recording, nil
}

// callWithTimeout adapts a client method that takes only a context.
func callWithTimeout[Reply any](ctx context.Context, timeout time.Duration, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}

func getStatus(ctx context.Context, cluster *client.Client) (client.ClusterStatus, error) {
	return callWithTimeout(ctx, recoveryTimeout, cluster.GetStatus)
}
