package nodereport

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Shard is what an owner tells the controller about a shard. An owner reports nothing about
// a shard that is healthy and whose progress the map already shows.
type Shard struct {
	Shard record.ShardID
	Epoch record.Epoch
	// DurableEpoch and CheckpointEpoch are set when they are higher than the map shows.
	DurableEpoch    record.Epoch `json:",omitzero"`
	CheckpointEpoch record.Epoch `json:",omitzero"`

	IsRecovering bool                     `json:",omitzero"`
	WaitingFor   []clustermap.Incarnation `json:",omitzero"`
	Failure      string                   `json:",omitzero"`
	// Cause says what a recovering shard is doing.
	Cause string `json:",omitzero"`
	// IsQueued says that the recovery waits for memory and holds no entries, so it is free to move.
	IsQueued bool `json:",omitzero"`
	// CanStart asks the controller to activate the epoch, and to record a loss after LossAfter if
	// that is set. The zero position is a valid LossAfter, which omitzero would drop.
	CanStart  bool             `json:",omitzero"`
	LossAfter *record.Position `json:",omitempty"`
	// RecoveredEnd is set with CanStart in the absence of LossAfter, for a controller of the previous release.
	// Cluster versions before 4 omit it, and that loss report then covers the whole log.
	RecoveredEnd record.Position `json:",omitzero"`

	// HasLaggingFollower says that a follower is unreachable or lacks durable entries.
	HasLaggingFollower bool `json:",omitzero"`
	// GapBytes is how much each follower lacks between the checkpoint and its log. It would have to
	// fetch that before it could take over.
	GapBytes [2]int64 `json:",omitzero"`
	// ReadyLearners hold the log from the checkpoint through the durable point, or as much of it as fits in
	// their memory.
	ReadyLearners []clustermap.Incarnation `json:",omitzero"`
}

// HasFollowerGap reports whether either follower has a gap.
func (r *Shard) HasFollowerGap() bool { return r.GapBytes != [2]int64{} }
