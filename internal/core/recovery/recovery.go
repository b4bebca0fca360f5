package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
)

// retryDelay separates the attempts of a recovery that has met a lost or damaged object.
const retryDelay = 2 * time.Second

type phase uint8

const (
	// phaseQuerying collects answers about the earlier epochs, and seals the streams of dead pairs,
	// until the highest log end among them is known to cover every commit.
	phaseQuerying phase = iota
	// phaseQueued waits for memory.
	phaseQueued
	// phaseAssembling loads the entries between the checkpoint and that end.
	phaseAssembling
	// phaseActivating waits for the map to activate the epoch and to record any possible loss.
	phaseActivating
	// phaseCheckpointing writes one part of a log that exceeds the memory. The next part is then queued.
	phaseCheckpointing
	// phaseFailed waits for the next attempt.
	phaseFailed
	phaseEnded
)

// Recovery is a new owner's progress toward starting its epoch.
type Recovery struct {
	// AnsweredAt and AssembledAt are when the latest attempt left phaseQuerying and phaseAssembling.
	StartedAt, AnsweredAt, AssembledAt time.Duration

	manager       *Manager
	local         Holder
	header        protocol.Header
	onComplete    func(Result)
	previousOwner clustermap.Incarnation
	// No epoch from firstEpoch on has started, because this process is the owner of all active ones.
	firstEpoch record.Epoch
	// failure is that of the last attempt, until a later one has assembled the log.
	failure *record.Error
	// neededBytes is the memory for which phaseQueued waits.
	neededBytes int64
	// awaitedQueue, unless nil, has the recovery among its waiting ones.
	awaitedQueue *fetchQueue
	// fetch, unless nil, holds capacity of a queue.
	fetch *runningFetch
	// hasDroppedSource is set once a source has failed, which permits one new attempt without retryDelay.
	hasDroppedSource bool
	hasFailedPreview bool
	// A task's result is dropped if the attempt that started it has been replaced.
	*attempt
}

// attempt is all that a recovery has learned. A new attempt starts from nothing.
type attempt struct {
	responses
	split
	phase              phase
	queriedAt, timerAt time.Duration
	// The manifest must be read after the last stream, which may have been trimmed meanwhile.
	needsManifest, isReadingManifest bool
	// See maybeCheckEmptiness.
	isEmptinessRequested, isCheckingEmptiness, assumesEmptiness bool
	// assumedLogEnd is the end of the log at the last read of the manifest.
	assumedLogEnd record.Position
	orphans       integrity.Orphans
	// areTablesChecked says that a listing has found no table that contradicts the absence of the manifest.
	areTablesChecked bool

	// end and mayLose are the result of phaseQuerying.
	end     record.Position
	mayLose bool
	// activatesEarly lets the update of the map overlap phaseAssembling. See canStart.
	activatesEarly bool
	// assembly is set from phaseAssembling through phaseCheckpointing, and earlier if it is inherited.
	assembly *assembly
}

func (r *Recovery) getNow() time.Duration { return r.manager.config.Executor.Now() }

func (r *Recovery) getShard() *clustermap.Shard { return &r.manager.current.Shards[r.header.Shard] }

func (r *Recovery) beginAttempt() {
	r.attempt = &attempt{queriedAt: r.getNow(), timerAt: r.getNow() + protocol.ResendInterval}
	r.endKeys, r.layouts = map[clustermap.Incarnation]string{}, map[clustermap.Incarnation]*logstream.Layout{}
	r.addAnswer(answer{LogAnswer: r.local.DescribeLog(), process: r.manager.config.Self})
	r.sendQueries(nil)
}

// BeginNextEpoch turns this into the recovery of the shard's current epoch, which has the same owner.
// The attempt concerns only the epochs before firstEpoch, so it continues unless another owner may have
// committed entries since. See journal/bugs/rolling-kills-restart-recovery.md.
func (r *Recovery) BeginNextEpoch() {
	r.header, r.hasDroppedSource = r.local.DescribeLog().Header, false
	if r.assembly != nil {
		// Frames of the previous epoch are dropped, so the fetch in flight gets no reply.
		r.assembly.source, r.assembly.isInherited = nil, true
	}
	switch {
	case r.hasInterveningOwner():
		r.firstEpoch = r.header.Epoch
		r.beginAttemptWithEntries()
	case r.phase == phaseFailed, r.phase == phaseAssembling && r.hasLostSource():
		r.beginAttemptWithEntries()
	default:
		r.sendQueries(nil)
	}
}

func (r *Recovery) hasInterveningOwner() bool {
	return slices.ContainsFunc(r.getShard().Configs, func(config clustermap.Config) bool {
		return config.Epoch >= r.firstEpoch && config.Owner() != r.manager.config.Self
	})
}

// beginAttemptWithEntries asks for new answers, but keeps the loaded entries and the stream reads: a position
// names the same entry in every epoch.
func (r *Recovery) beginAttemptWithEntries() {
	if r.isSplit() || r.finishedIndex > 0 {
		// The reads of a part depend on the attempt's end and checkpoint.
		r.dropAssembly()
	}
	loaded := r.assembly
	r.beginAttempt()
	if loaded != nil {
		loaded.fragments = append(loaded.fragments, loaded.chain.GetFragment())
		r.assembly = loaded
	}
}

func (r *Recovery) restart() {
	r.dropAssembly()
	r.beginAttempt()
	r.Advance()
}

// restartWithSealedStreams asks for new answers, but keeps what the sealed streams have shown, which cannot change.
func (r *Recovery) restartWithSealedStreams() {
	earlier := r.attempt
	r.dropAssembly()
	r.beginAttempt()
	for _, stream := range earlier.deadStreams {
		if stream.status >= quorum.Sealed && stream.previewedEndKey == "" {
			r.deadStreams, r.needsManifest = append(r.deadStreams, stream), true
			r.endKeys[stream.process] = earlier.endKeys[stream.process]
			r.durable = record.MaxPosition(r.durable, stream.durable)
			r.addAbsentBound(&stream)
		}
	}
	r.floor = earlier.floor
	r.Advance()
}

// Advance takes every step that the recovery's knowledge allows.
func (r *Recovery) Advance() {
	if r.phase == phaseQuerying && r.chooseEnd() {
		r.phase, r.AnsweredAt = phaseQueued, r.getNow()
		r.activatesEarly = r.mayLose && r.hasSlowListing()
	}
	if r.phase == phaseQueued && r.beginAssembly() {
		r.phase = phaseAssembling
		if r.canStart() && !r.isActivated() {
			r.manager.config.OnChange()
		}
	}
	if r.phase == phaseAssembling && r.assembleChain() {
		r.phase, r.failure, r.AssembledAt = phaseActivating, nil, r.getNow()
		if !r.isActivated() {
			r.manager.config.OnChange()
		}
	}
	if r.phase == phaseAssembling && !r.dependsOnPreview() {
		r.maybeAdoptTail()
	}
	if r.phase == phaseActivating && r.isActivated() && !r.dependsOnPreview() {
		r.complete()
	}
}

// canStart reports whether the controller should activate the epoch. It cannot move an active recovery that then queues
// for memory, so only a loss report on a slow bucket is requested before the log is loaded.
func (r *Recovery) canStart() bool {
	return r.phase == phaseActivating || r.phase == phaseAssembling && r.activatesEarly
}

func (r *Recovery) isActivated() bool {
	return r.getShard().Current().IsActive &&
		(!r.mayLose || r.isLossReported())
}

// isLossReported also accepts the report of an unstarted epoch, if it names the same end and so the same writes.
func (r *Recovery) isLossReported() bool {
	current := r.manager.current
	return current.MatchesLoss(r.header.Shard, r.header.Epoch, r.end) ||
		slices.ContainsFunc(r.getShard().Configs, func(config clustermap.Config) bool {
			report := current.FindLossReport(r.header.Shard, config.Epoch)
			return config.Epoch >= r.firstEpoch && report != nil && report.LastPosition == r.end
		})
}

func (r *Recovery) complete() {
	if !r.checkEnd() {
		return
	}
	if r.isSplit() {
		r.beginCheckpoint()
		return
	}
	r.onComplete(Result{r.checkpoint, r.listEntries(), r.durable})
	// The entries now count against the limit, so it falls before their claim is released.
	r.manager.refreshMemoryLimit()
	r.Cancel()
}

// listEntries returns those of the assembled chain that follow the checkpoint.
func (r *Recovery) listEntries() []record.Entry {
	fragment := r.assembly.chain.GetFragment()
	return fragment.Entries[r.checkpoint.Position.Index-fragment.Previous.Index:]
}

// checkEnd fails the attempt if a later epoch has made progress. That epoch's map then ends the
// recovery, unless the bucket has lost it.
func (r *Recovery) checkEnd() bool {
	highest := record.MaxPosition(r.end, record.MaxPosition(r.durable, r.checkpoint.Position))
	if highest == r.end && r.end.Epoch < r.header.Epoch && r.checkpoint.Position.Index <= r.end.Index {
		return true
	}
	r.fail(record.Errorf(record.CodeUnavailable, "shard %d has reached revision %v, "+
		"which epoch %d cannot follow; if this lasts, object %s is older than the log streams",
		r.header.Shard, highest, r.header.Epoch, clustermap.Key))
	return false
}

// Cancel ends the recovery and frees its memory.
func (r *Recovery) Cancel() {
	r.dropAssembly()
	r.attempt = &attempt{phase: phaseEnded}
}

// fail discards the attempt, and refuses requests with err until another succeeds.
func (r *Recovery) fail(err error) {
	if r.dependsOnPreview() {
		r.discardPreviews()
		return
	}
	failure := record.ConvertError(err)
	r.manager.config.Logger.Error("shard recovery failed",
		"shard", r.header.Shard, "epoch", r.header.Epoch, "error", failure)
	r.dropAssembly()
	r.failure, r.attempt = failure, &attempt{phase: phaseFailed, timerAt: r.getNow() + retryDelay}
	r.manager.config.OnChange()
}

func (r *Recovery) tick() {
	isDue := r.getNow() >= r.timerAt
	switch {
	case isDue && r.phase == phaseFailed:
		r.restart()
	case r.phase == phaseCheckpointing:
		r.advanceCheckpoint()
	case isDue:
		r.timerAt = r.getNow() + protocol.ResendInterval
		r.sendQueries(nil)
		r.Advance()
	case r.phase == phaseQueued:
		r.Advance()
	}
}

// isManifestCurrent reports whether the manifest was read after every stream, and reads it if not.
func (r *Recovery) isManifestCurrent() bool {
	if !r.needsManifest || r.isReadingManifest {
		return !r.isReadingManifest
	}
	if r.isCheckingEmptiness && !r.dependsOnPreview() {
		return false
	}
	r.needsManifest, r.isReadingManifest, r.assumesEmptiness = false, true, r.isCheckingEmptiness
	config, current := &r.manager.config, r.attempt
	r.assumedLogEnd = r.findHighest()
	known := integrity.Constraint{
		Shard: r.header.Shard, Epoch: r.getShard().GetLastActive().Epoch,
		AreOrphansCovered: r.areTablesChecked || r.assumesEmptiness || r.orphans.AreCoveredBy(r.assumedLogEnd),
		AbsentBounds:      maps.Clone(r.absentBounds), LogEnd: r.assumedLogEnd,
		Floor: r.floor.Merge(record.Floor{
			Position: record.MaxPosition(r.checkpoint.Position, r.getShard().GetCheckpointedPosition()),
		}),
	}
	config.Executor.Spawn(func(ctx context.Context) func() {
		checkpoint, err := config.ReadCheckpoint(bucket.WithPriority(ctx, bucket.PriorityRecovery), known)
		return func() {
			switch {
			case r.attempt != current:
			case err != nil:
				r.fail(err)
			default:
				r.isReadingManifest, r.checkpoint = false, record.MaxCheckpoint(r.checkpoint, checkpoint)
				r.areTablesChecked = r.areTablesChecked ||
					!known.AreOrphansCovered && checkpoint.Position.IsZero()
				r.Advance()
			}
		}
	})
	return false
}

// GetFailure returns why the last attempt failed, or nil.
func (r *Recovery) GetFailure() *record.Error { return r.failure }

// IsBlocked reports whether the recovery needs a process to return, or an object to be repaired.
func (r *Recovery) IsBlocked() bool { return r.failure != nil || len(r.waitingFor) > 0 }

// GetRefusal returns the error for the shard's requests, or nil if they should wait for the recovery.
func (r *Recovery) GetRefusal() *record.Error {
	if r.failure == nil && (len(r.waitingFor) > 0 || r.phase == phaseQueued) {
		message := fmt.Sprintf("shard %d %s", r.header.Shard, r.describePhase())
		return record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0, message)
	}
	return r.failure
}

// Describe fills report.
func (r *Recovery) Describe(report *nodereport.Shard) {
	report.IsRecovering, report.WaitingFor, report.Cause = true, r.waitingFor, r.describePhase()
	report.IsQueued, report.CanStart = r.phase == phaseQueued, r.canStart()
	if r.failure != nil {
		report.Failure = r.failure.Message
	}
	if report.CanStart && r.mayLose {
		report.LossAfter = new(r.end)
	} else if report.CanStart {
		report.RecoveredEnd = r.end
	}
}

func (r *Recovery) describePhase() string {
	joinNodeIDs := func(processes []clustermap.Incarnation) string {
		return strings.Join(r.manager.current.GetNodeIDs(processes...), ", ")
	}
	switch {
	case r.phase == phaseFailed:
		return "waits to retry a failed recovery"
	case r.phase == phaseQueued:
		return fmt.Sprintf("waits for %d bytes of memory to recover", r.neededBytes)
	case r.phase == phaseCheckpointing:
		return "checkpoints a part of a log that exceeds this node's memory"
	case r.phase == phaseActivating && !r.isActivated():
		return "waits for the controller to activate its epoch"
	case len(r.waitingFor) > 0:
		return "waits for " + joinNodeIDs(r.waitingFor) + " to return or be declared dead"
	case r.isReadingManifest, r.isCheckingEmptiness:
		return "reads its manifest"
	case r.phase == phaseAssembling && len(r.assembly.streams) == 0:
		return "fetches its log from a peer"
	case len(r.awaitedAnswers) > 0:
		return "waits for the answer of " + joinNodeIDs(r.awaitedAnswers)
	}
	return "reads its log from the bucket"
}
