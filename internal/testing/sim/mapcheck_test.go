package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// rollBackWholeMap undoes all changes of run to the objects of the map. run must end all processes.
func (s *scenario) rollBackWholeMap(run func()) {
	before := s.SnapshotBucket()
	run()
	for _, key := range s.ListKeys(clustermap.Key) {
		s.SetObject(key, before[key])
	}
}

// requireRefusedStart starts all nodes, which must exit with cause and store nothing new but their registrations.
func (s *scenario) requireRefusedStart(cause string) {
	s.t.Helper()
	before := s.SnapshotBucket()
	s.restartFromBucket()
	for _, n := range s.Nodes {
		s.waitUntil("the exit of "+n.ID, n.Process.IsEnded)
		err := n.Process.ExitErr
		s.require(strings.Contains(fmt.Sprint(err), cause), "an error with %q, but got %v", cause, err)
	}
	after := s.SnapshotBucket()
	maps.DeleteFunc(after, func(key string, data []byte) bool {
		return bytes.Equal(data, before[key]) || strings.HasPrefix(key, clustermap.RegistrationKeyPrefix) ||
			strings.HasPrefix(key, "probe/") || bytes.Equal(data, before[clustermap.Key])
	})
	s.require(len(after) == 0, "an unchanged bucket, but %d objects differ", len(after))
}

// Without a flush nothing is stored after the map, so only the nodes' records show the rollback.
func TestNodeRefusesMapOlderThanItsRecord(t *testing.T) {
	runWithAndWithoutFlush(t, clusterversion.Newest, func(s *scenario, writeAndCrash func()) {
		s.rollBackWholeMap(writeAndCrash)
		for _, n := range s.Nodes {
			n.lastMap = clustermap.NewLastMap("bucket", n.Process.Core.GetMap())
		}
		s.requireRefusedStart("but its bucket now holds only version")
		s.RestoreObjects()
		s.restartFromBucket()
		s.put("later", "value")
		s.requireAcknowledgedValues()
	})
}

func TestColdStartRefusesMapThatLacksFlushedEpoch(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.Newest} {
		for _, name := range []string{"cold start", "activation", "trimmed stream", "clean stop of the owner"} {
			t.Run(fmt.Sprint(name, version), func(t *testing.T) {
				t.Parallel()
				s, _ := createStoppedCopies(t, version)
				s.restartFromBucket()
				switch name {
				case "activation":
					s.waitUntil("an inactive epoch", func() bool { return !s.GetConfig(0).IsActive })
				case "clean stop of the owner":
					s.RunFor(2 * FailoverDeadline)
					s.GetOwner(0).Stop()
				}
				s.rollBackWholeMap(func() {
					if name == "clean stop of the owner" {
						s.waitUntil("a clean stop", s.GetOwner(0).IsEnded)
					}
					s.put("key", "value")
					s.RunFor(logstream.FlushDeadline)
					if name == "trimmed stream" {
						s.owner = s.GetOwner(0)
						s.putAndWaitForTrim("key", "value")
					}
					s.crashAllNodes()
				})
				s.requireRefusedStart("it lacks epoch")
				s.RestoreObjects()
				s.restartFromBucket()
				s.put("later", "value")
				s.requireAcknowledgedValues()
			})
		}
	}
}

func TestSurvivorDoesNotUpdateMapThatLacksFlushedEpoch(t *testing.T) {
	for _, adoptsLaterMap := range []bool{false, true} {
		t.Run(fmt.Sprint("adoptsLaterMap=", adoptsLaterMap), func(t *testing.T) {
			t.Parallel()
			startScenario(t, newQuorumSettings(4)).checkSurvivorOfRollback(adoptsLaterMap)
		})
	}
}

func (s *scenario) checkSurvivorOfRollback(adoptsLaterMap bool) {
	s.RunFor(FailoverDeadline)
	s.second.Pause()
	partition := s.Isolate(s.second.Node)
	if adoptsLaterMap {
		// The bucket keeps a version that the survivor has missed. Its writer knew nothing of the lost ones.
		s.waitUntilDown(s.second)
		s.RunFor(FailoverDeadline)
	}
	s.rollBackWholeMap(func() {
		s.restartAndAwaitDeath(s.first)
		s.updateWithoutSurvivor()
	})
	commits := s.matchRequests(Pass, isMapPut)
	s.second.Resume()
	s.RunFor(FailoverDeadline)
	partition.Heal()
	for _, n := range s.Nodes {
		if n.Process != s.second {
			n.Restart()
		}
	}
	s.RunFor(2 * FailoverDeadline)
	s.require(!commits.hasMatched() && !s.second.IsEnded(), "a running survivor, and no update")
	s.RestoreObjects()
	s.RunFor(FailoverDeadline)
	for _, n := range s.Nodes {
		if n.Process.IsEnded() {
			n.Restart()
		}
	}
	s.put("later", "value")
	s.requireAcknowledgedValues()
}

// The start must not leave the stream's bytes where no erasure reaches them.
func TestColdStartRefusesMapThatOmitsUnreadableOrDamagedStream(t *testing.T) {
	for _, fault := range []string{"unreadable", "damaged"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s, _ := createStoppedCopies(t, clusterversion.Newest)
			before := s.SnapshotBucket()
			s.rollBackWholeMap(func() {
				s.restartFromBucket()
				s.put("key", erasedValue)
				s.RunFor(logstream.FlushDeadline)
				s.crashAllNodes()
			})
			isNewSlot := func(key string) bool {
				_, _, isSlot := parseSlotKey(key)
				return isSlot && before[key] == nil
			}
			for _, key := range s.ListKeys(logstream.KeyPrefix) {
				if data := s.GetObject(key); isNewSlot(key) && fault == "damaged" {
					s.SetObject(key, append([]byte("XXXX"), data[4:]...))
				}
			}
			s.matchRequests(Drop, func(request *BucketRequest) bool {
				return fault == "unreadable" && request.Method == MethodGet && isNewSlot(request.Key)
			})
			s.requireRefusedStart("it lacks the process that has written streams/")
		})
	}
}

func TestColdStartAcceptsLateSegmentOfRemovedProcess(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		late := s.matchRequests(Duplicate,
			func(request *BucketRequest) bool { return request.Process == s.owner && isSegmentPut(request) })
		s.put("key", "value")
		s.waitForFlush(s.owner)
		s.owner.Node.Restart()
		s.put("later", "value")
		isRemoved := func() bool { return s.GetMap().FindMember(s.owner.Incarnation) == nil }
		s.require(s.pollUntil(logstream.SweepInterval, isRemoved), "the removal of the process")
		s.crashAllNodes()
		late.removeAndRelease()
		s.RunFor(settleTime)
		s.require(s.countSegments(s.owner) > 0, "a late segment")
		s.restartFromBucket()
		s.put("last", "value")
	})
}

func TestColdStartIgnoresUnreadableStreamThatNoShardNeeds(t *testing.T) {
	t.Parallel()
	s, _ := createStoppedCopies(t, clusterversion.Newest)
	unused := s.owner.Incarnation
	s.restartFromBucket()
	s.put("key", "value")
	s.owner = s.GetOwner(0)
	s.putAndWaitForTrim("key", "value")
	s.waitUntil("an unreferenced stream", func() bool { return !s.GetMap().IsReferenced(unused) })
	s.crashAllNodes()
	reads := s.matchRequests(Drop, func(request *BucketRequest) bool {
		return request.Method == MethodGet && strings.HasPrefix(request.Key, logstream.KeyPrefix+unused.String())
	})
	s.restartFromBucket()
	s.put("later", "value")
	s.requireAcknowledgedValues()
	s.require(reads.hasMatched(), "a failed GET")
}

// A check that began before a pause has read the streams before the flush that shows the rollback.
func TestSurvivorRepeatsStreamCheckThatSpansPause(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	frozen := s.freezeMap()
	s.isolate(s.second)
	s.RunFor(FailoverDeadline)
	s.second.Pause()
	s.RunFor(2 * time.Second)
	// Only the listing of all streams is late. That of one stream would be followed by a read of its later bound.
	listings := s.matchRequests(HoldReply, func(request *BucketRequest) bool {
		return request.Process == s.second && request.Method == MethodList && request.Key == logstream.KeyPrefix
	})
	s.second.Resume()
	s.waitUntil("a check of the streams", listings.hasMatched)
	s.RunFor(time.Second / 2)
	s.second.Pause()
	listings.removeAndRelease()
	frozen.Remove()
	s.rollBackWholeMap(s.updateWithoutSurvivor)
	commits := s.matchRequests(Pass, isMapPut)
	s.second.Resume()
	s.RunFor(2 * FailoverDeadline)
	s.require(!commits.hasMatched() && !s.second.IsEnded(), "a running survivor, and no update")
}

// A read of the rolled-back map equals one before the update, so the checker must accept the lease, but only that long.
func TestRolledBackMapRenewsLeaseOfSurvivorButGivesNoResult(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	s.second = s.owner
	s.second.Pause()
	s.isolate(s.second)
	s.rollBackWholeMap(func() {
		s.updateWithoutSurvivor()
		s.SetObject(clustermap.Key, s.GetObject(clustermap.GetNumberedKey(s.second.Core.GetMap())))
		s.require(s.checker.mustRefuse(s.second), "no lease while a later version is stored")
	})
	// The manifest's later epoch would soon stop the writes too.
	s.matchRequests(Hold, func(request *BucketRequest) bool { return strings.HasSuffix(request.Key, "/manifest") })
	s.second.Resume()
	s.RunFor(time.Second / 2)
	write := s.Send(s.second, s.newPut("key", "stale"))
	s.requireNoResult(write, s.Send(s.second, s.newGet("key")))
	s.requireCode(write, record.CodeOutcomeUnknown)
	s.hideMapFrom(s.second)
	s.RestoreObjects()
	s.require(!s.checker.mustRefuse(s.second), "a lease that outlasts the repair")
	s.RunFor(leaseDuration)
	s.require(s.checker.mustRefuse(s.second), "no lease %v after the repair", leaseDuration)
}

// Without the object, the bucket equals that before the commit.
func TestOnlyRecordsShowLossOfNumberThatRootLacksAfterCrash(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	rootedKey := s.getNewestMapKey()
	rootPuts := s.matchRequests(Drop,
		func(request *BucketRequest) bool { return request.Method == MethodPut && request.Key == clustermap.Key })
	s.second.Crash()
	s.waitUntilDown(s.second)
	s.RunFor(FailoverDeadline)
	key := s.getNewestMapKey()
	s.require(!s.isOnlyEvidenceOfNewestMap(key), "evidence in the memory of the nodes")
	s.crashAllNodes()
	rootPuts.Remove()
	s.require(s.isOnlyEvidenceOfNewestMap(key) && !s.isOnlyEvidenceOfNewestMap(rootedKey), "evidence only in %s", key)
	s.RemoveObject(key)
	for _, n := range s.Nodes {
		n.lastMap = clustermap.NewLastMap("bucket", s.owner.Core.GetMap())
	}
	s.requireRefusedStart("but its bucket now holds only version")
	s.RestoreObjects()
	s.restartFromBucket()
	s.put("later", "value")
	s.RunFor(FailoverDeadline)
	s.crashAllNodes()
	s.require(!s.isOnlyEvidenceOfNewestMap(s.getNewestMapKey()), "evidence in the root")
}

func TestFlushShowsLossOfNumberThatRootLacksAfterCrash(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	rootPuts := s.matchRequests(Drop,
		func(request *BucketRequest) bool { return request.Method == MethodPut && request.Key == clustermap.Key })
	epoch := s.GetConfig(0).Epoch
	s.second.Crash()
	s.waitUntil("a new epoch", func() bool { return s.GetConfig(0).Epoch > epoch })
	frozen := s.freezeMap()
	s.waitUntil("a flush in that epoch", s.checker.hasFlushInNewestMap)
	s.crashAllNodes()
	rootPuts.Remove()
	frozen.Remove()
	key := s.getNewestMapKey()
	s.require(s.checker.mapCommits.rootVersion < s.GetMap().Version, "a root without the newest version")
	s.require(!s.isOnlyEvidenceOfNewestMap(key), "evidence in the flush")
	s.RemoveObject(key)
	s.requireRefusedStart("it lacks epoch")
}

// A witness or follower on the survivor's side would confirm its reads, so only the lease can refuse them.
func TestSurvivorThatHasFoundRollbackHoldsNoLease(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	s.second = s.owner
	s.second.Pause()
	s.isolate(s.second)
	s.rollBackWholeMap(s.updateWithoutSurvivor)
	s.second.Resume()
	s.RunFor(FailoverDeadline)
	read := s.Wait(s.Send(s.second, s.newGet("key")))
	s.require(read.Failure != nil && strings.Contains(read.Failure.Message, "may have been declared dead"),
		"a refusal for the lease, but got %v", read.Failure)
}

// The other cluster has four shards, which must not be taken for a mistake in the node's flags.
func TestScenarioStartNamesForeignRootOfMap(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		for _, p := range s.processes {
			p.Crash()
		}
		s.SetObject(clustermap.Key, getForeignBucket()[clustermap.Key])
		p := s.Nodes[0].Restart()
		s.waitUntil("the exit", p.IsEnded)
		s.require(record.IsCorruption(p.ExitErr), "a corruption error, but got %v", p.ExitErr)
		s.RestoreObjects()
	})
}

// Without a majority, each failed poll demands a new check of the streams before any update.
func TestSporadicGetErrorsDoNotStarveFailoverOfHalfCluster(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			settings := NewSettings(6)
			settings.Seed, settings.FeedCount, settings.ShardCount = seed, 2, 6
			s := &scenario{Cluster: startCluster(t, settings), t: t}
			var survivors []*Process
			for index, n := range s.Nodes {
				if index%settings.FeedCount == 0 {
					n.Process.Crash()
				} else {
					survivors = append(survivors, n.Process)
				}
			}
			s.RunFor(2 * FailoverDeadline)
			s.RequireWritable()
			s.matchRequests(Drop, func(request *BucketRequest) bool {
				return request.Method == MethodGet && s.drawChance(0.4)
			})
			s.matchRequests(HoldReply, func(request *BucketRequest) bool {
				return request.Method == MethodPut || request.Method == MethodList
			}).drawHoldTime = func() time.Duration { return 2 * time.Second }
			s.RunFor(logstream.FlushDeadline)
			victim := survivors[slices.IndexFunc(survivors, func(p *Process) bool { return p != s.GetController() })]
			s.require(len(s.listOwnedShards(victim)) > 0, "a shard on %v", victim)
			victim.Crash()
			s.RequireWritable()
		})
	}
}
