package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/record"
)

// These invariants say whom an owner must have received messages from before it starts an epoch or gives a result.

// hasCommitSet reports whether the participants that isIncluded selects can commit with the owner.
func hasCommitSet(config *clustermap.Config, isIncluded func(clustermap.Incarnation) bool) bool {
	epoch := epochHistory{config: *config}
	mark := func(participants []clustermap.Incarnation, indexes []uint64) {
		for slot, participant := range participants {
			if participant != 0 && isIncluded(participant) {
				indexes[slot] = 1
			}
		}
	}
	mark(config.Replicas[1:], epoch.acceptedIndexes[:])
	mark(config.Witnesses[:], epoch.hedgedIndexes[:])
	epoch.applyCommitRule()
	return epoch.quorumIndex > 0
}

// checkStart requires an active configuration, and enough answers for each earlier one that may have committed
// beyond the base.
func (k *checker) checkStart(s *shardHistory, started *epochHistory) {
	owner := k.byIncarnation[started.config.Owner()]
	if !started.config.IsActive {
		k.failf("invariant", "%v started epoch %d of shard %d, which is not active", owner, started.number, s.id)
		return
	}
	for _, earlier := range s.epochs[s.countEpochsBefore(started.base.Epoch):s.countEpochsBefore(started.number)] {
		if earlier.config.IsActive && !k.hasSufficientAnswers(owner, s, &earlier.config, started.base) {
			participants := earlier.config.Participants()
			k.failf("invariant", "%v started epoch %d of shard %d without enough answers from %v of epoch %d",
				owner, started.number, s.id, k.findProcesses(participants[:]), earlier.number)
		}
	}
	k.checkLossyStart(owner, s, started)
}

// checkLossyStart requires that no witness undoes a reported loss, and that the first report omits nothing which a
// running witness has offered in time, and which continues the recovered log.
func (k *checker) checkLossyStart(owner *Process, s *shardHistory, started *epochHistory) {
	base, previous := started.base, &s.getEpoch(max(started.base.Epoch, 1)).config
	// A learner's log can bring the entries back after a second loss, as any uncommitted ones can return.
	holdsBase := func(p *Process) bool { return !k.isDead(p) && s.contains(s.logEnds[p], base) }
	// The owner's own flush of what it has just taken from witnesses is no such log.
	isInLog := s.isStoredApartFrom(base, started.number) || slices.ContainsFunc(k.processes, holdsBase)
	for _, report := range s.lossReports {
		// An owner starts only the newest epoch of its map, so it cannot know the report of a later one. The checker
		// can learn of that start after the report, from a late PUT. A later epoch that inherits it is checked itself.
		isSuperseded := started.number < report.Epoch
		if previous.Epoch < report.Epoch && base.IsAfter(report.LastPosition) && !isInLog && !isSuperseded &&
			!s.isDisproved(report, base) {
			k.failf("invariant", "epoch %d of shard %d starts after %v, although all after %v was reported as lost",
				started.number, s.id, tracePosition(base), tracePosition(report.LastPosition))
		}
		if previous.Epoch < report.Epoch && report.Epoch < started.number {
			return
		}
	}
	// The recovery chooses its end after its own preview or the seal.
	stream := k.getStream(previous.Owner())
	k.checkOffersTaken(s, started, cmp.Or(stream.previewedAt[owner.Incarnation], stream.sealedAt))
}

// checkOffersTaken requires that a start with a loss report omits nothing that witnesses have offered before deadline.
func (k *checker) checkOffersTaken(s *shardHistory, started *epochHistory, deadline time.Duration) {
	if !k.current.HasLossReport(s.id, started.number) {
		return
	}
	owner, base := k.byIncarnation[started.config.Owner()], started.base
	continuesBase := func(f protocol.WitnessFragment) bool {
		return f.End.Epoch == base.Epoch && f.Base.Index <= base.Index && base.Index < f.End.Index
	}
	isOmitted := func(answer receivedAnswer) bool {
		return answer.Epoch == started.number && answer.at < deadline &&
			slices.ContainsFunc(answer.WitnessFragments, continuesBase)
	}
	for _, witness := range k.findProcesses(s.getEpoch(max(base.Epoch, 1)).config.Witnesses[:]) {
		answers := owner.history.shards[s.id].answers[witness.Incarnation]
		if witness.downSince == 0 && !k.isDead(witness) && slices.ContainsFunc(answers, isOmitted) {
			k.failf("P1", "epoch %d of shard %d starts after %v, although the witness %v has offered more",
				started.number, s.id, tracePosition(base), witness)
		}
	}
}

// hasSufficientAnswers reports whether each set that can commit in config has a member whose entries owner
// can know and base covers, or has lost all that P1 relies on.
func (k *checker) hasSufficientAnswers(
	owner *Process, s *shardHistory, config *clustermap.Config, base record.Position,
) bool {
	isBeyondBase := func(f protocol.WitnessFragment) bool { return f.Epoch == config.Epoch && f.End.IsAfter(base) }
	isCovered := func(answer receivedAnswer) bool {
		return answer.Epoch > config.Epoch && !answer.End.IsAfter(base) &&
			!slices.ContainsFunc(answer.WitnessFragments, isBeyondBase)
	}
	hasAnswered := func(id clustermap.Incarnation) bool {
		return id == owner.Incarnation || slices.ContainsFunc(owner.history.shards[s.id].answers[id], isCovered)
	}
	isUnknown := func(id clustermap.Incarnation) bool {
		return id != 0 && !hasAnswered(id) && !k.getStream(id).wasClean &&
			k.byIncarnation[id].history.shards[s.id].storedAnswerEpoch <= config.Epoch
	}
	if !isUnknown(config.Owner()) || !hasCommitSet(config, isUnknown) {
		return true
	}
	isSilent := func(id clustermap.Incarnation) bool { return isUnknown(id) && !k.isDead(k.byIncarnation[id]) }
	isUnsealed := func(id clustermap.Incarnation) bool {
		// A rolled-back bound makes a void seal look valid.
		return isSilent(id) || isUnknown(id) && k.getStream(id).sealedAt == 0 && k.bucket.lastDamageAt == 0
	}
	// Three crashed replicas need no witness. A recovery may have dropped the answer of one that it then sealed.
	hasSurvived := func(id clustermap.Incarnation) bool {
		stream := k.getStream(id)
		return stream.isClean || hasAnswered(id) && stream.sealedAt == 0
	}
	needsWitnesses := !slices.Contains(config.Replicas[:], 0) && slices.ContainsFunc(config.Replicas[1:], hasSurvived)
	return !slices.ContainsFunc(config.Replicas[:], isUnsealed) &&
		(!needsWitnesses || !slices.ContainsFunc(config.Witnesses[:], isSilent))
}

// isOnStoppedWitness reports whether the recovery that ends before entry had to find it: a witness that stopped
// cleanly before that recovery has stored it, and all earlier writes are recovered.
func (k *checker) isOnStoppedWitness(s *shardHistory, entry *logEntry, base record.Position) bool {
	epoch := entry.Position().Epoch
	report := slices.IndexFunc(s.lossReports, func(report clustermap.LossReport) bool { return report.Epoch > epoch })
	if report < 0 || entry.previous != base || base.Epoch != epoch || s.getEpoch(epoch).hedgeBaseIndex > base.Index {
		return false
	}
	known := s.getEpoch(s.lossReports[report].Epoch).configuredIn
	return slices.ContainsFunc(entry.witnesses, func(p *Process) bool {
		return k.getStream(p.Incarnation).isClean && known.GetState(p.Incarnation) == clustermap.Dead
	})
}

// checkStoredAnswers runs when the bucket has stored the answers of a process. A recovery takes their ends, so
// the entries through those must be in the bucket too.
func (k *checker) checkStoredAnswers(p *Process, data []byte) error {
	answers, err := recovery.DecodeAnswers(p.Incarnation, bytes.Clone(data))
	p.history.answersStoredAt = k.now
	for _, answer := range answers {
		s, held := k.shards[answer.Shard], &p.history.shards[answer.Shard]
		held.storedAnswerEpoch = max(held.storedAnswerEpoch, answer.Epoch)
		if !s.needsNoFlush(answer.End) {
			k.failf("invariant", "%v stored an answer with the unflushed end %v of shard %d",
				p, tracePosition(answer.End), s.id)
		}
	}
	return err
}

// checkSubmittedAnswers runs when p sends its answers to the bucket.
func (k *checker) checkSubmittedAnswers(p *Process, data []byte) {
	answers, _ := recovery.DecodeAnswers(p.Incarnation, data) // checkStoredAnswers reports the error.
	for _, answer := range answers {
		k.checkAnswer(p, answer.LogAnswer)
	}
	p.history.isDownSinceAnswers = p.Core.GetMap().GetState(p.Incarnation) == clustermap.Down
}

// checkAnswersDeletion requires that a process that is down keeps the answers which a recovery may wait for.
func (k *checker) checkAnswersDeletion(p *Process) {
	for id, shard := range p.Core.GetMap().Shards {
		for _, config := range shard.ListUnsuperseded() {
			if p.history.isDownSinceAnswers && config.HasParticipant(p.Incarnation) &&
				config.Epoch < p.history.shards[id].storedAnswerEpoch {
				k.failf("invariant", "%v deletes its answer for epoch %d of shard %d", p, config.Epoch, id)
			}
		}
	}
}

// checkConfirmed requires that a set that can commit in one of p's epochs has confirmed it since a request arrived.
func (k *checker) checkConfirmed(p *Process, s *shardHistory, arrived arrival) {
	hasConfirmed := func(id clustermap.Incarnation) bool { return p.history.confirmedAt[id] >= arrived.at }
	for _, epoch := range slices.Backward(s.epochs) {
		if epoch.config.Owner() == p.Incarnation && hasCommitSet(&epoch.config, hasConfirmed) {
			return
		}
	}
	k.failf("invariant", "%v gave a result of shard %d, but too few peers have confirmed it since %v",
		p, s.id, arrived.at)
}

// checkRejection requires that p's ownership is in the bucket before it rejects a write. If it were lost, the next
// owner could continue an earlier log, in which an attempt of that write has succeeded.
func (k *checker) checkRejection(p *Process, s *shardHistory, call *Call, newest record.Epoch) {
	for epoch := s.getEpoch(newest); epoch.config.Owner() == p.Incarnation; {
		if epoch.number == 1 || epoch.storedIndex > 0 {
			return
		}
		previous := max(epoch.base.Epoch, 1)
		if !epoch.isStarted {
			// Its start entry has not left the owner, which then continued the last log that had started.
			for _, earlier := range s.epochs[:s.countEpochsBefore(epoch.number)] {
				if earlier.isStarted {
					previous = earlier.number
				}
			}
		}
		epoch = s.getEpoch(previous)
	}
	k.failf("invariant", "%v rejected %v before any entry of its ownership was in the bucket", p, call)
}
