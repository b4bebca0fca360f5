package node

import (
	"context"
	"time"
)

// withStopDeadline returns a context that ends timeout after ctx, whose end begins a clean stop.
func withStopDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	stopContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopWatching := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(timeout):
			cancel()
		case <-stopContext.Done():
		}
	})
	return stopContext, func() {
		stopWatching()
		cancel()
	}
}
