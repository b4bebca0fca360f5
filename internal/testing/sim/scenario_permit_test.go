package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

func (s *scenario) matchGets(action Action, readers ...*Process) *interception {
	return s.matchRequests(action, func(r *BucketRequest) bool {
		return r.Method == MethodGet && slices.Contains(readers, r.Process)
	})
}

func TestScenarioRetriedPutStoresNoErasedValue(t *testing.T) {
	for name, isRetried := range map[string]func(*BucketRequest) bool{"segment": isSegmentPut, "table": isTablePut} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newErasureSettings(), func(s *scenario) {
				paused, key := s.owner, ""
				puts := s.matchRequests(Drop, func(r *BucketRequest) bool {
					isMatch := r.Process == paused && isRetried(r) && hasErasedValue(r.Data)
					if isMatch {
						key = r.Key
					}
					return isMatch
				})
				s.put("key", erasedValue)
				s.waitUntil("a failed PUT", puts.hasMatched)
				paused.Pause()
				s.RunFor(FailoverDeadline)
				s.waitUntilErased(s.deleteAccount())
				puts.Remove()
				stores := s.matchRequests(Pass, func(r *BucketRequest) bool { return hasErasedValue(r.Data) })
				retries := s.matchRequests(Pass, func(r *BucketRequest) bool { return r.Key == key && len(r.Data) > 0 })
				paused.Resume()
				s.RunFor(stepTimeout)
				s.require(!stores.hasMatched(), "no PUT with the erased value")
				s.require(retries.hasMatched() == (name == "segment"), "a retry under the same name only for a segment")
				s.require(s.GetMap().GetState(paused.Incarnation) == clustermap.Up, "the resumed process to be up")
			})
		})
	}
}

func TestScenarioErasureIsReportedOnlyOnceLateTableHasExpired(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		hasValue := func(r *BucketRequest) bool { return isTablePut(r) && hasErasedValue(r.Data) }
		first := s.matchRequests(Hold, hasValue)
		s.put("key", erasedValue)
		s.waitUntil("a table's PUT", first.hasMatched)
		isErased := s.deleteAccount()
		// That PUT expires, as do those of the segments, so only its retry can delay the report.
		s.RunFor(stepTimeout)
		retries := s.matchRequests(Duplicate, hasValue)
		first.removeAndRelease()
		s.waitUntil("a retry", retries.hasMatched)
		s.waitUntilErased(isErased)
		retries.removeAndRelease()
		s.require(!s.RunUntil(time.Second, s.isValueStored), "no object with the erased value")
	})
}

func TestScenarioOutageBeyondExpiryEndsWithAllEntriesFlushed(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		outage := s.matchRequests(Drop, func(*BucketRequest) bool { return true })
		s.put("key", erasedValue)
		s.RunFor(3 * s.Settings.getSettlingTime())
		s.require(!s.isValueStored(), "no flush in the outage")
		outage.Remove()
		s.require(s.RunUntil(guarantee.FlushDeadline, s.isValueStored), "a flush within the deadline")
		s.waitForFlush(s.owner)
		s.restartFromBucket()
		s.requireAcknowledgedValues()
	})
}

func TestScenarioPeersRenewExpiryOfProcessWithoutGets(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		// The last listings follow the expiry of the first write.
		s.RunFor(3 * s.Settings.getSettlingTime())
		others := slices.DeleteFunc(slices.Clone(s.processes), func(p *Process) bool { return p == s.GetController() })
		gets := s.matchGets(Hold, others...)
		s.RunFor(2 * s.Settings.getSettlingTime())
		s.require(!gets.hasMatched(), "no GET of an idle process")
		s.put("key", erasedValue)
		s.require(s.RunUntil(guarantee.FlushDeadline, s.isValueStored), "a flush within the deadline")
		gets.removeAndRelease()
	})
}

func TestScenarioWritesAreRefusedBeforeTheirFlushWouldExpire(t *testing.T) {
	runScenario(t, newErasureSettings(), func(s *scenario) {
		gets := s.matchGets(Drop, s.processes...)
		var last *Call
		for end := s.now + s.Settings.getSettlingTime(); s.now < end; s.RunFor(100 * time.Millisecond) {
			if call := s.Wait(s.Send(s.owner, s.newPut(fmt.Sprint(s.now), "value"))); call.IsOK() {
				last = call
			}
		}
		s.require(last != nil && s.checker.shards[0].isDurable(last.GetRevision()), "a flush of the last write")
		gets.Remove()
	})
}

// At cluster version 4 no peer renews the expiry.
func TestScenarioOwnerThatCannotRenewExpiryIsReplaced(t *testing.T) {
	settings := newErasureSettings()
	settings.ClusterVersion = clusterversion.V4
	runScenario(t, settings, func(s *scenario) {
		gets := s.matchRequests(Drop, func(r *BucketRequest) bool {
			return r.Process == s.owner && r.Method == MethodGet && isMapKey(r.Key)
		})
		for end := s.now + 2*s.Settings.getSettlingTime(); s.now < end; s.RunFor(time.Second) {
			// The owner's other GETs work.
			s.Send(s.owner, s.newPut("other", "value"))
		}
		s.put("key", "value")
		gets.Remove()
	})
}

func TestScenarioStoppingWitnessStoresNoErasedValue(t *testing.T) {
	settings := newErasureSettings()
	settings.InSyncRatio = 1
	runScenario(t, settings, func(s *scenario) {
		appends := s.matchFramesTo(Drop, wire.FrameAppend, s.first)
		s.put("key", erasedValue)
		isErased := s.deleteAccount()
		appends.Remove()
		s.waitUntilErased(isErased)
		stores := s.matchRequests(Pass, func(r *BucketRequest) bool { return hasErasedValue(r.Data) })
		for _, p := range s.processes {
			p.Stop()
		}
		s.RunFor(stepTimeout)
		s.require(!stores.hasMatched(), "no PUT with the erased value")
		s.restartFromBucket()
	})
}

func TestScenarioOwnerAloneReportsErasureAndNamesIgnoredExpiry(t *testing.T) {
	for expected, settings := range map[record.ErasureState]Settings{
		record.ErasedInCluster: newErasureSettings(), record.ErasedUnlessLatePut: newLatePutSettings(),
	} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			runScenario(t, settings, func(s *scenario) {
				s.put("key", erasedValue)
				header := record.WriteHeader{Account: []byte(scenarioAccount), DeleteAccount: true}
				deletion := s.Execute(s.NewWrite(header))
				clear(s.acknowledged)
				state := record.ErasurePending
				s.waitUntilErased(func() bool {
					call := s.Wait(s.Send(s.owner, s.NewQuery(record.Query{
						Kind: record.QueryErasure, Account: []byte(scenarioAccount), Deletion: deletion.GetRevision(),
						MapVersion: s.GetMap().Version, AcceptsClusterState: true,
					})))
					s.require(call.IsOK(), "an answer to each query of a cluster without faults")
					s.RunFor(time.Second)
					state = record.ErasureState(call.Body[0])
					return state != record.ErasurePending
				})
				s.require(state == expected, "the state %d, but got %d", expected, state)
				s.require(!s.isValueStored(), "no object with the value")
			})
		})
	}
}

// A table list has users' keys, so a late PUT of one could undo an erasure. While the bucket denies it, commits go on
// without a list.
func TestScenarioTableListPutExpiresAndMayFail(t *testing.T) {
	settings := newCheckpointSettings()
	settings.Storage.MinListedTableCount = 2
	runScenario(t, settings, func(s *scenario) {
		isDenied, deniedCount := true, 0
		s.bucket.deniesPut = func(put sentPut) bool {
			if id, _ := table.ParseObjectKey(put.Key); !id.IsList() {
				return false
			}
			if put.expiryMs == 0 {
				t.Errorf("the PUT of %s has no expiry", put.Key)
			}
			deniedCount++
			return isDenied
		}
		writeRounds := func() {
			for index := range 3 {
				revision := s.put(fmt.Sprint("key", index), "value")
				s.waitUntil("a checkpoint", func() bool { return s.GetCheckpoint(0) == revision })
				s.RunFor(time.Second)
			}
		}
		writeRounds()
		s.require(deniedCount > 0 && s.Coverage[PathTableList] == 0, "only denied table lists")
		isDenied = false
		writeRounds()
		s.require(s.Coverage[PathTableList] > 0, "a table list")
		s.restartFromBucket()
	})
}
