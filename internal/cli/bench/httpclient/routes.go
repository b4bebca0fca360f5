package httpclient

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// RouteToOwners makes the client send each account's requests to its owner. It must precede other calls.
func (c *Client) RouteToOwners(ctx context.Context) error {
	body, _, err := c.send(ctx, call{method: http.MethodGet, path: "/v1/routes"})
	if err != nil {
		return err
	}
	var routes client.Routes
	if err := json.Unmarshal(body, &routes); err != nil {
		return err
	}
	c.ownerURLs = make([]atomic.Pointer[string], len(routes.Owners))
	for shard, owner := range routes.Owners {
		if owner >= 0 && owner < len(routes.Nodes) && routes.Nodes[owner].URL != "" {
			c.ownerURLs[shard].Store(&routes.Nodes[owner].URL)
		}
	}
	return nil
}

// findOwnerURL returns the variable for the URL of an account's owner, which is a new one without routes.
func (c *Client) findOwnerURL(call *call) *atomic.Pointer[string] {
	if len(c.ownerURLs) == 0 {
		return new(atomic.Pointer[string])
	}
	return &c.ownerURLs[record.SelectShard(record.HashAccount([]byte(call.segments[0])), len(c.ownerURLs))]
}
