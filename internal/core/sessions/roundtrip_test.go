package sessions_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// measureServedPercent sends a saturated node 100 calls a millisecond from 50 clients, whose grants take 20 ms to
// have an effect.
func measureServedPercent(idleRoundTrip time.Duration, creditFactor float64) int {
	const clientCount, callsPerMs, grantDelay, duration = 50, 2, 20 * time.Millisecond, 3 * time.Second
	var now time.Duration
	table := sessions.NewTable(sessions.Config{
		GetNow: func() time.Duration { return now }, GetCreditFactor: func() float64 { return creditFactor },
		GetRoundTrip: func() time.Duration { return idleRoundTrip }, IsSaturated: func() bool { return true },
	})
	table.SetRoutes(newRoutes(1, 0, 0), true)
	// This one keeps the iterations large, and so the pool small.
	bulk := table.Open(new(wiretest.Recorder), 0)
	type client struct {
		wiretest.Recorder
		session         *sessions.Session
		limit, sentCost uint64
		// grants is keyed by the time of their effect.
		grants map[time.Duration]uint64
	}
	clients, servedCount := make([]client, clientCount), 0
	for index := range clients {
		c := &clients[index]
		c.session, c.grants = table.Open(&c.Recorder, 1), map[time.Duration]uint64{}
	}
	for ; now < 2*duration; now += time.Millisecond {
		for index := range clients {
			c := &clients[index]
			for _, frame := range c.TakeFrames() {
				if frame.Type == wire.FrameCredit {
					c.grants[now+grantDelay], _ = wire.ParseNumberFrame(frame.Payload)
				}
			}
			if limit, isGranted := c.grants[now]; isGranted {
				c.limit = limit
			}
			for count := 0; count < callsPerMs && c.sentCost < c.limit; count++ {
				c.session.RecordFrame(wire.FrameQuery, 0)
				if c.sentCost += wire.CallCostBytes; now >= duration {
					servedCount++
				}
			}
		}
		bulk.RecordFrame(wire.FrameWrite, 256<<10)
		table.Advance()
	}
	return 100 * servedCount / (clientCount * callsPerMs * int(duration.Milliseconds()))
}

func TestWindowsCoverTheRoundTripOfALoadedNetwork(t *testing.T) {
	for name, test := range map[string]struct {
		idleRoundTrip          time.Duration
		creditFactor           float64
		minPercent, maxPercent int
	}{
		"a slow network":                    {2 * time.Millisecond, 1, 99, 100},
		"a fast one, with calls in sockets": {20 * time.Microsecond, 1, 0, 50},
		"a backlog in the admission queue":  {2 * time.Millisecond, 0.99, 0, 50},
	} {
		percent := measureServedPercent(test.idleRoundTrip, test.creditFactor)
		if percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: %d%% of the calls are served, expected %d to %d",
				name, percent, test.minPercent, test.maxPercent)
		}
	}
}
