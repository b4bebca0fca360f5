package aged

import (
	"context"
	"fmt"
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

// generator sends an open-loop load to a range of shards, and checks every answer. Like an application, it
// makes each call on a goroutine of its own, through one client with default options.
type generator struct {
	client *client.Client
	shape  dataset.Shape
	part   dataset.Part
	// ledgers is indexed by shard.
	ledgers []*ledger

	// Only the caller of sendLoad uses these.
	random      *rand.Rand
	firstKeyAt  time.Time
	latestKeyAt time.Time

	pending                             sync.WaitGroup
	pendingReadCount, pendingWriteCount atomic.Int64
	wrongAnswerCount                    atomic.Int64
}

func newGenerator(ctx context.Context, cluster *client.Client, o *LoadOptions, part dataset.Part) (*generator, error) {
	revisions, err := dataset.ComputeRevisions(ctx, o.Shape, part)
	now := time.Now().Truncate(time.Microsecond)
	g := &generator{
		client: cluster, shape: o.Shape, part: part,
		random: rand.New(rand.NewPCG(rand.Uint64(), 0)), firstKeyAt: now, latestKeyAt: now,
	}
	for range o.Shape.CountShards() {
		g.ledgers = append(g.ledgers, newLedger(revisions, o.Used))
	}
	return g, err
}

// sendLoad sends the part of t that belongs to its shards until ctx ends, and waits for the replies.
func (g *generator) sendLoad(ctx context.Context, t traffic, results *recorder) {
	drawAccount := bench.NewZipfSampler(g.shape.CountAccounts(), zipfExponent)
	if t.isUniform {
		drawAccount = func(random *rand.Rand) uint32 { return random.Uint32N(uint32(g.shape.CountAccounts())) }
	}
	meanGap := float64(time.Second) / (t.rate * t.kinds.sumWeights())
	for scheduledAt := results.startedAt; ctx.Err() == nil; {
		scheduledAt = scheduledAt.Add(time.Duration(g.random.ExpFloat64() * meanGap))
		kind, accountIndex := t.kinds.draw(g.random), drawAccount(g.random)
		if kind == kindHistoryList || kind == kindHistoryGet {
			accountIndex = g.drawAccountBySize()
		}
		shard := g.shape.GetShard(accountIndex)
		if !g.part.Contains(shard, len(g.ledgers)) {
			continue
		}
		r := &request{generator: g, results: results, kind: kind, scheduledAt: scheduledAt, shard: shard}
		g.chooseTarget(r, &t.mix, g.shape.GetAccount(accountIndex))
		// time.Sleep rounds up to a millisecond, which would count as latency.
		for delay := time.Until(scheduledAt); delay > 0; delay = time.Until(scheduledAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(delay.Nanoseconds())), nil)
		}
		r.interval = results.beginRequest(scheduledAt)
		g.pending.Go(r.run)
	}
	g.pending.Wait()
}

func (g *generator) chooseTarget(r *request, m *mix, account dataset.Account) {
	kind := dataset.DrawKind(g.random)
	switch r.kind {
	case kindList:
		kind = m.listCollections.draw(g.random)
	case kindRecentGet:
		kind = m.recentCollections.draw(g.random)
	case kindAbsentGet:
		kind = [...]dataset.Kind{dataset.Likes, dataset.Follows}[g.random.IntN(2)]
	}
	r.account, r.collection, r.ledger = account.GetName(), account.GetCollection(kind), g.ledgers[r.shard]
	c := &r.collection
	r.key = c.GetKey(g.random.IntN(c.RecordCount))
	if r.kind == kindDelete && !g.chooseDeletion(r) {
		r.kind = kindCreate
	}
	switch r.kind {
	case kindPut, kindCreate:
		r.written = r.ledger.beginCreate(c, g.drawNewKey(r))
	case kindList:
		r.key, r.pageLimit = dataset.MaxKey, m.pageLimits.draw(g.random)
		r.hasNextPage = g.random.Float64() < m.nextPageRatio
	case kindHistoryList:
		r.pageLimit = m.pageLimits.draw(g.random)
	case kindRecentGet:
		r.key = r.ledger.drawHighKey(c, recentCount, g.random)
	case kindAbsentGet:
		r.key = g.drawNewKey(r)
	}
}

// chooseDeletion falls back on this load's own records, since a busy account soon has no aged one left to delete.
func (g *generator) chooseDeletion(r *request) (isFound bool) {
	r.written, isFound = r.ledger.beginDelete(&r.collection, r.key)
	if !isFound {
		age := time.Duration(g.random.Int64N(int64(g.latestKeyAt.Sub(g.firstKeyAt)) + 1))
		r.written, isFound = r.ledger.beginDelete(&r.collection, r.collection.NewKey(g.latestKeyAt.Add(-age)))
	}
	return isFound
}

// drawNewKey never returns a key twice.
func (g *generator) drawNewKey(r *request) dataset.Key {
	g.latestKeyAt = time.UnixMicro(max(g.latestKeyAt.UnixMicro()+1, r.scheduledAt.UnixMicro()))
	return r.collection.NewKey(g.latestKeyAt)
}

// drawAccountBySize makes all records about equally likely.
func (g *generator) drawAccountBySize() uint32 {
	// maxWeight bounds the mean number of draws, to about 25.
	maxWeight := 20 * float64(g.shape.Records)
	for {
		index := g.random.Uint32N(uint32(g.shape.CountAccounts()))
		if g.random.Float64()*maxWeight < g.shape.GetAccount(index).Weight {
			return index
		}
	}
}

func (g *generator) checkAnswers() error {
	if count := g.wrongAnswerCount.Load(); count > 0 {
		return fmt.Errorf("%d wrong answers", count)
	}
	return nil
}
