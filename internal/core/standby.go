package core

import (
	"github.com/wuhollow/qshard/internal/core/following"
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
			FindShard: c.host.FindSourceShard, GetMap: c.GetMap, Executor: c.config.Executor,
			CheckLease:       c.lease.Check,
			GetClusterTimeMs: c.peers.GetClusterTimeMs, RequestStop: c.requestStop,
		}),
		puller: following.NewPuller(following.PullerConfig{
			Link: c.config.SourceLink, Endpoints: c.config.SourceEndpoints,
			Executor: c.config.Executor, GetMap: c.GetMap,
			AppendShards: c.host.AppendPullingShards, GetBudgetBytes: c.host.GetPullBudgetBytes,
			GetClusterTimeMs: c.peers.GetClusterTimeMs,
		}),
	}
}

// DescribeCluster returns what a client learns of the cluster when it connects. Any goroutine may call it.
func (c *Core) DescribeCluster() wire.Cluster {
	m := c.permits.GetMap()
	return wire.Cluster{
		ID: m.ClusterID, SourceID: m.Source.ClusterID, IsStandby: m.IsStandby(), IsStopped: m.StoppedFor != "",
	}
}
