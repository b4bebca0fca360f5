package nodereport

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Handover is how far a standby's shard is from its promotion, according to the owner of Epoch.
type Handover struct {
	Shard record.ShardID
	Epoch record.Epoch
	// Blocker says what the shard waits for. It is empty once the owner pulls no more, and has flushed its log.
	Blocker string `json:",omitzero"`
	// LossAfter is then the end of that log, if it may lack writes of the source.
	LossAfter *record.Position `json:",omitempty"`
	// SourceEpoch is record.SourcePosition.MaxEpoch.
	SourceEpoch record.Epoch `json:",omitzero"`
}

// IsReady accepts nil.
func (h *Handover) IsReady() bool { return h != nil && h.Blocker == "" }

// IndexHandovers returns, for each shard of m, what its current owner says about its current epoch, or nil.
func (s Set) IndexHandovers(m *clustermap.Map) []*Handover {
	indexed := make([]*Handover, len(m.Shards))
	for _, received := range s {
		if received.Standby == nil {
			continue
		}
		for index := range received.Standby.Handovers {
			if handover := &received.Standby.Handovers[index]; received.isFromOwner(m, handover.Shard, handover.Epoch) {
				indexed[handover.Shard] = handover
			}
		}
	}
	return indexed
}
