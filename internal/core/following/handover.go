package following

import (
	"cmp"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

// This file has both ends of a switchover or a promotion. See journal/decisions/switchover-and-promotion.md.

// progressTimeout is how long a promotion waits for a shard that gets nothing. It outlasts a failover in the source.
const progressTimeout = 3 * time.Second

// loadTimeout is how long it waits for a source that reads its history, but ends no read. Its bucket may be lost.
const loadTimeout = 30 * time.Second

// handoverState is a follower's part in a handover.
type handoverState struct {
	// progressAt is when the source last had entries for the shard, or when the map's request rose to handover.
	handover   record.Handover
	progressAt time.Duration
	// stallTime has since gone into pulls that gave nothing, the last of which ended at stalledAt. It leaves out the
	// time in which the standby could not pull.
	stallTime, stalledAt time.Duration
	// isSealed ends the pulls of this ownership. isFinal says that the shard has every write of the source.
	isSealed, isFinal bool
	// isBehind says that the last section left flushed entries to pull.
	isBehind bool
	// isLoading says that the source was reading the shard's history from its bucket at the last section.
	isLoading bool
}

// findFinalIndex returns the index through which the standby has every write of a stopped source, or 0.
func (r *shardRead) findFinalIndex(request *pull.Request) uint64 {
	if request.Handover == record.HandoverNone {
		return 0
	}
	return r.shard.FindFinalIndex(request.StandbyID, request.Handover)
}

// readToEnd is readLog, and tells the standby whether it has reached the shard's end. Only a forced handover gets
// unflushed entries, which the source could otherwise lose and replace.
func (r *shardRead) readToEnd(request *pull.Request, query *changelog.Query) *record.Error {
	finalIndex := r.findFinalIndex(request)
	if request.Handover >= record.HandoverForced {
		query.FinalIndex = finalIndex
	}
	failure := r.readLog(query)
	r.section.IsFinal = finalIndex != 0 && r.section.State == change.CaughtUp && r.position.NextIndex > finalIndex
	return cmp.Or(failure, r.checkNewPrimary(request))
}

// checkNewPrimary fails once a standby has every entry of a shard that has stopped for another standby. It would
// otherwise report no lag, although it gets none of the new primary's writes.
func (r *shardRead) checkNewPrimary(request *pull.Request) *record.Error {
	newPrimaryID, section := r.current.StoppedFor, &r.section
	hasAllEntries := section.State == change.CaughtUp && len(section.Entries) == 0 && section.HasAge && section.Age == 0
	if newPrimaryID == "" || newPrimaryID == request.StandbyID || !hasAllEntries {
		return nil
	}
	return record.Errorf(record.CodeConditionFailed,
		"the source has stopped for another standby, cluster %s", newPrimaryID)
}

func (f *follower) recordProgress(now time.Duration) {
	f.progressAt, f.stallTime, f.stalledAt = now, 0, now
}

// recordAnswer notes whether the source can still hand the shard over. Its loads wait for each other's memory, so the
// end of any one shows that the others will end too.
func (p *Puller) recordAnswer(f *follower, section *pull.Section, sentAt, now time.Duration) {
	wasLoading := f.isLoading
	f.isLoading = section.State == change.Loading
	switch {
	case len(section.Entries) > 0 || section.State == change.HasMore || section.IsFinal:
		if f.recordProgress(now); wasLoading {
			p.loadedAt = now
		}
	case !f.isLoading || now-max(f.progressAt, p.loadedAt) >= loadTimeout:
		f.recordStall(sentAt, now)
	}
}

// recordStall counts a pull that was sent at sentAt and gave nothing, with the usual interval before it.
func (f *follower) recordStall(sentAt, now time.Duration) {
	f.stallTime += min(now-max(sentAt-2*retryInterval, f.stalledAt), maxCountedInterval)
	f.stalledAt = now
}

// recordSection follows the appending of all of a section's entries.
func (f *follower) recordSection(section *pull.Section) {
	f.isBehind = section.State != change.CaughtUp
	if section.IsFinal {
		f.isFinal = true
		f.seal()
	}
}

func (f *follower) seal() {
	f.isSealed = true
	f.RequestFlush()
}

// advanceHandover gives up on the shards that make no progress in a promotion. It reports whether the number of those
// that are ready has changed.
func (p *Puller) advanceHandover() (hasChanged bool) {
	handover, now, readyCount := p.config.GetMap().Source.Handover, p.config.Executor.Now(), 0
	if handover == record.HandoverNone {
		p.handoverAt = now
		return false
	}
	if handover == record.HandoverPromotion {
		p.sendStops()
	}
	for _, f := range p.followers {
		switch {
		case f.isSealed:
			if _, isFlushed := f.GetLogEnd(); isFlushed {
				readyCount++
			}
		case handover != f.handover:
			f.handover, f.dueAt = handover, now
			f.recordProgress(now)
		case handover == record.HandoverPromotion && p.hasSourceFailed(f, now) && f.IsComplete():
			f.seal()
		}
	}
	hasChanged, p.readyCount = readyCount != p.readyCount, readyCount
	return hasChanged
}

// hasSourceFailed reports whether the source was asked for progressTimeout, and has given the shard nothing.
func (p *Puller) hasSourceFailed(f *follower, now time.Duration) bool {
	return f.stallTime >= progressTimeout || now-f.progressAt >= progressTimeout && p.isOwnerSilent(f.GetID())
}

// listHandovers returns nodereport.Standby.Handovers.
func (p *Puller) listHandovers() (handovers []nodereport.Handover) {
	m := p.config.GetMap()
	if m.Source.Handover == record.HandoverNone {
		return nil
	}
	for _, f := range p.followers {
		end, isFlushed := f.GetLogEnd()
		position, _ := f.GetSource()
		handover := nodereport.Handover{Shard: f.GetID(), Epoch: end.Epoch, SourceEpoch: position.MaxEpoch}
		switch {
		case !f.isSealed:
			handover.Blocker = p.describeWait(f, m.Source.Handover)
		case !isFlushed || !f.IsComplete():
			handover.Blocker = "it is storing its last entries in the standby's bucket"
		case !f.isFinal:
			handover.LossAfter = &end
		}
		handovers = append(handovers, handover)
	}
	return handovers
}

func (p *Puller) describeWait(f *follower, handover record.Handover) string {
	switch {
	case p.config.GetBudgetBytes() <= 0:
		return "the standby's node has no capacity for entries, since its bucket is slow or its memory is full"
	case f.failure != nil:
		return "its pull from the source fails: " + f.failure.Message
	case f.isBehind:
		return "it is catching up"
	case handover == record.HandoverSwitchover:
		return "the source has not stored its stop and last writes; if its bucket is down, see --force"
	}
	return "the source's owner has not committed a stop for this standby, or cannot write it to its cache directory"
}
