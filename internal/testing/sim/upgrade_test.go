package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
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

func TestNodeThatMissedFinalizationGetsItsWeight(t *testing.T) {
	t.Parallel()
	settings := NewSettings(4)
	settings.ClusterVersion, settings.ShardCount, settings.hasUnequalWeights = clusterversion.Oldest, 16, true
	c := startCluster(t, settings)
	paused := c.Nodes[0].Process
	paused.Pause()
	c.FinalizeUpgrade()
	if !c.RunUntil(readyTimeout, func() bool { return c.GetMap().ClusterVersion == clusterversion.Newest }) {
		t.Fatal("the cluster was not finalized")
	}
	paused.Resume()
	c.RunFor(10 * time.Second)
	c.RequireReady()
	m, expected := c.GetMap(), paused.getCoreConfig().Identity
	if identity := m.FindMember(paused.Incarnation).Identity; identity != expected {
		t.Errorf("the map has the identity %+v, expected %+v", identity, expected)
	}
	if weight := m.Target.Nodes[m.Target.FindNode(expected.ID)].Weight; weight != expected.Capacity.Weight {
		t.Errorf("the target has the weight %d, expected %d", weight, expected.Capacity.Weight)
	}
}

// The checker fails the test if the former owner says that the write, which has been applied, needs cluster version 5.
func TestOwnerThatMissedFinalizationDoesNotRejectAppliedWrite(t *testing.T) {
	t.Parallel()
	settings := NewSettings(4)
	settings.ClusterVersion = clusterversion.Oldest
	c := startCluster(t, settings)
	requirePut(t, c, "before", "value")
	stale := c.GetOwner(0)
	write := c.NewWrite(record.WriteHeader{Account: []byte("account")},
		record.Operation{Collection: []byte(defaultCollection), Key: []byte("key"), ExpiresInMs: 60_000})
	if failure := c.Wait(c.Send(stale, write)).Failure; failure == nil || failure.Code != record.CodeInvalidArgument {
		t.Fatalf("before the finalization the write gave %v, expected invalid_argument", failure)
	}
	stale.Pause()
	c.InterceptFrames(func(frame *Frame) Action {
		if frame.To == stale {
			return Drop
		}
		return Pass
	})
	c.FinalizeUpgrade()
	c.RunUntil(readyTimeout, func() bool {
		return c.GetOwner(0) != stale && c.GetOwner(0).Core.GetClusterVersion() == clusterversion.Newest
	})
	if call := c.Execute(write); !call.IsOK() {
		t.Fatalf("after the finalization the write gave %v", call.Failure)
	}
	retry := c.Send(stale, write)
	c.RunFor(10 * settings.NetworkDelay)
	stale.Resume()
	if failure := c.Wait(retry).Failure; failure == nil || !dispatch.IsTransient(failure) {
		t.Errorf("the former owner replied %v, expected a transient failure", failure)
	}
}

// The refusal awaits its confirmation while the same owner adopts the finalization, and so may apply a retry.
func TestRefusalThatOutlastsFinalizationIsTransient(t *testing.T) {
	t.Parallel()
	settings := NewSettings(4)
	settings.ClusterVersion = clusterversion.Oldest
	c := startCluster(t, settings)
	requirePut(t, c, "before", "value")
	write := c.NewWrite(record.WriteHeader{Account: []byte("account")},
		record.Operation{Collection: []byte(defaultCollection), Key: []byte("key"), ExpiresInMs: 60_000})
	owner := c.GetOwner(write.shard)
	c.FinalizeUpgrade()
	c.RunUntil(readyTimeout, func() bool { return c.GetMap().ClusterVersion == clusterversion.Newest })
	confirmations := c.InterceptFrames(func(frame *Frame) Action {
		if frame.To == owner && (frame.Type == wire.FrameAppendReply || frame.Type == wire.FrameHedgeReply ||
			frame.Type == wire.FrameConfirmReply) {
			return Drop
		}
		return Pass
	})
	first := c.Send(owner, write)
	c.RunUntil(readyTimeout, func() bool { return owner.Core.GetClusterVersion() == clusterversion.Newest })
	if first.IsDone {
		t.Fatalf("the write gave %v before the finalization, expected it to wait", first.Failure)
	}
	confirmations.Remove()
	if failure := c.Wait(first).Failure; failure == nil || !dispatch.IsTransient(failure) {
		t.Errorf("the owner replied %v, expected a transient failure", failure)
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
