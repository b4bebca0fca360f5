package replica

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

// failedRecoveryDelay separates the attempts of a recovery that has met a lost or damaged object.
const failedRecoveryDelay = 2 * time.Second

type answer struct {
	*logAnswer
	link *peer.Link
	// cannotFetch is set once the process has failed to supply entries.
	cannotFetch bool
}

type streamResult struct {
	stream clustermap.Incarnation
	// isRead is false while the read is in progress.
	isRead, isSealed, isClean bool
}

// recovery is a new owner's progress toward starting its epoch:
//
//  1. collect sufficient answers about the earlier epochs, sealing the streams of dead pairs;
//  2. take the highest log end among them, and assemble the chain that leads to it;
//  3. have the controller activate the epoch and record any possible loss.
type recovery struct {
	startedAt, retryAt time.Duration
	answers            []answer
	streams            []streamResult
	// highest is the highest log end among the answers and the sealed streams.
	highest, durable record.Position
	checkpoint       record.Checkpoint
	// The manifest must be read after the last stream, which may have been trimmed meanwhile.
	needsManifest, isReadingManifest bool

	// Only a first attempt may read just the ends of streams.
	isRetry, hasReadTails bool
	// runs are the entries found in streams. damage names a segment that may have held more.
	runs   []record.Run
	damage *record.Error
	// chain is nil until the answers are sufficient.
	chain   *chain
	mayLose bool

	// waitingFor names the silent processes that block step 1.
	waitingFor []clustermap.Incarnation
	// marked names the followers whose answer would have sufficed but for a mark.
	marked  []clustermap.Incarnation
	failure *record.Error
}

func (r *recovery) findAnswer(process clustermap.Incarnation) *answer {
	for index := range r.answers {
		if r.answers[index].link.Incarnation == process {
			return &r.answers[index]
		}
	}
	return nil
}

func (r *recovery) findStream(process clustermap.Incarnation) *streamResult {
	for index := range r.streams {
		if r.streams[index].stream == process {
			return &r.streams[index]
		}
	}
	return nil
}

// HasAnswered implements quorum.Evidence.
func (r *recovery) HasAnswered(process clustermap.Incarnation) bool {
	return r.findAnswer(process) != nil
}

// GetMarkCounter implements quorum.Evidence.
func (r *recovery) GetMarkCounter(witness clustermap.Incarnation, epoch record.Epoch, follower int) uint32 {
	for _, marks := range r.findAnswer(witness).marks {
		if marks.epoch == epoch {
			return marks.counters[follower]
		}
	}
	return 0
}

// IsPairRecovered implements quorum.Evidence.
func (r *recovery) IsPairRecovered(owner, follower clustermap.Incarnation) bool {
	first, second := r.findStream(owner), r.findStream(follower)
	return first != nil && second != nil && first.isSealed && second.isSealed
}

// losslessEvidence counts a dead pair only if one of the two flushed everything before it ended.
type losslessEvidence struct{ *recovery }

// IsPairRecovered implements quorum.Evidence.
func (e losslessEvidence) IsPairRecovered(owner, follower clustermap.Incarnation) bool {
	return e.recovery.IsPairRecovered(owner, follower) && (e.findStream(owner).isClean || e.findStream(follower).isClean)
}

// getEarlierConfigs returns the configurations that may have committed entries which are not durable.
func (h *Host) getEarlierConfigs(s *shard) []clustermap.Config {
	configs := h.current.Shards[s.id].Unsuperseded()
	return configs[:len(configs)-1]
}

func (h *Host) beginRecovery(s *shard) {
	s.log.shareEntries()
	previous := s.recovery
	s.recovery = &recovery{startedAt: h.Executor.Now(), retryAt: h.Executor.Now() + probeInterval}
	if previous != nil {
		s.recovery.startedAt, s.recovery.isRetry = previous.startedAt, true
	}
	s.recovery.addAnswer(h.Peers.Get(h.Self), s.describeLog())
	h.sendQueries(s, nil)
	h.advanceRecovery(s)
}

// sendQueries asks the participants that have not answered, or only the one at the end of link.
func (h *Host) sendQueries(s *shard, link *peer.Link) {
	var asked []clustermap.Incarnation
	for _, config := range h.getEarlierConfigs(s) {
		for _, process := range config.Participants() {
			if process != 0 && (link == nil || link.Incarnation == process) && !s.recovery.HasAnswered(process) && !slices.Contains(asked, process) {
				asked = append(asked, process)
				h.Peers.Get(process).Send(wire.FrameLogQuery, s.getHeader().appendTo)
			}
		}
	}
}

func (r *recovery) addAnswer(from *peer.Link, message *logAnswer) {
	r.answers = append(r.answers, answer{logAnswer: message, link: from})
	r.highest, r.durable = record.MaxPosition(r.highest, message.end), record.MaxPosition(r.durable, message.durable)
	r.checkpoint = record.MaxCheckpoint(r.checkpoint, message.checkpoint)
}

func (h *Host) handleLogAnswer(s *shard, from *peer.Link, message *logAnswer) {
	if !s.recovery.HasAnswered(from.Incarnation) {
		s.recovery.addAnswer(from, message)
		h.advanceRecovery(s)
	}
}

func (h *Host) tickRecovery(s *shard) {
	r := s.recovery
	if h.Executor.Now() < r.retryAt {
		return
	}
	if r.failure != nil {
		h.beginRecovery(s)
		return
	}
	r.retryAt = h.Executor.Now() + probeInterval
	h.sendQueries(s, nil)
	h.advanceRecovery(s)
}

// advanceRecovery takes every step that the recovery's knowledge allows.
func (h *Host) advanceRecovery(s *shard) {
	r := s.recovery
	if r.failure != nil {
		return
	}
	if hasEnd := r.chain != nil || h.collectEvidence(s); !hasEnd || !h.assembleChain(s) {
		return
	}
	if !s.config.IsActive || r.mayLose && !h.current.HasLossReport(s.id, s.config.Epoch) {
		h.needsReport = h.needsReport || !r.chain.isComplete
		r.chain.isComplete = true
		return
	}
	h.installChain(s)
	s.recovery = nil
	h.beginOwnership(s, r.startedAt)
}

// collectEvidence fixes the end of the chain once the answers are sufficient.
func (h *Host) collectEvidence(s *shard) bool {
	r, earlier := s.recovery, h.getEarlierConfigs(s)
	r.waitingFor, r.marked = nil, nil
	if config := quorum.FindInsufficient(earlier, r.highest.Epoch, r); config != nil {
		h.resolveUncoveredPairs(s, config)
		return false
	}
	if !h.isManifestCurrent(s) {
		return false
	}
	r.mayLose = quorum.FindInsufficient(earlier, r.highest.Epoch, losslessEvidence{r}) != nil
	end := record.MaxPosition(r.highest, record.MaxPosition(r.durable, r.checkpoint.Position))
	if end.Epoch >= s.config.Epoch {
		// A later epoch has started, and its map will end this recovery.
		return false
	}
	r.chain = &chain{end: end, missing: end}
	return true
}

// resolveUncoveredPairs reads the streams of the uncovered pairs that are dead, and notes whom the others wait for.
func (h *Host) resolveUncoveredPairs(s *shard, config *clustermap.Config) {
	r := s.recovery
	for slot, follower := range config.Followers() {
		if r.HasAnswered(follower) && slices.ContainsFunc(config.Witnesses[:], func(witness clustermap.Incarnation) bool {
			return r.HasAnswered(witness) && quorum.IsMark(r.GetMarkCounter(witness, config.Epoch, slot))
		}) {
			r.marked = append(r.marked, follower)
		}
		if quorum.CoversPair(config.Owner(), follower, r) {
			continue
		}
		pair := []clustermap.Incarnation{config.Owner(), follower}
		states := []clustermap.MemberState{h.current.GetState(pair[0]), h.current.GetState(pair[1])}
		for index, process := range pair {
			switch {
			case slices.Min(states) == clustermap.Dead:
				h.requestDeadStreams(s)
			case slices.Min(states) == clustermap.Down && states[index] == clustermap.Down &&
				h.Executor.Now()-r.startedAt >= probeInterval && !slices.Contains(r.waitingFor, process):
				r.waitingFor = append(r.waitingFor, process)
			}
		}
	}
}

// requestDeadStreams seals and reads the streams of all dead replicas of the kept configurations.
// A read takes several round trips, so one configuration after another could exceed the failover deadline.
func (h *Host) requestDeadStreams(s *shard) {
	for _, config := range h.current.Shards[s.id].Configs {
		for _, process := range config.Replicas {
			if process != 0 && h.current.GetState(process) == clustermap.Dead {
				h.requestStream(s, process, true)
			}
		}
	}
}

// isManifestCurrent reports whether the manifest was read after every stream, and reads it if not.
func (h *Host) isManifestCurrent(s *shard) bool {
	r := s.recovery
	if !r.needsManifest || r.isReadingManifest {
		return !r.isReadingManifest
	}
	r.needsManifest, r.isReadingManifest = false, true
	h.Executor.Spawn(func(ctx context.Context) func() {
		checkpoint, err := storage.ReadCheckpoint(bucket.WithPriority(ctx, bucket.PriorityRecovery), h.Bucket, s.id)
		return func() {
			switch {
			case s.recovery != r:
			case err != nil:
				h.failRecovery(s, toFailure(err))
			default:
				r.isReadingManifest, r.checkpoint = false, record.MaxCheckpoint(r.checkpoint, checkpoint)
				h.advanceRecovery(s)
			}
		}
	})
	return false
}

func (h *Host) handleStreamContents(s *shard, stream clustermap.Incarnation, contents logstream.Contents) {
	r := s.recovery
	*r.findStream(stream) = streamResult{stream: stream, isRead: true, isSealed: contents.IsSealed, isClean: contents.IsClean}
	r.needsManifest = true
	if log := contents.Logs[s.id]; log != nil {
		r.runs, r.durable = append(r.runs, log.Runs...), record.MaxPosition(r.durable, log.Durable)
		if r.chain == nil {
			r.highest = record.MaxPosition(r.highest, log.End)
		}
		if log.Damage != nil {
			h.Logger.Error("a log segment is missing or damaged", "shard", s.id, "error", log.Damage)
			r.damage = log.Damage
		}
	}
	h.advanceRecovery(s)
}

// failRecovery refuses requests with failure until the next attempt, which starts from nothing.
func (h *Host) failRecovery(s *shard, failure *record.Error) {
	h.Logger.Error("shard recovery failed", "shard", s.id, "epoch", s.config.Epoch, "error", failure)
	s.recovery.failure, s.recovery.retryAt = failure, h.Executor.Now()+failedRecoveryDelay
	h.needsReport = true
}
