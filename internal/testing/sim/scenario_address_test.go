package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// Other machines start the replicas' node IDs at the same addresses, while the replicas run behind a partition.
func TestDuplicateEndpointsCauseNoStaleRead(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replicas := []*Process{s.owner, s.first, s.second}
		s.injectBucketFault(bucketFault{action: Drop}, replicas...)
		s.matchFrames(Drop, func(frame *Frame) bool {
			return slices.Contains(replicas, frame.From) != slices.Contains(replicas, frame.To)
		})
		for _, p := range replicas {
			// This only stops the checker from rejecting the death itself.
			p.isDeclared, p.Node.Disk = true, p.Node.Disk.Clone()
			p.Node.bootCount++
			// The replica keeps its connections.
			delete(s.network.listeners, p.address)
			p.Node.startProcess()
			defer p.Crash()
		}
		s.writeThroughNextOwner(replicas)
		s.requireOwnerRefusesReads()
	})
}

// startClone starts a process on a copy of the machine of p, which has its boot ID. p keeps its connections.
func (s *scenario) startClone(p *Process) {
	p.Node.Disk = p.Node.Disk.Clone()
	delete(s.network.listeners, p.address)
	p.Node.startProcess()
}

func TestCloneOfMachineDoesNotEndReachableProcess(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		for _, p := range []*Process{s.owner, s.GetController()} {
			s.startClone(p)
			s.require(!s.RunUntil(FailoverDeadline, func() bool { return s.checker.isDead(p) }), "%v to live", p)
			s.put("key", p.String())
			p.Node.Process.Crash()
			p.Node.Process, s.network.listeners[p.address] = p, p
		}
	})
}

// The other nodes and the bucket see the same as after a restart of the process, which must not wait for a lease.
func TestCloneOfMachineWaitsForLeaseOfCutOffProcess(t *testing.T) {
	t.Parallel()
	s := startScenario(t, NewSettings(6))
	s.matchFrames(Drop, func(frame *Frame) bool { return frame.From == s.owner || frame.To == s.owner })
	s.injectBucketFault(bucketFault{action: Drop}, s.owner)
	s.startClone(s.owner)
	s.RunFor(FailoverDeadline)
	knownbug.ExpectFailure(t, "clone-proves-original-dead", "but it may hold a lease", s.Err())
	s.violation = nil
}

// restartAllNodes returns the time from a crash of all nodes until the shard is writable.
func (s *scenario) restartAllNodes(restart func(*Node) *Process, requestLatency time.Duration) time.Duration {
	latency := s.matchRequests(Hold, func(*BucketRequest) bool { return true })
	latency.drawHoldTime = func() time.Duration { return requestLatency }
	defer latency.removeAndRelease()
	crashedAt := s.Now()
	s.crashAllNodes()
	for _, n := range s.Nodes {
		restart(n)
	}
	s.RequireWritable()
	return s.Now() - crashedAt
}

func TestRestartOfAllNodesWaitsOnlyAfterReboot(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		const declarationDelay = 5 * time.Second
		outage := s.restartAllNodes((*Node).Restart, time.Millisecond)
		s.require(outage < declarationDelay, "no wait after a restart, but the outage lasted %v", outage)
		s.RunFor(FailoverDeadline)
		outage = s.restartAllNodes((*Node).Reboot, time.Millisecond)
		s.require(outage > declarationDelay, "a wait after a reboot, but the outage lasted %v", outage)
	})
}

func TestRebootOfAllNodesIsWritableInTime(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		outage := s.restartAllNodes((*Node).Reboot, 500*time.Millisecond)
		s.t.Log(outage)
		s.require(outage <= FailoverDeadline, "a recovery in time, but the outage lasted %v", outage)
	})
}

func TestFirstRestartAfterUpgradeWaitsForNoLease(t *testing.T) {
	settings := NewSettings(6)
	settings.ClusterVersion = clusterversion.Oldest
	runScenario(t, settings, func(s *scenario) {
		s.FinalizeUpgrade()
		s.RunFor(FailoverDeadline)
		s.require(s.GetMap().ClusterVersion == clusterversion.Newest, "a finalized upgrade")
		outage := s.restartAllNodes((*Node).Restart, time.Millisecond)
		s.require(outage < 5*time.Second, "no wait after a restart, but the outage lasted %v", outage)
	})
}

func TestScenarioUndialableNodeIsDownUntilItCanBeDialed(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		for _, p := range []*Process{s.listNonControllers()[0].Process, s.GetController()} {
			isUp := func() bool { return s.GetMap().GetState(p.Incarnation) == clustermap.Up }
			s.network.undialable = p.Node
			s.require(s.RunUntil(FailoverDeadline, func() bool { return !isUp() }), "the eviction of %v", p)
			// A new controller needs probes of its own.
			s.RunFor(FailoverDeadline)
			s.require(!s.RunUntil(stepTimeout, isUp), "%v to stay down", p)
			s.network.undialable = nil
			s.RequireReady()
		}
	})
}
