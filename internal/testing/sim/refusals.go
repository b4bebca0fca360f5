package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// These checks require the refusals of P3. Each bound adds a second to that of the guarantees, for the
// owner's timers.
const (
	maxUnflushedAge = 5 * time.Second
	maxSilenceAge   = 2 * time.Second
	// maxHeldAge replaces maxUnflushedAge for maxAnnouncementAge after a follower has announced a brownout.
	maxHeldAge, maxAnnouncementAge = 11 * time.Second, 3 * time.Second
)

// checkAdmitted requires that the owner had capacity for an entry that it has committed. What is unflushed now
// was unflushed when it accepted the entry.
func (k *checker) checkAdmitted(owner *Process, s *shardHistory, entry *logEntry) {
	epoch, unflushedBytes := entry.Position().Epoch, int64(0)
	maxAge := maxUnflushedAge
	if owner.hasRecentBrownoutFrame(entry.write.arrivedAt) {
		maxAge = maxHeldAge
	}
	for earlier := s.entries[entry.previous]; earlier != nil && earlier.Position().Epoch == epoch &&
		!s.isStored(earlier.Position()); earlier = s.entries[earlier.previous] {
		unflushedBytes += int64(len(earlier.Entry))
		age := entry.write.arrivedAt - max(earlier.seenAt, owner.resumedAt)
		if age > maxAge || unflushedBytes > k.Settings.Limits.BufferBytes {
			k.failf("P3", "%v accepted the write %v of shard %d behind %d unflushed bytes, the first %v old",
				owner, tracePosition(entry.Position()), s.id, unflushedBytes, age)
			return
		}
	}
}

// checkUnknownOutcome requires that p had reason to accept a write that it could not commit.
func (k *checker) checkUnknownOutcome(p *Process, call *Call, arrived arrival) {
	silentSince := arrived.at - maxSilenceAge
	isResponsive := func(id clustermap.Incarnation) bool { return p.history.receivedAt[id] >= silentSince }
	watchedSince := max(p.resumedAt, p.history.shards[call.shard].epochAdoptedAt)
	if watchedSince < silentSince && !slices.ContainsFunc(k.shards[call.shard].epochs, func(epoch *epochHistory) bool {
		return epoch.config.Owner() == p.Incarnation && slices.ContainsFunc(epoch.config.Replicas[1:], isResponsive)
	}) {
		k.failf("P3", "%v accepted %v, although it had received messages from no follower for %v", p, call,
			maxSilenceAge)
	}
}
