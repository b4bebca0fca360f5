package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
)

const (
	// A flood costs several MiB, so its account is heavy and exceeds the shard's admission window.
	floodCallCount     = 200
	floodMaxValueBytes = 16 << 10
	maxFloodDuration   = 300 * time.Millisecond
	// minFloodLimitBytes keeps the memory limits from refusing a flood before it is paced.
	minFloodLimitBytes = 1 << 20
)

// maybeFloodAccount sends one account more than its owner admits at once, while a replica fails. A second
// flood without a fault shows whether the first has leaked a part of the window.
func (r *run) maybeFloodAccount() {
	hasRoom := min(r.Settings.Limits.BufferBytes, r.Settings.Storage.MemtableLimitBytes) >= minFloodLimitBytes
	if !hasRoom || !r.drawPhase(0.1) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	account := drawOne(r.random, r.load.accounts...)
	shard := r.selectShard(account)
	owner, followers := r.GetOwner(shard), r.GetFollowers(shard)
	target := drawOne(r.random, append(followers, owner)...)
	r.After(r.drawSkewedDuration(maxFloodDuration), drawOne(r.random, target.Stop, target.ResetConnections, func() { target.Node.Restart() }, func() {
		r.After(r.drawDuration(0, 2*time.Second), r.Isolate(owner.Node).Heal)
	}))
	r.sendFlood(account, owner)
	r.RunFor(settleTimeout)
	r.RequireWritable()
	r.RequireReady()
	if !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	version := r.GetMap().Version
	if refusedCount := r.sendFlood(account, r.GetOwner(shard)); refusedCount > 0 && r.GetMap().Version == version {
		r.failf("admission", "%d of %d calls on a healthy shard were refused as congested", refusedCount, floodCallCount)
	}
}

// sendFlood requires a reply to each call unless p ends, and counts those that are refused as congested.
func (r *run) sendFlood(account []byte, p *Process) (refusedCount int) {
	var calls []*Call
	interval := r.drawSkewedDuration(maxFloodDuration) / floodCallCount
	for range floodCallCount {
		calls = append(calls, r.Send(p, r.load.drawAccountCall(account, floodMaxValueBytes)))
		r.RunFor(interval)
	}
	if !r.pollUntil(readyTimeout, func() bool {
		return p.isEnded || !slices.ContainsFunc(calls, func(call *Call) bool { return !call.IsDone })
	}) {
		r.failf("admission", "%v has not answered every call of a flood after %v", p, readyTimeout)
	}
	for _, call := range calls {
		if call.Failure != nil && call.Failure.Message == admission.ErrCongested.Message {
			refusedCount++
		}
	}
	r.Coverage.countIf(PathCongestion, refusedCount > 0)
	return refusedCount
}
