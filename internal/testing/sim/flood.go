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
	minFloodLimitBytes = 8 << 20
)

// maybeFloodAccount sends one account more than its owner admits at once, while a replica fails. A second
// flood without a fault shows whether the first has leaked a part of the window.
func (r *run) maybeFloodAccount() {
	// With a table for each value, one page of an export would take dozens of sequential GETs.
	config := &r.Settings.Storage
	hasRoom := min(r.Settings.Limits.BufferBytes, config.MemtableLimitBytes) >= minFloodLimitBytes && config.TableBytes > floodMaxValueBytes
	if !hasRoom || !r.drawPhase(0.4) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	account := drawOne(r.random, r.load.accounts...)
	shard := r.selectShard(account)
	owner, followers := r.GetOwner(shard), r.GetFollowers(shard)
	target := drawOne(r.random, append(followers, owner)...)
	r.After(drawOne(r.random, 0, r.drawSkewedDuration(maxFloodDuration)), drawOne(r.random, target.Stop, target.ResetConnections, func() { target.Node.Restart() }, func() {
		r.After(r.drawDuration(0, maxHangTime), r.Isolate(owner.Node).Heal)
	}))
	r.sendFlood(account, owner)
	r.RunFor(maxHangTime)
	r.RequireWritable()
	r.RequireReady()
	if !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	version := r.GetMap().Version
	if expiredCount := r.sendFlood(account, r.GetOwner(shard)); expiredCount > 0 && r.GetMap().Version == version {
		r.failf("admission", "%d of %d calls expired while they waited for the window of a healthy shard", expiredCount, floodCallCount)
	}
}

// sendFlood requires a reply to each call unless p ends. It counts those that wait and are then refused.
func (r *run) sendFlood(account []byte, p *Process) (expiredCount int) {
	var calls []*Call
	interval := drawOne(r.random, 0, r.drawSkewedDuration(maxFloodDuration)) / floodCallCount
	for range floodCallCount {
		calls = append(calls, r.Send(p, r.load.drawAccountCall(account, floodMaxValueBytes)))
		r.RunFor(interval)
	}
	// An immediate refusal arrives within this time.
	r.RunFor(maxFloodDuration)
	waiting := slices.DeleteFunc(calls, func(call *Call) bool { return call.IsDone })
	for _, call := range waiting {
		if !r.RunUntil(readyTimeout, func() bool { return call.IsDone || p.isEnded }) {
			r.failf("admission", "%v has not answered the flood's %v after %v", p, call, readyTimeout)
		}
		if call.Failure != nil && call.Failure.Message == admission.ErrCongested.Message {
			expiredCount++
		}
	}
	r.Coverage.countIf(PathCongestion, expiredCount > 0)
	return expiredCount
}
