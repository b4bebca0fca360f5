package sessions_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// measureServedPercent sends a node that counts as overloaded 100 calls a millisecond from 50 clients, whose grants take
// grantDelay to have an effect.
func measureServedPercent(idleRoundTrip, grantDelay time.Duration) int {
	const clientCount, callsPerMs, duration = 50, 2, 3 * time.Second
	var now time.Duration
	table := sessions.NewTable(sessions.Config{
		GetNow: func() time.Duration { return now }, GetCreditFactor: func() float64 { return 0.99 },
		GetRoundTrip: func() time.Duration { return idleRoundTrip },
	})
	table.SetRoutes(newRoutes(1, 0, 0), true)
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
		table.Advance()
	}
	return 100 * servedCount / (clientCount * callsPerMs * int(duration.Milliseconds()))
}

func TestWindowsCoverTheRoundTripOfALoadedNetwork(t *testing.T) {
	const grantDelay = 20 * time.Millisecond
	if percent := measureServedPercent(2*time.Millisecond, grantDelay); percent < 99 {
		t.Errorf("a network of 2 ms carries %d%% of the calls while it takes %v, expected all", percent, grantDelay)
	}
	if percent := measureServedPercent(20*time.Microsecond, grantDelay); percent > 50 {
		t.Errorf("a fast network carries %d%% of the calls that wait %v in sockets, expected at most half",
			percent, grantDelay)
	}
}
