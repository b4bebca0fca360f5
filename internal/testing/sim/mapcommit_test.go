package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// rollBackRoot undoes the changes of run to the object that commits with cluster version 4. run must end all
// processes that have seen them.
func (s *scenario) rollBackRoot(run func()) {
	if !s.GetMap().HasNumberedNextVersion() {
		s.rollBackUncopiedUpdates(run)
		return
	}
	root := s.GetObject(clustermap.Key)
	run()
	s.SetObject(clustermap.Key, root)
}

// runWithAndWithoutFlush gives script a stopped cluster. writeAndCrash starts it, writes "key", and ends all processes.
func runWithAndWithoutFlush(
	t *testing.T, version clusterversion.Version, script func(s *scenario, writeAndCrash func()),
) {
	for name, flushAction := range map[string]Action{"flushed": Pass, "unflushed": Drop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createStoppedCopies(t, version)
			script(s, func() {
				defer s.matchRequests(flushAction, isSegmentPut).Remove()
				s.restartFromBucket()
				s.put("key", "value")
				if flushAction == Pass {
					s.RunFor(logstream.FlushDeadline)
				} else {
					delete(s.acknowledged, "key")
				}
				s.crashAllNodes()
			})
		})
	}
}

func TestRollbackOfRootUndoesNothing(t *testing.T) {
	runWithAndWithoutFlush(t, clusterversion.Newest, func(s *scenario, writeAndCrash func()) {
		s.rollBackRoot(writeAndCrash)
		s.restartFromBucket()
		s.put("later", "value")
		s.requireAcknowledgedValues()
		s.require(len(s.GetMap().LossReports) == 1, "one loss report, but got %v", s.GetMap().LossReports)
		s.waitUntil("the newest map in the root",
			func() bool { return bytes.Equal(s.GetObject(clustermap.Key), s.GetObject(s.getNewestMapKey())) })
	})
}

// updateWithoutSurvivor lets updates mark s.second down and acknowledge a write, and then ends all other processes.
func (s *scenario) updateWithoutSurvivor() {
	s.waitUntilDown(s.second)
	s.put("key", "value")
	s.RunFor(FailoverDeadline)
	for _, p := range s.processes {
		if p != s.second {
			p.Crash()
		}
	}
}

func TestSurvivorThatMissedUpdateDoesNotReplaceRolledBackMap(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.Newest} {
		for _, fault := range []string{"pause", "partition"} {
			t.Run(fmt.Sprint(fault, version), func(t *testing.T) {
				t.Parallel()
				settings := newQuorumSettings(4)
				settings.ClusterVersion = version
				s := startScenario(t, settings)
				s.RunFor(FailoverDeadline)
				endFault := s.second.Resume
				if fault == "pause" {
					s.second.Pause()
				} else {
					endFault = s.matchRequests(Drop,
						func(request *BucketRequest) bool { return request.Process == s.second }).Remove
				}
				s.isolate(s.second)
				s.rollBackRoot(s.updateWithoutSurvivor)
				endFault()
				s.RunFor(FailoverDeadline)
				s.audit()
			})
		}
	}
}

// The test compares the maps that processes adopt, and so does not rest on checker.observeMap.
func TestNoVersionIsAdoptedWithTwoContentsAfterLateCommit(t *testing.T) {
	for _, damage := range []string{"rolled-back root", "tombstone", "lost number"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, newQuorumSettings(4))
			s.RunFor(FailoverDeadline)
			listDivergent := s.compareAdoptedMaps()
			var lateKey string
			commits := s.matchRequests(Hold, func(request *BucketRequest) bool {
				if request.Process != s.second || !isMapPut(request) {
					return false
				}
				lateKey = request.Key
				return true
			})
			reads := s.matchMapReads(Hold, s.second)
			s.isolate(s.second)
			root := s.GetObject(clustermap.Key)
			s.waitUntil("a commit in flight", commits.hasMatched)
			s.second.Pause()
			for damage == "tombstone" && !clustermap.IsTombstone(s.GetObject(lateKey)) {
				s.require(s.Now() < time.Hour, "a tombstone at %s", lateKey)
				s.restartAndAwaitDeath(s.first.Node.Process)
				s.RunFor(FailoverDeadline)
			}
			s.updateWithoutSurvivor()
			if damage == "lost number" {
				s.RemoveObject(lateKey)
			} else {
				s.SetObject(clustermap.Key, root)
			}
			commits.removeAndRelease()
			s.RunFor(time.Second)
			s.second.Resume()
			s.RunFor(time.Second)
			reads.removeAndRelease()
			s.RunFor(FailoverDeadline)
			s.require(len(listDivergent()) == 0, "one content of each version, but %v have two", listDivergent())
			s.require(s.second.Core.GetMap().Version >= s.GetMap().Version-1, "the survivor to adopt the later maps")
		})
	}
}

// compareAdoptedMaps samples the processes' maps from now on. Its result lists the versions with two contents.
func (s *scenario) compareAdoptedMaps() (listDivergent func() []uint64) {
	contents, compared := map[uint64][]byte{}, map[*clustermap.Map]bool{}
	var divergent []uint64
	var compare func()
	compare = func() {
		for _, p := range s.processes {
			if p.Core == nil || compared[p.Core.GetMap()] {
				continue
			}
			m := p.Core.GetMap()
			compared[m] = true
			if encoded := clustermap.Encode(m); contents[m.Version] == nil {
				contents[m.Version] = encoded
			} else if !bytes.Equal(contents[m.Version], encoded) {
				divergent = append(divergent, m.Version)
			}
		}
		s.After(10*time.Millisecond, compare)
	}
	compare()
	return func() []uint64 { return divergent }
}

func TestLateSwapOfVersion4FailsAfterFinalization(t *testing.T) {
	runScenario(t, withVersion4(newQuorumSettings(4)), func(s *scenario) {
		s.RunFor(FailoverDeadline)
		listDivergent := s.compareAdoptedMaps()
		late := slices.DeleteFunc(s.listUpProcesses(), func(p *Process) bool { return p == s.GetController() })[0]
		swaps := s.matchRequests(Hold, func(request *BucketRequest) bool {
			return request.Process == late && (isMapPut(request) || isProposalPut(request))
		})
		reads := s.matchMapReads(Hold, late)
		s.isolate(late)
		s.waitUntil("a swap in flight", swaps.hasMatched)
		late.Pause()
		s.FinalizeUpgrade()
		s.waitUntil("the finalization", func() bool { return s.GetMap().HasNumberedNextVersion() })
		swaps.removeAndRelease()
		reads.removeAndRelease()
		late.Resume()
		s.waitUntil("the adoption", func() bool { return late.Core.GetMap().HasNumberedNextVersion() })
		s.require(len(listDivergent()) == 0, "one content of each version, but %v have two", listDivergent())
	})
}

func TestMajorityServesAfterUnstoredUpdateOfDeadMinority(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(5))
	s.RunFor(FailoverDeadline)
	_, spares := s.listOwnerGroup(2)
	spares = slices.DeleteFunc(spares, func(p *Process) bool { return p == s.second })
	majority := []*Process{s.first, s.second, spares[0]}
	commits := interceptMapWrites(s.Cluster, Drop)
	s.pauseFor(6*time.Second, majority)
	s.owner.CrashSilently()
	spares[1].CrashSilently()
	commits.Remove()
	s.RequireWritable()
}

// The controller reads the root before its pause, and after it the number that its own late commit has created again.
func TestPollThatSpansPauseAdoptsNoRecreatedNumber(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	listDivergent, stalled := s.compareAdoptedMaps(), s.GetController()
	next := s.GetMap().Clone()
	next.Version++
	lateKey := clustermap.GetNumberedKey(next)
	matchLateKey := func(method Method) *interception {
		return s.matchRequests(Hold, func(request *BucketRequest) bool {
			return request.Process == stalled && request.Method == method && request.Key == lateKey
		})
	}
	commits := matchLateKey(MethodPut)
	s.requestSettingsChange(settings.Assignments{settings.HistoryRetentionName: longRetention.String()})
	s.waitUntil("a commit in flight", commits.hasMatched)
	reads := matchLateKey(MethodGet)
	s.waitUntil("a poll in flight", reads.hasMatched)
	s.RunFor(200 * time.Millisecond)
	stalled.Pause()
	s.isolate(stalled)
	s.RunFor(FailoverDeadline)
	s.RemoveObject(lateKey)
	commits.removeAndRelease()
	s.RunFor(time.Second)
	reads.removeAndRelease()
	stalled.Resume()
	s.RunFor(FailoverDeadline)
	s.require(len(listDivergent()) == 0, "one content of each version, but %v have two", listDivergent())
	s.require(stalled.Core.GetMap().Version >= s.GetMap().Version-1, "the paused process to adopt the later maps")
}
