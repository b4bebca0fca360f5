// Package status defines the administrative requests and the reports that they return.
package status

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// Action selects an administrative request.
type Action string

const (
	// ActionStatus returns a Cluster. See Origin.
	ActionStatus Action = "status"
	// ActionShards returns Shards. See Origin.
	ActionShards Action = "shards"
	// ActionPlacement returns the Shard of Request.Shard, from any node.
	ActionPlacement Action = "placement"
	// ActionTop returns the Top of the node itself, with Request.Limit.
	ActionTop Action = "top"
	// ActionDrain asks that Request.Node be relieved of all shards until ActionUndrain, and returns
	// an Impact once the map has the drain. Any node accepts it. It is complete when the node's state is NodeDrained.
	ActionDrain Action = "drain"
	// ActionUndrain ends the drain of Request.Node, and returns an Impact once the map shows that. Any node accepts it.
	ActionUndrain Action = "undrain"
	// ActionDeclareDead declares that the process of Request.Node has ended, and returns a Declaration
	// once the map shows the outcome. Any node accepts it. A node that is visibly alive is refused
	// with invalid_argument. Without Request.Force, so is one that too few nodes run to fence.
	ActionDeclareDead Action = "declare-dead"
	// ActionAcknowledgeLosses acknowledges the loss reports up to Request.Through, and returns an
	// Acknowledgement. Any node accepts it. It is complete when status shows them as acknowledged.
	ActionAcknowledgeLosses Action = "acknowledge-losses"
	// ActionFinalizeUpgrade raises the cluster version to the newest, and returns a Finalization. It
	// fails with a transient error until the map has that version.
	ActionFinalizeUpgrade Action = "finalize-upgrade"
	// ActionChangeSettings applies Request.Settings to Request.SettingsRevision, and returns all settings. It fails
	// with a transient error until the map has them.
	ActionChangeSettings Action = "change-settings"
	// ActionExtendHistoryGap makes a restored cluster's settings.HistoryGap cover the time from its backup, or from
	// Request.GapStartUs if that is earlier, through Request.Through. It fails as ActionChangeSettings does.
	ActionExtendHistoryGap Action = "extend-history-gap"
	// ActionCountFailures adds Request.Failed to the node's NodeStats.
	ActionCountFailures Action = "count-failures"
)

// IsReadOnly reports whether the action changes nothing but measurements.
func (a Action) IsReadOnly() bool {
	return a == ActionStatus || a == ActionShards || a == ActionPlacement || a == ActionTop || a == ActionCountFailures
}

// MaxRequestBytes bounds an encoded Request.
const MaxRequestBytes = 4 << 10

// Request is the body of an administrative frame.
type Request struct {
	Action Action `json:"action"`
	Node   string `json:"node,omitempty"`
	Shard  int    `json:"shard,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	// ID, unless zero, makes a drain, its end or a change of settings apply once. It needs cluster version 6.
	ID record.RequestID `json:"id,omitzero"`
	// DryRun returns the reply and changes nothing. Earlier releases ignore it in ActionAcknowledgeLosses.
	DryRun bool `json:"dry_run,omitempty"`
	// Force states that the processes of ActionDeclareDead have ended. Earlier releases always assume that.
	Force bool `json:"force,omitempty"`
	// Incarnations, unless empty, restricts ActionDeclareDead to these processes. Earlier releases ignore it.
	Incarnations []uint64 `json:"incarnations,omitempty"`
	// Through, unless zero, leaves later loss reports unacknowledged.
	Through time.Time   `json:"through,omitzero"`
	Failed  FailedCalls `json:"failed,omitzero"`

	Settings         settings.Assignments `json:"settings,omitempty"`
	SettingsRevision uint64               `json:"settings_revision,omitempty"`
	GapStartUs       int64                `json:"gap_start_us,omitempty"`
	// IsGapStartExact says that the backup has every write up to GapStartUs.
	IsGapStartExact bool `json:"gap_start_exact,omitempty"`
}

// FailedCalls counts the calls that the cluster failed to serve, once each, as their callers saw
// them. Only a client can count them: nodes see every retry, and no call to a shard without an owner.
type FailedCalls struct {
	// RefusedCount writes were not applied, and UnknownOutcomeCount writes may have been.
	RefusedCount        uint64 `json:"refused_count"`
	UnknownOutcomeCount uint64 `json:"unknown_outcome_count"`
	FailedReadCount     uint64 `json:"failed_read_count"`
}

// Add adds the counts of other.
func (f *FailedCalls) Add(other FailedCalls) {
	f.RefusedCount += other.RefusedCount
	f.UnknownOutcomeCount += other.UnknownOutcomeCount
	f.FailedReadCount += other.FailedReadCount
}

// Acknowledgement describes the loss reports that a request acknowledges.
type Acknowledgement struct {
	ReportCount int `json:"report_count"`
	// Through is the time of the newest of them.
	Through time.Time `json:"through,omitzero"`
}

// Origin says which node built a report. Only the controller, or the node that is about to succeed
// it, receives reports from all others.
type Origin struct {
	ReportedBy string `json:"reported_by"`
	// Redirect, unless empty, is the address of a node that knows more.
	Redirect string `json:"redirect,omitempty"`
}

// Impact describes the effect of a drain or a declaration of death.
type Impact struct {
	Node string `json:"node"`
	// ShardCount counts the shards that have a replica on the node.
	ShardCount int `json:"shard_count"`
	// ShardsAtRisk are the shards that wait for the node, and will recover without its memory.
	ShardsAtRisk []int `json:"shards_at_risk"`
}

// Node states.
const (
	NodeUp       = "up"
	NodeDraining = "draining"
	NodeDrained  = "drained"
	// NodeUnknown is a silent node that the map has not marked down, as while the bucket fails.
	NodeUnknown = "unknown"
	// NodeDown is a silent node, which may still hold acknowledged writes.
	NodeDown = "down"
	// NodeDead is a node whose process is known or declared to have ended.
	NodeDead = "dead"
)

// Shard states.
const (
	ShardServing    = "serving"
	ShardRecovering = "recovering"
	ShardWaiting    = "waiting"
)

// Cluster is the state of the whole cluster.
type Cluster struct {
	ClusterID    string `json:"cluster_id"`
	Controller   string `json:"controller"`
	MapVersion   uint64 `json:"map_version"`
	CommitPolicy string `json:"commit_policy"`
	// ClusterVersion selects the frames and stored formats in use. It rises when an upgrade is finalized.
	ClusterVersion int `json:"cluster_version"`
	// Settings is nil while each node follows its own flags. SettingsRevision rises with each change.
	Settings         settings.Assignments `json:"settings,omitzero"`
	SettingsRevision uint64               `json:"settings_revision,omitzero"`
	Origin
	// Standby is nil unless the cluster is one.
	Standby *Standby `json:"standby,omitempty"`
	// Health is the highest severity among Problems.
	Health Severity `json:"health"`
	// Ready is true when no problem blocks a stop: any one node can be killed, with no write lost and
	// no shard left waiting.
	Ready       bool             `json:"ready"`
	Shards      ShardCounts      `json:"shard_counts"`
	Nodes       []Node           `json:"nodes"`
	Problems    []Problem        `json:"problems"`
	LossReports []LossReport     `json:"loss_reports"`
	Awaited     []AwaitedProcess `json:"awaited_processes"`
	// Stop is nil unless the cluster stops or has stopped for a switchover.
	Stop *Stop `json:"stop,omitempty"`
	// Failures has the first of each node's failures. FailureCount counts all.
	Failures     []NodeFailure `json:"failures"`
	FailureCount int           `json:"failure_count"`
	// LossReportCount also counts the reports for which LossReports has no space. See Shard.LossReports.
	LossReportCount int `json:"loss_report_count"`
}

// ShardCounts classifies the shards. Serving, Recovering and Waiting add up to Total.
type ShardCounts struct {
	Total      int `json:"total"`
	Serving    int `json:"serving"`
	Recovering int `json:"recovering"`
	Waiting    int `json:"waiting"`
	// Unknown shards are those of Recovering whose owner is silent but has not been replaced.
	Unknown int `json:"unknown"`
	// ReadOnly shards are those of Serving that refuse all writes.
	ReadOnly int `json:"read_only"`
	// UnderReplicated shards have fewer than three current replicas.
	UnderReplicated int `json:"under_replicated"`
	// Exposed shards could not survive the death of any two nodes without waiting.
	Exposed int `json:"exposed"`
	// Misplaced shards have replicas that share a rack, or an acknowledging pair on one feed.
	Misplaced int `json:"misplaced"`
}

// Node is the newest incarnation of a node ID.
type Node struct {
	ID           string `json:"id"`
	Rack         string `json:"rack"`
	Feed         string `json:"feed"`
	State        string `json:"state"`
	Address      string `json:"address"`
	Incarnation  string `json:"incarnation"`
	Version      string `json:"version"`
	OwnedShards  int    `json:"owned_shards"`
	ReplicaCount int    `json:"replica_count"`
	// Weight is proportional to the node's share of the shards, and 1 for the median node. It is 0 outside the target.
	Weight float64 `json:"weight"`
	// IsSilent says that the node does not report. Its NodeStats are then unknown, and all 0.
	IsSilent bool `json:"silent"`
	Figures
}

// These aliases name the embedded fields, which the Go client has released in its NodeStatus.
type (
	Figures     = NodeStats
	ReadFigures = ReadStats
)

// NodeStats are the measurements that a node reports to the controller. Counts are cumulative since
// the node started.
type NodeStats struct {
	UnflushedBytes int64  `json:"unflushed_bytes"`
	UnflushedAgeMs int64  `json:"unflushed_age_ms"`
	WriteCount     uint64 `json:"write_count"`
	ReadCount      uint64 `json:"read_count"`
	FailedCalls
	CommitP50Ms      float64 `json:"commit_p50_ms"`
	CommitP99Ms      float64 `json:"commit_p99_ms"`
	BucketWriteCount uint64  `json:"bucket_write_count"`
	BucketReadCount  uint64  `json:"bucket_read_count"`
	StoredBytes      int64   `json:"stored_bytes"`
	HedgeCount       uint64  `json:"hedge_count"`
	HedgeBytes       uint64  `json:"hedge_bytes"`
	AppendBytes      uint64  `json:"append_bytes"`
	// MarkCount and MarkedFollowerMs are always 0. They remain for programs that read them.
	MarkCount         uint64  `json:"mark_count"`
	MarkedFollowerMs  int64   `json:"marked_follower_ms"`
	ProcessCPUSeconds float64 `json:"process_cpu_seconds"`
	ReadFigures
}

// LossReport records a recovery in which both holders of possibly acknowledged writes were dead.
// Writes after LastRevision and before Epoch may be missing.
type LossReport struct {
	Shard          int       `json:"shard"`
	Epoch          uint32    `json:"epoch"`
	LastRevision   string    `json:"last_revision"`
	Time           time.Time `json:"time"`
	IsAcknowledged bool      `json:"acknowledged"`
}

// Shard is the placement and state of one shard, with node IDs.
type Shard struct {
	Shard     int      `json:"shard"`
	Epoch     uint32   `json:"epoch"`
	Owner     string   `json:"owner"`
	Followers []string `json:"followers"`
	Witnesses []string `json:"witnesses"`
	State     string   `json:"state"`
	// WaitingFor names the nodes whose return or declared death lets a waiting shard recover.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Cause says what a recovering shard is doing.
	Cause string `json:"cause,omitempty"`
	Error string `json:"error,omitempty"`
	// LossReports is set only by ActionPlacement.
	LossReports []LossReport `json:"loss_reports,omitempty"`
	// Restore is too. It is nil unless the map names the backup from which the cluster was restored.
	Restore *Restore `json:"restore,omitempty"`
}

// Restore says where a restored shard's history leaves that of the cluster that was backed up.
type Restore struct {
	SourceClusterID string    `json:"source_cluster_id"`
	Time            time.Time `json:"time"`
	// LastRevision is the end of the shard's log in the backup.
	LastRevision string `json:"last_revision"`
}

// Shards lists every shard.
type Shards struct {
	Origin
	Shards []Shard `json:"shards"`
}
