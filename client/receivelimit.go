package client

import (
	"context"
	"sync"
	"time"
)

// receiveTurnTimeout is how long an incomplete reply counts against Options.MaxReceiveBytes. It bounds the delay
// that a node which stops in the middle of one causes for the replies of other nodes.
const receiveTurnTimeout = 250 * time.Millisecond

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
