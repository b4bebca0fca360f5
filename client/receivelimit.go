package client

import (
	"context"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// receiveTurnTimeout is how long an incomplete reply counts against Options.MaxReceiveBytes. It bounds the delay
// that a node which stops in the middle of one causes for the replies of other nodes.
const receiveTurnTimeout = 250 * time.Millisecond

// reserveReply asks only for what an earlier attempt, or the header of this reply, has not reserved.
func (k *call) reserveReply(sizeBytes int) bool {
	// The encoding of the largest page must not exceed a budget of that size.
	sizeBytes = min(sizeBytes, record.MaxPageBytes)
	if sizeBytes > k.reservedBytes && !k.reserve(sizeBytes-k.reservedBytes) {
		return false
	}
	k.reservedBytes = max(k.reservedBytes, sizeBytes)
	return true
}

// admitLargeFrame decides, before any allocation, whether the frame that begins with head is collected or skipped.
// A caller that reserves memory does so now, and any other frame waits for a turn.
func (c *connection) admitLargeFrame(head []byte, frameBytes int) (isAdmitted bool) {
	client := c.link.client
	client.lock()
	answered := c.link.FindAnsweredCall(head)
	if answered == nil || answered.DriverState == nil || answered.DriverState.(*call).reserve == nil {
		client.unlock()
		c.endReceiveTurn = client.waitForReceiveTurn(frameBytes)
		return true
	}
	defer client.unlock()
	if answered.DriverState.(*call).reserveReply(frameBytes) {
		return true
	}
	client.dispatcher.Cancel(answered, ErrNotReserved)
	return false
}

// waitForReceiveTurn blocks until a reply of frameBytes may be collected. endTurn may be called repeatedly.
func (c *Client) waitForReceiveTurn(frameBytes int) (endTurn func()) {
	if c.options.MaxReceiveBytes == 0 {
		return func() {}
	}
	sizeBytes := int64(min(frameBytes, c.options.MaxReceiveBytes))
	_ = c.receiveBudget.Acquire(context.Background(), sizeBytes) // Every holder's turn times out.
	release := sync.OnceFunc(func() { c.receiveBudget.Release(sizeBytes) })
	timer := time.AfterFunc(receiveTurnTimeout, release)
	return func() {
		timer.Stop()
		release()
	}
}
