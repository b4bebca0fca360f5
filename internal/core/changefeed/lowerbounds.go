package changefeed

import (
	"github.com/wuhollow/qshard/internal/format/change"
)

// readLowerBounds answers a request that IsForLowerBounds. It needs no confirmation, because a stale position
// is only lower.
func (p *poll) readLowerBounds(config *Config) (workBytes int) {
	current := config.GetMap()
	for _, requested := range p.Positions {
		section := change.Section{End: change.Position{Shard: requested.Shard}}
		last, isKnown := config.FindDurablePoint(requested.Shard)
		if source, failure := config.FindSource(requested.Shard); failure == nil {
			last = source.GetCommitPosition()
		} else if !isKnown {
			section.State, section.Failure = change.Failed, failure
		}
		if end := &section.End; section.Failure == nil {
			end.OpeningEpoch, end.NextIndex = last.Epoch, last.Index+1
			end.LossEpoch = current.FindGeneration(last.Epoch)
			// The consumer must get the later reports, which can move it back to reused indexes.
			for _, loss := range findLossReports(current.LossReports, *end) {
				if loss.Epoch <= last.Epoch {
					end.LossEpoch = loss.Epoch
				}
			}
		}
		p.sections = append(p.sections, section)
	}
	return overheadBytes * len(p.Positions)
}
