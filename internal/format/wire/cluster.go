package wire

// Cluster is what a node's welcome and discovery say about its cluster.
type Cluster struct {
	// ID is empty while the node has no map.
	ID string `json:"cluster_id,omitempty"`
	// SourceID is the cluster that this one follows if IsStandby, and otherwise the one that it was promoted from.
	SourceID  string `json:"source_cluster_id,omitempty"`
	IsStandby bool   `json:"standby,omitempty"`
	// IsStopped says that the cluster's map has the stop for a switchover. Only a welcome has it.
	IsStopped bool `json:"-"`
}

// GetCluster returns the cluster of the node that sent w.
func (w *Welcome) GetCluster() Cluster {
	return Cluster{ID: w.ClusterID, SourceID: w.SourceClusterID, IsStandby: w.IsStandby, IsStopped: w.IsStopped}
}
