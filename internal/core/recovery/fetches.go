package recovery

import (
	"slices"

	"github.com/wuhollow/qshard/internal/core/peer"
)

// FetchWindowCount bounds the fetches that await one peer, unless their replies are expected to fit in as many times
// Config.TransferBytes. The peer encodes each reply at once, so those of a thousand recoveries could stall its event
// loop and fill its link until it is suspected. But a round trip between saturated nodes takes half a second, so
// short logs must share one. See journal/decisions/saturated-failovers.md.
const FetchWindowCount = 32

// GetReplyBytes returns the size of the reply to a fetch on a link with backlogBytes. One long log can take an eighth
// of the window. The result is 0 if the requester has far underestimated its replies, and must repeat the fetch.
func GetReplyBytes(transferBytes, backlogBytes int64) int64 {
	windowBytes := FetchWindowCount * transferBytes
	if backlogBytes > windowBytes*5/4 {
		return 0
	}
	return max(windowBytes/8-backlogBytes, transferBytes)
}

// fetchQueue has the recoveries that fetch from source, and those that wait to.
type fetchQueue struct {
	source           *peer.Link
	transferBytes    int64
	running, waiting []*Recovery
	// The replies of source have had fetchedCount entries with fetchedBytes.
	fetchedCount, fetchedBytes int64
}

// hasCapacity first drops the fetches that were answered, have timed out, or whose recovery has moved on.
func (q *fetchQueue) hasCapacity() bool {
	q.running = slices.DeleteFunc(q.running, func(r *Recovery) bool {
		return r.phase != phaseAssembling || r.assembly.source != q.source ||
			r.getNow()-r.assembly.fetchedAt >= FetchTimeout
	})
	return len(q.running) < FetchWindowCount ||
		q.fetchedCount > 0 && q.estimateRunningBytes() < FetchWindowCount*q.transferBytes
}

func (q *fetchQueue) estimateRunningBytes() (sizeBytes int64) {
	entryBytes, maxReplyBytes := q.fetchedBytes/q.fetchedCount, GetReplyBytes(q.transferBytes, 0)
	for _, r := range q.running {
		sizeBytes += min(r.assembly.requestedCount*entryBytes, maxReplyBytes)
	}
	return sizeBytes
}

func (m *Manager) findOrAddFetchQueue(source *peer.Link) *fetchQueue {
	index := slices.IndexFunc(m.fetchQueues, func(queue *fetchQueue) bool { return queue.source == source })
	if index < 0 {
		index = len(m.fetchQueues)
		m.fetchQueues = append(m.fetchQueues, &fetchQueue{source: source, transferBytes: m.config.TransferBytes})
	}
	return m.fetchQueues[index]
}

// admitFetch reports whether r may send a fetch to source now. If not, r is advanced when there is capacity.
func (m *Manager) admitFetch(r *Recovery, source *peer.Link) bool {
	queue := m.findOrAddFetchQueue(source)
	if queue.hasCapacity() {
		queue.running = append(queue.running, r)
		return true
	}
	if r.awaitedQueue != queue {
		r.awaitedQueue, queue.waiting = queue, append(queue.waiting, r)
	}
	return false
}

func (m *Manager) recordFetchReply(source *peer.Link, entryCount int, sizeBytes int64) {
	queue := m.findOrAddFetchQueue(source)
	queue.fetchedCount += int64(entryCount)
	queue.fetchedBytes += sizeBytes
}

// HasWaitingFetches reports whether recoveries wait for their turn to fetch from a peer.
func (m *Manager) HasWaitingFetches() bool {
	return slices.ContainsFunc(m.fetchQueues, func(queue *fetchQueue) bool { return len(queue.waiting) > 0 })
}

func (m *Manager) startWaitingFetches() {
	for _, queue := range m.fetchQueues {
		for queue.hasCapacity() && len(queue.waiting) > 0 {
			r := queue.waiting[0]
			queue.waiting = queue.waiting[1:]
			if r.awaitedQueue == queue {
				r.awaitedQueue = nil
				r.Advance()
			}
		}
	}
	m.fetchQueues = slices.DeleteFunc(m.fetchQueues, func(queue *fetchQueue) bool {
		return len(queue.running)+len(queue.waiting) == 0
	})
}
