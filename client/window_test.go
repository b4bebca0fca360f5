package client

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// modelNode drives a link that has no connection, and answers answersPerTick calls in each tick of fake time.
type modelNode struct {
	link      *link
	tick      int
	queued    []queuedCall
	isBacklog bool
	// commitTickCount is how long the node holds each call.
	commitTickCount int
}

type queuedCall struct {
	id          uint64
	arrivalTick int
}

const answersPerTick = 200

func newModelNode(options Options) *modelNode {
	options.MaxPendingBytes = DefaultMaxPendingBytes
	n := &modelNode{link: (&Client{options: options}).newLink("model")}
	n.link.getNow = func() time.Time { return time.Unix(1, 0).Add(time.Duration(n.tick) * monitorInterval) }
	return n
}

// outcomes counts the results of some calls.
type outcomes struct{ successCount, refusalCount, maxDelayTicks int }

func (n *modelNode) sendWrites(count int, getAccountHash func(index int) uint64, results *outcomes) {
	for index := range count {
		k, sentAt := newCall(wire.FrameWrite), n.tick
		k.frame, k.shardHash, k.isMutation, k.deadline = wire.EndFrame(k.frame, 0), getAccountHash(index)<<32, true, noDeadline
		k.isBacklog = n.isBacklog
		k.onRevision = func(_ Revision, err error) {
			if errors.Is(err, ErrBufferFull) && n.tick == sentAt {
				results.refusalCount++
			} else if err == nil {
				results.successCount, results.maxDelayTicks = results.successCount+1, max(results.maxDelayTicks, n.tick-sentAt)
			}
		}
		n.link.enqueue(k, nil)
	}
}

func (n *modelNode) advance(answerCount int) {
	calls := &n.link.calls
	for source, batch := calls.takeBatch(); source != nil; source, batch = calls.takeBatch() {
		for ; len(batch) > 0; batch = batch[requestHeaderBytes:] {
			reply, _ := wire.ParseReply(batch[wire.HeaderBytes:requestHeaderBytes])
			n.queued = append(n.queued, queuedCall{reply.CallID, n.tick})
		}
		calls.unreference(source)
	}
	var answers []answeredCall
	for ; len(answers) < answerCount && len(n.queued) > 0 && n.queued[0].arrivalTick+n.commitTickCount <= n.tick; n.queued = n.queued[1:] {
		answers = append(answers, answeredCall{
			Reply:  wire.Reply{CallID: n.queued[0].id, Body: make([]byte, record.PositionBytes)},
			timing: Timing{Replicating: time.Duration(n.commitTickCount) * monitorInterval},
		})
	}
	n.link.deliver(answers)
	n.tick++
	calls.windows[1].update(n.link.getNow(), answerCount == 0)
}

func spreadAccounts(index int) uint64 { return uint64(1 + index%(shareCount-1)) }

func TestOverloadKeepsGoodputAndEndsWithTheLoad(t *testing.T) {
	const overloadTickCount = 300
	for _, isFailFast := range []bool{false, true} {
		node := newModelNode(Options{FailFastWhenFull: isFailFast})
		var during, recovering, after outcomes
		// The first call of a new client has waited for routes.
		node.link.backlog.add(node.link.getNow(), callOverheadBytes)
		for range overloadTickCount {
			node.sendWrites(3*answersPerTick, spreadAccounts, &during)
			node.advance(answersPerTick)
		}
		if during.successCount != overloadTickCount*answersPerTick || (during.refusalCount > 0) != isFailFast {
			t.Errorf("fail fast %t: the overload gave %+v", isFailFast, during)
		}
		for tick := range 2000 {
			node.sendWrites(answersPerTick/2, spreadAccounts, []*outcomes{&recovering, &after}[min(tick/100, 1)])
			node.advance(answersPerTick)
		}
		if after.refusalCount > 0 || after.maxDelayTicks > 3 || during.successCount+during.refusalCount != 3*overloadTickCount*answersPerTick {
			t.Errorf("fail fast %t: the overload's calls gave %+v, and the later ones %+v", isFailFast, during, after)
		}
	}
}

func TestOverloadRefusesOnlyItsCause(t *testing.T) {
	node := newModelNode(Options{FailFastWhenFull: true})
	var hot, others outcomes
	for tick := range 400 {
		if tick == 200 {
			others.maxDelayTicks = 0
		}
		node.sendWrites(3*answersPerTick, func(int) uint64 { return 0 }, &hot)
		node.sendWrites(answersPerTick/4, spreadAccounts, &others)
		// This account has the hot one's share.
		node.sendWrites(1, func(int) uint64 { return shareCount }, &others)
		node.advance(answersPerTick)
	}
	if hot.refusalCount == 0 || others.refusalCount > 0 || others.maxDelayTicks > 10 {
		t.Errorf("the hot account got %+v, and the others %+v", hot, others)
	}
}

func TestSilentNodeCausesNoRefusal(t *testing.T) {
	node := newModelNode(Options{FailFastWhenFull: true})
	var results outcomes
	for range 200 {
		node.sendWrites(answersPerTick, spreadAccounts, &results)
		node.advance(0)
	}
	if results.refusalCount > 0 {
		t.Errorf("%d calls were refused instead of waiting for a failover", results.refusalCount)
	}
}

func TestBacklogOfFailoverCausesNoRefusal(t *testing.T) {
	node := newModelNode(Options{FailFastWhenFull: true})
	var results outcomes
	node.isBacklog = true
	node.sendWrites(100*answersPerTick, spreadAccounts, &results)
	node.isBacklog = false
	for range 300 {
		node.sendWrites(answersPerTick/2, spreadAccounts, &results)
		node.advance(answersPerTick)
	}
	if results.successCount != 250*answersPerTick {
		t.Errorf("the calls gave %+v, expected only successes", results)
	}
}

func TestSlowCommitsDoNotLimitHotAccount(t *testing.T) {
	node := newModelNode(Options{FailFastWhenFull: true})
	node.commitTickCount = 12
	var results outcomes
	for range 500 {
		node.sendWrites(answersPerTick/2, func(int) uint64 { return 0 }, &results)
		node.advance(answersPerTick)
	}
	if results.refusalCount > 0 || results.maxDelayTicks != node.commitTickCount {
		t.Errorf("half of the node's capacity gave %+v", results)
	}
}

func TestBacklogDrainsWhileOverloadLasts(t *testing.T) {
	node := newModelNode(Options{FailFastWhenFull: true})
	var backlog, later outcomes
	for tick := range 1500 {
		if node.isBacklog = tick == 100; node.isBacklog {
			node.sendWrites(200*answersPerTick, spreadAccounts, &backlog)
		}
		node.sendWrites(2*answersPerTick, spreadAccounts, &later)
		node.advance(answersPerTick)
	}
	if backlog.successCount != 200*answersPerTick || backlog.maxDelayTicks > 250 || later.maxDelayTicks > 450 || node.link.deferredBytes > 0 {
		t.Errorf("the backlog gave %+v and the later calls %+v, and %d bytes are still deferred", backlog, later, node.link.deferredBytes)
	}
}

func TestPausesOfOverloadedNodeAdmitNoFurtherBurst(t *testing.T) {
	const cycleTickCount, pauseTickCount = 70, 30
	node := newModelNode(Options{FailFastWhenFull: true})
	var onset, later outcomes
	for tick := range 20 * cycleTickCount {
		node.sendWrites(3*answersPerTick, spreadAccounts, []*outcomes{&onset, &later}[min(tick/(2*cycleTickCount), 1)])
		node.advance(answersPerTick * min(tick%cycleTickCount/pauseTickCount, 1))
	}
	if later.successCount == 0 || later.maxDelayTicks > 2*pauseTickCount {
		t.Errorf("the calls after the onset gave %+v", later)
	}
}
