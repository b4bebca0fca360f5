package core

import (
	"github.com/wuhollow/qshard/internal/core/following"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// standbyLinks has this node's ends of the links between a standby cluster and its source.
type standbyLinks struct {
	server *following.Server
	puller *following.Puller
}

func (c *Core) newStandbyLinks() standbyLinks {
	return standbyLinks{
		server: following.NewServer(following.ServerConfig{
			FindShard: c.host.FindSourceShard, GetMap: c.GetMap, GetNow: c.config.Executor.Now,
			GetClusterTimeMs: c.peers.GetClusterTimeMs, RequestStop: c.requestStop,
		}),
		puller: following.NewPuller(following.PullerConfig{
			Link: c.config.SourceLink, Executor: c.config.Executor, GetMap: c.GetMap,
			AppendShards: c.host.AppendPullingShards, GetRoomBytes: c.host.GetPullRoomBytes,
			GetClusterTimeMs: c.peers.GetClusterTimeMs,
		}),
	}
}

// handlePull needs the lease, so that an owner which was replaced does not tell a standby that it has caught up.
func (c *Core) handlePull(call replica.Call, body []byte) {
	if failure := c.lease.Check(); failure != nil {
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, failure))
		return
	}
	c.standby.server.HandleRequest(call.Client, call.ID, body)
}

// DescribeCluster returns what a client learns of the cluster when it connects. Any goroutine may call it.
func (c *Core) DescribeCluster() wire.Cluster {
	m := c.permits.GetMap()
	return wire.Cluster{ID: m.ClusterID, SourceID: m.Source.ClusterID, IsStandby: m.IsStandby()}
}
