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
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

// maxConsumerPause lets checkpoints and failovers pass a consumer, which then returns from old to live data.
const maxConsumerPause = 15 * time.Second

// changeLog is what the consumers of all partitions have received in one pass over the change stream.
type changeLog struct {
	*reporter
	shards []shardChanges
}

type shardChanges struct {
	mutex sync.Mutex
	last  record.Position
	// unemitted has the acknowledged writes that were not emitted yet, and unacknowledged the reverse.
	unemitted      map[record.Position]time.Time
	unacknowledged map[record.Position]bool
	// emissions has the changes of each recorded account. count and digest cover the other accounts,
	// which are never deleted.
	emissions map[string][]history.Emission
	count     int
	digest    uint64
}

func newChangeLog(r *reporter, shardCount int) *changeLog {
	log := &changeLog{r, make([]shardChanges, shardCount)}
	for index := range log.shards {
		s := &log.shards[index]
		s.unemitted, s.unacknowledged, s.emissions = map[record.Position]time.Time{}, map[record.Position]bool{}, map[string][]history.Emission{}
	}
	return log
}

func (l *changeLog) recordAcknowledgement(shard int, position record.Position, scheduled time.Time) {
	s := &l.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.unacknowledged[position] {
		s.unemitted[position] = scheduled
	}
	delete(s.unacknowledged, position)
}

func (l *changeLog) recordChange(change *client.Change) {
	s, position := &l.shards[change.Shard], workload.ParseRevision(change.Revision)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A loss has the last revision that was recovered, so no emitted write may follow that either.
	if s.last.IsAfter(position) || s.last == position && change.Kind != client.ChangeLoss {
		l.addViolation(Safety, "shard %d emitted the %s at revision %v after revision %v", change.Shard, change.Kind, position, s.last)
	}
	s.last = position
	switch _, isAcknowledged := s.unemitted[position]; {
	case change.Kind == client.ChangeLoss:
		return
	case workload.IsRecordedAccount(change.Account):
		s.emissions[change.Account] = append(s.emissions[change.Account], workload.ParseEmission(change))
		return
	case isAcknowledged:
		delete(s.unemitted, position)
	default:
		s.unacknowledged[position] = true
	}
	s.count++
	for _, operation := range change.Operations {
		s.digest += xxhash.Sum64String(change.Account+string(change.Revision)+operation.Collection+operation.Key) ^ xxhash.Sum64(operation.Value)
	}
}

// changeMonitor follows the change stream under load, with one consumer for each partition.
type changeMonitor struct {
	live *changeLog
	// firstCursors were opened before the first write. cursors are those of the live consumers.
	firstCursors, cursors []string
	cancel                context.CancelFunc
	consumers             sync.WaitGroup
}

func startChangeMonitor(ctx context.Context, r *reporter, options client.Options, shardCount int, load Load) (*changeMonitor, error) {
	cluster, err := client.New(options)
	if err != nil {
		return nil, err
	}
	m := &changeMonitor{live: newChangeLog(r, shardCount)}
	ctx, m.cancel = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { cluster.Close() })
	for partition := range load.ConsumerCount {
		page, err := cluster.ReadChanges(ctx, client.ChangeOptions{Partition: partition, PartitionCount: load.ConsumerCount})
		if err != nil {
			m.cancel()
			return nil, fmt.Errorf("open a cursor: %w", err)
		}
		m.firstCursors = append(m.firstCursors, page.Cursor)
	}
	m.cursors = slices.Clone(m.firstCursors)
	for partition := range m.cursors {
		m.consumers.Go(func() {
			m.consumePartition(ctx, cluster, &m.cursors[partition], rand.New(rand.NewPCG(load.Seed, uint64(partition))))
		})
	}
	return m, nil
}

// consumePartition discards some pages, as a consumer does that crashes before it stores its cursor.
func (m *changeMonitor) consumePartition(ctx context.Context, cluster *client.Client, cursor *string, random *rand.Rand) {
	drawPause := func() time.Duration { return time.Duration(random.Int64N(int64(maxConsumerPause))) }
	for pauseAt := time.Now().Add(2 * drawPause()); ctx.Err() == nil; {
		page, err := cluster.ReadChanges(ctx, client.ChangeOptions{Cursor: *cursor, Limit: 1 << random.IntN(14), Wait: time.Second})
		switch {
		case errors.Is(err, client.ErrCursorExpired), errors.Is(err, client.ErrDataCorrupt), errors.Is(err, client.ErrInvalidArgument):
			m.live.addViolation(Safety, "reading changes failed: %v", err)
			return
		case err != nil:
			sleepUntil(ctx, time.Now().Add(pollInterval))
		case random.IntN(8) > 0:
			m.live.recordPage(&page)
			*cursor = page.Cursor
		}
		if time.Now().After(pauseAt) {
			sleepUntil(ctx, time.Now().Add(drawPause()))
			pauseAt = time.Now().Add(4 * drawPause())
		}
	}
}

func (l *changeLog) recordPage(page *client.ChangePage) {
	for index := range page.Changes {
		l.recordChange(&page.Changes[index])
	}
}

func (m *changeMonitor) stopConsumers() {
	m.cancel()
	m.consumers.Wait()
}

// catchUp reads each partition from its cursor to the present, and checks the recorded accounts.
func (l *changeLog) catchUp(ctx context.Context, a *auditor, cursors []string, accounts []*history.Account) {
	var consumers sync.WaitGroup
	for _, cursor := range cursors {
		consumers.Go(func() {
			for page, err := range a.cluster.CatchUpChanges(ctx, client.ChangeOptions{Cursor: cursor}, recoveryTimeout) {
				if l.recordPage(&page); err != nil {
					l.addViolation(Safety, "catching up on changes failed: %v", err)
				}
			}
		})
	}
	consumers.Wait()
	for _, account := range accounts {
		isLost := func(position record.Position) bool { return a.losses.isReported(account.Shard, position) }
		if err := account.CheckEmissions(l.shards[account.Shard].emissions[account.Name], isLost); err != nil {
			l.addViolation(Safety, "changes of account %s of shard %d: %v%s", account.Name, account.Shard, err, a.saveHistory(account))
		}
	}
}

// auditChanges resumes the live consumers, then reads the whole history again and compares the two.
func (m *changeMonitor) auditChanges(ctx context.Context, a *auditor, accounts []*history.Account) {
	replayed := newChangeLog(a.reporter, len(m.live.shards))
	m.live.catchUp(ctx, a, m.cursors, accounts)
	start, totalCount := time.Now(), 0
	replayed.catchUp(ctx, a, m.firstCursors, accounts)
	for shard := range m.live.shards {
		first, second := &m.live.shards[shard], &replayed.shards[shard]
		if totalCount += second.count; first.digest != second.digest {
			a.addViolation(Safety, "shard %d emitted %d background writes under load, and %d different ones from its history", shard, first.count, second.count)
		}
		for position, scheduled := range first.unemitted {
			if !a.losses.permitsLoss(shard, position, scheduled) {
				a.addViolation(Safety, "shard %d did not emit the acknowledged revision %v", shard, position)
			}
		}
	}
	a.addFigure("change stream", "%d background writes, read again in %v", totalCount, roundDuration(time.Since(start)))
}
