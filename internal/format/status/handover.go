package status

import "time"

// The actions of a switchover or a promotion. See journal/decisions/switchover-and-promotion.md.
const (
	// ActionSwitchover stops a standby's source for good, and makes the standby the primary once it has all writes.
	// Request.Force lets that happen while the source's map lacks the stop. It returns a Promotion, and fails with a
	// transient error that names the waiting shards until the map has it.
	ActionSwitchover Action = "switchover"
	// ActionPromote is the same, but gives up on the shards that the source does not hand over. Without
	// Request.Force it is refused while the source serves.
	ActionPromote Action = "promote"
	// ActionCheckStop returns a StopCheck. It changes nothing, but needs the permission to stop the cluster.
	ActionCheckStop Action = "check-stop"
)

// Promotion describes how a standby has become the primary.
type Promotion struct {
	ClusterID       string `json:"cluster_id"`
	SourceClusterID string `json:"source_cluster_id"`
	ShardCount      int    `json:"shard_count"`
	// LossReportCount counts the shards that may lack writes of the source.
	LossReportCount int `json:"loss_report_count"`
	// LastSourceLoss is the last Standby.LastSourceLoss. The reports themselves stay in the source.
	LastSourceLoss time.Time `json:"last_source_loss,omitzero"`
}

// StopCheck says whether a cluster could stop for its standby, and hand all its writes over.
type StopCheck struct {
	ClusterID string `json:"cluster_id"`
	// StoppedFor is the standby for which the cluster has stopped already, or "".
	StoppedFor string `json:"stopped_for,omitempty"`
	// UnavailableShards names those that do not serve, or is empty.
	UnavailableShards string `json:"unavailable_shards,omitempty"`
	// IsRecovering says that there are such shards, and that all of them will serve again without an operator.
	IsRecovering bool `json:"recovering,omitempty"`
	// IsBucketUnconfirmed says that the bucket has not answered the controller's probes in time, or has lost the map.
	IsBucketUnconfirmed bool `json:"bucket_unconfirmed,omitempty"`
	// StartingNode describes a node that has no map yet, or is empty. The standby finds that out by itself.
	StartingNode string `json:"-"`
}

// Stop describes a cluster's permanent stop for a switchover.
type Stop struct {
	StandbyClusterID string `json:"standby_cluster_id"`
	// IsInMap says that the stop no longer depends on the nodes' memory and disks.
	IsInMap bool `json:"in_map"`
}

// StartingMessagePrefix begins the reply of a node that has no map yet, also in earlier releases. A standby needs it to
// tell such a source from one that has ended.
const StartingMessagePrefix = "this node is starting"
