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

// fetchQueue has the recoveries that fetch from source, and those that wait to. One iteration of the event loop can
// admit tens of thousands, so only prune visits the running ones.
type fetchQueue struct {
	source        *peer.Link
	transferBytes int64
	// running includes the fetches that have ended since prune. runningCount and runningBytes do not.
	running      []*runningFetch
	runningCount int
	runningBytes int64
	waiting      []*Recovery
	// The replies of source have had fetchedCount entries with fetchedBytes. entryBytes is their mean at the last
	// prune, or 0.
	fetchedCount, fetchedBytes, entryBytes int64
}

// runningFetch is one request, with the estimated size of its reply. It has ended unless it is its recovery's fetch.
type runningFetch struct {
	recovery              *Recovery
	queue                 *fetchQueue
	entryCount, sizeBytes int64
}

func (q *fetchQueue) hasCapacity() bool {
	return q.runningCount < FetchWindowCount || q.entryBytes > 0 && q.runningBytes < FetchWindowCount*q.transferBytes
}

func (q *fetchQueue) charge(fetch *runningFetch) {
	fetch.sizeBytes = min(fetch.entryCount*q.entryBytes, GetReplyBytes(q.transferBytes, 0))
	q.runningCount++
	q.runningBytes += fetch.sizeBytes
}

// endFetch frees the capacity of the recovery's fetch, if it has one.
func (r *Recovery) endFetch() {
	if fetch := r.fetch; fetch != nil {
		fetch.queue.runningCount--
		fetch.queue.runningBytes -= fetch.sizeBytes
		r.fetch = nil
	}
}

// prune drops the fetches that have ended or timed out, or whose recovery has moved on. It estimates the others again.
func (q *fetchQueue) prune() {
	q.running = slices.DeleteFunc(q.running, func(fetch *runningFetch) bool {
		r := fetch.recovery
		if r.fetch == fetch && (r.phase != phaseAssembling || r.assembly.source != q.source ||
			r.getNow()-r.assembly.fetchedAt >= FetchTimeout) {
			r.endFetch()
		}
		return r.fetch != fetch
	})
	q.runningCount, q.runningBytes, q.entryBytes = 0, 0, q.fetchedBytes/max(q.fetchedCount, 1)
	for _, fetch := range q.running {
		q.charge(fetch)
	}
}

func (m *Manager) findOrAddFetchQueue(source *peer.Link) *fetchQueue {
	index := slices.IndexFunc(m.fetchQueues, func(queue *fetchQueue) bool { return queue.source == source })
	if index < 0 {
		index = len(m.fetchQueues)
		m.fetchQueues = append(m.fetchQueues, &fetchQueue{source: source, transferBytes: m.config.TransferBytes})
	}
	return m.fetchQueues[index]
}

// admitFetch reports whether r may ask source for entryCount entries now. If not, r is advanced when there is capacity.
func (m *Manager) admitFetch(r *Recovery, source *peer.Link, entryCount int64) bool {
	r.endFetch()
	queue := m.findOrAddFetchQueue(source)
	if queue.hasCapacity() {
		r.fetch = &runningFetch{recovery: r, queue: queue, entryCount: entryCount}
		queue.running = append(queue.running, r.fetch)
		queue.charge(r.fetch)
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
		queue.prune()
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
