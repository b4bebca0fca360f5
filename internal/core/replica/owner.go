package replica

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/storage"
)

// maxKeptConfigCount is the number of a shard's configurations in the map beyond which its owner
// checkpoints, so that the controller can drop the earlier ones.
const maxKeptConfigCount = 8

// The slots of owner.recipients.
const (
	firstWitnessSlot = 2
	firstLearnerSlot = firstWitnessSlot + len(clustermap.Config{}.Witnesses)
	slotCount        = firstLearnerSlot + len(clustermap.Config{}.Learners)
)

// owner is the state of a shard that this process owns. Entries are applied to the store when they
// are appended, and every reply waits until the entries that it may depend on have committed.
type owner struct {
	*shard
	host  *Host
	store *storage.Shard
	// startIndex is the epoch's start entry. Nothing commits or becomes durable before it does,
	// because an inherited entry can be replaced however many processes hold it.
	startIndex   uint64
	commitIndex  uint64
	appliedIndex uint64
	// queuedBytes orders the indexer. An ended owner stays queued, and its log may no longer reach appliedIndex.
	queuedBytes int64
	// inheritedIndex is the end of the log at the takeover.
	inheritedIndex uint64
	// stopIndex is that of the log's first stop entry, or 0.
	stopIndex uint64
	// isTakeover is false for the shard's first owner.
	isTakeover bool
	// flushedIndex is the last index that is durable or in this process's gap-free stream prefix.
	flushedIndex uint64
	// awaitedRound is the last confirmation round that a reply waits for.
	awaitedRound, confirmedRound uint64
	waiters                      limiter.FIFO[waiter]
	// heldIndex is the last entry that was appended while acknowledgements were held.
	heldIndex uint64
	// heldReplies are in the order of their createdAt.
	heldReplies []waiter

	// isDirty and isWatched say that the transmitter lists this owner.
	isDirty, isWatched bool
	isEnded            bool
	requestCount       uint32
	epochStartedAt     time.Duration
	// takeover is nil once the shard serves, and in its first epoch.
	takeover *takeover
	// backlogUntil is backlogDuration after a takeover.
	backlogUntil time.Duration
	load         admission.Shard
	// recipients has the followers, the witnesses and the learners, and nil in unused slots.
	recipients [slotCount]*recipient
}

func (o *owner) getNow() time.Duration { return o.host.Executor.Now() }

// beginOwnership starts the current epoch on a recovered log. Entries beyond the durable point will
// be flushed again, because only this process's own stream can make its start entry durable.
func (h *Host) beginOwnership(s *shard, recovered recovery.Result) {
	now := h.Executor.Now()
	s.adoptRecoveredLog(recovered, now)
	s.checkpoint, s.isEvicted, s.reloadedIndex = recovered.Checkpoint, false, s.log.End().Index
	s.unheldIndex = s.log.End().Index
	h.Stream.Release(s.id, s.checkpoint.Position)

	o := &owner{shard: s, host: h, commitIndex: s.durable.Index, flushedIndex: s.durable.Index}
	if s.config.Epoch > 1 {
		r := s.recovery
		o.takeover = &takeover{s.id, [...]time.Duration{r.StartedAt, r.AnsweredAt, r.AssembledAt, now, 0}}
		o.isTakeover, o.backlogUntil = true, now+backlogDuration
	}
	s.owner, s.recovery = o, nil
	h.indexer.takeoverIndexes.openStore(o)
	o.store.SetExpiryLog(o)
	h.flusher.unflushedBytes += s.log.CountBytesAfter(s.durable.Index)
	h.memory.unindexedBytes += s.log.CountBytesAfter(o.appliedIndex)
	h.memory.addInherited(o)
	h.indexer.enqueue(o, now)
	o.startEpoch()
	o.inheritStop()
}

// adoptRecoveredLog replaces the log with the recovered one. A durable prefix that both have stays in place, since
// appending a long log again would take most of a prepared takeover's time.
func (s *shard) adoptRecoveredLog(recovered recovery.Result, now time.Duration) {
	base, durable, entries := recovered.Checkpoint.Position, recovered.Durable, recovered.Entries
	count := int(durable.Index) - int(base.Index)
	hasDurable := 0 < count && count <= len(entries) && entries[count-1].Position() == durable
	if hasDurable && s.log.Base() == base && s.log.Contains(durable) {
		s.log.Truncate(durable.Index)
		entries = entries[count:]
	} else {
		s.resetLog(base)
	}
	for _, entry := range entries {
		s.log.Append(entry, now)
	}
	if hasDurable {
		s.durable, s.submittedIndex = durable, durable.Index
	}
}

// maybeContinue carries the owner into its next epoch without a pause. Its own log is a sufficient
// answer if no other epoch was active in between.
func (o *owner) maybeContinue(entry *clustermap.Shard) bool {
	configs := entry.Configs
	if !o.config.IsActive || len(configs) < 2 || configs[len(configs)-2].Epoch != max(o.log.End().Epoch, 1) {
		return false
	}
	o.store.SetEpoch(o.config.Epoch)
	o.startEpoch()
	return true
}

// startEpoch forgets all acknowledgements, which held for the members of another configuration.
func (o *owner) startEpoch() {
	participants := o.config.Participants()
	clear(o.recipients[:])
	for slot, process := range participants[1:] {
		o.setRecipient(slot, process)
	}
	o.updateLearners()
	// The first epoch inherits nothing, so it needs no start entry and a new cluster writes nothing.
	if o.config.Epoch > 1 {
		o.appendEntry(record.EntryStart, nil)
		o.host.flusher.flushSoon()
	}
	o.startIndex, o.epochStartedAt = o.log.End().Index, o.getNow()
	if o.awaitedRound > o.confirmedRound {
		o.requestConfirmation()
	}
}

func (o *owner) updateLearners() {
	for index, process := range o.config.Learners {
		if r := o.recipients[firstLearnerSlot+index]; r == nil || r.channel.Incarnation != process {
			o.setRecipient(firstLearnerSlot+index, process)
		}
	}
}

// end fails all waiting requests. The log stays, for the next owner and for flushing.
func (o *owner) end() {
	h := o.host
	o.owner, o.isEnded = nil, true
	clear(o.recipients[:])
	o.store.Close()
	h.flusher.unflushedBytes -= o.log.CountBytesAfter(o.durable.Index)
	h.memory.unindexedBytes -= o.log.CountBytesAfter(o.appliedIndex)
	h.memory.trimLog(o.shard, o.checkpoint.Position.Index)
	o.abandonHeldReplies(math.MaxInt64)
	o.abandonWaiters(math.MaxInt64)
}

// abandonWaiters answers the requests that began to wait before limit.
func (o *owner) abandonWaiters(limit time.Duration) {
	for ; o.waiters.Peek() != nil && o.waiters.Peek().createdAt < limit; o.popWaiter() {
		o.host.responder.abandon(o, o.waiters.Peek())
	}
}

func (o *owner) tick() {
	o.load.Tick(o.getNow())
	o.probeRecipients()
	o.abandonHeldReplies(o.getNow() - logstream.MaxHeldAge)
	o.abandonWaiters(o.getNow() - waiterTimeout)
	if len(o.host.current.Shards[o.id].Configs) > maxKeptConfigCount {
		o.store.RequestCheckpoint(o.startIndex)
	}
}

// appendWrite requires o.isIndexed.
func (o *owner) appendWrite(write *record.Write) record.Position {
	position := o.getNextPosition()
	o.appliedIndex++
	o.logEntry(o.store.AppendWrite(position, write))
	return position
}

func (o *owner) appendEntry(kind record.EntryKind, body []byte) {
	o.addEntry(record.NewEntry(o.getNextPosition(), kind, body))
}

// addEntry requires an entry at o.getNextPosition.
func (o *owner) addEntry(entry record.Entry) {
	if o.isIndexed() {
		o.store.Apply(entry)
		o.appliedIndex++
	} else {
		o.host.memory.unindexedBytes += int64(len(entry)) + shardlog.EntryOverheadBytes
	}
	o.logEntry(entry)
}

func (o *owner) getNextPosition() record.Position {
	return record.Position{Epoch: o.config.Epoch, Index: o.log.End().Index + 1}
}

func (o *owner) logEntry(entry record.Entry) {
	o.log.Append(entry, o.getNow())
	o.markLastEntry()
	flusher, sizeBytes := &o.host.flusher, int64(len(entry))+shardlog.EntryOverheadBytes
	flusher.unflushedBytes += sizeBytes
	flusher.unsubmittedBytes += sizeBytes
	o.host.transmitter.markDirty(o)
	o.host.waits.wakeAccount(entry)
	o.maybeHedgeAtOnce()
}

// applyCommitRule returns the highest result of getValue that enough recipients have reached.
func (o *owner) applyCommitRule(getValue func(*recipient) uint64) uint64 {
	var values [firstLearnerSlot]uint64
	for slot, r := range o.recipients[:firstLearnerSlot] {
		if r != nil {
			values[slot] = getValue(r)
		}
	}
	return quorum.Commit(&o.config, [2]uint64(values[:firstWitnessSlot]), [3]uint64(values[firstWitnessSlot:]))
}

func (o *owner) advanceCommit() {
	if index := o.applyCommitRule((*recipient).getMatchIndex); index >= o.startIndex && index > o.commitIndex {
		o.commitIndex = index
		o.advanceDurable()
		o.maybeFinishTakeover()
	}
	o.releaseWaiters()
}

func (o *owner) popWaiter() {
	w := o.waiters.Peek()
	o.load.Release(w.grant, o.getNow()-w.createdAt)
	o.waiters.Pop()
}

// releaseWaiters sends the replies that are committed and confirmed.
func (o *owner) releaseWaiters() {
	for w := o.waiters.Peek(); w != nil && w.index <= o.commitIndex &&
		w.round <= o.confirmedRound; w = o.waiters.Peek() {
		if o.mustHold(w) {
			o.holdReply(w)
		} else {
			o.host.responder.complete(w)
		}
		o.popWaiter()
	}
	if o.commitIndex < o.log.End().Index || o.confirmedRound < o.awaitedRound {
		o.host.transmitter.watch(o)
	}
}

// advanceDurable moves the durable point to the last entry of this epoch that is both committed
// and flushed, and announces it.
func (o *owner) advanceDurable() {
	index := min(o.commitIndex, o.flushedIndex)
	if index < o.startIndex || index <= o.durable.Index {
		return
	}
	o.host.needsReport = o.host.needsReport || o.durable.Epoch < o.config.Epoch
	o.raiseDurable(o.log.GetPosition(index))
	if o.isIndexed() {
		o.store.SetDurable(o.getCheckpointLimit())
	}
	o.announceProgress()
	o.releaseHeldReplies()
}

func (o *owner) raiseDurable(durable record.Position) {
	o.host.flusher.unflushedBytes -= o.log.CountBytes(o.durable.Index, durable.Index)
	o.setDurable(durable)
}

func (o *owner) handleCheckpoint(checkpoint record.Checkpoint) {
	if o.isEnded || !checkpoint.Position.IsAfter(o.checkpoint.Position) || !o.log.Contains(checkpoint.Position) {
		return
	}
	if checkpoint.Position.Index > o.durable.Index {
		// An earlier owner had checkpointed more than any replica knew to be durable.
		o.raiseDurable(checkpoint.Position)
	}
	o.checkpoint = checkpoint
	o.host.memory.trimLog(o.shard, checkpoint.Position.Index)
	o.host.Stream.Release(o.id, checkpoint.Position)
	o.announceProgress()
	o.releaseHeldReplies()
}

// getDelayAfter returns the age of the first entry of this epoch after index, or 0 if there is none.
func (o *owner) getDelayAfter(index uint64) time.Duration {
	index = max(index+1, o.startIndex, o.log.Base().Index+1)
	if index > o.log.End().Index {
		return 0
	}
	return o.getNow() - o.log.GetArrival(index)
}
