package status

import "time"

// The states of a standby.
const (
	// StandbyCopying has shards in their initial copy, and so can be neither read in full nor promoted.
	StandbyCopying = "copying"
	// StandbyFollowing has a prefix of each account's writes.
	StandbyFollowing = "following"
	// StandbyStopped has shards that cannot follow until an operator acts.
	StandbyStopped = "stopped"
	// StandbyUnknown has shards whose state or lag no report gives. The others are following.
	StandbyUnknown = "unknown"
)

// Standby describes how a cluster follows its source.
type Standby struct {
	SourceClusterID string `json:"source_cluster_id"`
	State           string `json:"state"`
	// LagMs bounds the age of the oldest acknowledged write that the standby lacks. It leaves out UnknownShardCount
	// shards, which no reporting owner serves, or whose owner has not heard from the source yet.
	LagMs             int64 `json:"lag_ms"`
	CopyingShardCount int   `json:"copying_shard_count"`
	StoppedShardCount int   `json:"stopped_shard_count"`
	UnknownShardCount int   `json:"unknown_shard_count"`
	// Failure, unless empty, says why a shard's last pull has failed.
	Failure string `json:"failure,omitempty"`
	// LastSourceLoss is the time of the source's newest loss report that the standby has passed.
	LastSourceLoss time.Time `json:"last_source_loss,omitzero"`
}
