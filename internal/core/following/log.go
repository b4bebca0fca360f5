package following

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

var (
	errEarlierOwner = record.Errorf(record.CodeNotOwner, "a later owner of the shard has answered the standby")
	errDiscarded    = record.Errorf(record.CodeCursorExpired,
		"the standby has followed a history that the source has discarded, as for an earlier copy of its bucket")
)

// shardRead answers one cursor.
type shardRead struct {
	sectionWriter
	current   *clustermap.Map
	id        record.ShardID
	shard     SourceShard
	nowUs     int64
	workBytes int
}

func (r *shardRead) getCursor() change.Position {
	p := &r.position
	return change.Position{Shard: r.id, NextIndex: p.NextIndex, LossEpoch: p.LossEpoch, Timeline: p.Timeline}
}

// adoptEpoch raises the position's MaxEpoch to this owner's, unless the standby has entries that the owner may lack.
func (r *shardRead) adoptEpoch() *record.Error {
	m, position := r.current, &r.position
	epoch := m.Shards[r.id].Current().Epoch
	switch {
	case position.Phase == record.SourceUnknown || position.MaxEpoch == epoch:
	case m.IsDiscarded(position.MaxEpoch), m.Timelines.IsForeign(r.getCursor().GetTimelineEpoch(), position.Timeline):
		return errDiscarded
	case position.MaxEpoch > epoch:
		// It may not know of a deletion that the next owner has applied early.
		return errEarlierOwner
	default:
		if failure := r.checkLosses(); failure != nil {
			return failure
		}
	}
	position.MaxEpoch = epoch
	return nil
}

// checkLosses looks at the reports since the last reply. An earlier one took nothing that later replies had.
func (r *shardRead) checkLosses() *record.Error {
	losses, reliedIndex := r.current.LossReports, max(r.position.NextIndex-1, r.position.ReliedIndex)
	index, _ := slices.BinarySearchFunc(losses, clustermap.LossReport{Shard: r.id, Epoch: r.position.MaxEpoch + 1},
		clustermap.CompareLossReports)
	for ; index < len(losses) && losses[index].Shard == r.id; index++ {
		if last := losses[index].LastPosition; last.Index < reliedIndex {
			return record.Errorf(record.CodeCursorExpired,
				"shard %d of the source has lost its entries after revision %v; the standby has them through index %d",
				r.id, r.current.Timelines.GetRevision(last), reliedIndex)
		}
	}
	return nil
}

// begin gives a new shard the position of the source's checkpoint, whose records it must copy.
func (r *shardRead) begin() {
	checkpoint := r.shard.GetCheckpoint()
	r.position, r.timeUs = record.NewSourcePosition(checkpoint.Position, r.current.Timelines), checkpoint.TimeUs
	r.inheritLosses()
	r.position.MaxEpoch, r.section.State = r.current.Shards[r.id].Current().Epoch, change.HasMore
	if !checkpoint.Position.IsZero() {
		r.position.Phase, r.position.HorizonMs = record.SourceCopying, checkpoint.MaxRequestTimeMs+1
	}
	r.finish()
}

// inheritLosses covers the losses before the position, which a shard that began with a copy has never passed.
func (r *shardRead) inheritLosses() {
	p := &r.position
	p.LossTimeMs = max(p.LossTimeMs, changefeed.FindLossTimeMs(r.current, r.shard, r.id, p.LossEpoch))
}

// readLog fills the section with about query.MaxBytes of entries.
func (r *shardRead) readLog(query *changelog.Query) *record.Error {
	if r.position.Phase == record.SourceUnknown {
		r.begin()
		return nil
	}
	moved, page := changefeed.ReadEntries(r.current, r.shard, r.getCursor(), *query)
	if moved.State == change.Failed && page.IsStalled {
		// The next entry waits for a flush, as at the end of any log.
		r.section.State = change.CaughtUp
		return nil
	}
	if r.section.State = moved.State; moved.State == change.Failed || moved.State == change.Loading {
		return moved.Failure
	}
	r.inheritLosses()
	position := &r.position
	position.LossEpoch, position.Timeline = moved.End.LossEpoch, moved.End.Timeline
	position.HorizonMs = max(position.HorizonMs, page.RequestHorizonMs)
	if position.Phase == record.SourceReplaying {
		// An account that the copy has left incomplete stays so until its deletion, if its writes are erased.
		position.ReliedIndex = max(position.ReliedIndex, page.MaxErasureIndex)
	}
	if len(moved.Items) > 0 {
		// The report follows the entries. See change.Cursor.Consume.
		position.LossEpoch--
	}
	r.addEntries(&page)
	for _, loss := range moved.Items {
		position.LossEpoch, position.LossTimeMs = loss.LossEpoch, max(position.LossTimeMs, loss.TimeUs/1000)
	}
	r.moveTo(moved.End.NextIndex)
	r.finish()
	switch {
	case moved.State == change.CaughtUp:
		r.section.Age, r.section.HasAge = r.shard.GetDelayAfter(position.NextIndex-1), true
	case r.timeUs != 0:
		r.section.Age, r.section.HasAge = time.Duration(r.nowUs-r.timeUs)*time.Microsecond, true
	}
	return nil
}

func (r *shardRead) addEntries(page *changelog.Page) {
	// deletions has the index of the deletion that each account was given early.
	deletions := map[string]uint64{}
	for _, entry := range page.Entries {
		index := entry.Position().Index
		r.workBytes, r.timeUs = r.workBytes+overheadBytes+len(entry), max(r.timeUs, entry.TimeUs())
		if entry.HasSource() {
			r.position.HorizonMs = max(r.position.HorizonMs, entry.GetSource().HorizonMs)
		}
		switch kind := entry.Kind(); kind {
		case record.EntryRejection, record.EntryCheck:
			if rejection := entry.Rejection(); r.hasAccount(rejection.AccountHash) {
				r.moveTo(index + 1)
				r.addEntry(kind, rejection.Encode())
			}
		case record.EntryWrite:
			if write := entry.GetWriteForStandby(r.id); r.hasAccount(record.HashAccount(write.Account)) {
				r.moveTo(index + 1)
				r.addWrite(&write, entry.Position(), page.HiddenBy[index], deletions)
			}
		default:
		}
	}
}

// addWrite replaces a write that the deletion at deletionIndex hides, unless that is 0. It keeps the request.
func (r *shardRead) addWrite(
	write *record.Write, position record.Position, deletionIndex uint64, deletions map[string]uint64,
) {
	switch {
	case deletionIndex == 0:
		r.addEntry(record.EntryWrite, write.EncodeForStandby(r.current.Timelines.GetRevision(position)))
	case deletions[string(write.Account)] == deletionIndex:
		r.addEntry(record.EntryCheck, write.EncodeAsCheck())
	default:
		deletions[string(write.Account)] = deletionIndex
		r.position.ReliedIndex = max(r.position.ReliedIndex, deletionIndex)
		r.addEntry(record.EntryWrite, write.EncodeAsDeletion())
	}
}
