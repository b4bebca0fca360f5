package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/lease"
	"github.com/wuhollow/qshard/internal/format/status"
)

// These scenarios run with --declare-dead-after.

// declarationPeriod is several times what an automatic declaration takes.
const declarationPeriod = 40 * time.Second

func newDeclarationSettings() Settings {
	settings := newQuorumScenarioSettings()
	settings.DeclareDeadAfter, settings.BucketLatency = 500*time.Millisecond, 500*time.Millisecond
	return settings
}

func (s *scenario) requireNoDeclaration() {
	s.t.Helper()
	hasDeath := s.RunUntil(declarationPeriod, func() bool { return slices.ContainsFunc(s.processes, s.checker.isDead) })
	s.require(!hasDeath, "no process to be declared dead")
}

func (s *scenario) waitUntilDown(p *Process) {
	s.t.Helper()
	s.waitUntil(p.String()+" to be down", func() bool { return s.GetMap().GetState(p.Incarnation) != clustermap.Up })
}

func TestScenarioSilentPairIsDeclaredDead(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.owner.CrashSilently()
		s.first.CrashSilently()
		s.RunFor(declarationPeriod / 2)
		s.require(s.checker.isDead(s.owner) && s.checker.isDead(s.first), "both declarations")
		s.put("key", "value")
	})
}

func TestScenarioProcessThatReachesBucketIsNotDeclaredDead(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.isolate(s.owner, s.first, s.GetController())
		s.requireNoDeclaration()
		s.owner.CrashSilently()
		s.waitUntil("the declaration after the crash", func() bool { return s.checker.isDead(s.owner) })
	})
}

func TestScenarioPutOutageDoesNotCountTowardDeath(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.isolate(s.owner)
		s.waitUntilDown(s.owner)
		outage := s.matchRequests(Drop, func(request *BucketRequest) bool { return request.Method == MethodPut })
		s.RunFor(declarationPeriod)
		outage.Remove()
		s.requireNoDeclaration()
	})
}

func TestScenarioMinorityDeclaresNobodyDead(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		minority := s.spares[:4]
		s.matchRequests(Drop, func(request *BucketRequest) bool { return !slices.Contains(minority, request.Process) })
		s.isolate(minority...)
		s.waitUntilDown(s.owner)
		s.requireNoDeclaration()
	})
}

// The former controller keeps its link to the process, but cannot give it the map that shows both as down.
func TestScenarioSupporterOfStaleControllerIsNotDeclaredDead(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		stale := s.GetController()
		supporter := s.listOtherNodes([]*Node{stale.Node})[0].Process
		s.matchRequests(Hang, func(request *BucketRequest) bool { return request.Process == stale })
		s.isolate(stale, supporter)
		s.RunFor(declarationPeriod)
		s.require(s.checker.isDead(stale) && !s.checker.isDead(supporter),
			"only the process without a bucket to be declared dead")
	})
}

func TestDeclarationReachesEverySilentIncarnation(t *testing.T) {
	c := startCluster(t, newQuorumSettings(5))
	first := c.GetFollowers(0)[0]
	n := first.Node
	first.Pause()
	c.RunFor(3 * time.Second)
	second := n.RestartAtNewAddress()
	waitUntil(t, c, "the second process in the map", func() bool { return !c.checker.isDead(second) })
	second.CrashSilently()
	first.Resume()
	c.RunFor(2 * time.Second)
	c.SendAdmin(c.GetController(), status.Request{Action: status.ActionDeclareDead, Node: n.ID})
	if !c.RunUntil(lease.DeclarationDelay+time.Second, func() bool { return c.checker.isDead(second) }) {
		t.Errorf("%v is not dead after one declaration, while the older %v runs", second, first)
	}
}
