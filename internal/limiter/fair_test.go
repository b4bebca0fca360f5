package limiter

import (
	"math/rand/v2"
	"testing"
	"time"
)

type testRequest struct {
	key, cost int
	queuedAt  time.Duration
}

func newTestQueue() *FairQueue[int, testRequest] {
	return &FairQueue[int, testRequest]{
		Quantum: 10, TargetDelay: 100 * time.Millisecond, BurstDuration: time.Second / 2,
	}
}

func TestFlowsGetEqualCostAndBlockedOnesDelayNone(t *testing.T) {
	const blockedKey, budget = 0, 3000
	q, random := newTestQueue(), rand.New(rand.NewPCG(1, 0))
	for index := range 8000 {
		key := index % 4
		q.Push(key, testRequest{key, 1 + random.IntN(1+10*key), time.Duration(index)}, 1, 0)
	}
	var costs [4]int
	var lastQueuedAt [4]time.Duration
	q.Serve(0, budget, func(request testRequest) (int, bool) {
		if request.queuedAt < lastQueuedAt[request.key] {
			t.Fatalf("flow %d is out of order", request.key)
		}
		lastQueuedAt[request.key] = request.queuedAt
		if request.key == blockedKey {
			return 0, false
		}
		costs[request.key] += request.cost
		return request.cost, true
	})
	for _, cost := range costs[1:] {
		if cost < budget/3-50 || cost > budget/3+50 {
			t.Errorf("the flows started the costs %v, expected about %d each", costs[1:], budget/3)
		}
	}
}

// Ten requests are served in each millisecond, and twenty arrive.
func TestLastingBacklogIsBoundedInTime(t *testing.T) {
	for expected, getKey := range map[Excess]func(index int) int{
		FlowExcess:  func(index int) int { return index * max(1-index%20, 0) },
		QueueExcess: func(index int) int { return index },
	} {
		q := newTestQueue()
		for ms := range 4000 {
			now := time.Duration(ms) * time.Millisecond
			for index := 20 * ms; index < 20*(ms+1); index++ {
				key := getKey(index)
				excess := q.Check(key, now)
				switch {
				case excess == NoExcess:
					q.Push(key, testRequest{key, 1, now}, 1, now)
				case excess != expected || now <= q.BurstDuration || expected == FlowExcess && key != 0:
					t.Fatalf("flow %d got excess %d after %v", key, excess, now)
				}
			}
			isBusy := q.Serve(now, 10, func(request testRequest) (int, bool) {
				if delay := now - request.queuedAt; now > 2*time.Second && delay > q.TargetDelay*11/10 {
					t.Fatalf("with excess %d, a request waited %v", expected, delay)
				}
				return 1, true
			})
			if !isBusy {
				t.Fatalf("with excess %d, the queue ran empty after %v", expected, now)
			}
		}
	}
}

func TestFlowLeavesHalfOfFreeSize(t *testing.T) {
	q := newTestQueue()
	for key, expected := range []int64{64, 96, 112} {
		for q.CheckSize(key, 128) == NoExcess {
			q.Push(key, testRequest{}, 1, 0)
		}
		if q.GetSize() != expected {
			t.Errorf("flow %d stopped at a total of %d, expected %d", key, q.GetSize(), expected)
		}
	}
}

func TestRefusedFlowGetsNoNewBurstByRunningEmpty(t *testing.T) {
	q, serveAll := newTestQueue(), func(testRequest) (int, bool) { return 1, true }
	countAccepted := func(now time.Duration) (count int) {
		for ; count < 1000 && q.Check(0, now) == NoExcess; count++ {
			q.Push(0, testRequest{}, 1, now)
		}
		return count
	}
	countAccepted(0)
	countAccepted(time.Second)
	q.Serve(time.Second, 10_000, serveAll)
	if count := countAccepted(time.Second); count > 250 {
		t.Errorf("%d requests were accepted just after a refusal, expected at most 250", count)
	}
	q.Serve(2*time.Second, 10_000, serveAll)
	if !q.IsEmpty() || countAccepted(2*time.Second) != 1000 {
		t.Error("a burst is still refused a second later")
	}
}
