package replica

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// fillBuffer writes 1 KB values until one is refused, and returns the used share of the buffer.
func (f *fixture) fillBuffer(getAccount func(index int) string) float64 {
	f.Helper()
	for index := 0; f.client.Backlog() == 0; index++ {
		f.sendWrite(f.encodeWrite(getAccount(index), 1000))
		f.senders[2].TakeFrames()
	}
	f.expectReplies(record.CodeBufferFull)
	unflushedBytes, _ := f.host.GetUnflushed()
	return float64(unflushedBytes) / testBufferBytes
}

func (f *fixture) removeMemoryLimits() {
	limits := &f.host.Limits
	limits.BufferBytes, limits.RequestBytes, limits.TransferBytes = 1<<30, 1<<30, 1<<30
}

func (f *fixture) expectEmptyQueue() {
	f.Helper()
	if waiting := &f.host.queue.waiting; !waiting.IsEmpty() || waiting.GetSize() != 0 {
		f.Errorf("the admission queue still has a flow or %d bytes", waiting.GetSize())
	}
}

func TestFloodingAccountLeavesBufferForOthers(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	if share := f.fillBuffer(func(int) string { return "flood" }); share < 0.35 || share > 0.45 {
		t.Errorf("one account was refused at %.2f of the buffer, expected half of what is not reserved", share)
	}
	share := f.fillBuffer(func(index int) string { return fmt.Sprint("user", index) })
	if share < 0.95 || share > 1.01 {
		t.Errorf("light accounts were refused at %.2f of the buffer, expected it to be full", share)
	}
	f.advance(f.host.Stream.GetOwnerDelay())
	f.acknowledge(2)
	f.executor.RunTasks()
	f.takeReplies()
	if unflushedBytes, _ := f.host.GetUnflushed(); unflushedBytes != 0 {
		t.Errorf("%d bytes are unflushed after the commit and the flush", unflushedBytes)
	}
	f.sendWrite(f.encodeWrite("flood", 1000))
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
}

func TestSlowBucketRefusesWritesUntilProbeSucceeds(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.advance(f.host.Stream.GetOwnerDelay())
	f.advance(logstream.FlushDeadline)
	f.sendWrite(f.encodeWrite("a", 1))
	f.executor.RunTasks()
	f.advance(time.Millisecond)
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectReplies(record.CodeOK, record.CodeBufferFull, record.CodeBufferFull)
	f.expectLogEnd(at(1, 1))
	f.executor.RunTasks()
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectLogEnd(at(1, 2))
}

// One read from a socket holds thousands of queries. Copying a large value for each, only to refuse
// it, would stall the event loop until peers suspect the node.
func TestQueriesBeyondMemoryForResultsWaitUnread(t *testing.T) {
	const queryCount, valueBytes = 200, testBufferBytes / 2
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.sendWrite(f.encodeWrite("a", valueBytes))
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
	query := record.AppendQuery(nil, &record.Query{
		Kind: record.QueryRecord, Account: []byte("a"), Collection: []byte("c"), Key: []byte("k"),
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range queryCount {
		f.host.HandleRequest(Call{Client: &f.client}, query)
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 10*testBufferBytes {
		t.Errorf("%d queries allocated %d bytes, expected at most %d", queryCount, allocatedBytes, 10*testBufferBytes)
	}
	f.advance(admission.MaxDelay + time.Millisecond)
	f.expectReplies(slices.Repeat([]record.Code{record.CodeUnavailable}, queryCount-1)...)
}

func TestCongestedShardDelaysAndRefusesOnlyHeavyAccount(t *testing.T) {
	const valueBytes, startedCount, queuedCount = 512 << 10, 2, 5
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.removeMemoryLimits()
	for range startedCount + queuedCount {
		f.sendWrite(f.encodeWrite("heavy", valueBytes))
		f.advance(admission.MaxDelay/2/queuedCount + time.Millisecond)
	}
	f.expectLogEnd(at(1, startedCount))
	f.sendWrite(f.encodeWrite("heavy", 1))
	f.sendWrite(f.encodeWrite("light", 1))
	f.expectReplies(record.CodeUnavailable)
	f.expectLogEnd(at(1, startedCount+1))
	top := f.host.GetTop(1)
	if top.Accounts[0].Account != "heavy" || top.Accounts[0].RefusalsPerSecond == 0 ||
		top.Shards[0].RefusalsPerSecond == 0 {
		t.Errorf("got %+v, expected the refusals of the heavy account", top)
	}
	for range queuedCount + 1 {
		f.acknowledge(2)
	}
	f.expectReplies(slices.Repeat([]record.Code{record.CodeOK}, startedCount+1+queuedCount)...)
}

func TestQueuedRequestIsRefusedAfterMaxDelay(t *testing.T) {
	const valueBytes = 1 << 20
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.removeMemoryLimits()
	f.sendWrite(f.encodeWrite("heavy", valueBytes))
	f.sendWrite(f.encodeWrite("heavy", valueBytes))
	f.advance(admission.MaxDelay + time.Millisecond)
	f.acknowledge(2)
	f.expectReplies(record.CodeUnavailable, record.CodeOK)
	f.expectLogEnd(at(1, 1))
	f.expectEmptyQueue()
}

func TestBurstOfLargeReadsLeavesCapacityForOtherAccounts(t *testing.T) {
	const queryCount, valueBytes = 200, 512 << 10
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.removeMemoryLimits()
	f.sendWrite(f.encodeWrite("flood", valueBytes))
	f.acknowledge(2)
	f.takeReplies()
	query := record.AppendQuery(nil, &record.Query{
		Kind: record.QueryRecord, Account: []byte("flood"), Collection: []byte("c"), Key: []byte("k"),
	})
	for range queryCount {
		f.host.HandleRequest(Call{Client: &f.client}, query)
	}
	f.sendRead("other")
	f.confirm(2)
	replies := f.takeReplies()
	if index := slices.Index(replies, record.CodeNotFound); index < 0 || index > 4 {
		t.Errorf("the first replies are %v, expected the other account's behind at most 4 pages", replies)
	}
	for len(replies) <= queryCount {
		f.advance(0)
		f.confirm(2)
		next := f.takeReplies()
		if len(next) == 0 || slices.Max(next) != record.CodeOK {
			t.Fatalf("got %v after %d replies, expected further pages", next, len(replies))
		}
		replies = append(replies, next...)
	}
}

func TestSlowReaderOfHeavyAccountDelaysNoOtherConnection(t *testing.T) {
	const queryCount, valueBytes = 20, 512 << 10
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.removeMemoryLimits()
	f.sendWrite(f.encodeWrite("heavy", valueBytes))
	f.acknowledge(2)
	f.takeReplies()
	var slowReader wiretest.Recorder
	query := record.AppendQuery(nil, &record.Query{
		Kind: record.QueryRecord, Account: []byte("heavy"), Collection: []byte("c"), Key: []byte("k"),
	})
	for range queryCount {
		f.host.HandleRequest(Call{Client: &slowReader}, query)
		f.host.HandleRequest(Call{Client: &f.client}, query)
		f.advance(0)
		f.confirm(2)
		f.expectReplies(record.CodeOK)
	}
	if count := len(slowReader.TakeFrames()); count != maxUnsentReplyBytes/valueBytes {
		t.Errorf("the slow reader has %d unread replies, expected %d", count, maxUnsentReplyBytes/valueBytes)
	}
}

func TestRecoveringShardQueuesBoundedBytes(t *testing.T) {
	const queuedCount = 4
	const valueBytes = testBufferBytes / 4 / queuedCount
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	for range 2 {
		for range queuedCount + 1 {
			f.sendWrite(f.encodeWrite("a", valueBytes))
		}
		f.expectReplies(record.CodeUnavailable)
		f.advance(admission.MaxDelay + time.Millisecond)
		f.expectReplies(slices.Repeat([]record.Code{record.CodeUnavailable}, queuedCount)...)
	}
	for range queuedCount {
		f.sendWrite(f.encodeWrite("a", valueBytes))
	}
	f.beginEpoch(processes{3, 1, 4}, processes{})
	f.expectReplies(slices.Repeat([]record.Code{record.CodeNotOwner}, queuedCount)...)
	f.expectEmptyQueue()
}

// Each step takes 10 ms, ends two iterations, and brings half as many reads again as it can start.
func TestClientThatIgnoresCreditsIsRefusedAtOnce(t *testing.T) {
	const startedCount = 3 * maxIterationCost / admission.RequestCost
	f := newShardedFixture(t, 8, processes{1, 2, 3}, processes{})
	f.removeMemoryLimits()
	var refusedCount, servedCount int
	for step := range 200 {
		if step == 150 {
			refusedCount, servedCount = 0, 0
		}
		for index := range 3 * startedCount / 2 {
			query := record.Query{Kind: record.QueryAccount, Account: fmt.Append(nil, step, index)}
			f.host.HandleRequest(Call{Client: &f.client}, record.AppendQuery(nil, &query))
		}
		refusedCount += len(f.takeReplies())
		f.advance(10 * time.Millisecond)
		f.confirm(2)
		replies := f.takeReplies()
		if slices.Contains(replies, record.CodeUnavailable) {
			t.Fatalf("step %d refused a read that had waited", step)
		}
		servedCount += len(replies)
	}
	if servedCount != 50*startedCount || refusedCount < servedCount*45/100 || f.host.GetCreditFactor() != 0 {
		t.Errorf("%d reads were served and %d refused, with a credit factor of %v; expected %d, half as many, and 0",
			servedCount, refusedCount, f.host.GetCreditFactor(), 50*startedCount)
	}
	for range 2 * admission.TargetDelay / (10 * time.Millisecond) {
		f.advance(10 * time.Millisecond)
	}
	f.expectEmptyQueue()
	if factor := f.host.GetCreditFactor(); factor != 1 {
		t.Errorf("the credit factor is %v after the overload, expected 1", factor)
	}
}

func TestInheritedLogLeavesWritesTheirMemoryUntilItsCheckpoint(t *testing.T) {
	f := inheritLogs(t, 0)
	idle := f.host.memory.getWriteMemory().FreeBytes
	f = inheritLogs(t, 10_000)
	f.advance(time.Minute)
	inheritedBytes := f.host.shards[0].log.SizeBytes()
	if free := f.host.memory.getWriteMemory().FreeBytes; free < idle-inheritedBytes/2 {
		t.Errorf("inheriting %d bytes took %d from new writes", inheritedBytes, idle-free)
	}
}

func TestQueuedRecoveryGetsMemoryBeforeNewWrites(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.host.memory.enforceLimit(0, f.host.Limits.FollowerLogBytes+f.host.Engine.FreeBytes(), 0)
	f.host.HandleRequest(Call{Client: &f.client, IsWrite: true}, f.encodeWrite("a", 1))
	f.expectReplies(record.CodeBufferFull)
	f.advance(0)
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectLogEnd(at(1, 1))
}

// The large frames of many clients can all become complete in one iteration.
func TestIterationStartsBoundedCountOfOperations(t *testing.T) {
	const writeCount, maxStartedCount = 8, 2
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.removeMemoryLimits()
	for index := range writeCount {
		f.host.HandleRequest(Call{Client: &f.client, IsWrite: true}, f.encodeLargestBatch(fmt.Sprint("user", index)))
	}
	for log, previousIndex := &f.host.shards[0].log, uint64(0); previousIndex < writeCount; {
		f.host.Advance(time.Hour)
		if count := log.End().Index - previousIndex; count == 0 || count > maxStartedCount {
			t.Fatalf("an iteration started %d of the largest batches, expected 1 to %d", count, maxStartedCount)
		}
		previousIndex = log.End().Index
	}
	f.expectEmptyQueue()
}
