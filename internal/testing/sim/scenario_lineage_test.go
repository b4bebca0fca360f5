package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core"
)

// makeDivergent turns m into a later version of a history that lacks the current owner's epoch.
func (s *scenario) makeDivergent(m *clustermap.Map) {
	m.Version += 100
	m.Shards[0].Configs = slices.Clone(m.Shards[0].Configs)
	m.Shards[0].Current().Replicas = [3]clustermap.Incarnation{
		s.second.Incarnation, s.first.Incarnation, s.owner.Incarnation,
	}
}

// replaceMapAfterFalseDeclaration lets the declared owner and follower read their own map after change.
func (s *scenario) replaceMapAfterFalseDeclaration(change func(*scenario, *clustermap.Map)) {
	group, _ := s.listOwnerGroup(2)
	outage := s.injectBucketFault(bucketFault{action: Drop}, group...)
	s.isolate(group...)
	s.replaceFalsely(group)
	replacement := s.owner.Core.GetMap().Clone()
	change(s, replacement)
	s.SetObject(clustermap.Key, clustermap.Encode(replacement))
	outage.Remove()
	s.matchRequests(Drop, func(request *BucketRequest) bool {
		return slices.Contains(group, request.Process) && request.Method == MethodPut
	})
	s.RunFor(FailoverDeadline)
}

func TestMapOfOtherLineageLiftsNoFence(t *testing.T) {
	for name, change := range map[string]func(*scenario, *clustermap.Map){
		"older": func(s *scenario, m *clustermap.Map) {
			m.Version--
			for _, key := range s.ListKeys(clustermap.NumberedKeyPrefix) {
				if key > clustermap.GetNumberedKey(m) {
					s.RemoveObject(key)
				}
			}
		},
		"foreign":   func(_ *scenario, m *clustermap.Map) { m.ClusterID, m.Version = "other", m.Version+100 },
		"divergent": (*scenario).makeDivergent,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
				s.replaceMapAfterFalseDeclaration(change)
				s.requireOwnerRefusesReads()
				s.RestoreObjects()
			})
		})
	}
}

func TestMapFromBeforeDeclarationLiftsNoFence(t *testing.T) {
	for name, change := range map[string]func(*scenario, *clustermap.Map){
		"rolled-back root": func(*scenario, *clustermap.Map) {},
		"lost numbers": func(s *scenario, m *clustermap.Map) {
			*m = *s.GetMap().Clone()
			for _, key := range s.ListKeys(clustermap.NumberedKeyPrefix) {
				if key > clustermap.GetNumberedKey(s.owner.Core.GetMap()) {
					s.RemoveObject(key)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
				s.replaceMapAfterFalseDeclaration(change)
				s.require(errors.Is(s.owner.ExitErr, core.ErrDeclaredDead),
					"the owner's exit, but got %v", s.owner.ExitErr)
				s.RestoreObjects()
			})
		})
	}
}

func TestDivergentMapFencesOwnerUntilMapIsRestored(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.RunFor(FailoverDeadline)
		replacement := s.GetMap().Clone()
		s.makeDivergent(replacement)
		replacement.FindMember(s.owner.Incarnation).State = clustermap.Down
		s.SetObject(clustermap.Key, clustermap.Encode(replacement))
		// The owner polls the map while it suspects a member that is up.
		frozen := s.freezeMap()
		s.pauseFor(FailoverDeadline, []*Process{s.second})
		s.requireOwnerRefusesReads()
		frozen.Remove()
		s.RestoreObjects()
		s.RunFor(FailoverDeadline)
		s.put("key", "value")
	})
}
