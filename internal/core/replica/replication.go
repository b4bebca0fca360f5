package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// messagesPerBacklog divides a link's backlog into the turns of the shards that wait for it.
const messagesPerBacklog = 16

// recipient is an owner's view of one follower, witness or learner, within one epoch.
type recipient struct {
	owner   *owner
	channel *channel
	slot    int
	// The recipient's log equals the owner's through matchIndex, and starts after baseIndex.
	// Entries through sentIndex are in flight.
	baseIndex, matchIndex, sentIndex uint64
	// hedgedIndex is the last entry that a witness is to get. The others get all.
	hedgedIndex             uint64
	repliedRound, sentRound uint64
	// firstBaseIndex, unless 0, is its baseIndex when the recipient first had no memory for its gap.
	firstBaseIndex uint64
	// Rejections through rewindRound concern messages that were resent from rewindIndex at rewoundAt.
	rewindRound, rewindIndex uint64
	rewoundAt                time.Duration
	// progressAt is when the recipient last replied or was probed, or when it last had no pending reply.
	progressAt time.Duration
	// awaitedRound is the confirmation round that the owner awaits from this recipient.
	awaitedRound uint64
	hasAccepted  bool
	// needsMessage asks for a message even if there are no entries to send.
	needsMessage bool
	// isBlocked and isConfirming say that the channel lists this recipient.
	isBlocked, isConfirming bool
}

func (o *owner) setRecipient(slot int, process clustermap.Incarnation) {
	o.recipients[slot] = nil
	if process == 0 {
		return
	}
	r := &recipient{owner: o, channel: o.host.transmitter.getChannel(process), slot: slot}
	o.recipients[slot] = r
	if !r.isWitness() {
		r.sentIndex = o.log.End().Index
		r.requestMessage()
	}
}

func (r *recipient) isWitness() bool { return firstWitnessSlot <= r.slot && r.slot < firstLearnerSlot }

func (r *recipient) isCurrent() bool { return r.owner.recipients[r.slot] == r }

// isReachable may be called on an unused slot.
// isReachable asks the map too, because a dead process is no longer watched, and so is never suspected.
func (r *recipient) isReachable() bool {
	return r != nil && !r.channel.IsSuspected() &&
		r.owner.host.current.GetState(r.channel.Incarnation) != clustermap.Dead
}

func (r *recipient) getMatchIndex() uint64 { return r.matchIndex }

func (r *recipient) hasPendingReply() bool {
	return r.matchIndex < r.sentIndex || r.repliedRound < r.sentRound
}

// hasGap reports whether a follower or learner could not take over from its memory alone.
func (r *recipient) hasGap() bool {
	return !r.isWitness() && r.baseIndex > r.owner.checkpoint.Position.Index
}

func (r *recipient) requestMessage() {
	r.needsMessage = true
	r.owner.host.transmitter.markDirty(r.owner)
}

func (r *recipient) hasUnsent() bool {
	lastIndex := r.owner.log.End().Index
	if r.isWitness() {
		lastIndex = r.hedgedIndex
	}
	return (r.sentIndex < lastIndex || r.needsMessage) && r.channel.IsConnected()
}

// sendMessage sends the next entries, without waiting for the replies to earlier ones.
func (r *recipient) sendMessage() {
	if !r.hasPendingReply() {
		r.progressAt = r.owner.getNow()
	}
	r.sentRound, r.needsMessage = r.sentRound+1, false
	if r.isWitness() {
		r.sendHedge()
	} else {
		r.sendAppend()
	}
}

// takeFragment returns the entries for the next message, and adds their size to counter.
func (r *recipient) takeFragment(counter *uint64) record.Fragment {
	o := r.owner
	fragment := o.log.GetFragmentAfter(r.sentIndex, o.host.Limits.TransferBytes/messagesPerBacklog)
	r.sentIndex += uint64(len(fragment.Entries))
	*counter += countWireBytes(&o.log, fragment)
	return fragment
}

// countWireBytes returns the length of the entries of fragment, which is part of log, without reading them.
func countWireBytes(log *shardlog.Log, fragment record.Fragment) uint64 {
	count := uint64(len(fragment.Entries))
	if count == 0 {
		return 0
	}
	return uint64(log.CountBytes(fragment.Previous.Index, fragment.Previous.Index+count)) -
		count*shardlog.EntryOverheadBytes
}

// shouldSkipDurableLog reports whether the recipient is to get the durable entries that it lacks by a gap fill, which
// is slow but delays no commit. Hundreds of recipients start at once, so even their short logs can fill a link. A
// follower still gets them in order on such a link if the shard can commit without it.
func (r *recipient) shouldSkipDurableLog() bool {
	o := r.owner
	if o.log.CountBytes(r.sentIndex, o.durable.Index) > o.host.Limits.MaxResendBytes {
		return true
	}
	if r.slot >= firstLearnerSlot {
		return r.sentIndex == o.checkpoint.Position.Index
	}
	other := o.recipients[1-r.slot]
	return r.isBlocked && (!other.isReachable() || other.sentIndex < o.durable.Index)
}

func (r *recipient) sendAppend() {
	o := r.owner
	r.sentIndex = max(r.sentIndex, o.checkpoint.Position.Index)
	if r.sentIndex < o.durable.Index && r.shouldSkipDurableLog() {
		r.sentIndex = o.durable.Index
	}
	message := protocol.Append{
		Header: o.getHeader(), Round: r.sentRound, Durable: o.durable, Checkpoint: o.checkpoint,
		Fragment: r.takeFragment(&o.host.Stats.AppendBytes), FirstHeldIndex: o.getFirstHeldIndex(r.channel.Incarnation),
	}
	r.channel.Send(wire.FrameAppend, message.AppendTo)
}

// announceProgress tells the recipients of a new durable point or checkpoint, which frees their memory.
func (o *owner) announceProgress() {
	for _, r := range o.recipients {
		if r != nil && (!r.isWitness() || r.baseIndex < r.sentIndex) {
			r.requestMessage()
		}
	}
}

func (o *owner) handleReply(from *peer.Link, isWitness bool, reply *protocol.AppendReply) {
	slot := slices.IndexFunc(o.recipients[:], func(r *recipient) bool {
		return r != nil && r.channel.Link == from && r.isWitness() == isWitness
	})
	if slot < 0 || reply.Round > o.recipients[slot].sentRound ||
		reply.IsAccepted && reply.End.Index > o.log.End().Index {
		return
	}
	r := o.recipients[slot]
	r.repliedRound, r.progressAt = max(r.repliedRound, reply.Round), o.getNow()
	switch {
	case reply.IsAccepted:
		r.handleAcceptance(reply)
	case reply.Round > r.rewindRound:
		r.handleRejection(reply)
	}
}

// handleRejection resends from where the recipient's log agrees with the owner's.
func (r *recipient) handleRejection(reply *protocol.AppendReply) {
	o := r.owner
	index := min(reply.BaseIndex, o.log.End().Index)
	if o.log.Contains(reply.End) {
		index = reply.End.Index
	}
	// A path that loses the same message each time must not cause a resend in every round trip.
	if r.rewindRound == 0 || index != r.rewindIndex || o.getNow()-r.rewoundAt >= protocol.ResendInterval {
		r.sentIndex, r.rewindIndex, r.rewindRound, r.rewoundAt = index, index, r.sentRound, o.getNow()
		r.requestMessage()
	}
}

func (r *recipient) handleAcceptance(reply *protocol.AppendReply) {
	o, hadGap := r.owner, r.hasGap()
	if r.slot < firstWitnessSlot && r.hasAccepted && reply.End.Index > r.matchIndex {
		o.host.transmitter.recordRoundTrip(r.channel, o.getDelayAfter(r.matchIndex))
	}
	r.matchIndex, r.baseIndex = max(r.matchIndex, reply.End.Index), reply.BaseIndex
	o.host.needsReport = o.host.needsReport || !r.isWitness() && (!r.hasAccepted || hadGap != r.hasGap())
	r.hasAccepted = true
	if reply.NeedsCheckpoint && r.hasGap() {
		r.firstBaseIndex = cmp.Or(r.firstBaseIndex, r.baseIndex)
		o.store.RequestCheckpoint(r.baseIndex)
	}
	o.advanceCommit()
}

// probe sends a message that the recipient rejects if it has missed anything.
func (r *recipient) probe() {
	r.progressAt = r.owner.getNow()
	r.requestMessage()
}

// probeRecipients probes those that are overdue, and those whose gap fill may have ended.
func (o *owner) probeRecipients() {
	isCommitLate := o.getDelayAfter(o.commitIndex) > admission.MaxDelay
	for slot, r := range o.recipients {
		if !r.isReachable() {
			continue
		}
		if isCommitLate && slot < firstWitnessSlot && o.getDelayAfter(r.matchIndex) > admission.MaxDelay {
			o.host.Peers.RecordLateEntries(r.channel.Link)
		}
		if (r.hasPendingReply() || r.hasGap()) && r.channel.IsConnected() &&
			!r.isBlocked && o.getNow()-r.progressAt > protocol.ResendInterval {
			r.probe()
		}
	}
}
