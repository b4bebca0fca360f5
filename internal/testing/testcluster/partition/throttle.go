package partition

import (
	"context"
	"io"
	"sync"

	"golang.org/x/time/rate"
)

// chunkBytes is the most that a slow link delivers at once, about one Ethernet packet.
const chunkBytes = 1400

// throttle limits the bandwidth of the links that isSlow selects.
type throttle struct {
	isSlow         Rule
	bytesPerSecond float64
	// limiters maps a (from, to) pair to the limiter that its connections share, so that a new
	// connection gains no bandwidth.
	limiters sync.Map
	lifetime context.Context
	cancel   context.CancelFunc
}

// SetThrottle limits each direction of the selected links to bytesPerSecond, and replaces any earlier
// limit. Nil removes it. The excess queues in the sockets and then in the sender.
func (n *Network) SetThrottle(isSlow Rule, bytesPerSecond float64) {
	var next *throttle
	if isSlow != nil {
		next = &throttle{isSlow: isSlow, bytesPerSecond: bytesPerSecond}
		next.lifetime, next.cancel = context.WithCancel(n.lifetime)
	}
	if previous := n.throttle.Swap(next); previous != nil {
		previous.cancel()
	}
}

// waitForBandwidth returns early if the throttle is replaced or the network closes.
func (t *throttle) waitForBandwidth(from, to, byteCount int) {
	limiter, _ := t.limiters.LoadOrStore([2]int{from, to}, rate.NewLimiter(rate.Limit(t.bytesPerSecond), chunkBytes))
	_ = limiter.(*rate.Limiter).WaitN(t.lifetime, byteCount)
}

func (l link) writeThrottled(destination io.Writer, data []byte) error {
	for len(data) > 0 {
		byteCount := len(data)
		if t := l.network.throttle.Load(); t != nil {
			if from, to := l.getParties(); t.isSlow(from, to) {
				byteCount = min(byteCount, chunkBytes)
				t.waitForBandwidth(from, to, byteCount)
			}
		}
		if _, err := destination.Write(data[:byteCount]); err != nil {
			return err
		}
		data = data[byteCount:]
	}
	return nil
}
