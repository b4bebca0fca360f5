package groups

import (
	"context"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
)

// ListNames returns, in order, some names after the name after of the groups whose state is in shard. None is
// returned only at the end. A name may be that of a deleted group.
func ListNames(ctx context.Context, cluster Cluster, shard record.ShardID, after string) (names []string, _ error) {
	const limit = 16
	page, err := cluster.Query(ctx, &record.Query{
		Kind: record.QueryAccounts, Shard: shard, Account: []byte(accountPrefix + after), Limit: limit,
	})
	for _, row := range page.Rows {
		if name, isGroup := strings.CutPrefix(string(row.Key), accountPrefix); isGroup {
			names = append(names, name)
		}
	}
	return names, err
}
