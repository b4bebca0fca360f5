package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The bucket of a stopped cluster can be replaced by an earlier copy, and nothing in it then shows which
// epochs, and so revisions, were used meanwhile. A running participant would have refused that map, so only
// a shard without one skips the epochs that the elapsed time allows. See journal/cold-start-epochs.md.

// getMinEpoch returns a lower bound for the next epoch of shard.
func (u *update) getMinEpoch(shard *clustermap.Shard) record.Epoch {
	participants := shard.Current().Participants()
	isRunning := func(process clustermap.Incarnation) bool { return u.recentReports.Find(process) != nil }
	if len(shard.Configs) == 0 || slices.ContainsFunc(participants[:], isRunning) {
		return u.next.GetMinNewEpoch()
	}
	if u.coldStartEpoch == 0 {
		u.chooseColdStartEpoch()
	}
	return u.coldStartEpoch
}

// chooseColdStartEpoch refuses a jump over half of the unused epochs, so that no wrong clock exhausts them.
func (u *update) chooseColdStartEpoch() {
	m, now := u.next, time.UnixMilli(u.clusterTimeMs)
	nextEpoch := int64(m.GetMaxEpoch()) + 1
	skippedCount := max(clustermap.CountEpochs(clustermap.EpochOrigin, now)-nextEpoch, 0)
	if m.ClusterVersion >= clusterversion.V3 {
		// One more epoch is the generation, which even a start without elapsed time needs.
		skippedCount = clustermap.CountEpochs(time.UnixMilli(m.EpochTimeMs), now) + 1
		m.EpochTimeMs = u.clusterTimeMs
	}
	if skippedCount > (math.MaxUint32-nextEpoch)/2 {
		skippedCount, u.isClockImplausible = 0, true
	}
	u.coldStartEpoch = record.Epoch(nextEpoch + skippedCount)
	m.RecordEpochSkip(u.coldStartEpoch)
}

// maybeStartEpochTime sets Map.EpochTimeMs in a cluster that is new, restored or just finalized.
func (u *update) maybeStartEpochTime() {
	if u.next.ClusterVersion >= clusterversion.V3 {
		u.next.EpochTimeMs = cmp.Or(u.next.EpochTimeMs, u.next.CreatedMs, u.clusterTimeMs)
	}
}
