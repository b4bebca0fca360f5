package core

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A recovery needs no answer from replicas that are declared dead, so their confirmations no longer fence
// an owner. With Config.DeclareDeadAfter, a lease does. A declaration follows a map that shows the process as
// down by at least the lease's duration, and that map follows every read that shows it as up. An owner
// therefore gives results only for that duration after the start of such a read.
//
// A read that shows the process as down renews nothing, since its declaration may be in flight.

// leaseMarginDivisor covers the drift between the clocks of this process and of the controller.
const leaseMarginDivisor = 100

var errLeaseExpired = record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0,
	"this node may have been declared dead: it has read no cluster map that shows it as up for --declare-dead-after")

// clockReading has both clocks, because the monotonic one stands still while a machine is suspended.
type clockReading struct {
	monotonic time.Duration
	wallMs    int64
}

func (c *Core) readClocks() clockReading {
	return clockReading{c.config.Executor.Now(), c.config.GetWallTimeMs()}
}

// getElapsed returns the time since start, by the clock that has advanced more.
func (r clockReading) getElapsed(start clockReading) time.Duration {
	return max(r.monotonic-start.monotonic, time.Duration(r.wallMs-start.wallMs)*time.Millisecond)
}

func (r clockReading) subtract(duration time.Duration) clockReading {
	return clockReading{r.monotonic - duration, r.wallMs - duration.Milliseconds()}
}

func (c *Core) isUpOrJoining() bool {
	return !c.isAdmitted || c.current.GetState(c.self) == clustermap.Up &&
		c.current.Version >= c.isolation.downVersion && !c.isMapDivergent()
}

// maybeRenewLease follows a read that began at readStart, of a map that is adopted or shows this process as up.
func (c *Core) maybeRenewLease(readStart clockReading) {
	if c.isUpOrJoining() && (c.leaseStart == nil || readStart.monotonic >= c.leaseStart.monotonic) {
		c.leaseStart = &readStart
		c.isolation.recordUpState(readStart)
	}
}

// checkLease returns an error if the cluster may have declared this process dead.
func (c *Core) checkLease() *record.Error {
	if c.config.DeclareDeadAfter == 0 {
		return c.checkIsolation()
	}
	now, start, duration := c.readClocks(), c.leaseStart, c.controller.GetLeaseDuration()
	duration -= duration / leaseMarginDivisor
	if start == nil || now.getElapsed(*start) >= duration {
		return errLeaseExpired
	}
	return c.checkIsolation()
}
