package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// recordPreview notes a reader's first GET of the free slot of a dead process. It may choose its end from then on.
func (k *checker) recordPreview(request *BucketRequest) {
	if id, sequence, isSlot := parseSlotKey(request.Key); isSlot && request.Method == MethodGet {
		stream, reader := k.getStream(id), request.Process.Incarnation
		if stream.previewedAt[reader] == 0 && stream.sealedAt == 0 && sequence == stream.flushedCount &&
			k.current.GetState(id) == clustermap.Dead {
			stream.previewedAt[reader] = k.now
		}
	}
}

// isDisproved reports whether the bucket has the entry after report in the log that ends at end.
func (s *shardHistory) isDisproved(report clustermap.LossReport, end record.Position) bool {
	isUnused := s.getEpoch(report.Epoch).committedIndex == 0
	return isUnused && slices.ContainsFunc(s.epochs, func(epoch *epochHistory) bool {
		next := record.Position{Epoch: epoch.number, Index: report.LastPosition.Index + 1}
		return s.entries[next] != nil && s.contains(end, next) && s.isStored(next)
	})
}

func isSealPut(request *BucketRequest) bool {
	_, _, isSlot := parseSlotKey(request.Key)
	return isSlot && request.Method == MethodPut && logstream.IsSeal(len(request.Data))
}

func (s faultSequence) holdRequests(isAffected func(*BucketRequest) bool) (release func()) {
	rule := s.applyToRequests(Hold, isAffected)
	return func() {
		rule.Remove()
		rule.Release()
	}
}

// outdatePreview stores the last segment of a crashed owner once a preview of its stream has led to a loss report, and
// before the seal. With witnesses, they hold a write that continues that segment. It returns the acknowledged writes.
func (s faultSequence) outdatePreview(restartsNewOwner bool) (acknowledged []*Call) {
	replicas, history := s.getReplicas(), s.checker.shards[0]
	owner, reportCount, isSegmentHeld := replicas[0], len(history.lossReports), false
	isFlush := func(request *BucketRequest) bool { return request.Priority == bucket.PriorityFlush }
	defer s.dropRequests(func(request *BucketRequest) bool {
		return isFlush(request) && slices.Contains(replicas, request.Process) &&
			(request.Process != owner || isSegmentHeld)
	})()
	releaseSegment := s.holdRequests(func(request *BucketRequest) bool {
		isHeld := isFlush(request) && request.Process == owner
		isSegmentHeld = isSegmentHeld || isHeld
		return isHeld
	})
	defer releaseSegment()
	releaseSeals := s.holdRequests(isSealPut)
	defer releaseSeals()
	acknowledged = append(acknowledged, s.Wait(s.Send(owner, s.NewPut(s.getAccount(), "late", "value"))))
	s.RunUntil(2*flushInterval, func() bool { return isSegmentHeld })
	if len(s.GetWitnesses(0)) > 0 {
		defer s.dropFrames(func(frame *Frame) bool {
			return frame.Type == wire.FrameAppend && frame.To == replicas[2]
		})()
		acknowledged = append(acknowledged, s.Wait(s.Send(owner, s.NewPut(s.getAccount(), "hedged", "value"))))
	}
	s.restartOnceDown(replicas)
	if !s.RunUntil(sequenceTimeout, func() bool { return len(history.lossReports) > reportCount }) {
		return nil
	}
	s.Coverage[PathOutdatedPreview]++
	releaseSegment()
	s.RunFor(s.Settings.BucketLatency)
	if restartsNewOwner {
		s.GetOwner(0).Node.Restart()
	}
	releaseSeals()
	epoch := s.GetConfig(0).Epoch
	if s.RunUntil(sequenceTimeout, func() bool { return history.startedEpoch >= epoch }) {
		s.checker.checkOffersTaken(history, history.getEpoch(history.startedEpoch), s.now)
		if !restartsNewOwner {
			s.checker.checkLastLossReport(history)
		}
	}
	return acknowledged
}

// checkLastLossReport requires that the last report names the base of the epoch that has just started.
func (k *checker) checkLastLossReport(s *shardHistory) {
	base, report := s.getEpoch(s.startedEpoch).base, s.lossReports[len(s.lossReports)-1]
	if report.LastPosition != base {
		k.failf("P1", "epoch %d of shard %d starts after %v, but the last loss report names %v",
			s.startedEpoch, s.id, tracePosition(base), tracePosition(report.LastPosition))
	}
}

// restartOnceDown makes the shards of processes wait, so that their streams are listed early.
func (s faultSequence) restartOnceDown(processes []*Process) {
	for _, p := range processes {
		p.Crash()
	}
	s.waitForState(clustermap.Down, processes...)
	for _, p := range processes {
		p.Node.Restart()
	}
}

// delayTableListing requires that a shard without a manifest does not start from its streams before the listing of its
// tables, which alone can show that the manifest was lost. It reports whether the recovery got as far as a loss report.
func (r *run) delayTableListing() bool {
	history := r.checker.shards[0]
	if !r.waitUntilSettled() || history.manifest.Sequence > 0 {
		return false
	}
	s, epoch := faultSequence{r}, r.GetConfig(0).Epoch
	defer s.holdRequests(func(request *BucketRequest) bool {
		return request.Method == MethodList && listsTables(request, 0)
	})()
	s.restartOnceDown(s.getReplicas())
	if r.RunFor(sequenceTimeout); history.startedEpoch > epoch {
		r.failf("invariant", "epoch %d of shard 0 has started before the listing of its tables", history.startedEpoch)
	}
	return len(history.lossReports) > 0
}

// sealPreviewedSlotCleanly lets a follower's clean seal arrive after a preview of its stream. That seal vouches for its
// log, so the shard must then wait for the paused witnesses, which have an acknowledged write.
func (s faultSequence) sealPreviewedSlotCleanly() {
	replicas, witnesses, history := s.getReplicas(), s.GetWitnesses(0), s.checker.shards[0]
	owner, lateFollower, reportCount := replicas[0], replicas[1], len(history.lossReports)
	defer s.dropRequests(func(request *BucketRequest) bool {
		return request.Priority == bucket.PriorityFlush && (request.Process == owner || request.Process == replicas[2])
	})()
	defer s.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameAppend && len(frame.Fragment.Entries) > 0 && frame.To == lateFollower
	})()
	s.Wait(s.Send(owner, s.NewPut(s.getAccount(), "hedged", "value")))
	unfreezeMap := s.freezeMap()
	owner.Crash()
	replicas[2].Crash()
	for _, witness := range witnesses {
		witness.Pause()
		defer witness.Resume()
	}
	isSealHeld := false
	releaseCleanSeal := s.holdRequests(func(request *BucketRequest) bool {
		isHeld := isSealPut(request) && request.Process == lateFollower
		isSealHeld = isSealHeld || isHeld
		return isHeld
	})
	defer releaseCleanSeal()
	lateFollower.Stop()
	s.RunUntil(3*sequenceTimeout, func() bool { return isSealHeld })
	lateFollower.Crash()
	unfreezeMap()
	releaseSeals := s.holdRequests(isSealPut)
	defer releaseSeals()
	s.restartOnceDown(replicas)
	if !s.RunUntil(sequenceTimeout, func() bool { return len(history.lossReports) > reportCount }) {
		return
	}
	startedEpoch := history.startedEpoch
	releaseCleanSeal()
	s.RunFor(time.Second)
	releaseSeals()
	if s.RunFor(sequenceTimeout); s.checker.getStream(lateFollower.Incarnation).isClean &&
		history.startedEpoch > startedEpoch {
		s.failf("P1", "epoch %d of shard 0 has started without its paused witnesses, though %v has a clean seal",
			history.startedEpoch, lateFollower)
	}
}

func configureEarlyCheckpoint(s *Settings, random *rand.Rand) {
	configureSpareNodes(s, random)
	s.InitialNodeCount, s.ShardCount, s.Storage.CheckpointAge = s.NodeCount, 1, time.Second
}

// loseManifestAndStreams leaves tables as the only evidence of a shard's writes. A recovery that lists them beside a
// preview must find that no log covers them.
func (r *run) loseManifestAndStreams() {
	if !r.waitUntilSettled() {
		return
	}
	s, history := faultSequence{r}, r.checker.shards[0]
	largeAccount{r, nil}.checkpoint(r.newProbe(0))
	replicas, startedEpoch := s.getReplicas(), history.startedEpoch
	for _, p := range replicas {
		p.Crash()
	}
	r.RunFor(time.Second)
	r.RemoveObject(manifest.GetObjectKey(0))
	for _, p := range replicas {
		for _, key := range r.ListKeys(getStreamPrefix(p)) {
			r.RemoveObject(key)
		}
	}
	s.restartOnceDown(replicas)
	r.Coverage[PathOnlyTablesRemain]++
	if r.RunFor(sequenceTimeout); history.startedEpoch > startedEpoch {
		r.failf("P1", "epoch %d of shard 0 has started without the writes of its tables", history.startedEpoch)
	}
}
