package sim

import (
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Path is a behaviour of the protocol that runs should reach.
type Path int

// The paths. pathNames describes them.
const (
	PathResult Path = iota
	PathBackpressure
	PathExpiredRequest
	PathEpochStart
	PathPolicyChange
	PathHedgedCommit
	PathStoredAnswer
	PathBackfill
	PathWitnessRecovery
	PathTruncation
	PathBackfillSkip
	PathFollowerLogTrim
	PathFetch
	PathChunkedFetch
	PathFollowerFlush
	PathStreamFill
	PathSeal
	PathCleanSeal
	PathVoidSeal
	PathLossReport
	PathPermittedLoss
	PathFalseDeath
	PathServiceAfterFalseDeath
	PathCheckpoint
	PathCompaction
	PathTableDeletion
	PathSegmentDeletion
	PathSilentNode
	PathSilentPair
	PathCutOffOwner
	PathQuiet
	PathCount
)

var pathNames = [PathCount]string{
	"checked result", "write refused as buffer_full", "write refused as request_expired", "epoch start", "change of commit policy",
	"commit on witnesses", "answer through the bucket", "backfill", "recovery from one follower and witnesses", "truncation of a follower's log", "follower skips to the durable point",
	"follower drops durable entries", "fetch", "fetch in several chunks", "follower flushes first", "recovery reads an unsealed stream",
	"seal", "clean seal", "void seal", "loss report", "committed entry lost as P1 permits", "false declaration of death",
	"stale owner serves after a false declaration", "manifest swap", "compaction request", "table deletion", "segment deletion",
	"one node stays silent", "two nodes stay silent", "an owner stays cut off", "cluster becomes quiet",
}

func (p Path) String() string { return pathNames[p] }

// Coverage counts how often each Path was seen from outside the processes.
type Coverage [PathCount]int

// Add adds the counts of other.
func (c *Coverage) Add(other *Coverage) {
	for path, count := range other {
		c[path] += count
	}
}

func (c *Coverage) countIf(path Path, isReached bool) {
	if isReached {
		c[path]++
	}
}

func (k *checker) coverReply(code record.Code) {
	k.Coverage.countIf(PathResult, code == record.CodeOK)
	k.Coverage.countIf(PathBackpressure, code == record.CodeBufferFull)
	k.Coverage.countIf(PathExpiredRequest, code == record.CodeRequestExpired)
}

func (k *checker) coverFrame(s *shardHistory, frame *Frame) {
	switch {
	case frame.Type == wire.FrameFetchReply && len(frame.Run.Entries) > 0:
		k.Coverage[PathFetch]++
		k.Coverage.countIf(PathChunkedFetch, frame.Run.Previous.Index > max(frame.FloorIndex, s.manifest.Checkpoint.Position.Index))
	case frame.Type == wire.FrameBackfillReply && len(frame.Run.Entries) > 0:
		k.Coverage[PathBackfill]++
	case frame.Type == wire.FrameAppend, frame.Type == wire.FrameLogAnswer:
		s.logEnds[frame.From] = frame.End
	case frame.Type == wire.FrameAppendReply && frame.IsAccepted:
		previous := s.logEnds[frame.From]
		s.logEnds[frame.From] = frame.End
		hasGap := frame.FloorIndex > s.manifest.Checkpoint.Position.Index
		k.Coverage.countIf(PathTruncation, frame.End.Epoch > previous.Epoch && !s.contains(frame.End, previous) && frame.FloorIndex < previous.Index)
		k.Coverage.countIf(PathBackfillSkip, hasGap && frame.FloorIndex > previous.Index)
		k.Coverage.countIf(PathFollowerLogTrim, hasGap && s.getEpoch(frame.Epoch).config.Epoch == 1)
	}
}

// coverStart counts a start for which neither the previous owner nor one of its followers answered or was dead.
func (k *checker) coverStart(s *shardHistory, epoch *epochHistory) {
	k.Coverage[PathEpochStart]++
	previous := s.getEpoch(epoch.base.Epoch).config
	var silent []*Process
	for _, p := range k.findProcesses(previous.Replicas[:]) {
		if p.Incarnation != epoch.config.Owner() && !slices.Contains(epoch.answered, p) {
			silent = append(silent, p)
		}
	}
	k.Coverage.countIf(PathWitnessRecovery, len(silent) == 2 && silent[0].Incarnation == previous.Owner() && (!k.isDead(silent[0]) || !k.isDead(silent[1])))
}

func (k *checker) observeRequest(request *BucketRequest) {
	k.isMapChanging = k.isMapChanging || request.Method == MethodPut && request.Key == clustermap.Key
	k.Coverage.countIf(PathCompaction, request.Method == MethodPut && request.Priority == bucket.PriorityCompaction)
	if request.Method == MethodGet && request.Priority == bucket.PriorityRecovery {
		stream, _, isSlot := parseSlotKey(request.Key)
		k.Coverage.countIf(PathStreamFill, isSlot && !k.getStream(stream).isSealed)
	}
}
