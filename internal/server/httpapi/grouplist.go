package httpapi

import (
	"context"
	"strconv"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/groups"
)

func (s *server) listGroups(x *exchange) error {
	text := x.query.Get("shard")
	shard, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return newInvalidArgumentError("shard is %.64q, expected the index of a shard", text)
	}
	return s.replyWithList(x, s.accountListSlots, "account lists", func(ctx context.Context) (any, error) {
		gateway := client.Gateway{Client: s.Client}
		names, err := groups.ListNames(ctx, gateway, record.ShardID(shard), x.query.Get("after"))
		return map[string][]string{"groups": names}, err
	})
}
