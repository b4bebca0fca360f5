package backup

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/task"
)

// DescribePrefix names what store is known to hold, such as "a cluster", and otherwise returns "". The
// credentials of a destination need not cover the prefixes above it, so a failed request is no error.
func DescribePrefix(ctx context.Context, store bucket.Store) string {
	client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 3}
	if _, err := clustermap.Load(ctx, client); err == nil {
		return "a cluster"
	}
	if _, err := client.Get(ctx, markerKey, bucket.Range{}); err == nil {
		return "an unfinished restore"
	}
	if _, err := loadCatalog(ctx, client); err == nil {
		return "a backup"
	}
	return ""
}
