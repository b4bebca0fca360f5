package core

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// maxRoutesBacklogBytes bounds the replies to pipelined requests, each of which is 13 bytes and
// is answered before the transport can pause the client.
const maxRoutesBacklogBytes = wire.MaxPayloadBytes

var errRoutesBacklog = record.Errorf(record.CodeUnavailable, "the connection has more than %d bytes of unread replies", maxRoutesBacklogBytes)

func (c *Core) handleRoutes(call replica.Call) {
	if call.Client.Backlog() > maxRoutesBacklogBytes {
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, errRoutesBacklog))
		return
	}
	call.Client.Commit(wire.AppendReply(call.Client.Buffer(), call.ID, c.getRoutes()))
}

// getRoutes returns the encoded routes of the current map.
func (c *Core) getRoutes() []byte {
	if c.routes != nil {
		return c.routes
	}
	m := c.current.Map
	routes := wire.Routes{MapVersion: m.Version, Owners: make([]int, len(m.Shards))}
	// An absent key gives 0, which is wire.NoNode plus 1.
	references := map[clustermap.Incarnation]int{}
	for _, member := range m.Members {
		if member.State == clustermap.Up {
			routes.Nodes = append(routes.Nodes, wire.RouteNode{ID: member.ID, Address: member.Address})
			references[member.Incarnation] = len(routes.Nodes)
		}
	}
	routes.Controller = references[m.Controller] - 1
	for index := range m.Shards {
		routes.Owners[index] = references[m.Shards[index].Current().Owner()] - 1
	}
	c.routes = wire.AppendRoutes(nil, &routes)
	return c.routes
}

func haveRoutesChanged(previous, next *clustermap.Map) bool {
	return previous.Controller != next.Controller || !slices.Equal(previous.Members, next.Members) ||
		!slices.EqualFunc(previous.Shards, next.Shards, func(a, b clustermap.Shard) bool { return a.Current().Owner() == b.Current().Owner() })
}
