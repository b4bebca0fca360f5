package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A broken rule of the protocol gives a wrong answer only if several further faults follow it at the right
// moments. The invariants are the steps of the safety argument, so they fail when the rule is broken. They
// restate the rules, and share no code with them. See journal/decisions/seeds-catch-mutations.md.

// processHistory is what one process has claimed and received.
type processHistory struct {
	// previousMap is the process's map at the end of its last iteration.
	previousMap     *clustermap.Map
	shards          []holding
	answersStoredAt time.Duration
	adoptedMaps     []timedMap
	lastIterationAt time.Duration
	// isDownSinceAnswers says that all its maps since its last PUT of answers have shown it as down.
	isDownSinceAnswers bool
	// roundSentAt has the start of each confirmation round, and confirmedAt that of the last one that each peer
	// has confirmed.
	roundSentAt map[uint64]time.Duration
	confirmedAt map[clustermap.Incarnation]time.Duration
	receivedAt  map[clustermap.Incarnation]time.Duration
	// brownoutReceivedAt is when it last received a FrameBrownout, or 0.
	brownoutReceivedAt time.Duration
}

// holding is the part of a processHistory that concerns one shard.
type holding struct {
	// acknowledged is the end of what the process has accepted as a follower, and flushed that of its stream.
	acknowledged, flushed record.Position
	acknowledgedEpoch     record.Epoch
	// unheldIndex is the last entry that it has sent as an owner without saying that it holds the acknowledgement.
	unheldIndex uint64
	// hasAudited says that it has listed the tables, or has written the first manifest.
	hasAudited bool
	// epochAdoptedAt is when the process adopted its current epoch.
	epochAdoptedAt time.Duration
	// witnessed has the end of what it has accepted as a witness, in the order of the epochs.
	witnessed []witnessedEnd
	// receivedRounds has the highest round that it has received from the owner of each epoch.
	receivedRounds map[record.Epoch]uint64
	// answers has those that it has received from each peer. storedAnswerEpoch is the epoch of its own last
	// answer in the bucket.
	answers           map[clustermap.Incarnation][]receivedAnswer
	storedAnswerEpoch record.Epoch
}

type receivedAnswer struct {
	*protocol.LogAnswer
	at time.Duration
}

type witnessedEnd struct {
	epoch record.Epoch
	index uint64
}

func newProcessHistory(shardCount int) processHistory {
	history := processHistory{
		shards: make([]holding, shardCount), roundSentAt: map[uint64]time.Duration{},
		confirmedAt: map[clustermap.Incarnation]time.Duration{}, receivedAt: map[clustermap.Incarnation]time.Duration{},
	}
	for id := range history.shards {
		history.shards[id].receivedRounds = map[record.Epoch]uint64{}
		history.shards[id].answers = map[clustermap.Incarnation][]receivedAnswer{}
	}
	return history
}

// recordMap ends an iteration.
func (p *Process) recordMap() {
	p.history.lastIterationAt = p.cluster.now
	if p.Core == nil || p.Core.GetMap() == p.history.previousMap {
		return
	}
	previous, current := p.history.previousMap, p.Core.GetMap()
	for id := range p.history.shards {
		if previous == nil || previous.Shards[id].Current().Epoch != current.Shards[id].Current().Epoch {
			p.history.shards[id].epochAdoptedAt = p.cluster.now
		}
	}
	p.cluster.checker.checkAdoptedMap(p, current)
	p.history.previousMap = current
	p.history.adoptedMaps = append(p.history.adoptedMaps, timedMap{current, p.cluster.now})
	p.history.isDownSinceAnswers = p.history.isDownSinceAnswers && current.GetState(p.Incarnation) == clustermap.Down
}

// checkSentFrame runs at the end of the iteration in which the frame was sent.
func (k *checker) checkSentFrame(frame *Frame) {
	p, d := frame.From, codec.NewDecoder(frame.Payload)
	switch frame.Type {
	case wire.FrameConfirm:
		p.history.roundSentAt[frame.Round] = k.now
	case wire.FrameDurablePoints:
		for d.Len() > 0 && !d.Failed() {
			point := protocol.ReadDurablePoint(&d)
			k.checkDurable(p, k.shards[point.Shard], point.Position)
		}
	case wire.FrameAppend:
		k.checkEpochHeld(frame)
		s := k.shards[frame.Shard]
		k.checkDurable(p, s, frame.Durable)
		s.announcedDurable = record.MaxPosition(s.announcedDurable, frame.Durable)
		k.recordUnheldIndex(frame)
	case wire.FrameHedge:
		k.checkEpochHeld(frame)
		protocol.ReadHeader(&d)
		k.checkHedge(frame, protocol.ReadHedge(&d, nil))
	case wire.FrameAppendReply, wire.FrameHedgeReply:
		k.checkEpochHeld(frame)
		if frame.IsAccepted {
			k.observeAcknowledgement(frame)
			k.watchWitnessedEntries(frame)
		} else if frame.Type == wire.FrameAppendReply {
			k.checkRewindPoint(frame)
		}
	case wire.FrameLogAnswer:
		k.checkEpochHeld(frame)
		k.checkAnswer(p, protocol.ReadLogAnswer(&d, protocol.ReadHeader(&d)))
	default:
	}
}

func (k *checker) recordReceivedFrame(frame *Frame) {
	history, sender := &frame.To.history, frame.From.Incarnation
	history.receivedAt[sender] = k.now
	switch frame.Type {
	case wire.FrameBrownout:
		history.brownoutReceivedAt = k.now
	case wire.FrameConfirmReply:
		d := codec.NewDecoder(frame.Payload)
		if protocol.ReadConfirmation(&d).MapVersion <= frame.To.Core.GetMap().Version {
			history.confirmedAt[sender] = max(history.confirmedAt[sender], history.roundSentAt[frame.Round])
		}
	case wire.FrameAppend, wire.FrameHedge:
		rounds := history.shards[frame.Shard].receivedRounds
		rounds[frame.Epoch] = max(rounds[frame.Epoch], frame.Round)
	case wire.FrameLogAnswer:
		answers, d := history.shards[frame.Shard].answers, codec.NewDecoder(frame.Payload)
		answer := protocol.ReadLogAnswer(&d, protocol.ReadHeader(&d))
		answers[sender] = append(answers[sender], receivedAnswer{answer, k.now})
	default:
	}
}

// checkEpochHeld is the fence: a process acts in no epoch that it has left, and answers for none that it has not.
func (k *checker) checkEpochHeld(frame *Frame) {
	p := frame.From
	newest, oldest := p.Core.GetMap().Shards[frame.Shard].Current().Epoch, record.Epoch(0)
	if previous := p.history.previousMap; previous != nil {
		oldest = previous.Shards[frame.Shard].Current().Epoch
	}
	if frame.Epoch < oldest || frame.Epoch > newest {
		k.failf("invariant", "%v sent a %s of epoch %d of shard %d, while its map had epochs %d to %d",
			p, frameNames[frame.Type], frame.Epoch, frame.Shard, oldest, newest)
	}
}

// isDurable reports whether position, or a start that inherits it, is committed in its own epoch and in the bucket.
func (s *shardHistory) isDurable(position record.Position) bool {
	isOwnEpochDurable := func(end record.Position) bool {
		return end.Index <= s.getEpoch(end.Epoch).quorumIndex && s.isStored(end)
	}
	return position.IsZero() || isOwnEpochDurable(position) ||
		slices.ContainsFunc(s.listStartedEpochs(position.Epoch+1), func(later record.Epoch) bool {
			start := record.Position{Epoch: later, Index: s.getEpoch(later).base.Index + 1}
			return isOwnEpochDurable(start) && s.contains(start, position)
		})
}

// needsNoFlush also holds for an entry that a checkpoint or a durable epoch has passed. No recovery ends there, so
// its segment may have been redacted, or replaced by a filler.
func (s *shardHistory) needsNoFlush(position record.Position) bool {
	return s.isStored(position) || !position.IsAfter(s.checkpointed) || position.Epoch < s.findDurableEpoch()
}

func (k *checker) checkDurable(p *Process, s *shardHistory, position record.Position) {
	if !s.isDurable(position) {
		k.failf("invariant", "%v calls %v of shard %d durable, but that epoch is committed through %d "+
			"and stored through %d", p, tracePosition(position), s.id,
			s.getEpoch(position.Epoch).quorumIndex, s.getEpoch(position.Epoch).storedIndex)
	}
}

// checkRewindPoint requires that a follower which rejects entries asks for those after a durable entry of its own log.
// Only such a prefix is in the log of every owner.
func (k *checker) checkRewindPoint(reply *Frame) {
	s := k.shards[reply.Shard]
	epoch := s.getEpoch(reply.End.Epoch)
	for epoch.number > 0 && epoch.base.Index >= reply.BaseIndex {
		epoch = s.getEpoch(epoch.base.Epoch)
	}
	// A former owner may never have revealed its start.
	if epoch.isStarted {
		k.checkDurable(reply.From, s, record.Position{Epoch: epoch.number, Index: reply.BaseIndex})
	}
}

// checkHedge requires a base that either follower can lead a recovery to, and that no later epoch can truncate.
func (k *checker) checkHedge(frame *Frame, hedge protocol.Hedge) {
	s := k.shards[frame.Shard]
	k.checkDurable(frame.From, s, hedge.Durable)
	epoch := s.getEpoch(frame.Epoch)
	epoch.hedgeBaseIndex = max(epoch.hedgeBaseIndex, hedge.Base.Index)
	_, isCommitted := s.findCommit(hedge.Base, nil)
	if hedge.Base != hedge.Durable && (!isCommitted || hedge.Base.Index > slices.Min(epoch.acceptedIndexes[:])) {
		k.failf("invariant", "%v gives a witness of shard %d the base %v, committed %t, with the followers at %v",
			frame.From, s.id, tracePosition(hedge.Base), isCommitted, epoch.acceptedIndexes)
	}
}

func (k *checker) observeAcknowledgement(frame *Frame) {
	p, s := frame.From, k.shards[frame.Shard]
	held, isFollower := &p.history.shards[s.id], s.getEpoch(frame.Epoch).config.HasReplica(p.Incarnation)
	switch last := len(held.witnessed) - 1; {
	case frame.Round > held.receivedRounds[frame.Epoch]:
		k.failf("invariant", "%v acknowledges round %d of epoch %d of shard %d, which it has not received",
			p, frame.Round, frame.Epoch, s.id)
	case k.getStream(p.Incarnation).wasClean:
		k.failf("invariant", "%v accepts entries of shard %d after its clean seal", p, s.id)
	case frame.Type == wire.FrameHedgeReply && last >= 0 && held.witnessed[last].epoch == frame.Epoch:
		held.witnessed[last].index = max(held.witnessed[last].index, frame.End.Index)
	case frame.Type == wire.FrameHedgeReply:
		held.witnessed = append(held.witnessed, witnessedEnd{frame.Epoch, frame.End.Index})
	case s.contains(held.acknowledged, frame.End), frame.End.IsZero():
	case isFollower:
		held.acknowledged, held.acknowledgedEpoch = frame.End, frame.Epoch
	case !s.contains(frame.End, held.acknowledged):
		// As a learner it has truncated its log, and promises nothing new.
		held.acknowledged = record.Position{}
	}
}

// checkAnswer requires that an answer has all that its sender has acknowledged in the epochs that are not superseded.
func (k *checker) checkAnswer(p *Process, answer *protocol.LogAnswer) {
	s, held := k.shards[answer.Shard], &p.history.shards[answer.Shard]
	k.checkDurable(p, s, answer.Durable)
	durableEpoch := p.Core.GetMap().Shards[s.id].DurableEpoch
	end := held.acknowledged
	if durableEpoch <= end.Epoch && held.acknowledgedEpoch < answer.Epoch && end.IsAfter(answer.End) {
		k.failf("invariant", "%v has acknowledged %v of shard %d, but its answer ends at %v",
			p, tracePosition(end), s.id, tracePosition(answer.End))
	}
	for _, fragment := range answer.WitnessFragments {
		k.checkDurable(p, s, fragment.Durable)
		if _, isCommitted := s.findCommit(fragment.Base, nil); !isCommitted && !fragment.Base.IsZero() {
			k.failf("invariant", "the witness %v of shard %d has dropped the uncommitted entries through %v",
				p, s.id, tracePosition(fragment.Base))
		}
	}
	for _, end := range held.witnessed {
		if durableEpoch <= end.epoch && end.epoch < answer.Epoch && !slices.ContainsFunc(answer.WitnessFragments,
			func(f protocol.WitnessFragment) bool { return f.Epoch == end.epoch && f.End.Index >= end.index }) {
			k.failf("invariant", "the witness %v has acknowledged index %d in epoch %d of shard %d, but answers %+v",
				p, end.index, end.epoch, s.id, answer.WitnessFragments)
		}
	}
}
