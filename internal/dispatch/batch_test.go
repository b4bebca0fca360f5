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
