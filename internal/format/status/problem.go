package status

// Severity ranks problems.
type Severity string

const (
	// SeverityCritical means that requests fail, or that acknowledged writes are at risk.
	SeverityCritical Severity = "critical"
	// SeverityUnknown means that part of the cluster is silent, and may be in any state.
	SeverityUnknown Severity = "unknown"
	// SeverityWarning means that the cluster serves, but needs attention.
	SeverityWarning Severity = "warning"
	// SeverityOK is the health of a cluster without problems.
	SeverityOK Severity = "ok"
)

// Severities lists the severities, the highest first.
var Severities = []Severity{SeverityCritical, SeverityUnknown, SeverityWarning, SeverityOK}

// Kind identifies a problem. Each has an alert and a runbook section, both named "Qshard" followed by
// the kind in CamelCase.
type Kind string

// The kinds of problem.
const (
	KindDataCorrupt           Kind = "data_corrupt"
	KindFlushOverdue          Kind = "flush_overdue"
	KindBucketErrors          Kind = "bucket_errors"
	KindBucketSlow            Kind = "bucket_slow"
	KindDeclarationNeeded     Kind = "declaration_needed"
	KindShardsWaiting         Kind = "shards_waiting"
	KindNoController          Kind = "no_controller"
	KindNodeSilent            Kind = "node_silent"
	KindNodeDown              Kind = "node_down"
	KindNodeDegraded          Kind = "node_degraded"
	KindLinksBroken           Kind = "links_broken"
	KindJobFailing            Kind = "job_failing"
	KindWritesRefused         Kind = "writes_refused"
	KindRequestsFailing       Kind = "requests_failing"
	KindNodeStopped           Kind = "node_stopped"
	KindShardsRecovering      Kind = "shards_recovering"
	KindShardsUnderReplicated Kind = "shards_under_replicated"
	KindShardsExposed         Kind = "shards_exposed"
	KindShardsMisplaced       Kind = "shards_misplaced"
	KindShardsUnbalanced      Kind = "shards_unbalanced"
	KindShardsMoving          Kind = "shards_moving"
	KindReadsCold             Kind = "reads_cold"
	KindErasureOverdue        Kind = "erasure_overdue"
	KindStandbyStopped        Kind = "standby_stopped"
	KindStandbyCopying        Kind = "standby_copying"
	KindStandbyBehind         Kind = "standby_behind"
	KindHandoverUnfinished    Kind = "handover_unfinished"
	KindClusterStopped        Kind = "cluster_stopped"
	KindLossReported          Kind = "loss_reported"
	KindUpgradeUnfinished     Kind = "upgrade_unfinished"
)

// Kinds lists the kinds with causes before their effects, and past events last. It orders the
// problems of one severity.
var Kinds = []Kind{
	KindDataCorrupt, KindFlushOverdue, KindBucketErrors, KindBucketSlow,
	KindHandoverUnfinished, KindClusterStopped, KindDeclarationNeeded, KindShardsWaiting, KindNoController,
	KindNodeSilent, KindNodeDown, KindLinksBroken, KindNodeDegraded, KindJobFailing, KindWritesRefused,
	KindReadsCold, KindRequestsFailing, KindNodeStopped,
	KindShardsRecovering, KindShardsUnderReplicated, KindShardsExposed,
	KindShardsMisplaced, KindShardsUnbalanced, KindShardsMoving, KindErasureOverdue,
	KindStandbyStopped, KindStandbyCopying, KindStandbyBehind, KindLossReported,
	KindUpgradeUnfinished,
}

// Problem says what is wrong and what an operator can do about it.
type Problem struct {
	Kind     Kind     `json:"kind"`
	Severity Severity `json:"severity"`
	// BlocksStop says that killing one node now could lose writes or leave shards unavailable.
	BlocksStop bool   `json:"blocks_stop"`
	Summary    string `json:"summary"`
	// Action gives the safe step first, and says what any other can lose.
	Action string `json:"action"`
}

// NodeFailure is a Failure with the ID of the node that reports it.
type NodeFailure struct {
	Node string `json:"node"`
	Failure
}

// AwaitedProcess is a silent process without whose return or death some shards cannot recover.
type AwaitedProcess struct {
	Node        string `json:"node"`
	Incarnation string `json:"incarnation"`
	Address     string `json:"address"`
	ShardCount  int    `json:"shard_count"`
	// NeedsDeclaration says that a later process has its node ID or its address but not both, so that
	// a restart can no longer prove its death.
	NeedsDeclaration bool `json:"needs_declaration"`
}
