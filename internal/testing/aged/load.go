package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
)

const (
	zipfExponent  = 0.99
	readsPerWrite = 2
	// historyRatio of the reads are from anywhere in the data set.
	historyRatio   = 0.003
	requestTimeout = 20 * time.Second
	// maxPrintedCount bounds the wrong answers that are described.
	maxPrintedCount = 100
)

type requestKind int

const (
	kindWrite requestKind = iota
	kindList
	kindGet
	kindHistoryList
	kindHistoryGet
	kindCount
)

var kindNames = [kindCount]string{"write", "list", "get", "history_list", "history_get"}

// traffic is the load of the whole cluster.
type traffic struct {
	requestsPerSecond float64
	isUniform         bool
	drawKind          func(*rand.Rand) requestKind
}

func newMixedTraffic(writesPerSecond int, isUniform bool) traffic {
	return traffic{float64(writesPerSecond * (1 + readsPerWrite)), isUniform, func(random *rand.Rand) requestKind {
		switch {
		case random.IntN(1+readsPerWrite) == 0:
			return kindWrite
		case random.Float64() < historyRatio:
			return kindHistoryList + requestKind(random.IntN(2))
		}
		return kindList + requestKind(random.IntN(2))
	}}
}

// generator sends an open-loop load to a range of shards, and checks every answer.
type generator struct {
	client *client.Client
	size   Size
	shards ShardRange
	ledger *ledger
	random *rand.Rand

	pending          sync.WaitGroup
	wrongAnswerCount atomic.Int64
}

func newGenerator(cluster *client.Client, size Size, shards ShardRange) *generator {
	return &generator{client: cluster, size: size, shards: shards, ledger: newLedger(time.Now().UnixMicro()), random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// sendLoad sends the part of t that belongs to its shards until ctx ends, and waits for the replies.
func (g *generator) sendLoad(ctx context.Context, t traffic, results *recorder) {
	drawAccount := bench.NewZipfSampler(g.size.countAccounts(), zipfExponent)
	if t.isUniform {
		drawAccount = func(random *rand.Rand) uint32 { return random.Uint32N(uint32(g.size.countAccounts())) }
	}
	for scheduledAt := results.startedAt; ctx.Err() == nil; {
		scheduledAt = scheduledAt.Add(time.Duration(g.random.ExpFloat64() / t.requestsPerSecond * float64(time.Second)))
		kind, accountIndex := t.drawKind(g.random), drawAccount(g.random)
		if kind >= kindHistoryList {
			accountIndex = g.drawAccountBySize()
		}
		shard := getShard(accountIndex, g.size.countShards())
		if !g.shards.contains(shard, g.size.countShards()) {
			continue
		}
		// time.Sleep rounds up to a millisecond, which would count as latency.
		for delay := time.Until(scheduledAt); delay > 0; delay = time.Until(scheduledAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(delay.Nanoseconds())), nil)
		}
		g.send(&request{
			generator: g, results: results, interval: results.recordRequest(scheduledAt), kind: kind, scheduledAt: scheduledAt, shard: shard,
			account: getAccount(accountIndex), name: string(appendAccountName(nil, accountIndex)),
		})
	}
	g.pending.Wait()
}

func (g *generator) checkAnswers() error {
	if count := g.wrongAnswerCount.Load(); count > 0 {
		return fmt.Errorf("%d wrong answers", count)
	}
	return nil
}

// drawAccountBySize makes all records about equally likely. Most accounts have no record beyond
// their newest page, so the usual distributions would rarely reach history.
func (g *generator) drawAccountBySize() uint32 {
	// maxWeight bounds the mean number of draws, to about 25.
	const maxWeight = 1000
	for {
		if index := g.random.Uint32N(uint32(g.size.countAccounts())); g.random.IntN(maxWeight) < getAccount(index).recordCount {
			return index
		}
	}
}

type request struct {
	*generator
	results     *recorder
	interval    *interval
	kind        requestKind
	scheduledAt time.Time
	shard       int
	account     account
	name        string
	collection  collection
}

func (g *generator) send(r *request) {
	g.pending.Add(1)
	recordIndex := g.random.IntN(r.account.recordCount)
	r.collection = r.account.getCollection(recordIndex)
	switch r.kind {
	case kindList:
		expected := g.ledger.getExpectation(&r.account, r.collection)
		r.sendList("", func(timesUs []int64) error { return g.ledger.checkNewest(expected, timesUs) })
	case kindGet:
		newest := g.ledger.getExpectation(&r.account, r.collection).requiredUs
		r.sendGet(newest[g.random.IntN(len(newest))])
	case kindHistoryList:
		r.sendList(string(appendKey(nil, r.account.getTimeUs(recordIndex)+1)), func(timesUs []int64) error {
			if expected := r.account.appendTimes(nil, r.collection, recordIndex+1, pageLimit); !slices.Equal(timesUs, expected) {
				return fmt.Errorf("the page has the times %v, expected %v", timesUs, expected)
			}
			return nil
		})
	case kindHistoryGet:
		r.sendGet(r.account.getTimeUs(recordIndex))
	default:
		r.collection = collectionCycle[g.random.IntN(len(collectionCycle))]
		r.sendWrite()
	}
}

func (r *request) sendWrite() {
	timeUs := r.ledger.addWrite(timelineID{r.account.index, r.collection}, r.scheduledAt.UnixMicro())
	write := client.Write{Account: r.name, Operations: []client.Operation{{
		Collection: r.collection.String(), Key: string(appendKey(nil, timeUs)), Value: appendValue(make([]byte, 0, 256), r.account.index, r.collection, timeUs),
	}}}
	r.client.WriteAsync(write, r.scheduledAt.Add(requestTimeout), func(_ client.Revision, err error) {
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			r.ledger.resolveWrite(timeUs, err == nil)
		}
		r.finish(err, func() error { return nil })
	})
}

func (r *request) sendGet(timeUs int64) {
	r.client.GetAsync(r.name, r.collection.String(), string(appendKey(nil, timeUs)), r.scheduledAt.Add(requestTimeout), func(found client.Record, err error) {
		r.finish(err, func() error { return r.checkValue(timeUs, found.Value) })
	})
}

func (r *request) sendList(cursor string, checkTimes func(timesUs []int64) error) {
	options := client.ListOptions{Limit: pageLimit, Reverse: true, Cursor: cursor}
	r.client.ListAsync(r.name, r.collection.String(), options, r.scheduledAt.Add(requestTimeout), func(page client.Page, err error) {
		r.finish(err, func() error {
			timesUs := make([]int64, len(page.Records))
			for index, found := range page.Records {
				timesUs[index] = parseKey(found.Key)
				if err := r.checkValue(timesUs[index], found.Value); err != nil {
					return err
				}
			}
			return checkTimes(timesUs)
		})
	})
}

func (r *request) checkValue(timeUs int64, value []byte) error {
	if !bytes.Equal(value, appendValue(make([]byte, 0, 1024), r.account.index, r.collection, timeUs)) {
		return fmt.Errorf("the record of time %d has the wrong value %q", timeUs, value)
	}
	return nil
}

// faultErrors are refusals and timeouts. Any other error is a wrong answer.
var faultErrors = []error{client.ErrUnavailable, client.ErrBufferFull, client.ErrOutcomeUnknown}

func (r *request) finish(err error, checkAnswer func() error) {
	defer r.pending.Done()
	r.results.recordReply(r, err != nil)
	if err == nil {
		err = checkAnswer()
	}
	isWrong := err != nil && !slices.ContainsFunc(faultErrors, func(target error) bool { return errors.Is(err, target) })
	if isWrong && r.wrongAnswerCount.Add(1) <= maxPrintedCount {
		report("wrong answer to a %s of %s in %v, shard %d, sent at time %d: %v", kindNames[r.kind], r.name, r.collection, r.shard, r.scheduledAt.UnixMicro(), err)
	}
}
