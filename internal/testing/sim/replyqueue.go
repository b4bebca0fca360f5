package sim

import "time"

// These repeat the limits of package transport.
const (
	orderedReplyBytes = 192 << 10
	largeReplyBytes   = 4 << 10
	pauseBacklogBytes = 4 << 20
)

// replyTurnBytes is what a connection sends before the process's next one does.
const replyTurnBytes = 16 << 10

// replyQueue has the replies that wait for ClientTraffic.BytesPerSecond. As in package transport, small
// replies pass the large ones beyond orderedReplyBytes.
type replyQueue struct {
	ordered, postponed      [][]byte
	orderedBytes, sizeBytes int
	isSending               bool
}

func (q *replyQueue) push(frames []byte) {
	q.sizeBytes += len(frames)
	if len(frames) >= largeReplyBytes && q.orderedBytes >= orderedReplyBytes {
		q.postponed = append(q.postponed, frames)
		return
	}
	q.ordered, q.orderedBytes = append(q.ordered, frames), q.orderedBytes+len(frames)
}

func (q *replyQueue) takeTurn() (data []byte) {
	for len(q.ordered) > 0 && len(data) < replyTurnBytes {
		data, q.ordered = append(data, q.ordered[0]...), q.ordered[1:]
	}
	q.orderedBytes, q.sizeBytes = q.orderedBytes-len(data), q.sizeBytes-len(data)
	for len(q.postponed) > 0 && q.orderedBytes < orderedReplyBytes {
		q.orderedBytes += len(q.postponed[0])
		q.ordered, q.postponed = append(q.ordered, q.postponed[0]), q.postponed[1:]
	}
	return data
}

// sendQueuedReplies takes turns with the process's other connections until the queue is empty.
func (cc *clientConnection) sendQueuedReplies() {
	c, p, data := cc.client.cluster, cc.process, cc.unsent.takeTurn()
	cc.unsent.isSending = data != nil
	if data == nil {
		return
	}
	duration := time.Duration(len(data)) * time.Second / time.Duration(c.ClientTraffic.BytesPerSecond)
	p.sendingUntil = max(p.sendingUntil, c.now) + duration
	c.After(p.sendingUntil-c.now, func() {
		cc.replies.send(data)
		cc.sendQueuedReplies()
	})
}
