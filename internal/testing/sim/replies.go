package sim

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// The checker follows each attempt from its arrival at a process to its reply there. That is the
// narrowest interval that any client could observe, and revisions give the order, so
// linearizability needs no search.

// writeHistory is what has happened under one request ID.
type writeHistory struct {
	record.Write
	// unrefusedCount counts the attempts that have arrived and were not refused.
	unrefusedCount int
	entries        []*logEntry
	// arrivedAt is when the first attempt arrived.
	arrivedAt time.Duration
	// isExpiry marks the deletes of an owner, which no client has sent.
	isExpiry bool
}

// wasLoggedBy omits the entry of a later attempt, which can overtake a refusal that waits for its confirmation.
func (write *writeHistory) wasLoggedBy(at time.Duration) bool {
	return slices.ContainsFunc(write.entries, func(entry *logEntry) bool { return entry.seenAt <= at })
}

// arrival is what the checker knew when an attempt arrived.
type arrival struct {
	committed, durable record.Position
	startedEpoch       record.Epoch
	at                 time.Duration
	lacksLease         bool
	isOnStandby        bool
	// isHandedOver says that a promoted standby had the account, with no loss report.
	isHandedOver bool
}

func (s *shardHistory) newArrival(now time.Duration) arrival {
	return arrival{committed: s.committed, durable: s.announcedDurable, startedEpoch: s.startedEpoch, at: now}
}

func (k *checker) observeArrival(p *Process, call *Call) arrival {
	if call.frameType == wire.FrameWrite {
		if k.writes[call.write.ID] == nil {
			k.writes[call.write.ID] = &writeHistory{Write: call.write, arrivedAt: k.now}
		}
		k.writes[call.write.ID].unrefusedCount++
	}
	arrived := k.shards[call.shard].newArrival(k.now)
	arrived.lacksLease, arrived.isHandedOver = k.mustRefuse(p), k.isHandedOver(call.getAccountHash())
	arrived.isOnStandby = p.Core.GetMap().IsStandby()
	return arrived
}

// attributeEntry links an entry to the request that caused it.
func (k *checker) attributeEntry(entry *logEntry) {
	if entry.Kind() == record.EntryWrite {
		entry.write = k.writes[entry.Write().ID]
		if entry.write == nil && isExpiry(entry.Write()) {
			entry.write = k.addExpiry(entry.Write())
		}
	} else {
		entry.write = k.writes[entry.Rejection().ID]
	}
	if entry.write == nil || entry.Kind() == record.EntryWrite && !isEntryOf(entry, &entry.write.Write) {
		k.failf("P2", "entry %v holds a write that no client sent", tracePosition(entry.Position()))
		return
	}
	entry.write.entries = append(entry.write.entries, entry)
	k.checkRefusals(entry.write)
}

func (k *checker) checkRefusals(write *writeHistory) {
	if len(write.entries) > write.unrefusedCount {
		k.failf("P3", "write %x has %d log entries, the last at %v, but only %d attempts that were not refused",
			write.ID, len(write.entries),
			tracePosition(write.entries[len(write.entries)-1].Position()), write.unrefusedCount)
	}
}

func (k *checker) observeReply(p *Process, call *Call, arrived arrival, reply *wire.Reply) {
	code := record.CodeOK
	if reply.Failure != nil {
		code = reply.Failure.Code
	}
	k.coverReply(code)
	switch {
	case code == record.CodeDataCorrupt && !k.mayReportCorruption(),
		code == record.CodeCursorExpired && !k.mayPrecedeHistory(&call.query):
		k.failf("P4", "%v replied %v", p, reply.Failure)
	case arrived.lacksLease && (isResult(reply) || code == record.CodeOutcomeUnknown):
		k.failf("invariant", "%v accepted %v at %v without a lease", p, call, arrived.at)
	case arrived.isHandedOver && isResult(reply) && !k.mayServeWhenDead(p):
		k.failf("handover", "%v served %v, which arrived after the promotion of its standby", p, call)
	case isResult(reply):
		k.checkResult(p, call, arrived, reply)
	case call.frameType == wire.FrameWrite && code == record.CodeOutcomeUnknown:
		k.checkUnknownOutcome(p, call, arrived)
	case call.frameType == wire.FrameWrite && code == record.CodeInvalidArgument &&
		k.writes[call.write.ID].wasLoggedBy(arrived.at):
		k.failf("P2", "%v has refused the retry of %v, which is in a log: %v", p, call, reply.Failure)
	case call.frameType == wire.FrameWrite:
		k.writes[call.write.ID].unrefusedCount--
		k.checkRefusals(k.writes[call.write.ID])
	}
}

// checkResult checks a reply that says something about the shard's content.
func (k *checker) checkResult(p *Process, call *Call, arrived arrival, reply *wire.Reply) {
	s := k.shards[call.shard]
	newest, end := s.findReplicatedEnd(p)
	if arrived.startedEpoch > newest {
		if !k.mayServeWhenDead(p) {
			k.failf("P2", "%v served shard %d in epoch %d, although epoch %d had started before the request arrived",
				p, s.id, newest, arrived.startedEpoch)
		}
		k.Coverage[PathServiceAfterFalseDeath]++
		// The request may have been read in an earlier epoch of the same ownership.
		arrived.committed = s.findOwnershipBase(p, end.Epoch)
	}
	k.evaluateLog(s, end)
	var revealed record.Position
	if call.frameType == wire.FrameWrite {
		revealed = k.findWriteResult(s, call, end, reply)
	} else {
		revealed = k.findQueryResult(s, call, arrived.committed, end, reply)
		k.checkPresentRows(call, arrived, reply)
		k.checkRevisionUnexpired(call, arrived, s.findVersion(call.query.Account, revealed))
		if arrived.isOnStandby && !k.Link.hasFollowed[s.id] {
			k.failf("standby", "%v served %v during the shard's initial copy", p, call)
		}
	}
	position, isCommitted := s.findCommit(revealed, p)
	if !isCommitted {
		k.failf("P3", "%v revealed entry %v of shard %d, which the commit rule has not committed",
			p, tracePosition(revealed), s.id)
	}
	if k.violation != nil {
		return
	}
	k.commit(s, position)
	if call.frameType == wire.FrameWrite {
		k.checkAcknowledged(p, s, revealed)
	}
	// The commit of an entry that follows the request's arrival is a confirmation.
	if call.frameType != wire.FrameWrite || s.entries[revealed].seenAt < arrived.at {
		k.checkConfirmed(p, s, arrived)
	} else {
		k.acceptedAt[acceptance{p, s.id}] = arrived.at
	}
	if call.frameType == wire.FrameWrite && reply.Failure != nil {
		k.checkRejection(p, s, call, newest)
	}
}

// findOwnershipBase returns the position that precedes p's unbroken ownership through epoch.
func (s *shardHistory) findOwnershipBase(p *Process, epoch record.Epoch) record.Position {
	base := s.getEpoch(epoch).base
	for base.Epoch < epoch && s.getEpoch(base.Epoch).config.Owner() == p.Incarnation {
		epoch, base = base.Epoch, s.getEpoch(base.Epoch).base
	}
	return base
}

// findReplicatedEnd returns the newest epoch in which p has acted as the owner, and the highest
// entry of its own that a follower has accepted.
func (s *shardHistory) findReplicatedEnd(p *Process) (newest record.Epoch, end record.Position) {
	for _, epoch := range slices.Backward(s.epochs) {
		if !epoch.hasAppend || epoch.config.Owner() != p.Incarnation {
			continue
		}
		newest = max(newest, epoch.config.Epoch)
		if index := slices.Max(epoch.acceptedIndexes[:]); epoch.isStarted && index > epoch.base.Index {
			return newest, record.Position{Epoch: epoch.config.Epoch, Index: index}
		}
	}
	return newest, end
}

// findWriteResult returns the entry of the log through end that justifies reply.
func (k *checker) findWriteResult(s *shardHistory, call *Call, end record.Position, reply *wire.Reply) record.Position {
	for _, entry := range k.writes[call.write.ID].entries {
		isMatch := reply.Failure == nil && entry.Kind() != record.EntryRejection &&
			slices.Equal(reply.Body, append(record.AppendPosition(nil, entry.Position()), entry.GetResults()...)) ||
			reply.Failure != nil && entry.Kind() == record.EntryRejection &&
				reply.Failure.OperationIndex == entry.Rejection().OperationIndex
		if isMatch && s.contains(end, entry.Position()) {
			return entry.Position()
		}
	}
	k.failf("P3", "write %x got the reply %v, but the replicated log of shard %d through %v has no such entry",
		call.write.ID, call.describeReply(reply), s.id, tracePosition(end))
	return record.Position{}
}

// findQueryResult returns the oldest version of the account that justifies reply, among those
// between committed and end.
func (k *checker) findQueryResult(
	s *shardHistory, call *Call, committed, end record.Position, reply *wire.Reply,
) (revealed record.Position) {
	isFound := false
	for position := end; k.violation == nil; {
		version := s.findVersion(call.query.Account, position)
		if s.matchesReply(version, &call.query, reply, k.clocks.getLatestMs(k.now)) ||
			k.matchesExportOfCorruptShard(s.id, version, &call.query, reply) {
			revealed, isFound = version.position, true
		}
		if !version.position.IsAfter(committed) {
			break
		}
		position = s.entries[version.position].previous
	}
	if !isFound {
		k.failf("P2", "%v got the reply %v, which matches no version of shard %d from %v through %v",
			call, call.describeReply(reply), s.id, tracePosition(committed), tracePosition(end))
	}
	return revealed
}

// evaluateLog applies the log through end to the model, and checks each entry's verdict.
func (k *checker) evaluateLog(s *shardHistory, end record.Position) {
	var pending []*logEntry
	for position := end; !position.IsZero(); position = s.entries[position].previous {
		if s.entries[position] == nil {
			k.failf("P1", "entry %v of shard %d precedes the replicated entry %v, but never left its owner",
				tracePosition(position), s.id, tracePosition(end))
			return
		}
		if s.entries[position].isEvaluated {
			break
		}
		pending = append(pending, s.entries[position])
	}
	for _, entry := range slices.Backward(pending) {
		entry.isEvaluated = true
		if entry.HasSource() {
			k.evaluateSourceEntry(s, entry)
		} else if entry.write != nil {
			k.evaluateEntry(s, entry)
		}
	}
}

func (k *checker) evaluateEntry(s *shardHistory, entry *logEntry) {
	write, position := entry.write, tracePosition(entry.Position())
	for _, other := range write.entries {
		if s.contains(entry.previous, other.Position()) {
			k.failf("P2", "write %x is in the log of shard %d at both %v and %v",
				write.ID, s.id, tracePosition(other.Position()), position)
		}
	}
	before := s.findVersion(write.Account, entry.previous)
	if write.isExpiry {
		k.checkExpiry(s, entry, before)
	}
	clock := k.inferWriteClock(s, entry, before)
	executed := before.executeWrite(&write.Write, entry.Position(), k.current.Timelines, clock)
	failedIndexes := executed.failedIndexes
	switch {
	case entry.Kind() == record.EntryRejection && !slices.Contains(failedIndexes, entry.Rejection().OperationIndex):
		k.failf("P2", "entry %v of shard %d rejects a write for condition %d, which holds",
			position, s.id, entry.Rejection().OperationIndex)
	case entry.Kind() == record.EntryRejection:
	case len(failedIndexes) > 0:
		k.failf("P2", "entry %v of shard %d applies a write whose conditions %v fail", position, s.id, failedIndexes)
	default:
		entry.rows = executed.rows
		k.checkUnexpired(position, before.listReadRows(&write.Write), k.findEvaluationTimeMs(s, entry))
		if write.NeedsResolution() || entry.Kind() == record.EntryCheck {
			k.checkResolution(s, entry, &executed)
		}
	}
}

// findVersion returns an account's version after end, through which the log must be evaluated.
func (s *shardHistory) findVersion(account []byte, end record.Position) accountVersion {
	for entry := s.entries[end]; entry != nil; entry = s.entries[entry.previous] {
		if entry.Kind() == record.EntryWrite && slices.Equal(entry.write.Account, account) {
			return accountVersion{position: entry.Position(), exists: !entry.write.DeleteAccount, rows: entry.rows}
		}
	}
	return accountVersion{}
}
