package replica

import (
	"slices"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// sendQueue holds the large messages that would take the send buffers of all links beyond Limits.SendBytes. They are
// encoded only at their turn, so they hold no memory. Other messages are bounded by each link's Limits.TransferBytes.
// See journal/bugs/peer-buffers-not-reserved.md.
type sendQueue struct {
	*environment
	// waiting is in the order of arrival.
	waiting []waitingMessage
}

// waitingMessage is the next message to a recipient, or else the reply to the fetch of a shard.
type waitingMessage struct {
	recipient *recipient
	shard     *shard
}

// waitingFetch is a fetch and its sender.
type waitingFetch struct {
	protocol.Fetch
	from *peer.Link
}

// getLinkShare returns the backlog that each link may have whatever the others hold.
func (q *sendQueue) getLinkShare() int64 { return q.Limits.TransferBytes / 2 }

// hasCapacity counts a link or a message as at most half of the limit, so that one slow link blocks no other.
func (q *sendQueue) hasCapacity(sizeBytes int64) bool {
	halfBytes := q.Limits.SendBytes / 2
	return halfBytes == 0 ||
		q.Peers.CountBacklogBytes(q.getLinkShare(), halfBytes)+min(sizeBytes, halfBytes) <= q.Limits.SendBytes
}

// getNextEntryBytes returns the size of the entry with which the next message begins.
func (r *recipient) getNextEntryBytes() int64 {
	o := r.owner
	if r.sentIndex >= o.log.End().Index || r.isWitness() && r.sentIndex >= r.hedgedIndex {
		return 0
	}
	return o.log.CountBytes(r.sentIndex, r.sentIndex+1)
}

// sendOrEnqueue sends the next message of r, or queues r until there is capacity for it.
func (q *sendQueue) sendOrEnqueue(r *recipient) (isQueued bool) {
	o, largeBytes := r.owner, q.getLinkShare()
	// The first test spares nearly all messages a look at the entry.
	if o.log.CountBytesAfter(min(r.sentIndex, o.log.End().Index)) <= largeBytes ||
		r.getNextEntryBytes() <= largeBytes || len(q.waiting) == 0 && q.hasCapacity(r.getNextEntryBytes()) {
		r.sendMessage()
		return false
	}
	r.isBlocked, q.waiting = true, append(q.waiting, waitingMessage{recipient: r})
	return true
}

// handleFetch replaces an earlier fetch of the shard that still waits.
func (q *sendQueue) handleFetch(s *shard, from *peer.Link, message *protocol.Fetch) {
	wasWaiting := s.fetch != nil
	reply := protocol.Fetch{Header: s.getHeader(), Last: message.Last, AfterIndex: message.AfterIndex}
	s.fetch = &waitingFetch{reply, from}
	if !wasWaiting && !q.maybeReply(s) {
		q.waiting = append(q.waiting, waitingMessage{shard: s})
	}
}

// maybeReply precedes appends, and needs no capacity beyond the link's share, because the shard is unavailable
// meanwhile.
func (q *sendQueue) maybeReply(s *shard) (isDone bool) {
	if fetch := s.fetch; fetch.Epoch == s.config.Epoch && fetch.from.IsConnected() {
		backlogBytes := int64(fetch.from.Backlog())
		maxBytes := recovery.GetReplyBytes(q.Limits.TransferBytes, backlogBytes)
		if q.Limits.SendBytes > 0 && (backlogBytes > q.Limits.SendBytes/2 || !q.hasCapacity(maxBytes)) {
			if backlogBytes > q.getLinkShare() {
				return false
			}
			maxBytes = q.getLinkShare()
		}
		if maxBytes > 0 {
			fetch.Fragment = s.FindFragment(fetch.Last, fetch.AfterIndex, maxBytes)
			fetch.from.Send(wire.FrameFetchReply, fetch.AppendTo)
		}
	}
	s.fetch = nil
	return true
}

// serveWaiting sends entries up to the first that has no capacity. It passes those whose own link is full.
func (t *transmitter) serveWaiting() {
	q, isQueueFull := &t.queue, false
	q.waiting = slices.DeleteFunc(q.waiting, func(message waitingMessage) (isDone bool) {
		switch r := message.recipient; {
		case r == nil:
			return q.maybeReply(message.shard)
		case !r.isCurrent() || !r.hasUnsent():
		case isQueueFull, t.isFull(r.channel):
			return false
		case !q.hasCapacity(r.getNextEntryBytes()):
			isQueueFull = true
			return false
		default:
			r.sendMessage()
			t.markDirty(r.owner)
		}
		message.recipient.isBlocked = false
		return true
	})
}
