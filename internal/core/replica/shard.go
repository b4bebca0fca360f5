package replica

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// shard is what this process holds of one shard.
type shard struct {
	id     record.ShardID
	config clustermap.Config
	// Everything through the base of log is durable.
	log shardlog.Log
	// durable is the highest known durable point: an entry that was committed and flushed, with all
	// its predecessors, by the owner of its own epoch. The log contains it.
	durable    record.Position
	checkpoint record.Checkpoint
	// submittedIndex is the last index that needs no flush by this process: it is durable, or in
	// one of this process's segments.
	submittedIndex uint64
	// reloadedIndex is the log's end at the last takeover. The arrival times through it are those of the takeover,
	// so they say nothing about the flush deadline.
	reloadedIndex uint64
	// unheldIndex is the last entry that the owner may acknowledge before it is durable. A follower knows it
	// only while it isFollowing.
	unheldIndex uint64
	// isReplica says that config names this process as the owner or a follower.
	isReplica bool

	// isFollowing says that the log has accepted an append of the current epoch. isEvicted says that
	// durable entries were dropped for lack of memory, and that no checkpoint has covered them yet.
	isFollowing, isEvicted bool
	transfer               *transfer
	// fetch is nil unless its reply waits in the sendQueue.
	fetch *waitingFetch
	// witnessFragments is in epoch order.
	witnessFragments []*witnessFragment

	// At most one of owner and recovery is set.
	owner    *owner
	recovery *recovery.Recovery
}

func (s *shard) getHeader() protocol.Header {
	return protocol.Header{Shard: s.id, Epoch: s.config.Epoch}
}

// receivesAppends reports whether process is a follower or a learner.
func (s *shard) receivesAppends(process clustermap.Incarnation) bool {
	return slices.Contains(s.config.Replicas[1:], process) || slices.Contains(s.config.Learners[:], process)
}

// hasGap reports whether entries between the checkpoint and the log are missing.
func (s *shard) hasGap() bool { return s.log.Base().Index > s.checkpoint.Position.Index }

// resetLog replaces the log with an empty one that starts at the durable point base.
func (s *shard) resetLog(base record.Position) {
	s.log, s.durable, s.submittedIndex, s.reloadedIndex = shardlog.New(base), base, base.Index, 0
}

func (s *shard) setDurable(durable record.Position) {
	s.durable, s.submittedIndex = durable, max(s.submittedIndex, durable.Index)
}

func (s *shard) cancelRecovery() {
	if s.recovery != nil {
		s.recovery.Cancel()
		s.recovery = nil
	}
}

// dropSuperseded frees what no recovery can need from self any more.
func (s *shard) dropSuperseded(entry *clustermap.Shard, self clustermap.Incarnation, memory *logMemory) {
	s.witnessFragments = slices.DeleteFunc(s.witnessFragments, func(fragment *witnessFragment) bool {
		return fragment.epoch < entry.DurableEpoch
	})
	if s.config.Owner() == self || s.receivesAppends(self) {
		return
	}
	wasReplica := slices.ContainsFunc(entry.ListUnsuperseded(), func(config clustermap.Config) bool {
		return config.HasReplica(self)
	})
	if !wasReplica || s.log.End().Epoch < entry.DurableEpoch {
		memory.dropLog(s)
	}
}

// DescribeLog implements recovery.Holder.
func (s *shard) DescribeLog() *protocol.LogAnswer {
	answer := &protocol.LogAnswer{
		Header: s.getHeader(), Base: s.log.Base(), End: s.log.End(), Durable: s.durable, Checkpoint: s.checkpoint,
	}
	for _, fragment := range s.witnessFragments {
		answer.WitnessFragments = append(answer.WitnessFragments, protocol.WitnessFragment{
			Epoch: fragment.epoch, Base: fragment.Base(), End: fragment.End(), Durable: fragment.durable,
		})
	}
	return answer
}

// FindFragment implements recovery.Holder.
func (s *shard) FindFragment(last record.Position, afterIndex uint64, maxBytes int64) record.Fragment {
	found := s.log.FindFragment(last, afterIndex, maxBytes)
	for _, fragment := range s.witnessFragments {
		if len(found.Entries) == 0 {
			found = fragment.FindFragment(last, afterIndex, maxBytes)
		}
	}
	return found
}

// recoveringShard implements recovery.Holder.
type recoveringShard struct {
	*shard
	host *Host
}

// AdoptTail accepts tail as a follower would.
func (s recoveringShard) AdoptTail(tail record.Fragment) (isReset bool) {
	base := s.log.Base()
	s.maybeSkipTo(tail.Previous)
	s.setDurable(tail.Previous)
	s.appendFragment(tail, &s.host.memory.chunks, s.host.Executor.Now())
	s.log.ShareEntries()
	return s.log.Base() != base
}

func (s *shard) newStoredAnswer() recovery.StoredAnswer {
	stored := recovery.StoredAnswer{LogAnswer: s.DescribeLog()}
	stored.End = s.log.GetPosition(s.getFlushEndIndex())
	for _, fragment := range s.witnessFragments {
		stored.Fragments = append(stored.Fragments, fragment.GetFragment(fragment.Base().Index, fragment.End().Index))
	}
	return stored
}
