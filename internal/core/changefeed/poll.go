package changefeed

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

var errDiscardedCursor = record.Errorf(record.CodeCursorExpired,
	"the cursor is not from this shard's history, as after the bucket was replaced by an earlier copy")

// poll is one request, from its arrival to its reply.
type poll struct {
	*change.Request
	client   wire.Sender
	callID   uint64
	deadline time.Duration

	// sections is the result of the last readShards, at readAt. Each one with items or a commit index needs a
	// confirmation.
	sections      []change.Section
	confirmations []confirmation
	readAt        time.Duration
	hasConfirmed  bool
}

type confirmation struct {
	sectionIndex int
	source       Source
	round        uint64
}

func (p *poll) getWeight() int { return max(len(p.Positions), minPositionCount) }

func (p *poll) refuse(failure *record.Error) {
	p.client.Commit(wire.AppendErrorReply(p.client.Buffer(), p.callID, failure))
}

// readShards reports whether the consumer should hear of the result even if it has no item.
func (p *poll) readShards(config *Config) (workBytes int, isUrgent bool) {
	p.sections = p.sections[:0]
	room, current := changelog.Query{MaxCount: p.MaxCount, MaxBytes: p.MaxBytes}, config.GetMap()
	for _, position := range p.Positions {
		if room.MaxCount <= 0 || room.MaxBytes <= 0 {
			p.sections = append(p.sections, change.Section{End: position, State: change.HasMore})
			return workBytes, true
		}
		section := change.Section{End: position, State: change.Failed}
		var source Source
		source, section.Failure = config.FindSource(position.Shard)
		if section.Failure == nil {
			section = p.readGeneration(current, source, position, room)
		}
		workBytes += overheadBytes
		for _, item := range section.Items {
			room.MaxCount--
			room.MaxBytes -= len(item.Write)
			workBytes += overheadBytes + len(item.Write)
		}
		// A stale owner's commit index can be below writes that were acknowledged before the request.
		if len(section.Items) > 0 || p.IsOpening() && section.End != position || section.Failure == errDiscardedCursor {
			p.confirmations = append(p.confirmations,
				confirmation{len(p.sections), source, source.RequestConfirmation()})
		}
		if section.End != position || section.State != change.CaughtUp {
			p.sections = append(p.sections, section)
			isUrgent = isUrgent || section.State == change.HasMore ||
				section.State == change.Failed && section.Failure.Code == record.CodeCursorExpired
		}
	}
	return workBytes, isUrgent || p.IsOpening()
}

// findLossReports returns the shard's reports that the consumer has not had.
func findLossReports(all []clustermap.LossReport, position change.Position) []clustermap.LossReport {
	first, _ := slices.BinarySearchFunc(all, clustermap.LossReport{
		Shard: position.Shard, Epoch: position.LossEpoch + 1,
	}, clustermap.CompareLossReports)
	end := first
	for end < len(all) && all[end].Shard == position.Shard {
		end++
	}
	return all[first:end]
}

// readGeneration is readShard for a position that may come from before the bucket was replaced by an earlier
// copy. It raises LossEpoch to the generation, past no report, because every client keeps that field in its cursor.
func (p *poll) readGeneration(
	m *clustermap.Map, source Source, position change.Position, query changelog.Query,
) change.Section {
	if m.IsDiscarded(position.LossEpoch) {
		return change.Section{End: position, State: change.Failed, Failure: errDiscardedCursor}
	}
	section := p.readShard(source, position, findLossReports(m.LossReports, position), query)
	last := len(section.Items) - 1
	endsWithLoss := last >= 0 && section.Items[last].LossEpoch != 0
	if section.State == change.Failed || section.End.NextIndex == 0 || endsWithLoss {
		return section
	}
	limit := m.Shards[position.Shard].Current().Epoch
	if pending := findLossReports(m.LossReports, section.End); len(pending) > 0 {
		limit = pending[0].Epoch
	}
	section.End.LossEpoch = max(section.End.LossEpoch, m.FindGeneration(limit))
	return section
}

// readShard returns the writes after position, up to the next loss report and with it.
func (p *poll) readShard(
	source Source, position change.Position, losses []clustermap.LossReport, query changelog.Query,
) change.Section {
	for position.NextIndex == 0 && len(losses) > 0 && (p.IsOpening() || losses[0].TimeMs*1000 < p.SinceUs) {
		position.LossEpoch, losses = losses[0].Epoch, losses[1:]
	}
	section, committed := change.Section{End: position}, source.GetCommitPosition()
	switch {
	case p.IsOpening():
		if position.NextIndex == 0 {
			section.End.OpeningEpoch, section.End.NextIndex = committed.Epoch, committed.Index+1
		}
		return section
	case slices.ContainsFunc(losses, func(loss clustermap.LossReport) bool { return loss.FollowsDropped }):
		// Only the dropped report could tell which indexes before position were reused.
		section.State = change.Failed
		section.Failure = record.Errorf(record.CodeCursorExpired,
			"shard %d has had more loss reports since the cursor's position than the cluster retains", position.Shard)
		return section
	case len(losses) == 0 && position.NextIndex > committed.Index+1 && position.LossEpoch <= committed.Epoch:
		// New writes reuse the indexes up to position, and the consumer would skip them. A later loss epoch
		// says instead that this owner was replaced.
		section.State, section.Failure = change.Failed, errDiscardedCursor
		return section
	case position.NextIndex > 0:
		query.AfterIndex = position.NextIndex - 1
	default:
		query.SinceUs = p.SinceUs
	}
	page, failure := source.ReadChanges(query)
	switch {
	case failure != nil:
		section.State, section.Failure = change.Failed, failure
	case page.IsLoading:
		section.State = change.Loading
	default:
		p.fillSection(&section, &page, losses)
	}
	return section
}

func (p *poll) fillSection(section *change.Section, page *changelog.Page, losses []clustermap.LossReport) {
	// A later loss can take entries that an earlier one had recovered, before they became durable.
	gapIndex := uint64(math.MaxUint64)
	for _, loss := range losses {
		gapIndex = min(gapIndex, loss.LastPosition.Index)
	}
	section.Items = slices.Grow(section.Items, len(page.Entries))
	for _, entry := range page.Entries {
		if entry.Position().Index <= gapIndex && (p.IsPresent || entry.TimeUs() >= p.SinceUs) {
			write := entry.Write()
			section.Items = append(section.Items, change.Item{
				Revision: entry.Position(), TimeUs: entry.TimeUs(), Write: write.EncodeAsChange(),
			})
		}
	}
	// A new owner's durable point can be below that of its predecessor for a moment.
	section.End.NextIndex = max(section.End.NextIndex, page.EndIndex+1)
	if section.End.NextIndex > gapIndex {
		// This goes backward if the bucket has lost entries that the consumer had, whose indexes are then reused.
		loss := losses[0]
		section.End.NextIndex, section.End.LossEpoch, section.State = gapIndex+1, loss.Epoch, change.HasMore
		section.Items = append(section.Items, change.Item{
			Revision: loss.LastPosition, TimeUs: loss.TimeMs * 1000, LossEpoch: loss.Epoch,
		})
	} else if page.HasMore {
		section.State = change.HasMore
	}
}

// maybeSettle reports whether the reply may be sent, and then fails the sections that are unconfirmed.
func (p *poll) maybeSettle(now time.Duration) bool {
	pendingCount := len(p.confirmations)
	p.confirmations = slices.DeleteFunc(p.confirmations, func(c confirmation) bool {
		return c.source.IsConfirmed(c.round)
	})
	p.hasConfirmed = p.hasConfirmed || len(p.confirmations) < pendingCount
	delay := now - p.readAt
	if len(p.confirmations) > 0 && delay < confirmationTimeout &&
		(delay < stragglerTimeout || !p.hasConfirmed || p.IsOpening()) {
		return false
	}
	for _, c := range p.confirmations {
		shard := p.sections[c.sectionIndex].End.Shard
		p.sections[c.sectionIndex] = change.Section{
			End: change.Position{Shard: shard}, State: change.Failed,
			Failure: record.Errorf(record.CodeUnavailable, "the followers of shard %d have not confirmed its owner",
				shard),
		}
	}
	return true
}
