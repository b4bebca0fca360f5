package clustermap

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/bucket"
)

// CopyKeyPrefix starts the keys of the map's copies. The controller stores one after each update, off
// the path of a failover. They tell a new process which cluster the bucket holds and how new its map
// is at least, and an operator can restore the map from them.
const CopyKeyPrefix = "maps/"

// GetCopyKey returns the key of the copy of m. The keys of one cluster sort by version.
func GetCopyKey(m *Map) string { return getCopyKey(m.ClusterID, m.Version) }

func getCopyKey(clusterID string, version uint64) string {
	return fmt.Sprintf("%s%s/%012d", CopyKeyPrefix, clusterID, version)
}

// StoreCopy stores the copy of m, unless it exists. m must have been in the bucket.
func StoreCopy(ctx context.Context, client bucket.Client, m *Map) error {
	err := client.Create(bucket.WithPriority(ctx, bucket.PriorityMap), GetCopyKey(m), Encode(m))
	if _, isConflict := errors.AsType[*bucket.ConflictError](err); isConflict {
		return nil // Another build can encode the same map differently.
	}
	return err
}

// DeleteOlderCopies deletes the copies before that of m, which must be stored.
func DeleteOlderCopies(ctx context.Context, client bucket.Client, m *Map) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
	copies, err := client.List(ctx, CopyKeyPrefix+m.ClusterID+"/")
	if err != nil {
		return err
	}
	var keys []string
	for _, object := range copies {
		if object.Key < GetCopyKey(m) {
			keys = append(keys, object.Key)
		}
	}
	return client.Delete(ctx, keys)
}

// LoadChecked is Load for a process that knows no version of the map. It returns data_corrupt if the copies
// show that the map is old or foreign, as at the start of a node.
func LoadChecked(ctx context.Context, client bucket.Client) (Stored, error) {
	// The copies are listed first, so that an intact map is at least as new as each of them.
	copies, err := client.List(ctx, CopyKeyPrefix)
	if err != nil {
		return Stored{}, err
	}
	stored, err := Load(ctx, client)
	if err == nil {
		err = checkCopies(stored.Map, copies)
	}
	if err != nil {
		return Stored{}, err
	}
	return stored, nil
}

// checkCopies returns data_corrupt if copies has a newer version of m, or only other clusters.
func checkCopies(m *Map, copies []bucket.ObjectInfo) (err error) {
	hasOwnCopy := false
	for _, object := range copies {
		clusterID, suffix, _ := strings.Cut(strings.TrimPrefix(object.Key, CopyKeyPrefix), "/")
		version, parseErr := strconv.ParseUint(suffix, 10, 64)
		if parseErr != nil || hasOwnCopy && clusterID != m.ClusterID {
			continue
		}
		hasOwnCopy = clusterID == m.ClusterID
		err = checkVersion(clusterID, version, m)
		if err != nil {
			err = fmt.Errorf("%w; its newest copy is %s", err, object.Key)
		}
	}
	return err
}
