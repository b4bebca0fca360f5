package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maxUnheldLatency bounds a request that waits only for the network.
const maxUnheldLatency = 500 * time.Millisecond

// hasRecentBrownoutFrame reports whether p may have held acknowledgements at some time from since on.
func (p *Process) hasRecentBrownoutFrame(since time.Duration) bool {
	return p.history.brownoutReceivedAt != 0 && since-p.history.brownoutReceivedAt < maxAnnouncementAge
}

func (k *checker) recordUnheldIndex(frame *Frame) {
	index, held := frame.End.Index, &frame.From.history.shards[frame.Shard]
	if frame.FirstHeldIndex != 0 {
		index = frame.FirstHeldIndex - 1
	}
	held.unheldIndex = max(held.unheldIndex, index)
}

// checkAcknowledged requires that the entry of a write's reply is stored, or that followers know its flush deadline.
func (k *checker) checkAcknowledged(p *Process, s *shardHistory, position record.Position) {
	if position.Index > p.history.shards[s.id].unheldIndex && !s.isStored(position) && !p.usesCopiedBucket() {
		k.failf("P1", "%v acknowledged the entry %v of shard %d, which it had called held, before its flush",
			p, tracePosition(position), s.id)
	}
}

// runLastingBrownout requires the flush deadline with PUTs that are too slow for two in sequence, and of which some
// may be lost. Reads must stay fast, and without losses no write may fail and no follower may flush.
func (r *run) runLastingBrownout() {
	if !r.waitUntilSettled() {
		return
	}
	minLatency := r.drawDuration(2300*time.Millisecond, 3*time.Second)
	maxLatency, lossRatio := minLatency+r.drawDuration(0, 3*time.Second), drawOne(r.random, 0, 0.1)
	isLasting := false
	rule := r.InterceptRequests(func(request *BucketRequest) Action {
		switch {
		case request.Priority != bucket.PriorityFlush:
			return Pass
		case isLasting && r.random.Float64() < lossRatio:
			return Hang
		}
		return Hold
	})
	rule.drawHoldTime = func() time.Duration { return r.drawDuration(minLatency, maxLatency) }
	r.repeatOnShards(4*logstream.FlushDeadline, func(shard record.ShardID) {
		r.Send(r.GetOwner(shard), r.newProbe(shard))
	})
	isLasting = true
	earlierFlushCount := r.countFollowerFlushes()
	r.repeatOnShards(6*logstream.FlushDeadline, func(shard record.ShardID) { r.probeInBrownout(shard, lossRatio > 0) })
	if count := r.countFollowerFlushes() - earlierFlushCount; count > 0 && lossRatio == 0 {
		r.failf("invariant", "followers flushed %d segments in a brownout without losses", count)
	}
	rule.Remove()
	// Idle nodes must notice the end too.
	r.RunFor(2 * logstream.MaxHeldAge)
	if lossRatio == 0 {
		r.requirePromptReply(r.Send(r.GetOwner(0), r.newProbe(0)))
		r.RunFor(maxUnheldLatency)
	}
	r.RequireWritable()
}

func (r *run) repeatOnShards(duration time.Duration, action func(record.ShardID)) {
	for end := r.now + duration; r.now < end && r.violation == nil; r.RunFor(r.drawDuration(0, flushInterval/2)) {
		for _, shard := range r.listShards() {
			action(shard)
		}
	}
}

func (r *run) countFollowerFlushes() (count uint64) {
	for _, n := range r.Nodes {
		count += n.Process.Core.GetSnapshot().Replication.FollowerFlushCount
	}
	return count
}

// probeInBrownout sends a write, and a read of the same account.
func (r *run) probeInBrownout(shard record.ShardID, mayFail bool) {
	owner := r.GetOwner(shard)
	write := r.Send(owner, r.newProbe(shard))
	write.onDone = func() {
		if !write.IsOK() && !mayFail {
			r.failf("P5", "%v failed in a brownout without losses: %v", write, write.Failure)
		}
		r.After(logstream.FlushDeadline, func() {
			if write.IsOK() && !r.checker.shards[shard].isStored(write.GetRevision()) {
				r.failf("P1", "entry %v of shard %d is not in the bucket %v after its acknowledgement",
					tracePosition(write.GetRevision()), shard, logstream.FlushDeadline)
			}
		})
	}
	if !mayFail {
		r.requirePromptReply(r.Send(owner, r.NewQuery(record.Query{
			Kind: record.QueryAccount, Account: write.write.Account,
		})))
	}
}

func (r *run) requirePromptReply(call *Call) {
	r.After(maxUnheldLatency, func() {
		if !call.IsOK() {
			r.failf("P5", "%v has not succeeded after %v: %v", call, maxUnheldLatency, call.Failure)
		}
	})
}

// failOwnerPutsBesideSlowFollowers requires that followers in a brownout still flush for an owner that stays, but whose
// PUTs fail: an acknowledged entry by the flush deadline, and a held one, which reads may have shown, when overdue.
func (r *run) failOwnerPutsBesideSlowFollowers() {
	if !r.waitUntilSettled() {
		return
	}
	owner, isOwnerSlow, isFailing := r.GetOwner(0), r.drawChance(0.5), false
	r.InterceptRequests(func(request *BucketRequest) Action {
		switch {
		case request.Priority != bucket.PriorityFlush:
			return Pass
		case request.Process == owner && isFailing:
			return Drop
		case request.Process == owner && !isOwnerSlow:
			return Pass
		}
		return Hold
	}).drawHoldTime = func() time.Duration { return r.drawDuration(2300*time.Millisecond, 2400*time.Millisecond) }
	r.repeatOnShards(2*logstream.FlushDeadline, func(shard record.ShardID) {
		r.Send(r.GetOwner(shard), r.newProbe(shard))
	})
	faultSequence{r}.freezeMap()
	r.RunFor(logstream.FlushDeadline)
	isFailing = true
	call, deadline := r.Send(owner, r.newProbe(0)), logstream.FlushDeadline
	if r.RunFor(maxUnheldLatency); !call.IsOK() {
		deadline += logstream.MaxHeldAge
	}
	r.RunFor(deadline - maxUnheldLatency)
	for _, entry := range r.checker.writes[call.write.ID].entries {
		if !r.checker.shards[0].isStored(entry.Position()) {
			r.failf("P1", "entry %v of shard 0 is not in the bucket after %v, although its followers' PUTs work",
				tracePosition(entry.Position()), deadline)
		}
	}
}
