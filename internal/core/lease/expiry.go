package lease

import "time"

// expiryGuard covers a bucket that has lost the maps which count this process as dead, and so revalidates an old one.
// A declaration follows an expiry of the lease, and a recovery that relies on it seals the process's log stream.
// So a lease that has expired resumes only once that stream is known to have no seal.
type expiryGuard struct {
	// revalidatedAt is the last revalidation, or else the start of the process.
	revalidatedAt Instant
	// resumedAt is the revalidation that followed the last expiry.
	resumedAt      time.Duration
	needsSealCheck bool
	// hasSealCheckFailed is for the checks since resumedAt. A bucket can fail listings and still serve the map.
	hasReadFailed, hasSealCheckFailed bool
}

func (g *expiryGuard) recordRevalidation(at Instant, mayBeDeclared bool) {
	if mayBeDeclared && at.getElapsed(g.revalidatedAt) >= Duration {
		g.resumedAt, g.needsSealCheck, g.hasSealCheckFailed = at.Monotonic, true, false
	}
	g.revalidatedAt.advanceTo(at)
}

// recordMajority keeps reads available in an outage of the bucket. A majority's revalidation rests on no object.
func (g *expiryGuard) recordMajority(at time.Duration) {
	if (g.hasReadFailed || g.hasSealCheckFailed) && at >= g.resumedAt {
		g.needsSealCheck = false
	}
}

// NeedsSealCheck reports whether the lease has a revalidation after an expiry, and waits for RecordUnsealedStream.
func (l *Lease) NeedsSealCheck() bool {
	return l.expiries.needsSealCheck && l.config.ReadClocks().getElapsed(l.renewedAt) < Duration
}

// RecordUnsealedStream follows a request that began at start, and found no seal in this process's log stream.
func (l *Lease) RecordUnsealedStream(start Instant) {
	if start.Monotonic >= l.expiries.resumedAt {
		l.expiries.needsSealCheck = false
	}
}

// RecordFailedSealCheck follows a request that began at start, and has failed or is overdue.
func (l *Lease) RecordFailedSealCheck(start Instant) {
	if start.Monotonic >= l.expiries.resumedAt {
		l.expiries.hasSealCheckFailed = true
	}
}
