package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A new follower or learner starts at the durable point, and then fetches the older entries from the
// owner, back to the checkpoint. Until then it could take over only by downloading log streams. The
// receiver sets the pace, because it knows its memory and all its sources.
const (
	gapFillBytesPerSecond = 64 << 20
	// A reply takes 1/repliesPerBacklog of a link's backlog, and so delays appends little. It takes the
	// whole backlog if no follower has the whole log. See journal/decisions/storms.md.
	repliesPerBacklog = 4
	// maxTransfersPerOwner bounds the short logs that share the bytes of one reply.
	maxTransfersPerOwner = 16
)

// transfer is the gap fill of one shard. Its entries join the log at the end, in one step.
type transfer struct {
	shard     *shard
	chain     shardlog.Chain
	sizeBytes int64
	// requestAt is when the next request is due, or the last one is repeated.
	requestAt time.Duration
}

// gapFiller runs as many transfers from each owner as fill one reply, each with one request in flight.
// Otherwise thousands of short logs would take a round trip each.
type gapFiller struct {
	*environment
	queue     *sendQueue
	memory    *logMemory
	indexer   *indexer
	transfers []*transfer
	// hasFreeSlot says that a transfer has ended in this iteration of the event loop.
	hasFreeSlot bool
	// waiting lists the shards that had a gap in the last sweep, in order of priority.
	waiting    []*shard
	candidates gapFillCandidates
	// nextRequestAt paces all transfers together.
	nextRequestAt time.Duration
	// meanReplyBytes is a moving average, or 0. windowBytes is what one owner's replies may take together.
	meanReplyBytes, windowBytes int64
	// iterationBytes is what gapFillBytesPerSecond allows in an iteration of a saturated loop, and otherwise 0.
	iterationBytes int64
	iterationAt    time.Duration
	// repliedBytes is the part of each link's backlog that replies have added in this iteration.
	repliedBytes map[*peer.Link]int
}

func (b *gapFiller) getMaxIterationBytes() int64 { return repliesPerBacklog * b.Limits.TransferBytes }

// endIteration sizes the window of a saturated loop, whose round trips last as long as several iterations.
func (b *gapFiller) endIteration() {
	now := b.Executor.Now()
	elapsed := min(now-b.iterationAt, time.Second)
	b.iterationBytes, b.iterationAt = b.iterationBytes*7/8, now
	if b.IsSaturated != nil && b.IsSaturated() {
		allowedBytes := int64(elapsed * gapFillBytesPerSecond / time.Second)
		b.iterationBytes = max(b.iterationBytes, min(allowedBytes, b.getMaxIterationBytes()))
	}
	clear(b.repliedBytes)
}

// gapFillCandidates has the shards with a gap that a sweep has visited, in order of priority: first those
// whose owner's death would cost a download of streams, and then those that this process is to own.
type gapFillCandidates struct {
	// exposed is indexed by this process's follower slot.
	exposed                     [firstWitnessSlot][]*shard
	incoming, followed, learned []*shard
}

func (b *gapFiller) needsTransfer(s *shard) bool {
	return s.isFollowing && s.hasGap() && b.memory.canFillGap(s) && !b.isStopped
}

// hasCompleteFollower reports whether a follower has been a replica in every epoch since the checkpoint.
func (b *gapFiller) hasCompleteFollower(s *shard) bool {
	return slices.ContainsFunc(s.config.Replicas[1:], func(follower clustermap.Incarnation) bool {
		return follower != b.Self && !slices.ContainsFunc(b.current.Shards[s.id].Configs,
			func(config clustermap.Config) bool { return !config.HasReplica(follower) })
	})
}

func (b *gapFiller) visitShards(shards []*shard) {
	c := &b.candidates
	for _, s := range shards {
		if s.isFollowing && b.memory.retained.sizeBytes > 0 {
			b.memory.retained.dropUnneeded(s)
		}
		switch slot := slices.Index(s.config.Replicas[1:], b.Self); {
		case !b.needsTransfer(s):
			b.endTransfer(s)
		case slot >= 0 && !b.hasCompleteFollower(s):
			c.exposed[slot] = append(c.exposed[slot], s)
		case s.config.NextOwner == b.Self:
			c.incoming = append(c.incoming, s)
		case slot >= 0:
			c.followed = append(c.followed, s)
		default:
			c.learned = append(c.learned, s)
		}
	}
}

func (b *gapFiller) endSweep() {
	b.windowBytes = b.Limits.TransferBytes / repliesPerBacklog
	// All transfers share one rate, so the others wait. Those of a learner have three replicas elsewhere.
	switch c := &b.candidates; {
	case len(c.exposed[0])+len(c.exposed[1]) > 0:
		// A takeover needs only one whole copy, so the two followers start at opposite ends.
		slices.Reverse(c.exposed[1])
		b.waiting = slices.Concat(c.exposed[0], c.exposed[1], c.incoming)
		b.windowBytes = b.Limits.TransferBytes
	case len(c.incoming) > 0:
		b.waiting = slices.Concat(c.incoming, c.followed)
	default:
		b.waiting = slices.Concat(c.followed, c.learned)
	}
	b.beginTransfers()
}

func (b *gapFiller) beginTransfers() {
	if len(b.waiting) == 0 {
		return
	}
	maxCount := min(max(b.windowBytes/cmp.Or(b.meanReplyBytes, b.Limits.TransferBytes), 1), maxTransfersPerOwner)
	maxCount = max(maxCount, b.iterationBytes/max(b.meanReplyBytes, b.Limits.TransferBytes/maxTransfersPerOwner, 1))
	counts := map[clustermap.Incarnation]int64{}
	for _, t := range b.transfers {
		counts[t.shard.config.Owner()]++
	}
	for _, s := range b.waiting {
		if owner := s.config.Owner(); s.transfer == nil && b.needsTransfer(s) && counts[owner] < maxCount {
			counts[owner]++
			s.transfer = &transfer{shard: s, chain: shardlog.NewChain(s.log.Base())}
			b.transfers = append(b.transfers, s.transfer)
		}
	}
}

// advance sends the requests that are due, and returns the time of the next one if that is before limit.
func (b *gapFiller) advance(limit time.Duration) time.Duration {
	if b.hasFreeSlot {
		b.hasFreeSlot = false
		b.beginTransfers()
	}
	now := b.Executor.Now()
	for _, t := range b.transfers {
		if now >= max(t.requestAt, b.nextRequestAt) {
			s := t.shard
			request := protocol.Fetch{
				Header: s.getHeader(), Last: t.chain.Missing(), AfterIndex: s.checkpoint.Position.Index,
			}
			b.Peers.Get(s.config.Owner()).Send(wire.FrameGapFill, request.AppendTo)
			t.requestAt = now + recovery.FetchTimeout
		}
		limit = min(limit, max(t.requestAt, b.nextRequestAt))
	}
	return limit
}

// getReplyBytes returns the size of a reply, and so what a transfer moves in one round trip.
func (b *gapFiller) getReplyBytes(s *shard) int64 {
	hasWholeLog := func(r *recipient) bool { return r.isReachable() && r.countGapBytes() == 0 }
	if s.owner != nil && !slices.ContainsFunc(s.owner.recipients[:firstWitnessSlot], hasWholeLog) {
		return b.Limits.TransferBytes
	}
	return b.Limits.TransferBytes/repliesPerBacklog + 1
}

// handleRequest sends no entries while appends fill the link, or while shards that await indexing are unavailable.
func (b *gapFiller) handleRequest(s *shard, from *peer.Link, request *protocol.Fetch) {
	reply := protocol.Fetch{Header: s.getHeader(), Last: request.Last, AfterIndex: request.AfterIndex}
	if !from.IsConnected() {
		return
	}
	maxBytes, backlogBytes := b.getReplyBytes(s), from.Backlog()
	hasCapacity := int64(backlogBytes-b.repliedBytes[from]) < maxBytes && int64(backlogBytes) < b.getMaxIterationBytes()
	if hasCapacity && len(b.indexer.owners) == 0 {
		reply.Fragment = s.log.FindFragment(request.Last, request.AfterIndex, maxBytes)
		if sizeBytes := countWireBytes(&s.log, reply.Fragment); int64(sizeBytes) > b.queue.getLinkShare() &&
			!b.queue.hasCapacity(int64(sizeBytes)) {
			reply.Fragment = record.Fragment{}
		}
		b.Stats.GapFillBytes += countWireBytes(&s.log, reply.Fragment)
	}
	from.Send(wire.FrameGapFillReply, reply.AppendTo)
	b.repliedBytes[from] += from.Backlog() - backlogBytes
}

func (b *gapFiller) handleReply(s *shard, reply *protocol.Fetch) {
	t, now := s.transfer, b.Executor.Now()
	if t == nil || reply.Last != t.chain.Missing() {
		return
	}
	if !b.memory.canFillGap(s) {
		// Earlier replies of this iteration have taken the free memory.
		b.endTransfer(s)
		return
	}
	shardlog.DetachEntries(reply.Fragment.Entries)
	if !t.chain.MaybePrepend(reply.Fragment) && t.chain.Missing().Index > s.checkpoint.Position.Index {
		t.requestAt = now + protocol.ResendInterval
		return
	}
	sizeBytes := shardlog.CountEntryBytes(reply.Fragment.Entries)
	t.sizeBytes, t.requestAt = t.sizeBytes+sizeBytes, now
	b.meanReplyBytes = ((maxTransfersPerOwner-1)*cmp.Or(b.meanReplyBytes, sizeBytes) + sizeBytes) / maxTransfersPerOwner
	b.memory.freeBytes -= sizeBytes
	t.sizeBytes += b.memory.retained.maybeExtend(s.id, &t.chain)
	// The time since the last request counts toward this reply's share, but an idle period does not.
	duration := time.Duration(sizeBytes) * time.Second / gapFillBytesPerSecond
	b.nextRequestAt = max(b.nextRequestAt+duration, now)
	if t.chain.Missing().Index <= s.checkpoint.Position.Index || t.chain.End() != s.log.Base() {
		b.endTransfer(s)
		b.hasFreeSlot = true
	}
}

// endTransfer adds what the shard's transfer has fetched to the log, unless the log has moved on.
func (b *gapFiller) endTransfer(s *shard) {
	t := s.transfer
	if t == nil {
		return
	}
	if t.chain.End() == s.log.Base() {
		s.log.Prepend(t.chain.GetFragment())
		b.memory.trimLog(s, s.checkpoint.Position.Index)
		s.isEvicted = s.isEvicted && s.hasGap()
	}
	s.transfer, b.transfers = nil, slices.DeleteFunc(b.transfers, func(other *transfer) bool { return other == t })
}
