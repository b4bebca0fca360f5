package clustermap

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
)

// With cluster version 4, the swap of the root commits, and the numbered objects are copies that follow it.

// CopyDeletionPeriod is the number of versions after which older copies are deleted.
const CopyDeletionPeriod = 32

// DeleteOlderCopies deletes the copies before that of m, which must be stored and have cluster version 4.
func DeleteOlderCopies(ctx context.Context, client bucket.Client, m *Map) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
	copies, err := client.List(ctx, NumberedKeyPrefix+m.ClusterID+"/")
	if err != nil {
		return err
	}
	var keys []string
	for _, object := range copies {
		if object.Key < GetNumberedKey(m) {
			keys = append(keys, object.Key)
		}
	}
	return client.Delete(ctx, keys)
}
