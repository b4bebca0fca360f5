package sim

import (
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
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
	PathGapFill
	PathWitnessRecovery
	PathTruncation
	PathGapFillSkip
	PathFollowerLogTrim
	PathFetch
	PathChunkedFetch
	PathFollowerFlush
	PathStreamFill
	PathSeal
	PathCleanSeal
	PathVoidSeal
	PathLossReport
	PathOutdatedPreview
	PathPermittedLoss
	PathFalseDeath
	PathTimedOutDeath
	PathServiceAfterFalseDeath
	PathCheckpoint
	PathCompaction
	PathTableDeletion
	PathTableList
	PathKeptTableList
	PathSegmentDeletion
	PathRelocatedLog
	PathSilentNode
	PathSilentPair
	PathCutOffOwner
	PathQuiet
	PathSilentGroup
	PathIsolatedMinority
	PathKillWhenReady
	PathMemoryPressure
	PathRollingRestart
	PathRollingKill
	PathCrashLoop
	PathStaggeredStart
	PathSwappedAddresses
	PathDamagedObject
	PathDiagnosedObject
	PathEmptiedBucket
	PathCopiedBucket
	PathChange
	PathLossChange
	PathPastExport
	PathDifference
	PathPendingErasure
	PathReportedErasure
	PathCongestion
	PathFinalization
	PathControllerWithoutBucket
	PathEvenSplit
	PathBlockedJoin
	PathDeathUnderFault
	PathSlowBucket
	PathStopUnderFault
	PathSlowFailover
	PathObscuredPut
	PathDeclaredMajority
	PathClientRead
	PathStartOnCopy
	PathRepeatedPosition
	PathArbitraryConfig
	PathDuplicateEndpoint
	PathFaultSequence
	PathRolledBackMap
	PathForkedHistory
	PathForeignRecord
	PathEarlierCursor
	PathDelayedMaps
	PathRollbackAtCommit
	PathRollbackWithDamage
	PathRollbackToCopy
	PathLostNumber
	PathDifferingFlags
	PathChangingRetention
	PathLargeAccount
	PathMergeDuringErasure
	PathStoredHeads
	PathReplacedTableList
	PathManyVersions
	PathAppendToExistingKey
	PathErasedSum
	PathRecoveryInParts
	PathStopBesidePart
	PathDegradedLoneNode
	PathMoveWithoutTableList
	PathOnlyTablesRemain
	PathChangedKeys
	PathResolvedWrite
	PathExpiry
	PathAtomicRead
	PathEndedWait
	PathUnsafeStore
	PathFinalErasure
	PathStandbyAhead
	PathStandbyCopy
	PathStandbyReplay
	PathStandbyHorizon
	PathStandbyEarlyDeletion
	PathStandbySourceLoss
	PathHandedOver
	PathPromotionWithLoss
	PathRetryAfterPromotion
	PathCount
)

var pathNames = [PathCount]string{
	PathStandbyAhead:           "source lacks a write that a pull relies on",
	PathStandbyCopy:            "standby copies records",
	PathStandbyReplay:          "standby replays writes from during its copy",
	PathStandbyHorizon:         "standby gets a write without its request",
	PathStandbyEarlyDeletion:   "standby deletes an account early",
	PathHandedOver:             "shard promoted with all of its source's writes",
	PathPromotionWithLoss:      "shard promoted with a loss report",
	PathRetryAfterPromotion:    "source's write repeated after the promotion",
	PathStandbySourceLoss:      "standby passes a loss report of its source",
	PathResult:                 "checked result",
	PathBackpressure:           "write refused as buffer_full",
	PathExpiredRequest:         "write refused as request_expired",
	PathEpochStart:             "epoch start",
	PathPolicyChange:           "change of commit policy",
	PathHedgedCommit:           "commit on witnesses",
	PathStoredAnswer:           "answer through the bucket",
	PathGapFill:                "backfill",
	PathWitnessRecovery:        "recovery from one follower and witnesses",
	PathTruncation:             "truncation of a follower's log",
	PathGapFillSkip:            "follower skips to the durable point",
	PathFollowerLogTrim:        "follower drops durable entries",
	PathFetch:                  "fetch",
	PathChunkedFetch:           "fetch in several chunks",
	PathFollowerFlush:          "follower flushes first",
	PathStreamFill:             "recovery reads an unsealed stream",
	PathSeal:                   "seal",
	PathCleanSeal:              "clean seal",
	PathVoidSeal:               "void seal",
	PathOutdatedPreview:        "segment after a preview",
	PathLossReport:             "loss report",
	PathPermittedLoss:          "committed entry lost as P1 permits",
	PathFalseDeath:             "false declaration of death",
	PathTimedOutDeath:          "running process is declared dead by timeout",
	PathServiceAfterFalseDeath: "stale owner serves after a false declaration",
	PathCheckpoint:             "manifest swap",
	PathCompaction:             "compaction request",
	PathTableList:              "manifest with a table list",
	PathKeptTableList:          "commit that keeps its table list",
	PathTableDeletion:          "table deletion",
	PathSegmentDeletion:        "segment deletion",
	PathRelocatedLog:           "relocated log of an expired segment",
	PathSilentNode:             "one node stays silent",
	PathSilentPair:             "two nodes stay silent",
	PathCutOffOwner:            "an owner stays cut off",
	PathQuiet:                  "cluster becomes quiet",
	PathSilentGroup:            "three or more nodes stay silent",
	PathIsolatedMinority:       "a minority reaches only the bucket",
	PathKillWhenReady:          "a node is killed at ready",
	PathMemoryPressure:         "logs exceed the memory limits, and a process holds a third of its memtable limit",
	PathRollingRestart:         "rolling restart",
	PathRollingKill:            "rolling kill",
	PathCrashLoop:              "crash loop",
	PathStaggeredStart:         "staggered cold start",
	PathSwappedAddresses:       "cold start on swapped addresses",
	PathDamagedObject:          "damaged object",
	PathDiagnosedObject:        "status names a damaged object",
	PathEmptiedBucket:          "emptied bucket",
	PathCopiedBucket:           "nodes start on a copy of the bucket",
	PathChange:                 "checked change",
	PathLossChange:             "loss report in the change stream",
	PathCongestion:             "call of a flood is refused by the admission queue",
	PathFinalization:           "upgrade is finalized",
	PathPastExport:             "export of a past state in several pages",
	PathDifference:             "difference from a past state in several pages",
	PathPendingErasure:         "bucket still has values of a deleted account",
	PathReportedErasure:        "nodes report an erasure",

	PathControllerWithoutBucket: "the controller's bucket requests keep failing",
	PathEvenSplit:               "the cluster stays split in halves",
	PathBlockedJoin:             "a restarted node cannot join",
	PathDeathUnderFault:         "an owner dies while one of those faults lasts",
	PathSlowBucket:              "the bucket stays slow during faults",
	PathStopUnderFault:          "clean stop while another participant has a fault",
	PathSlowFailover:            "an owner ends while the bucket stays slow",
	PathObscuredPut:             "a process stalls after a PUT of unknown outcome",
	PathDeclaredMajority:        "declarations while a majority is cut off",
	PathClientRead:              "read checked at its client",
	PathStartOnCopy:             "start on an earlier copy of the bucket",
	PathRepeatedPosition:        "a copy repeats the position of a discarded write",
	PathArbitraryConfig:         "epoch that the controller did not choose",
	PathFaultSequence:           "faults in a fixed order",
	PathDuplicateEndpoint:       "another machine starts at a running process's address",
	PathForkedHistory:           "epochs of two histories are compared",
	PathForeignRecord:           "a node starts with the record of other clusters",
	PathEarlierCursor:           "cursor of an earlier release",
	PathDelayedMaps:             "a process gets all frames but the maps",
	PathRollbackAtCommit:        "the map is rolled back at a commit",
	PathRollbackWithDamage:      "the map is rolled back, and later segments are damaged",
	PathRollbackToCopy:          "only a proposal has the newest map",
	PathLostNumber:              "a late commit finds its number lost",
	PathDifferingFlags:          "finalization with differing flags",
	PathChangingRetention:       "the retention changes during checkpoints",
	PathLargeAccount:            "an account fills many blocks",
	PathMergeDuringErasure:      "an account's later records merge during its erasure",
	PathStoredHeads:             "a start on the heads of an earlier release",
	PathReplacedTableList:       "a table list is replaced",
	PathManyVersions:            "checked past state of a record with many versions",
	PathAppendToExistingKey:     "an append finds its key taken",
	PathErasedSum:               "a retry finds its sum erased",
	PathRecoveryInParts:         "a log is recovered in parts",
	PathStopBesidePart:          "a stopped log is recovered in parts",
	PathDegradedLoneNode:        "the only node of a feed is degraded",
	PathMoveWithoutTableList:    "a move follows the loss of a table list",
	PathOnlyTablesRemain:        "a recovery finds only tables",
	PathChangedKeys:             "checked query of a backfill's changed keys",
	PathResolvedWrite:           "checked resolution of an add",
	PathExpiry:                  "checked expiry",
	PathAtomicRead:              "checked atomic read",
	PathEndedWait:               "wait that a write has ended",
	PathUnsafeStore:             "the store is reported as unsafe",
	PathRolledBackMap:           "start on a rolled-back map",
	PathFinalErasure:            "late PUTs and a stalled process follow a final erasure",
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
	case frame.Type == wire.FrameFetchReply && len(frame.Fragment.Entries) > 0:
		k.Coverage[PathFetch]++
		k.Coverage.countIf(PathChunkedFetch,
			frame.Fragment.Previous.Index > max(frame.BaseIndex, s.manifest.Checkpoint.Position.Index))
	case frame.Type == wire.FrameGapFillReply && len(frame.Fragment.Entries) > 0:
		k.Coverage[PathGapFill]++
	case frame.Type == wire.FrameAppend, frame.Type == wire.FrameLogAnswer:
		s.logEnds[frame.From] = frame.End
	case frame.Type == wire.FrameAppendReply && frame.IsAccepted:
		previous := s.logEnds[frame.From]
		s.logEnds[frame.From] = frame.End
		hasGap := frame.BaseIndex > s.manifest.Checkpoint.Position.Index
		k.Coverage.countIf(PathTruncation, frame.End.Epoch > previous.Epoch &&
			!s.contains(frame.End, previous) && frame.BaseIndex < previous.Index)
		k.Coverage.countIf(PathGapFillSkip, hasGap && frame.BaseIndex > previous.Index)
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
	k.Coverage.countIf(PathWitnessRecovery,
		len(silent) == 2 && silent[0].Incarnation == previous.Owner() && (!k.isDead(silent[0]) || !k.isDead(silent[1])))
}

func (k *checker) observeRequest(request *BucketRequest) {
	k.checkRequest(request)
	k.Coverage.countIf(PathCompaction, request.Method == MethodPut && request.Priority == bucket.PriorityCompaction)
	if request.Method == MethodGet && request.Priority == bucket.PriorityRecovery {
		stream, _, isSlot := parseSlotKey(request.Key)
		k.Coverage.countIf(PathStreamFill, isSlot && !k.getStream(stream).isSealed)
	}
}
