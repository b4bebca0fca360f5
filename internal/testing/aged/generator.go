package aged

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const (
	defaultZipfExponent = 0.99
	requestTimeout      = 20 * time.Second
	// maxPendingCount bounds the goroutines of the reads, and those of the writes. A request beyond it fails unsent.
	maxPendingCount = 100_000
	// senderRate is the requests a second from which a load takes another sender.
	senderRate = 10_000
	// hotCollectionCount collections have a ledger each, because one lock cannot carry the hottest account.
	hotCollectionCount = hotAccountCount * int(dataset.KindCount)
)

// traffic is the load of the whole cluster.
type traffic struct {
	mix
	// rate is in writes a second, unless the mix has none.
	rate float64
	// pendingCount, unless 0, replaces rate: each of so many requests is followed by the next at once.
	pendingCount int
	isUniform    bool
	callers      []Caller
}

// Load sends open-loop traffic, and checks every answer. Like an application, it
// makes each call on a goroutine of its own, through clients with default options.
type Load struct {
	// client asks for routes and status, unless it is nil. callers carry the load.
	client              *client.Client
	callers, hotCallers []Caller
	config              Config
	// lastLatencies belongs to the caller of RunPhase.
	lastLatencies Latencies
	// ledgers has one element for each collection of the hot accounts, and then one for the rest of each shard.
	ledgers             []*ledger
	verified            *verifiedRecords
	accounts            *partAccounts
	hotPageAccountIndex uint32

	// firstKeyUs and latestKeyUs are the Unix times in this load's keys.
	firstKeyUs  int64
	latestKeyUs atomic.Int64

	pendingReadCount, pendingWriteCount atomic.Int64
	failureCount, slowCount             atomic.Int64
}

// sendLoad sends the part of t that belongs to its shards until ctx ends, and waits for the replies.
func (l *Load) sendLoad(ctx context.Context, t traffic, results *recorder) {
	var pending sync.WaitGroup
	defer pending.Wait()
	t.kinds = t.kinds.scaleWeights(func(kind requestKind) float64 {
		if kind.hasOwnAccountChoice() {
			return 1
		}
		return l.accounts.getShare(t.isUniform)
	})
	if t.kinds.sumWeights() == 0 {
		return
	}
	if t.pendingCount > 0 {
		for range t.pendingCount {
			pending.Go(func() { l.newSender(&t, results).sendInSequence(ctx) })
		}
		return
	}
	senderCount := min(1+int(t.rate*t.kinds.sumWeights()/senderRate), max(runtime.GOMAXPROCS(0)/4, 1))
	t.rate /= float64(senderCount)
	for range senderCount {
		pending.Go(func() { l.newSender(&t, results).sendOnSchedule(ctx) })
	}
}

// sender starts requests. It takes no lock that the check of a reply holds.
type sender struct {
	*Load
	traffic *traffic
	results *recorder
	random  *rand.Rand
}

func (l *Load) newSender(t *traffic, results *recorder) *sender {
	return &sender{l, t, results, rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// ticket is what a sender decides of a request.
type ticket struct {
	kind         requestKind
	accountIndex uint32
	scheduledAt  time.Time
	caller       Caller
	interval     *openInterval
}

// drawTicket reports false for a request of another part.
func (s *sender) drawTicket(scheduledAt time.Time) (_ ticket, isInPart bool) {
	t := ticket{kind: s.traffic.kinds.draw(s.random), scheduledAt: scheduledAt}
	switch t.kind {
	case kindHistoryList, kindHistoryGet:
		t.accountIndex = s.drawAccountBySize()
	case kindHotPage:
		t.accountIndex = s.hotPageAccountIndex
	default:
		t.accountIndex = s.accounts.drawAccount(s.random, s.traffic.isUniform)
	}
	t.caller = s.traffic.callers[s.random.IntN(len(s.traffic.callers))]
	return t, !t.kind.hasOwnAccountChoice() || s.accounts.containsAccount(t.accountIndex)
}

func (s *sender) newRequest() *request {
	return &request{Load: s.Load, worker: newWorker(), mix: &s.traffic.mix, results: s.results}
}

// sendOnSchedule follows a Poisson process. The sum of several is one too, and a sender that waits for the
// collector then delays only its share.
func (s *sender) sendOnSchedule(ctx context.Context) {
	var workers workerPool
	defer workers.close()
	meanGap := float64(time.Second) / (s.traffic.rate * s.traffic.kinds.sumWeights())
	for scheduledAt := s.results.startedAt; ctx.Err() == nil; {
		gap := s.random.ExpFloat64() * meanGap / s.config.getRateFactor(scheduledAt)
		scheduledAt = scheduledAt.Add(time.Duration(gap))
		t, isInPart := s.drawTicket(scheduledAt)
		if !isInPart {
			continue
		}
		// time.Sleep rounds up to a millisecond, which would count as latency.
		for delay := time.Until(scheduledAt); delay > 0; delay = time.Until(scheduledAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(delay.Nanoseconds())), nil)
		}
		t.interval = s.results.beginRequest(scheduledAt)
		workers.start(s, t)
	}
}

func (s *sender) sendInSequence(ctx context.Context) {
	r := s.newRequest()
	defer func() { r.cancel() }()
	for ctx.Err() == nil {
		if t, isInPart := s.drawTicket(time.Now()); isInPart {
			t.interval = s.results.beginRequest(t.scheduledAt)
			r.run(t)
		}
	}
}

// findHotPageAccount returns the hot account with the most records.
func findHotPageAccount(shape dataset.Shape) (largest uint32) {
	for index := range uint32(min(hotAccountCount, shape.CountAccounts())) {
		if shape.GetAccount(index).Weight > shape.GetAccount(largest).Weight {
			largest = index
		}
	}
	return largest
}

func (l *Load) getLedger(c *dataset.Collection, shard int) *ledger {
	if c.AccountIndex < hotAccountCount {
		return l.ledgers[c.GetID()]
	}
	return l.ledgers[hotCollectionCount+shard]
}

func (r *request) chooseTarget() {
	m, account, random := r.mix, r.config.Shape.GetAccount(r.accountIndex), r.random
	r.shard = r.config.Shape.GetShard(r.accountIndex)
	kind := dataset.DrawKind(random)
	switch r.kind {
	case kindList:
		kind = m.listCollections.draw(random)
	case kindHotPage:
		kind = dataset.Likes
	case kindRecentGet:
		kind = m.recentCollections.draw(random)
	case kindAbsentGet:
		kind = [...]dataset.Kind{dataset.Likes, dataset.Follows}[random.IntN(2)]
	}
	r.account, r.collection = account.GetName(), account.GetCollection(kind)
	c := &r.collection
	r.ledger = r.getLedger(c, r.shard)
	r.key = c.GetKey(random.IntN(c.RecordCount))
	if r.kind == kindDelete && !r.chooseDeletion(random) {
		r.kind = kindCreate
	}
	switch r.kind {
	case kindPut, kindCreate:
		r.written = r.ledger.beginCreate(c, r.drawNewKey())
	case kindList:
		r.key, r.pageLimit = dataset.MaxKey, m.pageLimits.draw(random)
		r.hasNextPage = random.Float64() < m.nextPageRatio
	case kindHotPage:
		r.key, r.pageLimit = dataset.MaxKey, hotPageLimit
	case kindHistoryList:
		r.pageLimit = m.pageLimits.draw(random)
	case kindRecentGet:
		r.key = r.ledger.drawHighKey(c, recentCount, random)
	case kindAbsentGet:
		r.key = r.drawNewKey()
	}
}

// chooseDeletion falls back on this load's own records, since a busy account soon has no aged one left to delete.
func (r *request) chooseDeletion(random *rand.Rand) (isFound bool) {
	r.written, isFound = r.ledger.beginDelete(&r.collection, r.key)
	if !isFound {
		keyUs := r.firstKeyUs + random.Int64N(r.latestKeyUs.Load()-r.firstKeyUs+1)
		r.written, isFound = r.ledger.beginDelete(&r.collection, r.collection.NewKey(time.UnixMicro(keyUs)))
	}
	r.written.DeleteScheduledUs = r.scheduledAt.UnixMicro()
	return isFound
}

// drawNewKey never returns a key twice.
func (r *request) drawNewKey() dataset.Key {
	for {
		latestUs := r.latestKeyUs.Load()
		keyUs := max(latestUs+1, r.scheduledAt.UnixMicro())
		isDrawn := r.latestKeyUs.CompareAndSwap(latestUs, keyUs)
		if isDrawn {
			return r.collection.NewKey(time.UnixMicro(keyUs))
		}
	}
}

// drawAccountBySize makes all records about equally likely.
func (s *sender) drawAccountBySize() uint32 {
	// maxWeight bounds the mean number of draws, to about 25.
	maxWeight := 20 * float64(s.config.Shape.Records)
	for {
		index := s.random.Uint32N(uint32(s.config.Shape.CountAccounts()))
		if s.random.Float64()*maxWeight < s.config.Shape.GetAccount(index).Weight {
			return index
		}
	}
}
