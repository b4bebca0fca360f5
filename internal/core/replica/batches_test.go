package replica

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/worker"
)

// newBatchingFixture returns an owner with a committed record of alice, and no waiting task.
func newBatchingFixture(t *testing.T, valueBytes int) *fixture {
	f := newFixture(t, processes{self, 2, 3}, processes{})
	f.executor.RunTasks()
	f.sendWrite(f.encodeWrite("alice", valueBytes))
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
	f.executor.RunTasks()
	f.host.Limits.WorkerCount = 1
	return f
}

// sendGets sends count reads in one iteration of the event loop.
func (f *fixture) sendGets(account string, count int) {
	for range count {
		f.host.HandleRequest(Call{Client: &f.client}, record.AppendQuery(nil, &record.Query{
			Kind: record.QueryRecord, Account: []byte(account), Collection: []byte("c"), Key: []byte("k"),
		}))
	}
	f.host.Advance(time.Hour)
}

// finishBatches also runs those that wait for the running ones.
func (f *fixture) finishBatches() {
	f.host.Advance(time.Hour)
	for isBatched := true; isBatched; isBatched = f.host.batcher.batchedCount > 0 {
		f.executor.RunTasks()
		f.host.Advance(time.Hour)
	}
}

func (f *fixture) expectTaskCount(expected int) {
	f.Helper()
	if count := f.executor.CountTasks(); count != expected {
		f.Fatalf("%d tasks wait, expected %d", count, expected)
	}
}

func (f *fixture) expectIdleBatcher() {
	f.Helper()
	if b := &f.host.batcher; b.batchedCount+b.startedCount+b.heldCount+b.runningCount != 0 ||
		f.host.responder.getResultBytes() != 0 {
		f.Errorf("%d lookups are batched and %d held, with %d running batches and %d bytes, expected none",
			b.batchedCount, b.heldCount, b.runningCount, f.host.responder.getResultBytes())
	}
}

func TestBatchedReadWaitsForConfirmationAfterItsArrival(t *testing.T) {
	f := newBatchingFixture(t, 10)
	for range 2 {
		f.sendGets("alice", 1)
		f.finishBatches()
		f.expectReplies()
		f.confirm(2)
		f.expectTaskCount(1)
		f.finishBatches()
		f.expectReplies(record.CodeOK)
	}
	f.expectIdleBatcher()
}

func TestBatchedReadWaitsForTheCommitOfItsView(t *testing.T) {
	f := newBatchingFixture(t, 10)
	// An entry without a waiting reply, which would hold the read's.
	f.host.shards[0].owner.appendEntry(record.EntryStart, nil)
	f.sendGets("alice", 1)
	f.confirm(2)
	f.finishBatches()
	f.expectReplies()
	f.acknowledge(3)
	f.finishBatches()
	f.expectReplies(record.CodeOK)
}

func TestBatchedReadSeesNoLaterWrite(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.sendGets("bob", 1)
	f.sendWrite(f.encodeWrite("bob", 10))
	f.sendGets("bob", 1)
	f.confirm(2)
	f.finishBatches()
	f.expectReplies(record.CodeNotFound)
	f.acknowledge(3)
	f.finishBatches()
	f.expectReplies(record.CodeOK, record.CodeOK)
}

func TestEqualReadsOfABatchShareNoPageAcrossAWrite(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.sendGets("bob", 2)
	f.sendWrite(f.encodeWrite("bob", 10))
	f.sendGets("bob", 2)
	f.acknowledge(3)
	f.confirm(2)
	f.expectTaskCount(1)
	f.finishBatches()
	f.expectReplies(record.CodeOK, record.CodeNotFound, record.CodeNotFound, record.CodeOK, record.CodeOK)
}

func TestBatchedReadOfFormerOwnerGivesNoResult(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.sendGets("alice", 1)
	f.beginEpoch(processes{2, self, 3}, processes{})
	f.finishBatches()
	f.expectReplies(record.CodeNotOwner)
	f.expectIdleBatcher()
}

func TestFewLookupsStayOnTheLoop(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.host.Limits.InlineLookupCount = 2
	// The read that is left to a worker must not draw those of the next iteration after it.
	f.sendGets("alice", 3)
	f.sendGets("alice", 2)
	f.confirm(2)
	if count := len(f.takeReplies()); count != 4 {
		t.Errorf("the loop has sent %d replies, expected 4", count)
	}
	f.expectTaskCount(1)
}

func TestReadsThatWaitForFollowersSoonLeaveTheWorkersToOthers(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.sendGets("alice", f.host.batcher.getMaxUnstartedCount()+1)
	deadline := f.host.Advance(time.Hour)
	if f.host.queue.waiting.IsEmpty() || deadline > f.executor.Now()+backlogInterval {
		t.Fatalf("no read waits for its turn, or the next iteration is only at %v", deadline)
	}
	f.advance(backlogInterval)
	if !f.host.queue.waiting.IsEmpty() {
		t.Error("a read still waits for its turn")
	}
}

func TestLookupsBeyondTheBatchesWaitAndTakeTurns(t *testing.T) {
	f := newBatchingFixture(t, 10)
	windowCount := f.host.batcher.getMaxUnstartedCount()
	f.sendGets("alice", 4*windowCount)
	f.sendGets("bob", 1)
	f.confirm(2)
	f.expectTaskCount(f.host.batcher.maxGroupCount)
	f.finishBatches()
	codes := f.takeReplies()
	for len(codes) <= 4*windowCount {
		f.confirm(2)
		f.finishBatches()
		codes = append(codes, f.takeReplies()...)
	}
	if index := slices.Index(codes, record.CodeNotFound); index < 0 || index > 2*windowCount {
		t.Errorf("bob's reply has index %d, expected it within two windows of %d", index, windowCount)
	}
}

func TestPagesBeyondTheBatchAreReadOnTheLoop(t *testing.T) {
	for _, valueBytes := range []int{30_000, 100_000} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			f := newBatchingFixture(t, valueBytes)
			f.sendGets("alice", 4)
			f.confirm(2)
			f.finishBatches()
			f.confirm(2)
			frames := f.client.TakeFrames()
			for _, frame := range frames {
				if len(frame.Payload) < valueBytes {
					t.Errorf("a reply has %d bytes: %q", len(frame.Payload), frame.Payload)
				}
			}
			if len(frames) != 4 {
				t.Errorf("got %d replies, expected 4", len(frames))
			}
			f.expectIdleBatcher()
		})
	}
}

func TestReadThatLeavesItsBatchIsChargedOnce(t *testing.T) {
	getReadRate := func(workerCount int) float64 {
		f := newBatchingFixture(t, 100_000)
		f.host.Limits.WorkerCount = workerCount
		f.sendGets("alice", 2)
		f.confirm(2)
		f.finishBatches()
		return f.host.admission.ListAccountLoads(f.executor.Now())[0].ReadsPerSecond
	}
	if actual, expected := getReadRate(1), getReadRate(0); actual != expected {
		t.Errorf("the account has %v reads a second, expected %v as without batches", actual, expected)
	}
}

func TestAccountGetsOneTurnForAllItsConnections(t *testing.T) {
	f := newBatchingFixture(t, 10)
	windowCount := f.host.batcher.getMaxUnstartedCount()
	clients := make([]wiretest.Recorder, 4*windowCount)
	query := record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte("alice")})
	for index := range clients {
		f.host.HandleRequest(Call{Client: &clients[index]}, query)
	}
	f.sendGets("bob", 1)
	for range 2 {
		f.confirm(2)
		f.finishBatches()
	}
	f.expectReplies(record.CodeNotFound)
}

func TestReaderThatFallsBehindLeavesItsAccountsFlow(t *testing.T) {
	f := newBatchingFixture(t, 10)
	windowCount := f.host.batcher.getMaxUnstartedCount()
	f.sendGets("alice", windowCount)
	var slowReader wiretest.Recorder
	f.host.HandleRequest(Call{Client: &slowReader},
		record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte("alice")}))
	f.sendGets("alice", 1)
	slowReader.Commit(make([]byte, maxUnsentReplyBytes))
	f.host.shards[0].owner.beginRequest([]byte("alice"), record.HashAccount([]byte("alice"))).
		ChargeReply(2 * maxUnsentReplyBytes)
	for range 2 {
		f.confirm(2)
		f.finishBatches()
	}
	if count := len(f.takeReplies()); count != windowCount+1 || slowReader.Backlog() != maxUnsentReplyBytes {
		t.Errorf("the other reader has %d replies and the slow one a backlog of %d, expected %d and %d",
			count, slowReader.Backlog(), windowCount+1, maxUnsentReplyBytes)
	}
}

func TestReadWhoseShardMovesWithinItsIterationGivesNoResult(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.host.HandleRequest(Call{Client: &f.client},
		record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte("alice")}))
	if len(f.host.batcher.arrived) != 1 {
		t.Fatal("the read has its view already")
	}
	f.beginEpoch(processes{2, self, 3}, processes{})
	f.finishBatches()
	f.expectReplies(record.CodeNotOwner)
	f.expectIdleBatcher()
}

// A view that is fixed after a write of its iteration has that write, so it must wait for that commit too.
func TestBatchedReadWaitsForAWriteOfItsIteration(t *testing.T) {
	f := newBatchingFixture(t, 10)
	f.host.HandleRequest(Call{Client: &f.client},
		record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte("alice")}))
	f.host.shards[0].owner.appendEntry(record.EntryStart, nil)
	f.host.Advance(time.Hour)
	f.confirm(2)
	f.finishBatches()
	f.expectReplies()
	f.acknowledge(3)
	f.finishBatches()
	f.expectReplies(record.CodeOK)
}

// Their pages are the workers' work, so reads within the lookups' limit must not wait for the next iteration.
func TestPagesOfBatchedReadsTakeNothingOfTheIterationsBudget(t *testing.T) {
	const valueBytes = 20_000
	f := newBatchingFixture(t, valueBytes)
	f.host.shards[0].owner.beginRequest([]byte("alice"), record.HashAccount([]byte("alice"))).ChargeReply(valueBytes)
	query := record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte("alice")})
	for range maxIterationCost/valueBytes + 10 {
		f.host.HandleRequest(Call{Client: &f.client}, query)
	}
	if !f.host.queue.waiting.IsEmpty() {
		t.Error("a read waits in the admission queue")
	}
}

// A busy loop parses only the account, so the worker must refuse the rest, also after the loop has narrowed its view.
func TestBusyNodeRefusesInvalidQueriesLikeAnIdleOne(t *testing.T) {
	f := newBatchingFixture(t, 10)
	const rowCount = 300
	write := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: newRequestID(testTimeMs, 1000), Account: []byte("alice"), OperationCount: rowCount,
	})
	for index := range rowCount {
		write = record.AppendOperation(write, &record.Operation{Collection: []byte("c"), Key: fmt.Append(nil, index)})
	}
	f.sendWrite(write)
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
	encode := func(kind record.QueryKind, collection, key string, limit int) []byte {
		return record.AppendQuery(nil, &record.Query{
			Kind: kind, Account: []byte("alice"), Collection: []byte(collection), Key: []byte(key), Limit: limit,
		})
	}
	list := encode(record.QueryRecords, "c", "", 1)
	for _, query := range [][]byte{
		encode(record.QueryRecord, "c", "", 0), encode(record.QueryRecord, "\x00", "k", 0),
		encode(record.QueryRecords, "c", "", 0), encode(record.QueryRecords, "c", "", -5),
		encode(record.QueryRecords, "c", "", math.MaxInt), list[:len(list)-1], append(slices.Clone(list), 9),
	} {
		f.host.HandleRequest(Call{Client: &f.client}, query)
		expected := f.client.TakeFrames()
		f.sendGets("alice", minBusyLookupCount)
		var client wiretest.Recorder
		f.host.HandleRequest(Call{Client: &client}, query)
		if client.Backlog() > 0 {
			t.Fatalf("the loop has parsed %q", query)
		}
		f.host.Advance(time.Hour)
		f.confirm(2)
		f.finishBatches()
		f.takeReplies()
		if actual := client.TakeFrames(); len(expected) != 1 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q got %v on a busy node, expected %v", query, actual, expected)
		}
	}
	f.expectIdleBatcher()
}

// manualPool gives each of its clients a group, and leaves the jobs to the test.
type manualPool struct {
	worker.Output
	clients [3]wiretest.Recorder
	jobs    []worker.Job
}

func (p *manualPool) GetGroup(client wire.Sender) (group int) {
	for client != &p.clients[group] {
		group++
	}
	return group
}

func (p *manualPool) Start(job worker.Job, _, _ int) { p.jobs = append(p.jobs, job) }

func (p *manualPool) ReadClock() time.Duration { return 0 }

// More batches run than the memory has capacity for, so the workers must stop while the loop takes no report.
func TestUnreportedRepliesStayWithinTheirMemory(t *testing.T) {
	const valueBytes, countPerClient = 20_000, 16
	f, pool := newBatchingFixture(t, valueBytes), new(manualPool)
	f.host.Workers, f.host.Limits.WorkerCount = pool, len(pool.clients)
	f.host.batcher = newLookupBatcher(f.host)
	b := &f.host.batcher
	b.meanPageBytes = valueBytes
	query := record.AppendQuery(nil, &record.Query{
		Kind: record.QueryRecord, Account: []byte("alice"), Collection: []byte("c"), Key: []byte("k"),
	})
	for index := range countPerClient * len(pool.clients) {
		f.host.HandleRequest(Call{Client: &pool.clients[index%len(pool.clients)]}, query)
	}
	f.host.Advance(time.Hour)
	f.confirm(2)
	limitBytes := b.maxGroupCount * b.pageBytes
	if len(pool.jobs) <= b.maxGroupCount || countPerClient*len(pool.clients)*valueBytes < 2*limitBytes {
		t.Fatalf("%d batches run, whose replies would not exceed %d bytes", len(pool.jobs), limitBytes)
	}
	for len(pool.jobs) > 0 {
		jobs := pool.jobs
		pool.jobs = nil
		for _, job := range jobs {
			job.Run(0, pool)
		}
		if pool.Backlog() == 0 || pool.Backlog() > limitBytes {
			t.Fatalf("the replies have %d bytes, expected 1 to %d", pool.Backlog(), limitBytes)
		}
		pool.Flush(nil)
		for _, job := range jobs {
			job.Finish()
		}
		f.host.Advance(time.Hour)
	}
	for index := range pool.clients {
		if frames := pool.clients[index].TakeFrames(); len(frames) != countPerClient {
			t.Errorf("client %d has %d replies, expected %d", index, len(frames), countPerClient)
		}
	}
	if f.expectIdleBatcher(); b.freeReplyBytes.Load() != int64(limitBytes) {
		t.Errorf("%d bytes are free, expected %d", b.freeReplyBytes.Load(), limitBytes)
	}
}
