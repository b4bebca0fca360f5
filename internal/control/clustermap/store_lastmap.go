package clustermap

import (
	"context"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// LastMapFileName holds a LastMap in a node's cache directory. See journal/decisions/map-commit-point.md.
const LastMapFileName = "qshard-last-map.json"

// LastMap identifies the last map that a node has adopted. Kept outside the bucket, it is the only evidence that
// the whole bucket was emptied, rolled back or mistaken for another. The zero value is no evidence.
type LastMap struct {
	// Bucket is for messages only, because one store has many names.
	Bucket    string            `json:"bucket"`
	ClusterID string            `json:"cluster_id"`
	Timeline  record.TimelineID `json:"timeline,string"`
	Version   uint64            `json:"map_version"`
	// Digest identifies the content of Version, which other processes commit again after a rollback. It is that of a
	// delta, so all builds agree on it within one ClusterVersion.
	Digest         uint64                 `json:"map_digest,string"`
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	// FormerClusterIDs are the clusters that the node has left, in that order.
	FormerClusterIDs []string `json:"former_cluster_ids,omitempty"`
}

// maxFormerClusterCount bounds LastMap.FormerClusterIDs.
const maxFormerClusterCount = 64

// NewLastMap describes m, which must be committed.
func NewLastMap(bucketURL string, m *Map) LastMap { return LastMap{}.BuildNext(bucketURL, m) }

// BuildNext returns the record that replaces l once the node has adopted m, which must be committed.
func (l LastMap) BuildNext(bucketURL string, m *Map) LastMap {
	formerIDs := slices.DeleteFunc(slices.Concat(l.FormerClusterIDs, []string{l.ClusterID}),
		func(id string) bool { return id == "" || id == m.ClusterID })
	return LastMap{
		Bucket: bucketURL, ClusterID: m.ClusterID, Timeline: m.Timelines.GetCurrentID(), Version: m.Version,
		Digest: m.computeDigest(), ClusterVersion: m.ClusterVersion,
		FormerClusterIDs: formerIDs[max(len(formerIDs)-maxFormerClusterCount, 0):],
	}
}

// CheckHistory is Check, and also checks the bucket's object with the version of l. A node without a record can commit
// later versions over a rollback while the others are refused, so a higher version alone does not continue l. An object
// that is a tombstone, absent, damaged or unreadable is no evidence.
func (l LastMap) CheckHistory(ctx context.Context, client bucket.Client, found *Map) error {
	err := l.Check(found)
	if err != nil || found == nil || found.ClusterID != l.ClusterID || found.Version == l.Version {
		return err
	}
	key := getNumberedKey(l.ClusterID, l.Version)
	if object, err := client.Get(bucket.WithPriority(ctx, bucket.PriorityMap), key, bucket.Range{}); err == nil {
		if ancestor, err := decodeNumbered(key, object); err == nil {
			return l.Check(ancestor.Map)
		}
	}
	return nil
}

// Check returns an error unless found can continue l, or belongs to a restored cluster that the node has never left.
// found is nil if the bucket has no map.
func (l LastMap) Check(found *Map) error {
	var difference string
	switch {
	case l.ClusterID == "":
		return nil
	case found == nil:
		difference = "no cluster"
	case slices.Contains(l.FormerClusterIDs, found.ClusterID):
		difference = "cluster " + found.ClusterID + ", which this node has left"
	case found.ClusterID != l.ClusterID && found.IsRestored:
		return nil
	case found.ClusterID != l.ClusterID:
		difference = "cluster " + found.ClusterID
	case found.Version < l.Version:
		difference = fmt.Sprintf("only version %d", found.Version)
	case l.Timeline != 0 && !found.Timelines.ContainsID(l.Timeline):
		difference = fmt.Sprintf("another history of it, without timeline %v", l.Timeline)
	case found.Version == l.Version && found.ClusterVersion == l.ClusterVersion && found.computeDigest() != l.Digest:
		difference = "another history of it, in which that version has other content"
	default:
		return nil
	}
	return fmt.Errorf("this node last had version %d of the map of cluster %s, from %s, but its bucket now holds %s",
		l.Version, l.ClusterID, l.Bucket, difference)
}
