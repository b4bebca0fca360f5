package replica

import (
	"slices"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// sendQueue holds the large messages that would take the send buffers of all links beyond Limits.SendBytes. They are
// encoded only at their turn, so they hold no memory. Other messages are bounded by each link's Limits.TransferBytes.
// See journal/peer-buffers-not-reserved.md.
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

// hasRoom admits a message of any size while half of the limit is free.
func (q *sendQueue) hasRoom(sizeBytes int64) bool {
	return q.Limits.SendBytes == 0 ||
		q.Peers.CountBacklogBytes()+min(sizeBytes, q.Limits.SendBytes/2) <= q.Limits.SendBytes
}

// getNextEntryBytes returns the size of the entry with which the next message begins.
func (r *recipient) getNextEntryBytes() int64 {
	o := r.owner
	if r.sentIndex >= o.log.End().Index || r.isWitness() && r.sentIndex >= r.hedgedIndex {
		return 0
	}
	return o.log.CountBytes(r.sentIndex, r.sentIndex+1)
}

// sendOrEnqueue sends the next message of r, or queues r until there is room for it.
func (q *sendQueue) sendOrEnqueue(r *recipient) (isQueued bool) {
	o, largeBytes := r.owner, q.Limits.TransferBytes/2
	// The first test spares nearly all messages a look at the entry.
	if o.log.CountBytesAfter(min(r.sentIndex, o.log.End().Index)) <= largeBytes || r.getNextEntryBytes() <= largeBytes ||
		len(q.waiting) == 0 && q.hasRoom(r.getNextEntryBytes()) {
		r.sendMessage()
		return false
	}
	r.isBlocked, q.waiting = true, append(q.waiting, waitingMessage{recipient: r})
	return true
}

// handleFetch replaces an earlier fetch of the shard that still waits.
func (q *sendQueue) handleFetch(s *shard, from *peer.Link, message *protocol.Fetch) {
	wasWaiting := s.fetch != nil
	s.fetch = &waitingFetch{protocol.Fetch{Header: s.getHeader(), Last: message.Last, AfterIndex: message.AfterIndex}, from}
	if wasWaiting {
		return
	}
	if len(q.waiting) == 0 {
		if isDone, _ := q.maybeReply(s); isDone {
			return
		}
	}
	q.waiting = append(q.waiting, waitingMessage{shard: s})
}

// maybeReply leaves half of the limit to the other links, because this one may be slow.
func (q *sendQueue) maybeReply(s *shard) (isDone, lacksRoom bool) {
	fetch := s.fetch
	if fetch.Epoch == s.config.Epoch && fetch.from.IsConnected() {
		backlogBytes := int64(fetch.from.Backlog())
		if q.Limits.SendBytes > 0 && backlogBytes > q.Limits.SendBytes/2 {
			return false, false
		}
		if maxBytes := recovery.GetReplyBytes(q.Limits.TransferBytes, backlogBytes); maxBytes > 0 {
			reply := fetch.Fetch
			reply.Fragment = s.FindFragment(reply.Last, reply.AfterIndex, maxBytes)
			if !q.hasRoom(shardlog.CountEntryBytes(reply.Fragment.Entries)) {
				return false, true
			}
			fetch.from.Send(wire.FrameFetchReply, reply.AppendTo)
		}
	}
	s.fetch = nil
	return true, false
}

// serveWaiting sends the waiting messages up to the first that has no room. It passes those whose own link is full.
func (t *transmitter) serveWaiting() {
	q, lacksRoom := &t.queue, false
	q.waiting = slices.DeleteFunc(q.waiting, func(message waitingMessage) (isDone bool) {
		switch r := message.recipient; {
		case lacksRoom:
			return false
		case r == nil:
			isDone, lacksRoom = q.maybeReply(message.shard)
			return isDone
		case !r.isCurrent() || !r.hasUnsent():
		case t.isFull(r.channel):
			return false
		case !q.hasRoom(r.getNextEntryBytes()):
			lacksRoom = true
			return false
		default:
			r.sendMessage()
			t.markDirty(r.owner)
		}
		message.recipient.isBlocked = false
		return true
	})
}
