package dispatch

import (
	"testing"
	"time"
)

func TestOnlyHighCallRateIsBatched(t *testing.T) {
	const callCount = 400
	for callsPerSecond, isBatched := range map[time.Duration]bool{4000: false, 40_000: true} {
		m, heldCount := newModel(t), 0
		// No call is answered, as if all waited for the bucket.
		for range callCount {
			m.SetTime(m.now + time.Second/callsPerSecond)
			m.submitWrites(1, newAccounts, false, new(outcomes))
			if m.link.TakeOutput(nil, false) == nil {
				heldCount++
			}
		}
		if isBatched && heldCount < callCount*3/4 || !isBatched && heldCount > 0 {
			t.Errorf("%d of %d calls were held at %d calls/s", heldCount, callCount, callsPerSecond)
		}
	}
}

func TestIdleLinkKeepsOnlySmallSpareBuffer(t *testing.T) {
	for spareBytes, expectedBytes := range map[int]int{MaxIdleBufferBytes: MaxIdleBufferBytes, 4 << 20: 0} {
		link := Link{stream: stream{output: []byte("frame")}}
		link.TakeOutput(make([]byte, spareBytes), true)
		if link.TakeOutput(nil, true) != nil || cap(link.output) != expectedBytes {
			t.Errorf("the idle link keeps %d of %d bytes, expected %d", cap(link.output), spareBytes, expectedBytes)
		}
	}
}
