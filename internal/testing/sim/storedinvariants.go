package sim

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// These invariants concern what a process stores in the bucket, or deletes there.

// checkFlushedFragment requires that a recovery which takes the fragment's end finds all that precedes it.
func (k *checker) checkFlushedFragment(p *Process, fragment logstream.ShardFragment) {
	s, held := k.shards[fragment.Shard], &p.history.shards[fragment.Shard]
	// No recovery takes the end of a superseded epoch, and the fragments before it may be redacted.
	isSuperseded := fragment.End().Epoch < k.current.Shards[s.id].DurableEpoch ||
		!fragment.Previous.IsAfter(s.checkpointed)
	if !isSuperseded && !s.isDurable(fragment.Previous) && !s.contains(held.flushed, fragment.Previous) {
		k.failf("invariant", "%v flushed shard %d after %v, which is not durable, and its stream ends at %v",
			p, s.id, tracePosition(fragment.Previous), tracePosition(held.flushed))
	}
	held.flushed = fragment.End()
}

// watchWitnessedEntries requires that a witness stores the entries of a failed owner that nobody flushes, since a
// backup has no other source. The bound covers its own delay, a flush and the PUT.
func (k *checker) watchWitnessedEntries(reply *Frame) {
	p, s, epoch, end, acceptedAt := reply.From, k.shards[reply.Shard], reply.Epoch, reply.End, k.now
	if reply.Type != wire.FrameHedgeReply || end.Index <= reply.BaseIndex {
		return
	}
	isOverdue := func() bool {
		m := p.Core.GetMap()
		return p.isServing() && !p.isTargeted() && !s.needsNoFlush(end) && m.Shards[s.id].DurableEpoch <= epoch &&
			end.Index > s.getEpoch(epoch).hedgeBaseIndex &&
			m.GetState(s.getEpoch(epoch).config.Owner()) != clustermap.Up
	}
	k.After(logstream.FlushDeadline, func() {
		overdueAt := k.now
		if !isOverdue() {
			return
		}
		k.After(logstream.FlushDeadline/2, func() {
			isDisturbed := p.disturbanceCount > 0 || p.lastDisturbedAt > overdueAt-logstream.FlushDeadline
			hasNewMap := p.history.adoptedMaps[len(p.history.adoptedMaps)-1].at > overdueAt
			if isOverdue() && !isDisturbed && !hasNewMap && p.history.answersStoredAt < acceptedAt {
				k.failf("invariant", "the witness %v has not stored %v of shard %d", p, tracePosition(end), s.id)
			}
		})
	})
}

// checkCleanSeal requires that all that p has acknowledged as a follower is in the bucket, or superseded.
func (k *checker) checkCleanSeal(p *Process) {
	for id, held := range p.history.shards {
		if s, end := k.shards[id], held.acknowledged; !s.needsNoFlush(end) && !held.flushed.IsAfter(end) {
			k.failf("invariant", "%v sealed cleanly without the entry %v of shard %d", p, tracePosition(end), id)
		}
	}
}

// findDurableEpoch returns the newest epoch whose start entry is durable. The first epoch has none.
func (s *shardHistory) findDurableEpoch() record.Epoch {
	for _, epoch := range slices.Backward(s.epochs) {
		if epoch.isStarted && s.isDurable(record.Position{Epoch: epoch.number, Index: epoch.base.Index + 1}) {
			return epoch.number
		}
	}
	return 1
}

// checkRequest runs when a process sends a request to the bucket.
func (k *checker) checkRequest(request *BucketRequest) {
	p := request.Process
	if request.Method == MethodDelete && request.isOwnAnswers() {
		k.checkAnswersDeletion(p)
	}
	if request.Method == MethodList {
		for id := range k.shards {
			held := &p.history.shards[id]
			held.hasAudited = held.hasAudited || listsTables(request, record.ShardID(id))
		}
	}
	if request.Method == MethodPut && strings.HasSuffix(request.Key, "/manifest") && !p.usesCopiedBucket() {
		id, _ := manifest.ParseObjectKey(request.Key)
		next, err := k.decodeManifest(id, request.Data)
		// Another owner's version may be a rolled-back one, which only a listing shows.
		held := &p.history.shards[id]
		held.hasAudited = held.hasAudited || err != nil || next.Sequence == 1
		if !held.hasAudited {
			k.failf("invariant", "%v builds on another owner's manifest of shard %d without listing its tables", p, id)
		}
	}
}

// checkTableDeletion requires that p leaves the tables of later owners alone, which may have yet to commit them.
func (k *checker) checkTableDeletion(p *Process, id table.ID) {
	s := k.shards[id.Shard]
	if !slices.ContainsFunc(s.epochs[s.countEpochsBefore(id.Epoch):],
		func(epoch *epochHistory) bool { return epoch.config.Owner() == p.Incarnation }) {
		k.failf("invariant", "%v deleted %s, but has owned no epoch from that one on", p, id.ObjectKey())
	}
}

// checkActivation requires that only the recovery of a configuration activates it, which also names any loss.
func (k *checker) checkActivation(s *shardHistory, previous *clustermap.Config, next *clustermap.Shard) {
	owner := k.byIncarnation[previous.Owner()]
	// The same update may begin a later epoch.
	isActivated := func(config clustermap.Config) bool { return config.Epoch == previous.Epoch && config.IsActive }
	if !previous.IsActive && slices.ContainsFunc(next.Configs, isActivated) &&
		owner.Core.GetMap().Shards[s.id].Current().Epoch < previous.Epoch {
		k.failf("invariant", "the map activates epoch %d of shard %d, of which %v has not learned",
			previous.Epoch, s.id, owner)
	}
}

// checkRetiredConfigs requires a durable start for each supersession, and a checkpoint for each dropped configuration.
func (k *checker) checkRetiredConfigs(s *shardHistory, previous, next *clustermap.Shard) {
	if next.DurableEpoch > previous.DurableEpoch && next.DurableEpoch > s.findDurableEpoch() {
		k.failf("invariant", "the map calls epoch %d of shard %d durable, but the newest durable one is %d",
			next.DurableEpoch, s.id, s.findDurableEpoch())
	}
	for _, config := range previous.Configs {
		if config.IsActive && config.Epoch < next.Configs[0].Epoch && config.Epoch >= s.checkpointed.Epoch {
			k.failf("invariant", "the map drops epoch %d of shard %d, but no checkpoint is beyond epoch %d",
				config.Epoch, s.id, s.checkpointed.Epoch)
		}
	}
}

// listsTables takes a LIST.
func listsTables(request *BucketRequest, shard record.ShardID) bool {
	return request.Key == table.GetKeyPrefix(shard) || request.Key == manifest.GetShardPrefix(shard)
}
