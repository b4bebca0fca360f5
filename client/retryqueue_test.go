package client

import (
	"slices"
	"testing"
	"time"
)

func TestRetryBudgetGoesToAccountsInTurnAndOldestFirst(t *testing.T) {
	var queue retryQueue
	now := time.Now()
	node := &link{budget: retryBudget{refillTime: now}}
	var calls []*call
	for index, accountHash := range []uint64{1, 1, 1, 1, 1, 2} {
		// The newest call is due first.
		k := &call{request: request{shardHash: accountHash, deadline: noDeadline}, refusedBy: node, retryTime: now.Add(-time.Duration(index))}
		k.beginWaiting()
		queue.calls.pushCall(k)
		calls, queue.memoryBytes = append(calls, k), queue.memoryBytes+k.getMemoryBytes()
	}
	expectDue := func(elapsed time.Duration, tokenCount int64, expected ...*call) {
		t.Helper()
		node.budget.refillTime = now.Add(elapsed)
		node.budget.successCount.Add(tokenCount)
		if due, _ := queue.popDue(now.Add(elapsed)); !slices.Equal(due, expected) {
			t.Fatalf("after %v with %d tokens, got the calls %v, expected %v of %v", elapsed, tokenCount, due, expected, calls)
		}
	}
	calls[3].deadline = now.Add(time.Millisecond)
	expectDue(0, 0)
	expectDue(0, 3, calls[5], calls[0], calls[1])
	expectDue(time.Millisecond, 0, calls[3])
	calls[4].isAbandoned = true
	expectDue(2*maxSweepInterval, 0, calls[4])
	if remaining := queue.close(); !slices.Equal(remaining, calls[2:3]) || queue.memoryBytes != 0 {
		t.Errorf("close returned %v and left %d bytes, expected %v and none", remaining, queue.memoryBytes, calls[2:3])
	}
}
