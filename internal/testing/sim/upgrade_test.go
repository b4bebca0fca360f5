package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func TestNodeThatMissedFinalizationRejoins(t *testing.T) {
	settings := NewSettings(4)
	settings.ClusterVersion = clusterversion.Oldest
	c := startCluster(t, settings)
	requirePut(t, c, "before", "value")
	isolated := c.GetOwner(0)
	isolated.Pause()
	c.FinalizeUpgrade()
	c.RunFor(10 * time.Second)
	if c.GetMap().ClusterVersion != clusterversion.Newest ||
		isolated.Core.GetClusterVersion() != clusterversion.Oldest {
		t.Fatalf("the map has cluster version %d, and the paused node %d",
			c.GetMap().ClusterVersion, isolated.Core.GetClusterVersion())
	}
	isolated.Resume()
	c.RunFor(10 * time.Second)
	requirePut(t, c, "after", "value")
	if !c.RequireReady() || isolated.IsEnded() || isolated.Core.GetClusterVersion() != clusterversion.Newest {
		t.Fatalf("the resumed node has cluster version %d: %v", isolated.Core.GetClusterVersion(), c.Err())
	}
}

func isMapCopyPut(request *BucketRequest) bool {
	return request.Method == MethodPut && strings.HasPrefix(request.Key, clustermap.NumberedKeyPrefix) &&
		!isProposalPut(request)
}

func TestConfirmedFinalizationIsInCopyOfMap(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ClusterVersion = clusterversion.Oldest
	s := startScenario(t, settings)
	copies := s.matchRequests(Drop, isMapCopyPut)
	s.FinalizeUpgrade()
	s.RunFor(FailoverDeadline)
	s.require(s.GetMap().ClusterVersion == clusterversion.Newest, "a finalized map")
	finalize := func(p *Process) *Call {
		return s.Wait(s.SendAdmin(p, status.Request{Action: status.ActionFinalizeUpgrade}))
	}
	for _, p := range s.processes {
		s.requireCode(finalize(p), record.CodeOutcomeUnknown)
	}
	copies.Remove()
	for _, p := range s.processes {
		s.require(s.pollUntil(time.Minute, func() bool { return finalize(p).IsOK() }), "%v to confirm", p)
		s.require(s.GetObject(clustermap.GetNumberedKey(s.GetMap())) != nil, "a copy of the finalized map")
	}
}
