package client

import (
	"context"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/change"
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
// A caller that reserves memory does so now, and any other frame waits for a turn, unless its call has been given up.
func (c *connection) admitLargeFrame(head []byte, frameBytes int) (isAdmitted bool) {
	client := c.link.client
	client.lock()
	answered := c.link.FindAnsweredCall(head)
	var k *call
	if answered != nil {
		k, _ = answered.DriverState.(*call)
	}
	// Without a limit, the checksum of the whole frame is worth more than its memory.
	if client.options.MaxReceiveBytes > 0 && answered == nil && dispatch.HasReplyHeader(head) {
		client.unlock()
		return false
	}
	needsTurn := k == nil || k.reserve == nil
	if isAdmitted = k == nil || k.admitReply(frameBytes); !isAdmitted {
		client.dispatcher.Cancel(answered, ErrNotReserved)
	}
	client.unlock()
	if isAdmitted && needsTurn {
		c.endReceiveTurn = client.waitForReceiveTurn(frameBytes)
	}
	return isAdmitted
}

func (k *call) admitReply(frameBytes int) bool {
	if k.reserve != nil {
		return k.reserveReply(frameBytes)
	}
	return k.admitLargeReply == nil || frameBytes <= change.LargeReplyBytes || k.admitLargeReply()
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
