package logstream

import "time"

// In a brownout, PUTs are too slow for two in sequence, so nothing that starts after a failed one meets FlushDeadline.
// An owner then holds each acknowledgement until its entry is durable. See journal/decisions/brownouts.md.

const (
	// MaxHeldAge is the longest that a reply waits for the bucket.
	MaxHeldAge = 10 * time.Second
	// maxHeldLatency is to MaxHeldAge what PlannedDeadline is to FlushDeadline.
	maxHeldLatency = MaxHeldAge - (FlushDeadline - PlannedDeadline)
	// BrownoutAnnouncementInterval separates a follower's announcements, each of which lasts for four intervals.
	BrownoutAnnouncementInterval = 500 * time.Millisecond

	// DefaultBrownoutLatency keeps writes fast with PUTs of 2 s and their transfer. Followers' copies cover the PUTs
	// between the 2.1 s at which two fit in sequence and the brownout latency.
	DefaultBrownoutLatency = 2250 * time.Millisecond
	// MaxBrownoutLatency is the slowest PUT with which no unheld entry reaches MaxUnflushedAge.
	MaxBrownoutLatency = MaxUnflushedAge - (FlushDeadline - PlannedDeadline)
	// A brownout ends after timelyPutCount PUTs in a row within its latency, or fastPutCount within fastLatency.
	timelyPutCount, fastPutCount = 8, 3
	fastLatency                  = time.Second
	// unevenPutCount replaces both if slow PUTs were among fast ones. With 15% slow, 1 run in 180 is that long.
	unevenPutCount = 32
)

// brownout is what this process and its followers have seen of the bucket's latency.
type brownout struct {
	// latency is WriterConfig.BrownoutLatency.
	latency  time.Duration
	isActive bool
	// timelySubmittedAt is when the newest PUT within latency was submitted, or an outage ended.
	timelySubmittedAt, lastEndedAt time.Duration
	// timelyCount and fastCount count the last PUTs in a row.
	timelyCount, fastCount int
	// isUneven says that a PUT has stayed in flight long after later ones. It hides them, so flushes are as slow as it.
	isUneven bool
	// followerUntil is when the last announcement of a peer expires, and suspectedUntil the last SuspectBrownout.
	followerUntil, suspectedUntil time.Duration
	isHolding                     bool
}

// recordSlowPut takes a PUT beyond b.latency. One that a later PUT has overtaken was lost, and begins no brownout.
func (b *brownout) recordSlowPut(submittedAt time.Duration) {
	b.isActive = b.isActive || submittedAt >= b.timelySubmittedAt
	b.timelyCount, b.fastCount = 0, 0
}

func (b *brownout) recordPut(submittedAt, latency time.Duration) {
	now, previousEndedAt := submittedAt+latency, b.lastEndedAt
	if b.lastEndedAt = now; now-max(submittedAt, previousEndedAt) > maxHeldLatency {
		// PUTs that span an outage do not show the bucket's speed. IsTooSlow refuses writes until a later one has.
		b.isActive, b.isUneven, b.timelySubmittedAt = false, false, now
	}
	if latency > b.latency {
		b.recordSlowPut(submittedAt)
		return
	}
	b.timelySubmittedAt = max(b.timelySubmittedAt, submittedAt)
	b.timelyCount, b.fastCount = b.timelyCount+1, b.fastCount+1
	if latency > fastLatency {
		b.fastCount = 0
	}
	b.isUneven = b.isUneven && b.timelyCount < unevenPutCount
	b.isActive = b.isUneven || b.isActive && b.timelyCount < timelyPutCount && b.fastCount < fastPutCount
}

// UpdateBrownout must be called in each tick. The age of a PUT in flight shows a brownout before any has ended.
func (w *Writer) UpdateBrownout() {
	b, now := &w.brownout, w.executor.Now()
	for _, segment := range w.pending {
		if segment.isStored {
			continue
		}
		if segment.overtakenAt == 0 && segment.submittedAt < b.timelySubmittedAt {
			segment.overtakenAt = now
		}
		age := now - segment.submittedAt
		if age > MaxUnflushedAge && segment.overtakenAt != 0 && now-segment.overtakenAt > b.latency {
			b.isActive, b.isUneven = true, true
		}
		if age > b.latency {
			b.recordSlowPut(segment.submittedAt)
		}
	}
	b.isHolding = b.isActive && now < b.followerUntil
}

// IsBrownout reports whether the PUTs of this process are too slow for two in sequence.
func (w *Writer) IsBrownout() bool { return w.brownout.isActive }

// SuspectBrownout follows a slow PUT of another object than a segment.
func (w *Writer) SuspectBrownout() { w.brownout.suspectedUntil = w.executor.Now() + w.brownout.latency }

// NeedsProbe reports whether an idle process should store an empty segment, since it would otherwise take its first
// writes without knowing of a brownout.
func (w *Writer) NeedsProbe() bool {
	b, now := &w.brownout, w.executor.Now()
	return b.isActive || now < max(b.followerUntil, b.suspectedUntil) && now-b.lastEndedAt >= fastLatency
}

// GetBrownoutLatency returns WriterConfig.BrownoutLatency, or its default.
func (w *Writer) GetBrownoutLatency() time.Duration { return w.brownout.latency }

// RecordFollowerBrownout notes that IsBrownout holds for another replica of a shard, or for the controller.
func (w *Writer) RecordFollowerBrownout() {
	w.brownout.followerUntil = w.executor.Now() + 4*BrownoutAnnouncementInterval
	w.UpdateBrownout()
}

// HoldsAcknowledgements reports whether a new write must be durable before it is acknowledged. An owner that is slow
// alone holds none, since its followers flush in time.
func (w *Writer) HoldsAcknowledgements() bool { return w.brownout.isHolding }

// CanFollowersFlushInTime reports whether a flush that starts at once would meet FlushDeadline.
func (w *Writer) CanFollowersFlushInTime() bool {
	return max(w.estimateLatency(), w.GetPendingAge()) <= MaxUnflushedAge
}

// GetOverdueAge returns the age at which a held entry counts as overdue. Only a slow PUT that has ended raises it,
// since one in flight may be the start of an outage.
func (w *Writer) GetOverdueAge() time.Duration {
	if w.estimateLatency() > w.brownout.latency {
		return MaxHeldAge
	}
	return MaxUnflushedAge
}

// GetMaxUnflushedAge returns the age of the oldest unflushed write beyond which writes are refused.
func (w *Writer) GetMaxUnflushedAge() time.Duration {
	if w.HoldsAcknowledgements() {
		return w.GetOverdueAge()
	}
	return MaxUnflushedAge
}
