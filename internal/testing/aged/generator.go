package aged

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const (
	zipfExponent   = 0.99
	requestTimeout = 20 * time.Second
	// maxPendingCount bounds the goroutines of the reads, and those of the writes. A request beyond it fails unsent.
	maxPendingCount = 100_000
)

// traffic is the load of the whole cluster.
type traffic struct {
	mix
	// rate is in writes a second, unless the mix has none.
	rate      float64
	isUniform bool
}

// Load sends open-loop traffic, and checks every answer. Like an application, it
// makes each call on a goroutine of its own, through one client with default options.
type Load struct {
	client *client.Client
	config Config
	// ledgers is indexed by shard.
	ledgers []*ledger

	// Only the caller of sendLoad uses these.
	random      *rand.Rand
	firstKeyAt  time.Time
	latestKeyAt time.Time

	pending                             sync.WaitGroup
	pendingReadCount, pendingWriteCount atomic.Int64
	failureCount                        atomic.Int64
}

// sendLoad sends the part of t that belongs to its shards until ctx ends, and waits for the replies.
func (l *Load) sendLoad(ctx context.Context, t traffic, results *recorder) {
	drawAccount := bench.NewZipfSampler(l.config.Shape.CountAccounts(), zipfExponent)
	if t.isUniform {
		drawAccount = func(random *rand.Rand) uint32 { return random.Uint32N(uint32(l.config.Shape.CountAccounts())) }
	}
	meanGap := float64(time.Second) / (t.rate * t.kinds.sumWeights())
	for scheduledAt := results.startedAt; ctx.Err() == nil; {
		gap := l.random.ExpFloat64() * meanGap / l.config.getRateFactor(scheduledAt)
		scheduledAt = scheduledAt.Add(time.Duration(gap))
		kind, accountIndex := t.kinds.draw(l.random), drawAccount(l.random)
		if kind == kindHistoryList || kind == kindHistoryGet {
			accountIndex = l.drawAccountBySize()
		}
		shard := l.config.Shape.GetShard(accountIndex)
		if !l.config.Part.Contains(shard) {
			continue
		}
		r := &request{Load: l, results: results, kind: kind, scheduledAt: scheduledAt, shard: shard}
		l.chooseTarget(r, &t.mix, l.config.Shape.GetAccount(accountIndex))
		// time.Sleep rounds up to a millisecond, which would count as latency.
		for delay := time.Until(scheduledAt); delay > 0; delay = time.Until(scheduledAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(delay.Nanoseconds())), nil)
		}
		r.interval = results.beginRequest(scheduledAt)
		l.pending.Go(r.run)
	}
	l.pending.Wait()
}

func (l *Load) chooseTarget(r *request, m *mix, account dataset.Account) {
	kind := dataset.DrawKind(l.random)
	switch r.kind {
	case kindList:
		kind = m.listCollections.draw(l.random)
	case kindRecentGet:
		kind = m.recentCollections.draw(l.random)
	case kindAbsentGet:
		kind = [...]dataset.Kind{dataset.Likes, dataset.Follows}[l.random.IntN(2)]
	}
	r.account, r.collection, r.ledger = account.GetName(), account.GetCollection(kind), l.ledgers[r.shard]
	c := &r.collection
	r.key = c.GetKey(l.random.IntN(c.RecordCount))
	if r.kind == kindDelete && !l.chooseDeletion(r) {
		r.kind = kindCreate
	}
	switch r.kind {
	case kindPut, kindCreate:
		r.written = r.ledger.beginCreate(c, l.drawNewKey(r))
	case kindList:
		r.key, r.pageLimit = dataset.MaxKey, m.pageLimits.draw(l.random)
		r.hasNextPage = l.random.Float64() < m.nextPageRatio
	case kindHistoryList:
		r.pageLimit = m.pageLimits.draw(l.random)
	case kindRecentGet:
		r.key = r.ledger.drawHighKey(c, recentCount, l.random)
	case kindAbsentGet:
		r.key = l.drawNewKey(r)
	}
}

// chooseDeletion falls back on this load's own records, since a busy account soon has no aged one left to delete.
func (l *Load) chooseDeletion(r *request) (isFound bool) {
	r.written, isFound = r.ledger.beginDelete(&r.collection, r.key)
	if !isFound {
		age := time.Duration(l.random.Int64N(int64(l.latestKeyAt.Sub(l.firstKeyAt)) + 1))
		r.written, isFound = r.ledger.beginDelete(&r.collection, r.collection.NewKey(l.latestKeyAt.Add(-age)))
	}
	r.written.DeleteScheduledUs = r.scheduledAt.UnixMicro()
	return isFound
}

// drawNewKey never returns a key twice.
func (l *Load) drawNewKey(r *request) dataset.Key {
	l.latestKeyAt = time.UnixMicro(max(l.latestKeyAt.UnixMicro()+1, r.scheduledAt.UnixMicro()))
	return r.collection.NewKey(l.latestKeyAt)
}

// drawAccountBySize makes all records about equally likely.
func (l *Load) drawAccountBySize() uint32 {
	// maxWeight bounds the mean number of draws, to about 25.
	maxWeight := 20 * float64(l.config.Shape.Records)
	for {
		index := l.random.Uint32N(uint32(l.config.Shape.CountAccounts()))
		if l.random.Float64()*maxWeight < l.config.Shape.GetAccount(index).Weight {
			return index
		}
	}
}
