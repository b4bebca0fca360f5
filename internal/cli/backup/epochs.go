package backup

import (
	"fmt"
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A cluster's epochs stay below the clock's epoch plus a lead, which is 0 unless a restore has made the cluster. A
// restore adds leadStep to the lead of its source. See journal/restores-reuse-revisions.md.
const (
	// minEpochSkip is the least by which chooseEpoch raises the epochs.
	minEpochSkip = 1 << 20
	leadStep     = 2 * minEpochSkip
)

// computeEpochBound returns the highest epoch of m, plus those that a cold start at startTime would skip.
func computeEpochBound(m *clustermap.Map, startTime time.Time) record.Epoch {
	epoch := int64(m.GetMaxEpoch())
	if m.EpochTimeMs != 0 {
		epoch += clustermap.CountEpochs(time.UnixMilli(m.EpochTimeMs), startTime)
	}
	if maxEpoch := int64(m.GetMaxEpoch()); epoch-maxEpoch > (math.MaxUint32-maxEpoch)/2 {
		// A cold start refuses such a skip, which comes from a wrong clock.
		return m.GetMaxEpoch()
	}
	return record.Epoch(epoch)
}

// chooseEpoch returns an epoch above those that the source has used since g, whatever the clock says. The lead is
// rounded, so all generations of a cluster give the same, and the later of two restores has the higher epoch.
func chooseEpoch(g *generation, now time.Time) (record.Epoch, error) {
	startEpoch := clustermap.CountEpochs(clustermap.EpochOrigin, g.getStartTime())
	sourceLead := max(int64(g.maxEpoch)-startEpoch+leadStep/2, 0) / leadStep * leadStep
	epoch := max(startEpoch, clustermap.CountEpochs(clustermap.EpochOrigin, now)) + sourceLead + leadStep
	if epoch > math.MaxUint32-minEpochSkip {
		return 0, fmt.Errorf("the new epoch would be %d, the limit is %d; check this machine's clock",
			epoch, math.MaxUint32-minEpochSkip)
	}
	return record.Epoch(epoch), nil
}
