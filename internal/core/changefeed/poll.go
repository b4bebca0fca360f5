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

// maxOmittedCount bounds the time that one turn of a poll spends on writes that its filter omits.
const maxOmittedCount = 16 << 10

var (
	errOnlyTime = record.Errorf(record.CodeCursorExpired,
		"an earlier release opened the cursor without the shard's position, and no time shows which writes came later")
	errAwaitingFlush = record.Errorf(record.CodeUnavailable, "the shard's next changes wait for a flush")
	errUnconfirmed   = record.Errorf(record.CodeUnavailable, "the shard's followers have not confirmed its owner")
)

// poll is one request, from its arrival to its reply.
type poll struct {
	*change.Request
	client       wire.Sender
	callID       uint64
	deadline     time.Duration
	hasTimelines bool

	// sections is the result of the last readShards, at readAt, which is the cluster's time readTimeUs.
	sections      []change.Section
	confirmations []confirmation
	readAt        time.Duration
	readTimeUs    int64
	omittedCount  int
	// resultBytes is what a confirming poll counts against Config.ResultBytes.
	resultBytes int64
	// hasConfirmed is set once an urgent section is confirmed.
	hasConfirmed bool
	// keepsItems is set once the poll is repeated because of hasDroppedItems, so that slow followers let it finish.
	hasDroppedItems, keepsItems bool
}

// confirmation is what a result of one shard needs. A stale owner would not know of later writes, nor that an
// account has been deleted since.
type confirmation struct {
	shard record.ShardID
	// sectionIndex is negative for a shard that is caught up at the position of the request.
	sectionIndex int
	isUrgent     bool
	source       Source
	round        uint64
}

// getWeight counts a filter's names as the positions that would take their memory.
func (p *poll) getWeight() int {
	filterBytes := len(p.Filter.AccountPrefix)
	for _, collection := range p.Filter.Collections {
		filterBytes += len(collection)
	}
	return max(len(p.Positions)+filterBytes/overheadBytes, minPositionCount)
}

// countItemBytes includes the items that are no copies, since they keep their entries in memory.
func (p *poll) countItemBytes() (sizeBytes int64) {
	for index := range p.sections {
		for _, item := range p.sections[index].Items {
			sizeBytes += int64(overheadBytes + len(item.Write))
		}
	}
	return sizeBytes
}

// dropItems fails the sections that have items, so that no reply can move a cursor past them.
func (p *poll) dropItems() {
	for index := range p.sections {
		if section := &p.sections[index]; len(section.Items) > 0 {
			*section = newUnconfirmedSection(section.End.Shard)
		}
	}
	p.resultBytes, p.hasDroppedItems = 0, true
}

func newUnconfirmedSection(shard record.ShardID) change.Section {
	return change.Section{End: change.Position{Shard: shard}, State: change.Failed, Failure: errUnconfirmed}
}

// A request for fewer than minReadAheadCount changes may only test whether there are any.
const minReadAheadCount = 8

func (p *poll) refuse(failure *record.Error) {
	p.client.Commit(wire.AppendErrorReply(p.client.Buffer(), p.callID, failure))
}

// readShards reports whether the consumer should learn of the result before its wait is over.
func (p *poll) readShards(config *Config) (workBytes int, isUrgent bool) {
	p.sections, p.confirmations, p.omittedCount = p.sections[:0], p.confirmations[:0], 0
	budget := changelog.Query{
		MaxCount: p.MaxCount, MaxBytes: p.MaxBytes, Filter: &p.Filter,
		Demand: &changelog.Demand{ReadsAhead: p.MaxCount >= minReadAheadCount && !p.Filter.IsForLosses()},
	}
	current := config.GetMap()
	for _, position := range p.Positions {
		budget.MaxOmittedCount = maxOmittedCount - p.omittedCount
		if budget.MaxCount <= 0 || budget.MaxBytes <= 0 || budget.MaxOmittedCount <= 0 {
			p.sections = append(p.sections, change.Section{End: position, State: change.HasMore})
			return workBytes + overheadBytes*p.omittedCount, true
		}
		section := change.Section{End: position, State: change.Failed}
		var source Source
		source, section.Failure = config.FindSource(position.Shard)
		if section.Failure == nil {
			section = p.readInHistory(current, source, position, budget)
		}
		workBytes += overheadBytes
		for _, item := range section.Items {
			budget.MaxCount--
			budget.MaxBytes -= len(item.Write)
			workBytes += overheadBytes + len(item.Write)
		}
		isUrgent = p.addSection(&section, source, position) || isUrgent
	}
	budget.Demand.Submit()
	return workBytes + overheadBytes*p.omittedCount, isUrgent || p.IsOpening()
}

func (p *poll) addSection(section *change.Section, source Source, requested change.Position) (isUrgent bool) {
	isUrgent = len(section.Items) > 0 || section.State == change.HasMore ||
		section.State == change.Failed && section.Failure.Code == record.CodeCursorExpired
	needed := confirmation{shard: requested.Shard, sectionIndex: -1, isUrgent: isUrgent, source: source}
	if section.End != requested || section.State != change.CaughtUp {
		needed.sectionIndex, p.sections = len(p.sections), append(p.sections, *section)
	}
	if section.State != change.Failed || section.Failure == errDiscardedCursor {
		p.confirmations = append(p.confirmations, needed)
	}
	return isUrgent
}

func (p *poll) requestConfirmations() {
	for index := range p.confirmations {
		p.confirmations[index].round = p.confirmations[index].source.RequestConfirmation()
	}
}

// findLossReports returns the shard's reports that the consumer has not had. It omits those from before a promotion:
// the standby has pulled such entries again, or else the promotion's own report covers them.
func findLossReports(m *clustermap.Map, position change.Position) []clustermap.LossReport {
	all := m.LossReports
	first, _ := slices.BinarySearchFunc(all, clustermap.LossReport{
		Shard: position.Shard, Epoch: max(position.LossEpoch+1, m.Source.PromotionEpoch),
	}, clustermap.CompareLossReports)
	end := first
	for end < len(all) && all[end].Shard == position.Shard {
		end++
	}
	return all[first:end]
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
	case p.IsPresent && position.NextIndex == 0:
		section.State, section.Failure = change.Failed, errOnlyTime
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
	p.omittedCount += page.OmittedCount
	switch {
	case failure != nil:
		section.State, section.Failure = change.Failed, failure
	case page.IsLoading:
		section.State = change.Loading
	default:
		p.fillSection(&section, &page, losses)
		// A failed section moves no cursor, so the consumer first gets what precedes the stall.
		if page.IsStalled && section.End == position {
			section.State, section.Failure = change.Failed, errAwaitingFlush
		}
	}
	return section
}

// findGapIndex returns the last index before all losses. A later loss can take entries that an earlier one had
// recovered, before they became durable.
func findGapIndex(losses []clustermap.LossReport) uint64 {
	gapIndex := uint64(math.MaxUint64)
	for _, loss := range losses {
		gapIndex = min(gapIndex, loss.LastPosition.Index)
	}
	return gapIndex
}

func (p *poll) fillSection(section *change.Section, page *changelog.Page, losses []clustermap.LossReport) {
	gapIndex := findGapIndex(losses)
	section.Items = slices.Grow(section.Items, len(page.Entries))
	for _, entry := range page.Entries {
		if entry.Position().Index <= gapIndex && (p.IsPresent || entry.TimeUs() >= p.SinceUs) {
			write := entry.Write()
			if encoded := p.Filter.EncodeSelection(&write); encoded != nil {
				if !p.hasTimelines {
					encoded = record.RemoveExpiry(encoded) // Such a client is of an earlier release.
				}
				section.Items = append(section.Items, change.Item{
					Revision: entry.Position(), TimeUs: entry.TimeUs(), Write: encoded,
				})
			}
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
	} else if page.HasMore || page.IsStalled {
		section.State = change.HasMore
	}
}

// maybeSettle reports whether the reply may be sent, and then fails the sections that are unconfirmed.
func (p *poll) maybeSettle(now time.Duration) bool {
	p.confirmations = slices.DeleteFunc(p.confirmations, func(c confirmation) bool {
		isConfirmed := c.source.IsConfirmed(c.round)
		p.hasConfirmed = p.hasConfirmed || isConfirmed && c.isUrgent
		return isConfirmed
	})
	delay := now - p.readAt
	if len(p.confirmations) > 0 && delay < confirmationTimeout &&
		(delay < stragglerTimeout || !p.hasConfirmed || p.IsOpening()) {
		return false
	}
	for _, c := range p.confirmations {
		failed := newUnconfirmedSection(c.shard)
		if c.sectionIndex < 0 {
			p.sections = append(p.sections, failed)
		} else {
			p.sections[c.sectionIndex] = failed
		}
	}
	return true
}
