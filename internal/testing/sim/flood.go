package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// A flood costs several MiB, which is more than its account may have in flight.
	floodCallCount     = 200
	floodMaxValueBytes = 16 << 10
	maxFloodDuration   = 300 * time.Millisecond
	// minFloodLimitBytes keeps the memory limits from refusing a flood before it is paced.
	minFloodLimitBytes = 8 << 20
)

// maybeFloodAccount sends one account more than its owner admits at once, while a replica fails. A second
// flood without a fault shows whether the first has leaked a part of the account's share.
func (r *run) maybeFloodAccount() {
	// With a table for each value, one page of an export would take dozens of sequential GETs.
	config := &r.Settings.Storage
	hasCapacity := min(r.Settings.Limits.BufferBytes, config.MemtableLimitBytes) >= minFloodLimitBytes &&
		config.TableBytes > floodMaxValueBytes
	if !hasCapacity || !r.drawPhase(0.4) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	account := drawOne(r.random, r.load.accounts...)
	shard := r.selectShard(account)
	owner, followers := r.GetOwner(shard), r.GetFollowers(shard)
	target := drawOne(r.random, append(followers, owner)...)
	r.After(drawOne(r.random, 0, r.drawSkewedDuration(maxFloodDuration)),
		drawOne(r.random, target.Stop, target.ResetConnections, func() { target.Node.Restart() }, func() {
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
	refusals := r.sendFlood(account, r.GetOwner(shard))
	if len(refusals) > 0 && r.GetMap().Version == version {
		r.failf("admission", "%d of %d calls on a healthy shard were refused: %v",
			len(refusals), floodCallCount, refusals[0])
	}
}

func isQueueRefusal(failure *record.Error) bool {
	refusals := []*record.Error{admission.ErrAccountBacklog, admission.ErrNodeBacklog, admission.ErrFollowersLate}
	return slices.ContainsFunc(refusals, func(refusal *record.Error) bool { return refusal.Message == failure.Message })
}

// sendFlood requires a reply to each call unless p ends. It returns the refusals of the admission queue.
func (r *run) sendFlood(account []byte, p *Process) (refusals []*record.Error) {
	var calls []*Call
	interval := drawOne(r.random, 0, r.drawSkewedDuration(maxFloodDuration)) / floodCallCount
	for range floodCallCount {
		calls = append(calls, r.Send(p, r.load.drawAccountCall(account, floodMaxValueBytes)))
		r.RunFor(interval)
	}
	for _, call := range calls {
		if !r.RunUntil(readyTimeout, func() bool { return call.IsDone || p.isEnded }) {
			r.failf("admission", "%v has not answered the flood's %v after %v", p, call, readyTimeout)
		}
		if call.Failure != nil && isQueueRefusal(call.Failure) {
			refusals = append(refusals, call.Failure)
		}
	}
	r.Coverage.countIf(PathCongestion, len(refusals) > 0)
	return refusals
}
