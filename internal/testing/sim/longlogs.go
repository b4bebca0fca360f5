package sim

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// These auxiliary runs restart a cluster with less memory than its log takes, so that it is recovered in parts.

const (
	longLogValueBytes = 5000
	// smallMemtableBytes bounds the part that a restarted node can hold.
	smallMemtableBytes = 120_000
)

func configureUncheckpointedLog(s *Settings, random *rand.Rand) {
	configureLargeAccounts(s, random)
	s.Storage.CheckpointAge, s.Storage.IdleDelay, s.Storage.InheritedLogDelay = time.Hour, time.Hour, time.Hour
}

// configureShortSegments flushes each burst of writes at once, and a log can be split only between segments.
func configureShortSegments(s *Settings, random *rand.Rand) {
	configureUncheckpointedLog(s, random)
	s.Limits.SegmentBytes = smallMemtableBytes / 2
}

// sendLongLog sends the owner writes of about sizeBytes in all, and waits for no reply.
func (r *run) sendLongLog(sizeBytes int) {
	for index := range sizeBytes / longLogValueBytes {
		r.Send(r.GetOwner(0),
			r.NewPut(r.FindAccount(0, index%2), strconv.Itoa(index), strings.Repeat("v", longLogValueBytes)))
	}
}

func (r *run) restartWithSmallMemory() {
	r.crashAllProcesses()
	r.Settings.Storage.MemtableLimitBytes = smallMemtableBytes
	r.Settings.Limits.FollowerLogBytes, r.Settings.Limits.BufferBytes = smallMemtableBytes/2, smallMemtableBytes/6
	r.restartAllNodes()
}

// recoverUncommittedLongLog ends the log with flushed entries that no follower has accepted. They can exceed the
// memory too, but no part may cover one.
func (r *run) recoverUncommittedLongLog() {
	if !r.waitUntilSettled() {
		return
	}
	flushLog := func(flushCount int) {
		for range flushCount {
			r.sendLongLog(smallMemtableBytes / 4)
			r.RunFor(logstream.FlushDeadline)
		}
	}
	flushLog(4 + r.random.IntN(8))
	s := faultSequence{r}
	permitUpdates := s.freezeMap()
	permitAppends := s.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameAppend && len(frame.Fragment.Entries) > 0
	})
	for range 2 + r.random.IntN(4) {
		r.sendLongLog(smallMemtableBytes)
		r.RunFor(r.drawDuration(0, flushInterval/4))
	}
	r.RunFor(logstream.FlushDeadline)
	permitAppends()
	r.restartWithSmallMemory()
	permitUpdates()
	r.requireWritable(r.listShards(), readyTimeout)
	r.Coverage.countIf(PathRecoveryInParts, !r.GetCheckpoint(0).IsZero())
	for index := range 2 {
		largeAccount{r, []byte(r.FindAccount(0, index))}.export()
	}
}

// recoverStoppedLongLog leaves a stop only in the log, in a segment that exceeds the memory and precedes the start of
// another epoch. The shard must stay stopped.
func (r *run) recoverStoppedLongLog() {
	if !r.waitUntilSettled() {
		return
	}
	s, owner := faultSequence{r}, r.GetOwner(0)
	permitUpdates := s.freezeMap()
	r.sendLongLog(smallMemtableBytes * (1 + r.random.IntN(3)))
	r.RunFor(r.drawDuration(0, flushInterval/10))
	stop := newPull(&pull.Request{
		Handover: record.HandoverForced, SourceID: r.GetMap().ClusterID, StandbyID: "standby", ShardCount: 1,
		MaxBytes: pull.MaxReplyBytes, Cursors: []pull.Cursor{{}},
	})
	r.Send(owner, stop)
	r.RunFor(logstream.FlushDeadline)
	s.publishParticipants(s.getReplicas()...)
	r.RunFor(logstream.FlushDeadline)
	for _, n := range r.Nodes {
		n.savedStop = record.Stop{}
	}
	r.restartWithSmallMemory()
	permitUpdates()
	if !r.pollUntil(readyTimeout, func() bool { return r.GetMap().StoppedFor != "" }) {
		r.failf("handover", "the map lacks the stop %v after a restart, although the log had it", readyTimeout)
	}
	r.Coverage.countIf(PathStopBesidePart, !r.GetCheckpoint(0).IsZero())
}
