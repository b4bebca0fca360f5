package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// These auxiliary runs draw the rows of "If the assumption fails" in journal/decisions/map-commit-point.md.

const (
	// rollbackNoticeTime covers the controller's next poll and the check after it. A rollback is open to further
	// commits until then.
	rollbackNoticeTime = 2*time.Second + 10*maxAuxiliaryLatency
	// minLateCommitTime is that after which the sender of a commit must not trust its success.
	minLateCommitTime = 6 * time.Second
)

// commitMapsThrough changes the settings until the map has version.
func (r *run) commitMapsThrough(version uint64) {
	for deadline := r.now + readyTimeout; r.GetMap().Version < version && r.violation == nil; {
		if r.now > deadline {
			r.failf("operator", "changes of the settings have not led to map version %d in %v", version, readyTimeout)
		}
		r.requestMapUpdate()
		r.RunUntil(5*maxAuxiliaryLatency, func() bool { return r.GetMap().Version >= version })
	}
}

func (r *run) requestMapUpdate() {
	r.requestSettingsChange(settings.Assignments{settings.HistoryRetentionName: (longRetention + r.now).String()})
}

// rollBackAtCommit undoes up to two periods of tombstones, before the controller has advanced the root to its commit.
// It must soon notice that, and replace no version that is now the newest.
func (r *run) rollBackAtCommit() {
	if !r.waitUntilSettled() {
		return
	}
	r.RunFor(time.Second)
	before, rootVersion := r.SnapshotBucket(), r.checker.mapCommits.rootVersion
	version := drawOne(r.random, r.GetMap().Version+1+r.random.Uint64N(3),
		(r.GetMap().Version/clustermap.TombstonePeriod+2)*clustermap.TombstonePeriod)
	r.commitMapsThrough(version)
	r.Coverage[PathRollbackAtCommit]++
	r.rollBack(r.ListKeys(clustermap.Key), before)
	r.checker.mapCommits.rootVersion = rootVersion
	r.requireNoticedRollback(rollbackNoticeTime)
	r.RunFor(rollbackNoticeTime)
}

// rollBackAndDamageStreams undoes the maps of a cold start, and hides the epochs in the segments of its processes.
func (r *run) rollBackAndDamageStreams() {
	if !r.waitUntilSettled() {
		return
	}
	r.stopAllNodes()
	before, copied := r.SnapshotBucket(), r.GetMap()
	r.restartAllNodes()
	r.RequireWritable()
	if !r.pollUntil(FailoverDeadline, r.isSettled) {
		return
	}
	if r.drawChance(0.5) {
		r.trimStreamsWithoutDeletion()
	}
	r.crashAllProcesses()
	r.RunFor(time.Second)
	r.Coverage[PathRollbackWithDamage]++
	r.rollBack(r.ListKeys(clustermap.Key), before)
	var unreadable []string
	for _, key := range r.ListKeys(logstream.KeyPrefix) {
		switch stream, _, isSlot := parseSlotKey(key); {
		case !isSlot || copied.FindMember(stream) != nil:
		case r.drawChance(0.5):
			unreadable = append(unreadable, key)
		default:
			r.SetObject(key, make([]byte, len(r.GetObject(key))))
		}
	}
	r.applyToRequests(Drop, func(request *BucketRequest) bool { return slices.Contains(unreadable, request.Key) })
	r.restartAllNodes()
	r.requireAllNodesExit()
}

// trimStreamsWithoutDeletion lets the bounds of the streams pass all their segments, which stay.
func (r *run) trimStreamsWithoutDeletion() {
	deletions := r.applyToRequests(Drop, func(request *BucketRequest) bool { return request.Method == MethodDelete })
	r.RunFor(2*r.Settings.Storage.CheckpointAge + 2*r.Settings.TrimInterval + logstream.FlushDeadline)
	deletions.Remove()
}

func configureShortLogs(s *Settings, _ *rand.Rand) { s.Storage.CheckpointAge = time.Second }

// loseWinnerOfRefusedCommit removes a number between the refusal of another commit of that version, and that commit's
// read of it. The checkers reject a second content.
func (r *run) loseWinnerOfRefusedCommit() {
	if !r.waitUntilSettled() {
		return
	}
	controller, key := r.GetController(), ""
	loser := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		isFirst := key == "" && isMapPut(request)
		if isFirst {
			key = request.Key
		}
		return isFirst
	})
	r.requestMapUpdate()
	if !r.RunUntil(FailoverDeadline, func() bool { return key != "" }) {
		return
	}
	// The failover overtakes the held update.
	drawOne(r.random, r.listOtherNodes([]*Node{controller.Node})...).Restart()
	_, version, _ := clustermap.ParseNumberedKey(key)
	if !r.RunUntil(FailoverDeadline, func() bool { return r.checker.mapCommits.rootVersion > version }) {
		return
	}
	reads := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		return request.Method == MethodGet && request.Key == key
	})
	loser.Release()
	r.RunFor(2 * r.Settings.BucketLatency)
	r.RemoveObject(key)
	reads.Remove()
	reads.Release()
	r.RunFor(2 * time.Second)
}

// rollBackUncopiedRoot undoes the last swap of cluster version 4, which only its proposal has survived. The checkers
// reject a second content of that version.
func (r *run) rollBackUncopiedRoot() {
	if !r.waitUntilSettled() {
		return
	}
	r.RunFor(time.Second)
	root, base := r.GetObject(clustermap.Key), r.GetMap()
	copies := r.applyToRequests(Drop, func(request *BucketRequest) bool {
		_, _, isNumbered := clustermap.ParseNumberedKey(request.Key)
		return request.Method == MethodPut && isNumbered
	})
	drawOne(r.random, r.Nodes...).Restart()
	r.RunUntil(FailoverDeadline, func() bool { return r.GetMap() != base })
	r.RunFor(r.drawSkewedDuration(time.Second))
	r.crashAllProcesses()
	r.RunFor(time.Second)
	copies.Remove()
	// If another update has won the swap, no process has adopted it, and its version may get another content.
	if !slices.ContainsFunc(r.ListKeys(clustermap.NumberedKeyPrefix), func(key string) bool {
		return strings.HasSuffix(key, clustermap.ProposalKeySuffix) &&
			bytes.Equal(r.GetObject(key), r.GetObject(clustermap.Key))
	}) {
		return
	}
	r.Coverage[PathRollbackToCopy]++
	r.SetObject(clustermap.Key, root)
	r.restartAllNodes()
	r.requireWritable(r.listShards(), coldStartDeadline)
}

// loseNumberOfLateCommit stalls the controller in a commit, and removes the object with which another process has
// committed that version. The checkers reject the adoption of the late content.
func (r *run) loseNumberOfLateCommit() {
	if !r.waitUntilSettled() {
		return
	}
	stalled, lateKey := r.GetController(), ""
	commits := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		isCommit := request.Process == stalled && isMapPut(request)
		if isCommit {
			lateKey = request.Key
		}
		return isCommit
	})
	r.requestMapUpdate()
	if !r.RunUntil(FailoverDeadline, func() bool { return lateKey != "" }) {
		return
	}
	// A poll then has the root from before the pause, and the number from after it.
	reads := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		return request.Process == stalled && request.Method == MethodGet && request.Key == lateKey
	})
	if r.drawChance(0.5) {
		r.RunUntil(minLateCommitTime/2, func() bool { return reads.CountHeld() > 0 })
		r.RunFor(r.Settings.BucketLatency)
	}
	reads.Remove()
	stalled.Pause()
	partition := r.Isolate(stalled.Node)
	r.RunFor(r.drawDuration(minLateCommitTime, FailoverDeadline))
	if _, version, _ := clustermap.ParseNumberedKey(lateKey); r.checker.mapCommits.rootVersion < version {
		return
	}
	r.Coverage[PathLostNumber]++
	r.RemoveObject(lateKey)
	commits.Remove()
	commits.Release()
	r.RunFor(r.drawDuration(0, time.Second))
	reads.Release()
	stalled.Resume()
	r.RunFor(r.drawDuration(0, 2*time.Second))
	partition.Heal()
	r.RequireWritable()
}

// configureLongLogs trims no stream, since a later bound would show a rollback even after an old listing.
func configureLongLogs(s *Settings, random *rand.Rand) {
	configureSpareNodes(s, random)
	s.Storage.CheckpointAge, s.Storage.IdleDelay, s.Storage.InheritedLogDelay = time.Hour, time.Hour, time.Hour
}

// pauseDuringStreamCheck pauses an isolated process after its check has listed the streams. The bucket then loses the
// maps that it misses, and the checkers reject its commit.
func (r *run) pauseDuringStreamCheck() {
	if !r.waitUntilSettled() {
		return
	}
	survivor := r.GetOwner(0)
	commits := r.applyToRequests(Drop, isMapPut)
	r.Isolate(survivor.Node)
	survivor.Pause()
	r.RunFor(r.drawDuration(2*time.Second, 2*leaseDuration))
	listings := r.applyToRequests(HoldReply,
		func(request *BucketRequest) bool { return request.Process == survivor && request.Method == MethodList })
	survivor.Resume()
	if !r.RunUntil(FailoverDeadline, func() bool { return listings.CountHeld() > len(r.Nodes) }) {
		return
	}
	r.RunFor(r.drawDuration(0, time.Second))
	listings.Remove()
	survivor.Pause()
	// A listing that is still in flight would otherwise be held for ever.
	r.RunFor(r.Settings.BucketLatency)
	listings.Release()
	before := r.SnapshotBucket()
	commits.Remove()
	r.rollBackUnderPausedSurvivor(survivor, before)
}
