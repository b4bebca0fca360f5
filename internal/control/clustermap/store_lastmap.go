package clustermap

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/format/record"
)

// LastMapFileName holds a LastMap in a node's cache directory. See journal/map-commit-point.md.
const LastMapFileName = "qshard-last-map.json"

// LastMap identifies the last map that a node has adopted. Kept outside the bucket, it is the only evidence that
// the whole bucket was emptied, rolled back or mistaken for another. The zero value is no evidence.
type LastMap struct {
	// Bucket is for messages only, because one store has many names.
	Bucket    string            `json:"bucket"`
	ClusterID string            `json:"cluster_id"`
	Timeline  record.TimelineID `json:"timeline,string"`
	Version   uint64            `json:"map_version"`
}

// NewLastMap describes m, which must be committed.
func NewLastMap(bucket string, m *Map) LastMap {
	return LastMap{bucket, m.ClusterID, m.Timelines.GetCurrentID(), m.Version}
}

// Check returns an error unless found continues l, or belongs to a cluster that a restore has made in place of it.
// found is nil if the bucket has no map.
func (l LastMap) Check(found *Map) error {
	var difference string
	switch {
	case l.ClusterID == "":
		return nil
	case found == nil:
		difference = "no cluster"
	case found.ClusterID != l.ClusterID && found.IsRestored:
		return nil
	case found.ClusterID != l.ClusterID:
		difference = "cluster " + found.ClusterID
	case found.Version < l.Version:
		difference = fmt.Sprintf("only version %d", found.Version)
	case l.Timeline != 0 && !found.Timelines.ContainsID(l.Timeline):
		difference = fmt.Sprintf("another history of it, without timeline %v", l.Timeline)
	default:
		return nil
	}
	return fmt.Errorf("this node last had version %d of the map of cluster %s, from %s, but its bucket now holds %s",
		l.Version, l.ClusterID, l.Bucket, difference)
}
