package recovery

import (
	"slices"

	"github.com/wuhollow/qshard/internal/core/peer"
)

// MaxFetchCount bounds the fetches that await one peer. The peer encodes each reply at once, so those
// of a thousand recoveries would stall its event loop and fill its link until it is suspected.
const MaxFetchCount = 32

// fetchQueue has the recoveries that fetch from source, and those that wait to.
type fetchQueue struct {
	source           *peer.Link
	running, waiting []*Recovery
}

// hasRoom first drops the fetches that were answered, have timed out, or whose recovery has moved on.
func (q *fetchQueue) hasRoom() bool {
	q.running = slices.DeleteFunc(q.running, func(r *Recovery) bool {
		return r.phase != phaseAssembling || r.assembly.source != q.source ||
			r.getNow()-r.assembly.fetchedAt >= FetchTimeout
	})
	return len(q.running) < MaxFetchCount
}

// admitFetch reports whether r may send a fetch to source now. If not, r is advanced when there is room.
func (m *Manager) admitFetch(r *Recovery, source *peer.Link) bool {
	index := slices.IndexFunc(m.fetchQueues, func(queue *fetchQueue) bool { return queue.source == source })
	if index < 0 {
		index, m.fetchQueues = len(m.fetchQueues), append(m.fetchQueues, &fetchQueue{source: source})
	}
	queue := m.fetchQueues[index]
	if queue.hasRoom() {
		queue.running = append(queue.running, r)
		return true
	}
	if r.awaitedQueue != queue {
		r.awaitedQueue, queue.waiting = queue, append(queue.waiting, r)
	}
	return false
}

// HasWaitingFetches reports whether recoveries wait for their turn to fetch from a peer.
func (m *Manager) HasWaitingFetches() bool {
	return slices.ContainsFunc(m.fetchQueues, func(queue *fetchQueue) bool { return len(queue.waiting) > 0 })
}

func (m *Manager) startWaitingFetches() {
	for _, queue := range m.fetchQueues {
		for queue.hasRoom() && len(queue.waiting) > 0 {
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
