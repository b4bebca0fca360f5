package client

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// hasEarlierNode reports whether a connected node is of the previous release, which runs no rollback for a client.
// The client then makes the steps itself. A rollback's start has connected to the owners of its shards.
func (c *Client) hasEarlierNode() bool {
	return slices.ContainsFunc(c.routes.Load().nodes, func(node *link) bool {
		opened := node.connection.Load()
		return opened != nil && opened.welcome.MinorVersion < wire.HTTPMinorVersion
	})
}
