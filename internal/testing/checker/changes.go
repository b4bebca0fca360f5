package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// maxConsumerPause lets checkpoints and failovers pass a consumer, which then returns from old to live data.
const maxConsumerPause = 15 * time.Second

// changeLog is what the consumers of all partitions have received in one pass over the change stream.
// It is indexed by shard.
type changeLog []shardChanges

type shardChanges struct {
	mutex sync.Mutex
	Last  record.Position
	// Unemitted has the acknowledged writes that were not emitted yet, and Unacknowledged the reverse.
	Unemitted      map[record.Position]time.Time
	Unacknowledged map[record.Position]bool
	// Emissions has the changes of each account of package workload, and Entries those of package sequential.
	Emissions map[string][]history.Emission
	Entries   map[string][]sequential.Entry
	// Losses has the last recovered revision of each loss.
	Losses []string
	// Count and Digest cover the accounts that are never deleted.
	Count  int
	Digest uint64
}

func newChangeLog(shardCount int) changeLog {
	log := make(changeLog, shardCount)
	for shard := range log {
		log[shard] = shardChanges{
			Unemitted: map[record.Position]time.Time{}, Unacknowledged: map[record.Position]bool{},
			Emissions: map[string][]history.Emission{}, Entries: map[string][]sequential.Entry{},
		}
	}
	return log
}

func (l changeLog) recordAcknowledgement(shard int, position record.Position, scheduled time.Time) {
	s := &l[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.Unacknowledged[position] {
		s.Unemitted[position] = scheduled
	}
	delete(s.Unacknowledged, position)
}

func (l changeLog) recordChange(r *verdict.Reporter, change *client.Change) {
	s, position := &l[change.Shard], workload.ParseRevision(change.Revision)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A loss has the last revision that was recovered, so no emitted write may follow that either.
	if s.Last.IsAfter(position) || s.Last == position && change.Kind != client.ChangeLoss {
		r.AddViolation(verdict.Safety, "shard %d emitted the %s at revision %v after revision %v",
			change.Shard, change.Kind, position, s.Last)
	}
	s.Last = position
	switch _, isAcknowledged := s.Unemitted[position]; {
	case change.Kind == client.ChangeLoss:
		s.Losses = append(s.Losses, string(change.Revision))
		return
	case sequential.IsProbe(change.Account):
		return
	case workload.IsRecordedAccount(change.Account):
		s.Emissions[change.Account] = append(s.Emissions[change.Account], workload.ParseEmission(change))
		return
	case sequential.IsAccount(change.Account):
		s.Entries[change.Account] = append(s.Entries[change.Account], sequential.ParseChange(change))
	case isAcknowledged:
		delete(s.Unemitted, position)
	default:
		s.Unacknowledged[position] = true
	}
	s.Count++
	for _, operation := range change.Operations {
		name := change.Account + string(change.Revision) + operation.Collection + operation.Key
		s.Digest += xxhash.Sum64String(name) ^ xxhash.Sum64(operation.Value)
	}
}

// changeMonitor follows the change stream under load, with one consumer for each partition.
type changeMonitor struct {
	Live changeLog
	// FirstCursors were opened before the first write. Cursors are those of the live consumers.
	FirstCursors, Cursors []string
	// CorruptTimes has, for each consumer, the times at which it got data_corrupt.
	CorruptTimes [][]time.Time

	cancel    context.CancelFunc
	consumers sync.WaitGroup
}

func startChangeMonitor(
	ctx context.Context, r *verdict.Reporter, options client.Options, recording *Recording, load Load,
) (*changeMonitor, error) {
	cluster, err := client.New(options)
	if err != nil {
		return nil, err
	}
	m := &changeMonitor{Live: newChangeLog(recording.ShardCount), CorruptTimes: make([][]time.Time, load.ConsumerCount)}
	ctx, m.cancel = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { cluster.Close() })
	partitionCount := recording.Part.PartCount * load.ConsumerCount
	for _, partition := range recording.Part.ListShards(partitionCount) {
		page, err := cluster.ReadChanges(ctx,
			client.ChangeOptions{Partition: partition, PartitionCount: partitionCount})
		if err != nil {
			m.cancel()
			return nil, fmt.Errorf("open a cursor: %w", err)
		}
		m.FirstCursors = append(m.FirstCursors, page.Cursor)
	}
	m.Cursors = slices.Clone(m.FirstCursors)
	for partition := range m.Cursors {
		m.consumers.Go(func() {
			m.consumePartition(ctx, r, cluster, partition, rand.New(rand.NewPCG(load.Seed, uint64(partition))))
		})
	}
	return m, nil
}

// consumePartition discards some pages, as a consumer does that crashes before it stores its cursor.
func (m *changeMonitor) consumePartition(
	ctx context.Context, r *verdict.Reporter, cluster *client.Client, index int, random *rand.Rand,
) {
	cursor, judge := &m.Cursors[index], newCaughtUpChecker(m.Live.listLastPositions())
	drawPause := func() time.Duration { return time.Duration(random.Int64N(int64(maxConsumerPause))) }
	for pauseAt := time.Now().Add(2 * drawPause()); ctx.Err() == nil; {
		page, err := cluster.ReadChanges(ctx, client.ChangeOptions{
			Cursor: *cursor, Limit: 1 << random.IntN(14), Wait: time.Second,
		})
		switch {
		case errors.Is(err, client.ErrDataCorrupt):
			m.CorruptTimes[index] = append(m.CorruptTimes[index], time.Now())
			r.LogEvent("reading changes failed: %v", err)
			testcluster.SleepFor(ctx, time.Second)
		case errors.Is(err, client.ErrCursorExpired), errors.Is(err, client.ErrInvalidArgument):
			r.AddViolation(verdict.Safety, "reading changes failed: %v", err)
			return
		case err != nil:
			testcluster.SleepFor(ctx, testcluster.PollInterval)
		case random.IntN(8) > 0:
			m.Live.recordPage(r, &page)
			judge.checkPage(r, &page, true)
			*cursor = page.Cursor
		default:
			judge.checkPage(r, &page, false)
		}
		if time.Now().After(pauseAt) {
			testcluster.SleepFor(ctx, drawPause())
			pauseAt = time.Now().Add(4 * drawPause())
		}
	}
}

func (l changeLog) recordPage(r *verdict.Reporter, page *client.ChangePage) {
	for index := range page.Changes {
		l.recordChange(r, &page.Changes[index])
	}
}

func (m *changeMonitor) stopConsumers() {
	m.cancel()
	m.consumers.Wait()
}

// catchUp reads each partition from its cursor to the present, and checks the recorded accounts. durable has
// a position of each shard that was emitted before the call.
func (l changeLog) catchUp(
	ctx context.Context, a *auditor, cursors []string, accounts []*history.Account, durable []record.Position,
) {
	var consumers sync.WaitGroup
	for _, cursor := range cursors {
		consumers.Go(func() {
			options := client.ChangeOptions{Cursor: cursor, Limit: client.MaxChangeLimit}
			judge := newCaughtUpChecker(durable)
			for page, err := range a.cluster.CatchUpChanges(ctx, options, testcluster.RecoveryTimeout) {
				l.recordPage(a.Reporter, &page)
				judge.checkPage(a.Reporter, &page, err == nil)
				if err != nil {
					a.AddViolation(verdict.Safety, "catching up on changes failed: %v", err)
				}
			}
		})
	}
	consumers.Wait()
	for _, account := range accounts {
		isLost := func(position record.Position) bool { return a.losses.isReported(account.Shard, position) }
		emissions := l[account.Shard].Emissions[account.Name]
		if err := account.CheckEmissions(emissions, a.losses.describeLoss(account.Shard), isLost); err != nil {
			a.AddViolation(verdict.Safety, "changes of account %s of shard %d: %v%s",
				account.Name, account.Shard, err, a.saveHistory(account))
		}
	}
}

// auditChanges resumes the live consumers, and checks what they have received.
func (a *auditor) auditChanges(ctx context.Context, recording *Recording) {
	m, shards := recording.Changes, recording.Part.ListShards(recording.ShardCount)
	for _, at := range slices.Concat(m.CorruptTimes...) {
		if !slices.ContainsFunc(shards, func(shard int) bool { return a.isDamaged(shard, at) }) {
			a.AddViolation(verdict.Safety, "reading changes gave data_corrupt at %s", at.UTC().Format(time.StampMilli))
		}
	}
	m.Live.catchUp(ctx, a, m.Cursors, recording.Accounts, m.Live.listLastPositions())
	for _, account := range recording.Sequential.Accounts {
		account.Emitted = m.Live[account.Shard].Entries[account.Name]
	}
	a.checkEmittedLosses(m.Live, shards, a.listLossReports(ctx, recording))
	for _, shard := range shards {
		for position, scheduled := range m.Live[shard].Unemitted {
			if !a.losses.permitsLoss(shard, position, scheduled) {
				a.AddViolation(verdict.Safety, "shard %d did not emit the acknowledged revision %v", shard, position)
			}
		}
	}
}

// startReplay reads the whole history again. compare waits for that, and must follow auditChanges.
func (a *auditor) startReplay(ctx context.Context, recording *Recording) (compare func()) {
	replayed, start := newChangeLog(recording.ShardCount), time.Now()
	var duration time.Duration
	var replay sync.WaitGroup
	replay.Go(func() {
		replayed.catchUp(ctx, a, recording.Changes.FirstCursors, recording.Accounts,
			recording.Changes.Live.listLastPositions())
		duration = time.Since(start)
		a.auditHasMore(ctx, recording)
	})
	return func() {
		replay.Wait()
		totalCount := 0
		for _, shard := range recording.Part.ListShards(recording.ShardCount) {
			first, second := &recording.Changes.Live[shard], &replayed[shard]
			totalCount += second.Count
			if first.Digest != second.Digest {
				a.AddViolation(verdict.Safety,
					"shard %d emitted %d writes under load, and %d different ones from its history",
					shard, first.Count, second.Count)
			}
		}
		a.AddMeasurement("change stream", "%d writes, read again in %v", totalCount, verdict.RoundDuration(duration))
	}
}

// checkEmittedLosses requires one loss in the change stream for each report.
func (a *auditor) checkEmittedLosses(log changeLog, shards []int, reports []status.LossReport) {
	expected := map[int][]string{}
	for _, report := range reports {
		expected[report.Shard] = append(expected[report.Shard], report.LastRevision)
	}
	for _, shard := range shards {
		slices.Sort(expected[shard])
		if !slices.Equal(log[shard].Losses, expected[shard]) {
			a.AddViolation(verdict.Safety, "changes: shard %d emitted losses after the revisions %v, expected %v",
				shard, log[shard].Losses, expected[shard])
		}
	}
}
