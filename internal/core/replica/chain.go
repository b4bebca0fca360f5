package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// fetchTimeout is long, because each repeated fetch adds a large reply to a link that is late.
	fetchTimeout = 2 * time.Second
	// sourceTimeout is how long after its last fetch a recovery waits for a source that it suspects.
	sourceTimeout = 2 * fetchTimeout
)

// chain is the log that leads to end, assembled backward. Each run names its predecessor, so
// whatever a stale owner flushed is either a duplicate or never reached.
type chain struct {
	end record.Position
	// pieces holds the entries in (missing.Index, end.Index], newest piece first.
	pieces  [][]record.Entry
	missing record.Position
	// searchIndex is where in the recovery's runs the last piece was found.
	searchIndex  int
	fetchingFrom *peer.Link
	fetchedAt    time.Duration
	isComplete   bool
}

// maybePrepend takes the part of run that ends at c.missing.
func (c *chain) maybePrepend(run record.Run) bool {
	count := c.missing.Index - run.Previous.Index
	if c.missing.Index <= run.Previous.Index || count > uint64(len(run.Entries)) || run.Entries[count-1].Position() != c.missing {
		return false
	}
	c.pieces, c.missing = append(c.pieces, run.Entries[:count]), run.Previous
	return true
}

// maybePrependAny searches backward from the last match, where a stream has the predecessor.
func (c *chain) maybePrependAny(runs []record.Run) bool {
	for range runs {
		c.searchIndex = (c.searchIndex + len(runs) - 1) % len(runs)
		if c.maybePrepend(runs[c.searchIndex]) {
			return true
		}
	}
	return false
}

// assembleChain extends the chain back to the checkpoint: from this process's log, then from other
// replicas' memory, then from the bucket. It never settles for a lower chain.
func (h *Host) assembleChain(s *shard) bool {
	r, c := s.recovery, s.recovery.chain
	for c.missing.Index > r.checkpoint.Position.Index {
		if c.maybePrepend(s.log.getRun(s.log.base.Index, s.log.end.Index)) || c.maybePrependAny(r.runs) {
			continue
		}
		if !h.maybeFetch(s) && !h.expectsAnswer(s) && h.areStreamsRead(s) && h.isManifestCurrent(s) {
			h.handleMissingEntry(s)
		}
		return false
	}
	// A later epoch has made progress if the durable point is beyond the end.
	return !r.checkpoint.Position.IsAfter(c.end) && !r.durable.IsAfter(c.end)
}

// handleMissingEntry starts again with whole streams if only their ends were read, and otherwise fails.
func (h *Host) handleMissingEntry(s *shard) {
	r := s.recovery
	if r.hasReadTails {
		h.beginRecovery(s)
		return
	}
	absence := record.Errorf(record.CodeUnavailable, "log entry %v of shard %d is in no reachable replica and no stream", r.chain.missing, s.id)
	h.failRecovery(s, cmp.Or(r.damage, absence))
}

func (c *chain) canFetchFrom(source answer) bool {
	return !source.cannotFetch && source.base.Index < c.missing.Index && c.missing.Index <= source.end.Index
}

// maybeFetch reports whether a replica is being asked for the missing entries.
func (h *Host) maybeFetch(s *shard) bool {
	r, c := s.recovery, s.recovery.chain
	now := h.Executor.Now()
	if c.fetchingFrom != nil && now-c.fetchedAt < fetchTimeout {
		return true
	}
	for _, source := range r.answers {
		if !c.canFetchFrom(source) || !source.link.IsConnected() || source.link.IsSuspected() {
			continue
		}
		request := fetchMessage{header: s.getHeader(), last: c.missing, afterIndex: r.checkpoint.Position.Index}
		if c.missing.Index > s.log.end.Index {
			request.afterIndex = max(request.afterIndex, s.log.end.Index)
		}
		source.link.Send(wire.FrameFetch, request.appendTo)
		c.fetchingFrom, c.fetchedAt = source.link, now
		return true
	}
	// A source that is only busy is still far quicker than the streams.
	return c.fetchedAt != 0 && now-c.fetchedAt < sourceTimeout && slices.ContainsFunc(r.answers, c.canFetchFrom)
}

// expectsAnswer reports whether a reachable replica has yet to answer. Its memory is a far quicker
// source than the streams.
func (h *Host) expectsAnswer(s *shard) bool {
	if h.Executor.Now()-s.recovery.startedAt > peer.SilenceTimeout {
		return false
	}
	return slices.ContainsFunc(h.getEarlierConfigs(s), func(config clustermap.Config) bool {
		return slices.ContainsFunc(config.Replicas[:], func(process clustermap.Incarnation) bool {
			return h.current.GetState(process) == clustermap.Up && !s.recovery.HasAnswered(process) && !h.Peers.Get(process).IsSuspected()
		})
	})
}

func (h *Host) handleFetchReply(s *shard, from *peer.Link, reply *fetchMessage) {
	c, source := s.recovery.chain, s.recovery.findAnswer(from.Incarnation)
	if c == nil || source == nil || reply.last != c.missing {
		return
	}
	for index, entry := range reply.run.Entries {
		reply.run.Entries[index] = bytes.Clone(entry)
	}
	source.cannotFetch, c.fetchingFrom = !c.maybePrepend(reply.run), nil
	h.advanceRecovery(s)
}

// areStreamsRead reports whether the streams of all replicas of the kept configurations have been
// read, and requests those that have not.
func (h *Host) areStreamsRead(s *shard) bool {
	configs := h.current.Shards[s.id].Configs
	for _, config := range configs[:len(configs)-1] {
		for _, process := range config.Replicas {
			if process != 0 {
				h.requestStream(s, process, false)
			}
		}
	}
	return !slices.ContainsFunc(s.recovery.streams, func(result streamResult) bool { return !result.isRead })
}

// installChain replaces the log with the chain. Entries beyond the durable point will be flushed
// again, because only this process's own stream can make its start entry durable.
func (h *Host) installChain(s *shard) {
	r := s.recovery
	s.resetLog(r.checkpoint.Position)
	for _, piece := range slices.Backward(r.chain.pieces) {
		for _, entry := range piece {
			if entry.Position().Index > s.log.base.Index {
				s.log.append(entry, h.Executor.Now())
			}
		}
	}
	if r.durable.IsAfter(s.durable) && s.log.contains(r.durable) {
		s.setDurable(r.durable)
	}
	h.setCheckpoint(s, r.checkpoint)
}
