package backup

import (
	"fmt"
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Only the order of revisions depends on this file: the timeline of a restore makes them unique.
//
// A cluster's epochs stay below the clock's epoch plus a lead, which is 0 unless a restore has made the cluster. A
// restore adds leadStep to the lead of its source. See journal/bugs/restores-reuse-revisions.md.
const (
	// minEpochSkip is the least by which chooseEpoch raises the epochs.
	minEpochSkip = 1 << 20
	leadStep     = 2 * minEpochSkip
)

// checkAboveRevision precedes the copying, so that a mistyped revision fails at once.
func checkAboveRevision(revision record.Position) error {
	const maxEpoch = math.MaxUint32 - 2*minEpochSkip
	if revision.Epoch > maxEpoch {
		return fmt.Errorf("--above-revision has the epoch %d, the limit is %d", revision.Epoch, maxEpoch)
	}
	return nil
}

// chooseEpoch returns an epoch above those that the source has used since g, if its clocks were right, and above
// the epoch of aboveRevision. The lead is rounded, so that all generations of a cluster give the same, and the later
// of two restores has the higher epoch.
func chooseEpoch(g *generation, now time.Time, aboveRevision record.Position) (record.Epoch, error) {
	startEpoch := clustermap.CountEpochs(clustermap.EpochOrigin, g.getStartTime())
	sourceLead := max(int64(g.maxEpoch)-startEpoch+leadStep/2, 0) / leadStep * leadStep
	epoch := max(startEpoch, clustermap.CountEpochs(clustermap.EpochOrigin, now)) + sourceLead + leadStep
	if epoch > math.MaxUint32-minEpochSkip {
		return 0, fmt.Errorf("the new epoch would be %d, the limit is %d; check this machine's clock",
			epoch, math.MaxUint32-minEpochSkip)
	}
	return max(record.Epoch(epoch), aboveRevision.Epoch+minEpochSkip), nil
}
