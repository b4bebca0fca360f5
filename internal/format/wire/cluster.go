package wire

// Cluster is what a node's welcome and discovery say about its cluster.
type Cluster struct {
	// ID is empty while the node has no map.
	ID string `json:"cluster_id,omitempty"`
	// SourceID is the cluster that this one follows if IsStandby, and otherwise the one that it was promoted from.
	SourceID  string `json:"source_cluster_id,omitempty"`
	IsStandby bool   `json:"standby,omitempty"`
}

// GetCluster returns the cluster of the node that sent w.
func (w *Welcome) GetCluster() Cluster {
	return Cluster{ID: w.ClusterID, SourceID: w.SourceClusterID, IsStandby: w.IsStandby}
}
