package nodereport

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// Standby describes how the ShardCount shards that a standby's node serves follow their source.
type Standby struct {
	ShardCount int `json:",omitzero"`
	// Lag is the age of the oldest acknowledged write that a shard may lack.
	Lag time.Duration `json:",omitzero"`
	// BacklogAge is the Lag without the writes that the source has not flushed.
	BacklogAge time.Duration `json:",omitzero"`
	// UnsyncedCount complete shards have not ended a pull yet, so that Lag and BacklogAge leave them out.
	UnsyncedCount int `json:",omitzero"`
	// HorizonLead is for how long a shard would refuse new request IDs, since it lacks some from a clock that is ahead.
	HorizonLead time.Duration `json:",omitzero"`
	// RestartDelay is for how long the restart time of a consumer group would precede the history of a copied shard.
	RestartDelay time.Duration `json:",omitzero"`
	// HasEarlierGroup says that the sender has pulled a consumer group that is older than the standby.
	HasEarlierGroup bool `json:",omitzero"`
	// IncompleteCount shards are in their initial copy. StoppedCount have a failure that no retry can overcome.
	IncompleteCount, StoppedCount int `json:",omitzero"`
	// Failure, unless empty, is that of FailedShard's last pull. That is a stopped shard if there is one.
	Failure     string         `json:",omitzero"`
	FailureCode record.Code    `json:",omitzero"`
	FailedShard record.ShardID `json:",omitzero"`
	// LossTimeMs is the time of the source's last loss report that a shard has passed, or 0.
	LossTimeMs int64 `json:",omitzero"`
	// HistoryGap is the source's, whose log the standby has copied.
	HistoryGap settings.HistoryGap `json:",omitzero"`
	// Endpoints are the sender's of the source, while its map has none, as after a restore.
	Endpoints []string `json:",omitzero"`
	// HandoverAge is the time since the sender has learned of a handover.
	HandoverAge time.Duration `json:",omitzero"`
	// Handovers has each of the shards once the map asks for a handover.
	Handovers []Handover `json:",omitzero"`
}
