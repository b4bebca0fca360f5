package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// ListGroups returns the next names after the name after of the groups whose state is in shard, and none at the end.
func (g Gateway) ListGroups(ctx context.Context, shard int, after string) ([]string, error) {
	request := wire.HTTPRequest{
		Method: http.MethodGet, Target: fmt.Sprintf("/v1/groups?shard=%d&after=%s", shard, url.QueryEscape(after)),
	}
	var reply struct {
		Groups []string `json:"groups"`
	}
	_, err := g.callNode(ctx, &embeddedCall{HTTPRequest: request, attempts: attempts{effect: effectNone}}, &reply)
	return reply.Groups, err
}
