package sim

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// These checks compare each entry that a standby has taken from its source with the source's own history.

// attributeSourceEntry makes a retry after a promotion find the entry. The entry's own write is the logged one, which
// may have become a deletion, and has no condition that counts.
func (k *checker) attributeSourceEntry(s *shardHistory, entry *logEntry) {
	if entry.GetSource().Phase == record.SourceFollowing {
		k.Link.hasFollowed[s.id] = true
	}
	var id record.RequestID
	switch entry.Kind() {
	case record.EntryWrite:
		entry.write = &writeHistory{Write: entry.Write()}
		if id = entry.write.ID; entry.write.DeleteAccount {
			s.accountDeletions = append(s.accountDeletions, entry)
		}
	case record.EntryRejection, record.EntryCheck:
		id = entry.Rejection().ID
	default:
	}
	if original := k.Link.Source.checker.writes[id]; original != nil {
		if k.writes[id] == nil {
			k.writes[id] = &writeHistory{Write: original.Write, arrivedAt: k.now}
		}
		k.writes[id].entries = append(k.writes[id].entries, entry)
		k.writes[id].unrefusedCount++
	}
}

// evaluateSourceEntry applies an entry to the model of the standby, and checks the result.
func (k *checker) evaluateSourceEntry(s *shardHistory, entry *logEntry) {
	if entry.write != nil {
		e := execution{rows: slices.Clone(s.findVersion(entry.write.Account, entry.previous).rows)}
		for _, operation := range entry.write.Operations() {
			e.executeOperation(operation, entry.Position(), nil)
		}
		if !entry.write.DeleteAccount {
			entry.rows = e.rows
		}
	}
	source, position := &k.Link.Source.checker, entry.GetSource()
	sourceShard := source.shards[record.SelectShard(uint64(s.id), len(source.shards))]
	last := sourceShard.findPosition(position.MaxEpoch, position.NextIndex-1)
	isFlushed := sourceShard.isStored(last) || k.current.Source.Handover >= record.HandoverForced
	if _, isCommitted := sourceShard.findCommit(last, nil); !last.IsZero() && (!isCommitted || !isFlushed) {
		k.failf("standby", "entry %v of shard %d is at the source's %v, which is not committed and flushed",
			tracePosition(entry.Position()), s.id, tracePosition(last))
		return
	}
	source.evaluateLog(sourceShard, last)
	k.checkSourceRange(s, entry, sourceShard, last)
	k.Coverage.countIf(PathStandbyCopy, position.Phase == record.SourceCopying && entry.write != nil)
	k.Coverage.countIf(PathStandbyReplay, position.Phase == record.SourceReplaying && entry.write != nil)
	if position.Phase != record.SourceFollowing {
		return
	}
	for _, account := range k.Link.Source.accountNames[sourceShard.id] {
		if k.selectShard([]byte(account)) == s.id {
			k.checkAccountPrefix(s, entry, []byte(account), sourceShard, last)
		}
	}
}

// findPosition returns the position at index in the log of an epoch.
func (s *shardHistory) findPosition(epoch record.Epoch, index uint64) record.Position {
	for epoch > 0 && index <= s.getEpoch(epoch).base.Index {
		epoch = s.getEpoch(epoch).base.Epoch
	}
	return record.Position{Epoch: epoch, Index: index}
}

// findSourceBefore returns the source position that entry continues.
func (s *shardHistory) findSourceBefore(entry *logEntry) record.SourcePosition {
	for entry = s.entries[entry.previous]; entry != nil; entry = s.entries[entry.previous] {
		if entry.HasSource() {
			return entry.GetSource()
		}
	}
	return record.SourcePosition{}
}

// checkSourceRange requires that entry moves forward, keeps its write's commit time, and leaves no request of its
// range to be applied again.
func (k *checker) checkSourceRange(s *shardHistory, entry *logEntry, source *shardHistory, last record.Position) {
	before, after := s.findSourceBefore(entry), entry.GetSource()
	fail := func(format string, arguments ...any) {
		k.failf("standby", "entry %v of shard %d goes from %+v to %+v, but "+format,
			append([]any{tracePosition(entry.Position()), s.id, before, after}, arguments...)...)
	}
	isRepeated := after.NextIndex == before.NextIndex && entry.Kind() != record.EntrySource &&
		after.Phase != record.SourceCopying
	if after.NextIndex < before.NextIndex || after.Phase < before.Phase || isRepeated {
		fail("that is no progress")
	}
	for covered := source.entries[last]; covered != nil && covered.Position().Index >= before.NextIndex; {
		if write := covered.write; write != nil && k.selectShard(write.Account) == s.id {
			isKept := k.writes[write.ID] != nil && slices.Contains(k.writes[write.ID].entries, entry)
			if !isKept && write.ID.TimeMs() >= after.HorizonMs {
				fail("lacks request %x at %v", write.ID, tracePosition(covered.Position()))
			}
			if isKept && covered.Kind() == record.EntryWrite && entry.TimeUs() != covered.TimeUs() {
				fail("has the time %d instead of %d", entry.TimeUs(), covered.TimeUs())
			}
			k.Coverage.countIf(PathStandbyHorizon, !isKept && before.Phase != record.SourceUnknown)
			k.Coverage.countIf(PathStandbyEarlyDeletion,
				isKept && entry.write != nil && entry.write.DeleteAccount && !write.DeleteAccount)
		}
		covered = source.entries[covered.previous]
	}
	for _, loss := range source.lossReports {
		if before.Phase != record.SourceUnknown && before.LossEpoch < loss.Epoch && loss.Epoch <= after.LossEpoch {
			if k.Coverage[PathStandbySourceLoss]++; after.LossTimeMs != max(before.LossTimeMs, loss.TimeMs) {
				fail("lacks the loss report of epoch %d", loss.Epoch)
			}
		}
	}
}

// checkAccountPrefix requires the account's version at last. Ahead of a deletion, any earlier version will do, or none.
func (k *checker) checkAccountPrefix(
	s *shardHistory, entry *logEntry, account []byte, source *shardHistory, last record.Position,
) {
	actual, expected := s.findVersion(account, entry.Position()), source.findVersion(account, last)
	if actual.hasSameRecords(expected) {
		return
	}
	epoch := entry.GetSource().MaxEpoch
	isDeletedLater := slices.ContainsFunc(source.accountDeletions, func(deletion *logEntry) bool {
		position := deletion.Position()
		_, isCommitted := source.findCommit(position, nil)
		return bytes.Equal(deletion.write.Account, account) && position.Index > last.Index && isCommitted &&
			source.findPosition(epoch, position.Index) == position
	})
	for version := expected; isDeletedLater; {
		if actual.hasSameRecords(version) {
			return
		}
		if version.position.IsZero() {
			break
		}
		version = source.findVersion(account, source.entries[version.position].previous)
	}
	k.failf("standby", "after entry %v of shard %d, account %s is %+v, but at the source's %v it is %+v",
		tracePosition(entry.Position()), s.id, account, actual, tracePosition(last), expected)
}

func (v accountVersion) hasSameRecords(other accountVersion) bool {
	return v.exists == other.exists && slices.EqualFunc(v.rows, other.rows, func(a, b record.Row) bool {
		a.Revision = b.Revision
		return areRowsEqual(a, b) && a.ExpiresAtMs == b.ExpiresAtMs
	})
}
