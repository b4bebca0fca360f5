package transport

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// Replies may reach a client in any order. On a connection that is behind, the large ones wait apart, so that
// acknowledgements pass all but two batches of maxUnsentBytes: the one in the kernel, and the one that refills it.
// Small replies pass a batch only until they have had as many bytes as it has, so both kinds share a full link.
const (
	maxUnsentBytes  = 96 << 10
	largeReplyBytes = 4 << 10
)

// postponedReplies is a queue of batches of whole frames.
type postponedReplies struct {
	batches   [][]byte
	sizeBytes int
	// passedBytes of other replies have passed the first batch.
	passedBytes int
}

// maybePostpone takes the argument of Commit, and returns it without its new frames if they must wait.
func (c *Connection) maybePostpone(buffer []byte) []byte {
	frames, p := buffer[len(c.output):], &c.postponed
	isBehind := c.isCongested || len(c.output) >= maxUnsentBytes
	if !c.isClient || !isBehind || len(frames) < largeReplyBytes || isTimelinesFrame(frames) {
		if len(p.batches) > 0 {
			p.passedBytes += len(frames)
			if p.passedBytes >= len(p.batches[0]) {
				batch := p.popBatch()
				buffer = append(buffer, batch...)
				c.loop.recycleBuffer(batch)
			}
		}
		return buffer
	}
	if len(p.batches) == 0 || len(p.batches[len(p.batches)-1]) >= maxUnsentBytes {
		p.batches = append(p.batches, c.loop.takeBatchBuffer(maxUnsentBytes+len(frames)))
	}
	last := &p.batches[len(p.batches)-1]
	*last, p.sizeBytes = append(*last, frames...), p.sizeBytes+len(frames)
	return buffer[:len(c.output)]
}

// isTimelinesFrame recognizes the one frame that no later reply may pass, since it gives their positions a meaning.
func isTimelinesFrame(frames []byte) bool {
	return wire.FrameType(frames[wire.HeaderBytes-1]) == wire.FrameTimelines
}

// takeBatchBuffer reuses no buffer of over twice sizeBytes, since only a batch's length counts as held memory.
func (l *Loop) takeBatchBuffer(sizeBytes int) []byte {
	buffer := l.takeFreeBuffer()
	if cap(buffer) > 2*sizeBytes {
		buffer = nil
	}
	return slices.Grow(buffer, sizeBytes)
}

// popBatch returns nil if the queue is empty.
func (p *postponedReplies) popBatch() (batch []byte) {
	if len(p.batches) > 0 {
		batch, p.batches[0] = p.batches[0], nil
		p.batches, p.sizeBytes, p.passedBytes = p.batches[1:], p.sizeBytes-len(batch), 0
	}
	return batch
}
