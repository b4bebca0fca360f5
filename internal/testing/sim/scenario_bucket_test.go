package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// https://github.com/slatedb/slatedb/issues/1622
func TestScenarioStaleFlushLandsOnCollectedSlot(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		repeated := s.matchFlushes(Duplicate, s.owner)
		s.put("key", "flushed")
		s.waitForFlush(s.owner)
		repeated.Remove()
		delayed := s.matchFlushes(Hold, s.owner)
		s.put("key", "in flight")
		s.waitUntil("a flush in flight", delayed.hasMatched)
		s.owner.Pause()
		s.put("key", "successor")
		s.DeclareDead(s.owner, FailoverDeadline)
		s.waitUntil("a sealed and collected stream", func() bool {
			return s.Coverage[PathSeal] > 0 && s.countSegments(s.owner) == 0
		})

		repeated.Release()
		delayed.removeAndRelease()
		s.waitUntil("the repeated PUT in its freed slot", func() bool { return s.countSegments(s.owner) == 1 })
		s.owner.Resume()
		s.waitUntil("the stale owner's exit", s.owner.IsEnded)
	})
}

// holdStreamRecovery suspends the recovery of a falsely declared owner at one request on its stream.
func (s *scenario) holdStreamRecovery(action Action, method Method, keyPrefix string) *interception {
	s.t.Helper()
	// The controller also inspects and seals streams, which would hide the recovery's own steps.
	s.matchRequests(Drop, func(request *BucketRequest) bool {
		isOnStream := strings.HasPrefix(request.Key, getStreamPrefix(s.owner))
		return isOnStream && request.Process != s.owner &&
			(request.Process != s.GetOwner(0) || request.Priority != bucket.PriorityRecovery)
	})
	held := s.matchRequests(action, func(request *BucketRequest) bool {
		return request.Process != s.owner && request.Method == method &&
			strings.HasPrefix(request.Key, getStreamPrefix(s.owner)+keyPrefix)
	})
	s.declarePairFalsely()
	s.waitUntil("a recovery's "+string(method), func() bool { return held.CountHeld() > 0 })
	return held
}

// checkpointAndCollect makes the stale owner write, checkpoint and delete one more segment.
func (s *scenario) checkpointAndCollect(key string) {
	s.t.Helper()
	revision := s.putAt(s.owner, key, "checkpointed")
	s.waitUntil("a checkpoint and an empty stream", func() bool {
		return s.GetCheckpoint(0) == revision && s.countSegments(s.owner) == 0
	})
}

// https://github.com/slatedb/slatedb/pull/1682
func TestScenarioSealLandsOnCollectedSlot(t *testing.T) {
	runScenario(t, outliveDeclarations(newCheckpointSettings()), func(s *scenario) {
		seal := s.holdStreamRecovery(Hold, MethodPut, "log/")
		s.checkpointAndCollect("in the seal's slot")
		seal.Release()
		s.waitUntil("a void seal", func() bool { return s.Coverage[PathVoidSeal] > 0 })
		s.waitUntil("a second attempt to seal", func() bool { return seal.CountHeld() > 0 })
		s.putAt(s.owner, "after the void seal", "flushed")
		s.waitForFlush(s.owner)
		seal.removeAndRelease()
		s.requireAcknowledgedValues()
	})
}

// The stream is collected between a recovery's look at it and the seal, and holds more after that.
func TestScenarioRecoveryContinuesFromRaisedBound(t *testing.T) {
	for method, keyPrefix := range map[Method]string{MethodList: "", MethodGet: "bound"} {
		t.Run(string(method), func(t *testing.T) {
			runScenario(t, outliveDeclarations(newCheckpointSettings()), func(s *scenario) {
				reply := s.holdStreamRecovery(HoldReply, method, keyPrefix)
				s.checkpointAndCollect("only in a table")
				s.matchRequests(Drop, func(request *BucketRequest) bool {
					return request.Process == s.owner && isManifestPut(request)
				})
				s.putAt(s.owner, "only in a segment", "flushed")
				s.waitForFlush(s.owner)
				s.owner.CrashSilently()
				s.first.CrashSilently()
				reply.removeAndRelease()
				s.requireAcknowledgedValues()
				s.require(method == MethodList || s.Coverage[PathVoidSeal] == 1, "a seal in the deleted range")
			})
		})
	}
}

// https://github.com/benbjohnson/litestream/issues/1270
func TestScenarioSegmentIsDeletedBeforeRecoveryReadsIt(t *testing.T) {
	deleteSegmentDuringRecovery(t, Pass)
}

// Without a relocated log, only a later read of the manifest shows the deleted entry.
func TestScenarioCheckpointReplacesSegmentThatRecoveryReads(t *testing.T) {
	deleteSegmentDuringRecovery(t, Drop)
}

func deleteSegmentDuringRecovery(t *testing.T, relocation Action) {
	runScenario(t, outliveDeclarations(newCheckpointSettings()), func(s *scenario) {
		s.matchRequests(relocation, func(request *BucketRequest) bool {
			return request.Method == MethodPut && strings.Contains(request.Key, "/remnants/")
		})
		// The declaration takes long enough for the owner to trim its stream without a checkpoint.
		manifest := s.matchRequests(Hold, func(request *BucketRequest) bool {
			isTrim := request.Process == s.owner && request.Method == MethodPut && logstream.IsBoundKey(request.Key)
			return isManifestPut(request) || isTrim
		})
		s.matchFlushes(Drop, s.first)
		revision := s.putOnPair("key")
		s.waitUntil("a checkpoint in flight", manifest.hasMatched)
		read := s.holdStreamRecovery(Hold, MethodGet, "log/")
		read.Release()
		s.RunFor(settleTime)
		s.require(read.CountHeld() > 0 && s.countSegments(s.owner) > 0, "the recovery to plan a GET of a segment")
		manifest.removeAndRelease()
		s.waitUntil("a checkpoint and an empty stream", func() bool {
			return s.GetCheckpoint(0) == revision && s.countSegments(s.owner) == 0
		})
		read.removeAndRelease()
		releasedAt := s.Now()
		s.waitForEpochStart(2)
		s.require(s.Now()-releasedAt < 2*time.Second, "a start without the delay that follows a failed recovery")
	})
}

// No key is ever used for other content, so a DELETE is harmless however late it is.
//
// https://github.com/neondatabase/neon/issues/5878
func TestScenarioDeleteIsRepeatedAfterLaterOwnersWrite(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		deletions := s.matchRequests(Duplicate, func(request *BucketRequest) bool {
			return request.Method == MethodDelete
		})
		for round := range 3 {
			deletedCount := s.Coverage[PathTableDeletion]
			for index := 0; s.Coverage[PathTableDeletion] == deletedCount; index++ {
				s.require(index < 100, "a compaction to delete tables")
				s.put("key", fmt.Sprint(round, index))
				s.RunFor(2 * time.Second)
			}
			s.GetOwner(0).Node.Restart()
		}
		s.restartFromBucket()
		revision := s.put("key", "last")
		s.waitUntil("a checkpoint", func() bool { return s.GetCheckpoint(0) == revision })
		s.require(deletions.CountHeld() > 0 && s.Coverage[PathSegmentDeletion] > 0,
			"held deletions of tables and segments")
		deletions.removeAndRelease()
	})
}

// https://github.com/denoland/celld/issues/173
func TestScenarioOwnerRestartsWithGapInItsStream(t *testing.T) {
	runWithBothPolicies(t, func(s *scenario) {
		var gapKey string
		gap := s.matchRequests(Drop, func(request *BucketRequest) bool {
			if gapKey == "" && isSegmentPut(request) {
				gapKey = request.Key
			}
			return request.Key == gapKey && isSegmentPut(request)
		})
		revision := s.put("in the gap", "value")
		announcements := s.matchFrames(Pass, func(frame *Frame) bool {
			return frame.From == s.owner && frame.Durable.Index >= revision.Index
		})
		s.waitUntil("a failing flush", gap.hasMatched)
		segmentCount := s.countSegments(s.owner)
		s.put("after the gap", "value")
		s.waitUntil("a segment after the gap", func() bool { return s.countSegments(s.owner) > segmentCount })
		s.RunFor(settleTime / 4)
		s.require(len(s.ListKeys(gapKey)) == 0 && !announcements.hasMatched(),
			"a free slot %s, and no durable point beyond it", gapKey)
		s.owner.Node.Restart()
		s.put("after the restart", "value")
	})
}

// https://github.com/benbjohnson/litestream/issues/781
func TestScenarioRevisionsRiseAcrossRestoresFromBucket(t *testing.T) {
	for name, settings := range map[string]Settings{
		"from segments": newInSyncScenarioSettings(), "from tables": newCheckpointSettings(),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, settings, func(s *scenario) {
				previous := s.put("key", "value")
				for round := range 3 {
					s.restartFromBucket()
					revision := s.put(fmt.Sprint("key", round), "value")
					s.require(revision.Epoch > previous.Epoch && revision.Index > previous.Index,
						"a revision after %v, but got %v", previous, revision)
					previous = revision
				}
			})
		})
	}
}

// https://github.com/earth-mover/icechunk/issues/2099
// https://github.com/aws/aws-sdk-java-v2/issues/6580
func TestScenarioEveryConditionalPutLosesItsReply(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		attemptCounts, retriedKinds := map[string]int{}, map[string]bool{}
		s.matchRequests(LoseReply, func(request *BucketRequest) bool {
			attempt := request.Key + string(request.Data)
			attemptCounts[attempt]++
			if request.Method == MethodPut && attemptCounts[attempt] > 1 {
				retriedKinds[classifyPut(request)] = true
			}
			return request.Method == MethodPut && attemptCounts[attempt] == 1
		})
		s.put("key", "before the restore")
		s.RunFor(FailoverDeadline)
		s.put("key", "before the seal")
		s.restartFromBucket()
		s.put("key", "after the restore")
		for _, kind := range []string{"map", "segment", "seal", "bound", "table", "manifest"} {
			s.require(retriedKinds[kind], "a retried PUT of a %s", kind)
		}
	})
}

func classifyPut(request *BucketRequest) string {
	switch name := path.Base(request.Key); {
	case slices.Contains([]string{"map", "bound", "manifest"}, name):
		return name
	case isSegmentPut(request):
		return "segment"
	case strings.HasPrefix(request.Key, logstream.KeyPrefix):
		return "seal"
	}
	return "table"
}

// https://github.com/netlify/primitives/issues/741
func TestScenarioExhaustedRetriesAreNotSuccess(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		version, checkpoint := s.GetMap().Version, s.GetCheckpoint(0)
		mapPuts := s.freezeMap()
		tablePuts := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Method == MethodPut && classifyPut(request) == "table"
		})
		s.put("key", "value")
		s.RunFor(stepTimeout)
		s.require(tablePuts.matchCount > 20 && s.GetCheckpoint(0) == checkpoint,
			"no checkpoint after %d failed table PUTs", tablePuts.matchCount)
		s.owner.Crash()
		s.requireWaiting()
		s.require(mapPuts.matchCount > 20, "many failed map PUTs, but there were %d", mapPuts.matchCount)
		for _, p := range s.processes {
			s.require(p.Core.GetMap().Version == version, "%v to keep map version %d", p, version)
		}
	})
}

// The process is killed, as for lack of memory, with a segment and a checkpoint half written.
//
// https://github.com/AutoMQ/automq/issues/205
func TestScenarioOwnerIsKilledDuringFlushAndCheckpoint(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		manifest := s.matchRequests(Hang, isManifestPut)
		s.put("in a table that no manifest names", "value")
		s.waitUntil("a checkpoint in flight", manifest.hasMatched)
		s.RunFor(logstream.FlushDeadline)
		flush := s.matchFlushes(Hang, s.owner)
		s.put("only in memory", "value")
		s.waitUntil("a flush in flight", flush.hasMatched)
		s.owner.Crash()
		s.requireAcknowledgedValues()
		s.RunFor(2 * FailoverDeadline)
		relocatedLogCount := len(s.ListKeys(getStreamPrefix(s.owner) + "remnants/"))
		s.require(s.countSegments(s.owner) == 0 && relocatedLogCount == 1,
			"the expired segment's run to stay while no checkpoint covers it")
	})
}

// https://github.com/grafana/loki/issues/5267
// https://github.com/grafana/loki/pull/5849
func TestScenarioBacklogStaysBoundedAndDrains(t *testing.T) {
	const bufferBytes, valueBytes = 100_000, 1000
	for name, interval := range map[string]time.Duration{
		"by size": 5 * time.Millisecond, "by age": 500 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			settings := newInSyncScenarioSettings()
			settings.Limits.BufferBytes = bufferBytes
			runScenario(t, settings, func(s *scenario) {
				flushes := s.matchRequests(Hang, isSegmentPut)
				getUnflushedBytes := func() int64 { return s.GetOwner(0).Core.GetSnapshot().NodeStats.UnflushedBytes }
				var last *Call
				for startedAt, index := s.Now(), 0; s.Now() < startedAt+logstream.FlushDeadline; index++ {
					last = s.Wait(
						s.Send(s.owner, s.NewPut(s.FindAccount(0, index), "key", strings.Repeat("v", valueBytes))))
					s.require(getUnflushedBytes() <= bufferBytes+2*valueBytes,
						"at most one write beyond the buffer, but it holds %d bytes", getUnflushedBytes())
					s.RunFor(interval)
				}
				s.requireCode(last, record.CodeBufferFull)
				// Every attempt now times out, several times over.
				for range 3 {
					flushes.Release()
					s.RunFor(maxHangTime)
				}
				s.require(flushes.hasMatched() && getUnflushedBytes() > 0, "a backlog")
				flushes.removeAndRelease()
				s.put("after the outage", "value")
				s.waitUntil("an empty backlog", func() bool { return getUnflushedBytes() == 0 })
			})
		})
	}
}

// The successor's manifest ends where the stale owner's checkpoint starts, so only its epoch differs.
func TestScenarioStaleCheckpointMeetsNewerManifest(t *testing.T) {
	settings := newCheckpointSettings()
	settings.Storage.ErasureDelay = 2 * time.Second
	runScenario(t, settings, func(s *scenario) {
		s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Process != s.owner && request.Method == MethodPut && classifyPut(request) == "table"
		})
		swap := s.matchRequests(Hold, func(request *BucketRequest) bool {
			return request.Process == s.owner && isManifestPut(request)
		})
		checkpoint := s.GetCheckpoint(0)
		s.put("key", "value")
		s.waitUntil("a checkpoint in flight", swap.hasMatched)
		s.replaceActiveOwner()
		s.waitUntil("the successor's manifest", func() bool { return s.checker.shards[0].manifest.Epoch == 2 })
		swap.removeAndRelease()
		s.RunFor(settleTime)
		s.require(s.GetCheckpoint(0) == checkpoint, "the stale checkpoint to fail")
	})
}

// The stale owner cannot tell from its conflict that its first attempt was applied.
func TestScenarioTableOfAppliedThenReplacedManifestIsKept(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		s.matchRequests(Drop, func(request *BucketRequest) bool {
			return request.Priority == bucket.PriorityCompaction
		})
		swaps := s.matchRequests(LoseReply, func(request *BucketRequest) bool {
			return request.Process == s.owner && isManifestPut(request)
		})
		revision := s.put("key", "value")
		s.waitUntil("a checkpoint", func() bool { return s.GetCheckpoint(0) == revision })
		s.replaceActiveOwner()
		s.waitUntil("the successor's manifest", func() bool { return s.checker.shards[0].manifest.Epoch == 2 })
		swaps.Remove()
		readBack := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Process == s.owner && request.Method == MethodGet
		})
		s.waitUntil("the stale owner's conflict", readBack.hasMatched)
		s.RunFor(logstream.FlushDeadline)
	})
}
