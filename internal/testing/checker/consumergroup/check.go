package consumergroup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Losses describes what the faults permitted the cluster to lose.
type Losses struct {
	IsWriteLost func(shard int, position record.Position, scheduled time.Time) bool
	// MayLoseLease reports whether a loss in the group's shard may have undone the lease of page.
	MayLoseLease func(page *Page) bool
}

// Counts shows how much of the rules a run exercised.
type Counts struct {
	CommittedPages, AbandonedPages, StaleCommits int
}

// Check takes the result of ReadUncommitted, and requires that:
//
//   - A commit fails if it is sent after a later poll has received a page of the same partition.
//   - A page has a write only after each earlier acknowledged write of its shard, and so of its account, which is
//     either in the same page or in one whose commit was sent before.
//   - Each acknowledged write is in a committed page, or still follows the group's cursors.
func (r *Recording) Check(uncommitted []Write, losses Losses) (counts Counts, _ error) {
	slices.SortFunc(r.Pages, func(a, b Page) int { return a.PollReturn.Compare(b.PollReturn) })
	commitCalls := map[Write]time.Time{}
	for index := range r.Pages {
		switch page := &r.Pages[index]; {
		case page.CommitCall.IsZero():
			counts.AbandonedPages++
		case r.isStale(index, losses):
			counts.StaleCommits++
			if page.CommitCode == record.CodeOK {
				return counts, fmt.Errorf("a commit at %s succeeded after another poll had leased its partition %d",
					formatTime(page.CommitCall), page.Partition)
			}
		default:
			// A failed commit counts too: the client may have repeated an applied one after the partition's next.
			if page.CommitCode == record.CodeOK {
				counts.CommittedPages++
			}
			for _, write := range page.Writes {
				if first, isFound := commitCalls[write]; !isFound || page.CommitCall.Before(first) {
					commitCalls[write] = page.CommitCall
				}
			}
		}
	}
	if counts.CommittedPages == 0 {
		return counts, errors.New("no page was committed, so the run proves nothing")
	}
	return counts, r.checkDelivery(uncommitted, commitCalls, losses)
}

// isStale requires that r.Pages is in the order of PollReturn.
func (r *Recording) isStale(index int, losses Losses) bool {
	page := &r.Pages[index]
	for _, later := range r.Pages[index+1:] {
		if !later.PollReturn.Before(page.CommitCall) {
			break
		}
		if later.Partition == page.Partition && later.PollCall.After(page.PollReturn) && !losses.MayLoseLease(&later) {
			return true
		}
	}
	return false
}

// checkDelivery takes, for each write, the earliest call that may have committed it.
func (r *Recording) checkDelivery(uncommitted []Write, commitCalls map[Write]time.Time, losses Losses) error {
	// pending has each shard's acknowledged positions from the first that is not committed yet, in order.
	pending := map[int][]record.Position{}
	for _, write := range r.Acknowledged {
		if !losses.IsWriteLost(write.Shard, write.Position, write.Scheduled) {
			pending[write.Shard] = append(pending[write.Shard], write.Position)
		}
	}
	for _, positions := range pending {
		slices.SortFunc(positions, record.Position.Compare)
	}
	// checkPage returns, for each shard of the page, the pending positions after it.
	checkPage := func(writes []Write, receivedAt time.Time) (map[int][]record.Position, error) {
		remaining := map[int][]record.Position{}
		for _, write := range writes {
			positions, isFound := remaining[write.Shard]
			if !isFound {
				pending[write.Shard] = dropCommitted(write.Shard, pending[write.Shard], commitCalls, receivedAt)
				positions = pending[write.Shard]
			}
			if len(positions) > 0 && write.Position.IsAfter(positions[0]) {
				return nil, fmt.Errorf("the page at %s has revision %v of shard %d, "+
					"but the acknowledged revision %v is in no committed page",
					formatTime(receivedAt), write.Position, write.Shard, positions[0])
			}
			if len(positions) > 0 && positions[0] == write.Position {
				positions = positions[1:]
			}
			remaining[write.Shard] = positions
		}
		return remaining, nil
	}
	for _, page := range r.Pages {
		if _, err := checkPage(page.Writes, page.PollReturn); err != nil {
			return err
		}
	}
	end := time.Now()
	remaining, err := checkPage(uncommitted, end)
	if err != nil {
		return err
	}
	maps.Copy(pending, remaining)
	for shard, positions := range pending {
		if positions = dropCommitted(shard, positions, commitCalls, end); len(positions) > 0 {
			return fmt.Errorf("the group's cursor has passed the acknowledged revision %v of shard %d, "+
				"which is in no committed page", positions[0], shard)
		}
	}
	return nil
}

// dropCommitted removes the prefix of positions whose commit was sent before end.
func dropCommitted(
	shard int, positions []record.Position, commitCalls map[Write]time.Time, end time.Time,
) []record.Position {
	for index, position := range positions {
		if call, isFound := commitCalls[Write{shard, position}]; !isFound || call.After(end) {
			return positions[index:]
		}
	}
	return nil
}

func formatTime(at time.Time) string { return at.UTC().Format(time.StampMilli) }
