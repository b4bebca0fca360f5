package lease

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func newExpiredFixture(t *testing.T) *fixture {
	f, current := newFixture(t), newMap(2, clustermap.Up)
	current.ClusterVersion = clusterversion.V5
	f.SetMap(current)
	f.run(Duration)
	return f
}

func TestExpiredLeaseResumesOnlyAfterLaterSealCheck(t *testing.T) {
	f := newExpiredFixture(t)
	earlier := f.now
	f.run(tickInterval)
	f.RecordRead(f.now)
	f.hasMajority, f.hasRelay = true, true
	f.run(Duration)
	f.RecordUnsealedStream(earlier)
	f.expectValidity(false, "after a check that preceded the revalidation")
	f.RecordUnsealedStream(f.now)
	f.expectValidity(true, "after a later check")
}

func TestOnlyMajorityResumesExpiredLeaseInOutage(t *testing.T) {
	f := newExpiredFixture(t)
	f.RecordFailedRead(f.now, nil)
	f.hasRelay = true
	f.run(Duration)
	f.expectValidity(false, "with a peer that may have read a rolled-back map")
	f.hasMajority = true
	f.run(2 * tickInterval)
	f.expectValidity(true, "with a majority")
}
