package core

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/lease"
	"github.com/wuhollow/qshard/internal/format/record"
)

var errLeaseExpired = record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0,
	"this node may have been declared dead: it has read no cluster map that shows it as up for --declare-dead-after")

// maybeRenewLease follows a read that began at readStart, of a map that is adopted or shows this process as up.
func (c *Core) maybeRenewLease(readStart lease.Instant) {
	isUp := !c.isAdmitted || c.current.GetState(c.self) == clustermap.Up
	if isUp && (c.poller.leaseStart == nil || readStart.Monotonic >= c.poller.leaseStart.Monotonic) {
		c.poller.leaseStart = &readStart
	}
}

// checkLease adds the lease of Config.DeclareDeadAfter, which only reads of the map renew.
func (c *Core) checkLease() *record.Error {
	if c.config.DeclareDeadAfter == 0 {
		return c.lease.Check()
	}
	now, start, duration := c.readClocks(), c.poller.leaseStart, c.controller.GetLeaseDuration()
	duration -= duration / 100
	if start == nil ||
		max(now.Monotonic-start.Monotonic, time.Duration(now.WallMs-start.WallMs)*time.Millisecond) >= duration {
		return errLeaseExpired
	}
	return c.lease.Check()
}
