package transport

// Replies may reach a client in any order. On a congested connection the large ones wait apart, so that
// acknowledgements pass all but maxUnsentBytes in the kernel and one batch.
const (
	maxUnsentBytes      = 128 << 10
	largeReplyBytes     = 4 << 10
	postponedBatchBytes = 64 << 10
)

// postponedReplies is a queue of batches of whole frames.
type postponedReplies struct {
	batches   [][]byte
	sizeBytes int
}

// maybePostpone takes the argument of Commit, and returns it without its new frames if they must wait.
func (c *Connection) maybePostpone(buffer []byte) []byte {
	frames, p := buffer[len(c.output):], &c.postponed
	if !c.isClient || !c.isCongested || len(frames) < largeReplyBytes {
		return buffer
	}
	if len(p.batches) == 0 || len(p.batches[len(p.batches)-1]) >= postponedBatchBytes {
		p.batches = append(p.batches, make([]byte, 0, postponedBatchBytes+len(frames)))
	}
	last := &p.batches[len(p.batches)-1]
	*last, p.sizeBytes = append(*last, frames...), p.sizeBytes+len(frames)
	return buffer[:len(c.output)]
}

// popBatch returns nil if the queue is empty.
func (p *postponedReplies) popBatch() (batch []byte) {
	if len(p.batches) > 0 {
		batch, p.batches[0] = p.batches[0], nil
		p.batches, p.sizeBytes = p.batches[1:], p.sizeBytes-len(batch)
	}
	return batch
}
