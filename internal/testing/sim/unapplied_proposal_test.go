package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestMajorityServesAfterProposalOfDeadMinority(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(5))
	s.RunFor(FailoverDeadline)
	_, spares := s.listOwnerGroup(3)
	majority := []*Process{s.first, s.second, spares[0]}
	swaps := interceptMapWrites(s.Cluster, Drop)
	s.pauseFor(6*time.Second, majority)
	s.owner.CrashSilently()
	spares[1].CrashSilently()
	swaps.Remove()
	s.RequireWritable()
	err := s.Err()
	s.violation = nil
	knownbug.ExpectFailure(t, "unapplied-proposal-blocks-shards", "is not writable", err)
}
